# `cellmend-postgres release` handed back a primary whose disk had gone back

Found by a model, after a tester had found the same in MySQL.

## How it showed

A held shard's primary had its disk put back to an image of the same term. `release` called that data the primary's, though it lacked acknowledged writes.

## Cause

It read only the replica's data, whose files agreed with each other, and not its witness.

## Fix

It refuses a primary whose log, with its server's own WAL, ends before the witness's position, or whose guard has found data lost. `--promote` still compares it with the other members.

## Test

`TestAPrimaryWhoseLogEndsBeforeItsWitnessIsNotReleased`, and the case of this name.

## Cost

A new refusal. The witness is written at intervals, so a disk that goes back by less than one still passes.
