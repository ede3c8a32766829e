# A lab's power cut killed other cells' backends

## Found by

A model, tracing the needless failovers of `drills/postgres-fleet.yaml --size one-machine`.

## How it showed

About 1.2 s after cell c lost power, one to three primaries in other cells were replaced for `primary-database-down`. That happened in three of three runs of `c7829000`, and in one of three of `8501e6a8`.
Each of the four servers whose log was read had lost a backend to `SIGKILL`. One of those shards had no member in cell c.

## Cause

The lab listed about 4,000 processes, and killed them in turn by number, the guards first. Their servers died with them, so most of the numbers were free before their turn came.
The machine had only 32,768 numbers, and the other cells were forking backends. This is inferred from the logs and the code, and no kill was traced.

A guard's search for the leftovers of its own server had the same gap, between reading `/proc` and the kill. It was not seen to strike.

## Fix

The lab spares a process that started after the listing ended. A guard takes a handle on the process, checks again that it holds the home, and kills through the handle.

## Test

The lab's kill now goes through the function that `proc_test.go` tests with a stranger. The guard's gap has no test, since nothing can force a number's reuse without root.
