# A removed shard went on taking writes

## Found by

An outside check, by a model.

## How it showed

`remove` said that a shard was gone, while two cells had no agent. Its primary still acknowledged writes.

## Cause

The removal committed a last record, and fenced nothing.

## Fix

It fences first: see [upkeep.md](../upkeep.md#a-check-and-its-effect-in-one-step).

## Cost

It is refused while a write quorum is out of reach, unless the operator adds `--lost`.

## Test

The runbook's script upkeep/5-remove-shard.txt.
