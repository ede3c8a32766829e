# A promotion takes seconds where max_connections is large (open)

## Found by

An outside check of an earlier fix, by a model.

## How it showed

With `max_connections = 5000`, writes were back 3 to 4 s after a kill. With 100 it was 0.3 to 0.6 s.

## Cause

It aborts [64 IDs for each possible session](unlogged-subtransactions-repeat-an-id.md), one by one.

## Fix

None has been tried. The next primary can't tell whether the last had such transactions, unless that logs how many IDs it may have given out.

## Test

cases/open/failover-slows-with-max-connections, which is expected to fail.
