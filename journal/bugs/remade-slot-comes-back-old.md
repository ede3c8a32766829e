# A slot that was dropped and made again came back as the old one

## Found by

An outside check of PostgreSQL's clients, by a model. Only the fault's name was kept, so it was reproduced from the code.

## How it showed

After a failover, the slot gave changes from before it was made again.

## Cause

The primary wrote a record to carry its slots only when their names changed. On a quiet shard the followers kept the old state.

## Fix

A slot is known by its directory's inode and time of birth as well as its name.

## Cost

One `statx` for each slot, whenever the slots are read.

## Test

`TestSlotThatIsMadeAgainUnderItsNameDoesNotComeBackOld`.
