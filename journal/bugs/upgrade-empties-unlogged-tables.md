# The move off a primary of 0.2 emptied its unlogged tables

## Found by

An outside check of an earlier fix, by a model.

## How it showed

The upgrade's roll moved that primary with no question.

## Cause

A replica of 0.2 can't say what a move would lose.

## Fix

Its upgraded followers are asked, since their catalogs have those tables. Its `ALTER SYSTEM` settings are still not compared.

That left a move with no follower upgraded, as in `roll CELL`. A later outside check, by a model, saw it in the code, and on real processes such a roll then emptied the table.
The primary's host now looks for the files that mark unlogged relations, as it does for slots, and the move is refused until a follower can judge them. With that host on 0.2 too, nothing can see them.

## Cost

A roll of one cell stops at a 0.2 primary whose unlogged tables have been given up, since a host can't read that setting. A roll of the whole fleet does not. A host's answer has one more field.

## What became of it

The fix and its tests were removed with the rest of the code for running beside 0.2.

## Since 0.4

This fix and its tests are deleted. A part older than 0.3 is [refused](../protocol-level.md) instead.
