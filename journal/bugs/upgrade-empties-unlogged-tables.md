# The move off a primary of 0.2 emptied its unlogged tables

## Found by

An outside check of an earlier fix, by a model.

## How it showed

The upgrade's roll moved that primary with no question.

## Cause

A replica of 0.2 can't say what a move would lose.

## Fix

Its upgraded followers are asked, since their catalogs have those tables. Its `ALTER SYSTEM` settings are still not compared.

## Test

`TestAStandbyTellsOfItsPrimarysUnloggedTables` and `TestFollowersSpeakForAPrimaryThatCannotSayWhatItWouldLose`.
