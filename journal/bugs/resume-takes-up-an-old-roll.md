# A resumed roll could take up one that 0.2 had finished

## Found by

An outside check of the operator's tools, by a model.

## How it showed

An upgrade's roll stopped, and its host was drained by hand. `roll --resume --expect 0.3` then did one host and exited 0, with six replicas on 0.2.

## Cause

The drain overwrote the new roll's only mark, and 0.2 marks no roll as finished. `--expect` was checked only on replicas that were restarted.

## Fix

With `--expect`, a mark does not excuse a host that has a replica of another version. Without it, nothing tells the two rolls apart.

## Test

`TestAResumedRollPassesOverNoHostThatHasAnotherVersion`.
