# The port took "withholding" for WITH HOLD, and missed a WITH HOLD with a comment in it

[Polls are now refused](polled-changes-are-swallowed.md), so the two tests of polls that this page names are gone.

## Found by

An outside check of the fixes, by a model, as a lead from the code. The other forms were found while fixing it.

## How it showed

A session that had named a column `withholding` polled a slot through a cursor, and committed. No slot's position was passed on afterwards.
`WITH /* … */ HOLD` was not noticed, so a poll's rows that still lay in its cursor counted as heard. Nor was `AND /* … */ CHAIN`. A replication session's poll that had `start_replication` in its text was taken for a stream.

## Cause

The port [looks for phrases](unusual-polls-are-swallowed.md) in text with no white space, and those were too short or too literal.

## Fix

The phrase is `CURSOR WITH HOLD`. A phrase's first words before a comment count as the whole, if the same message has its last word. `START_REPLICATION` must begin its query.

Stripping comments would need a lexer that follows the server's string settings and client encodings, where a mistake hides a phrase.

## Cost

The port looks for 17 spellings in a request, in place of 6.

## Test

`TestPhrasesAreToldFromOtherWordsAndFoundAcrossComments`, `TestPollIsPassedOnOnceItsCursorsTransactionEnds`, and one more form in `TestPollWhoseRowsAreCutOffIsGivenAgainHoweverItWasSent`.
