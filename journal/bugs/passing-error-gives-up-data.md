# A passing error cost a PostgreSQL replica its data

## Found by

A review of the design, by a model.

## How it showed

It was found by reading. A former primary that could not write `standby.signal` was taken for one that had been promoted by hand. A promotion that could not read its history file was taken to have opened the wrong timeline.

## Cause

Both took an error for evidence.

## Fix

The ledger says when the file is still owed, and it is written before the next start. The history file is read again for as long as the promotion may last. If it never can be, the data is left to the check that precedes each start.

## Cost

None.

## Test

`TestFormerPrimaryThatCouldNotBeMadeAStandbyAtOnceKeepsItsData`. No test makes the read of the history file fail.
