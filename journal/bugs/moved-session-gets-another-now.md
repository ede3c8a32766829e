# A prepared `'now()'` stood for another time after a move

## Found by

A tester, a model.

## How it showed

`prepare p as select 'now()'::timestamptz` answered otherwise after a switchover, with no error.

## Cause

The gateway looked for a few spellings of such a literal. The server skips any punctuation in a time, and takes `today` with a zone or an hour on either side.

## Fix

The gateway finds a statement's literals, and keeps the session from moving if any has one of the four words, or gives letters by number.
A column named `today` no longer counts.

## Test

`TestEverySpellingOfAMomentIsFoundInLiteralsOnly`. The case of this name failed without the fix.

## Cost

A session that has prepared a literal such as `'pay now'` gets `57P01` at a move.
