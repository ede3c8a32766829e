# A drain overloaded its refuge, and moved primaries that nobody used

## Found by

An outside check, by a model, on eight cores and on 32 machines.

## How it showed

- Six machines carried 3,000 writes a second with little to spare, and one lost 45% of its time for 12 s. Its six primaries went to one machine, and the fleet then carried only 2,470. In `observe-only` it lost nothing.
- Before any load, drains moved 432 of 3,600 primaries. Version 0.5 kept a primary with no steady writes on a robbed machine, but so also kept one that only answers reads.

## Cause

A machine had room if more than a tenth of it was idle, whatever was sent there. An idle primary still left a slow disk, by two rules. And a starved guard stretched the gap that it allows between writes, so on a robbed machine three writes in 5 s passed for a load.

## Fix

- A destination must stay more than a tenth idle with the primary's measured cost added. A follower's new machine must too.
- One rule says who leaves a sick or crowded machine: a primary with a steady load of requests. Each engine now tells its guard of reads. The gap is not stretched, and the wait for a slow commit is no gap.
- A primary with no request in the last 5 s is not moved for being slow.

## What it costs

A primary that fits nowhere stays on its sick machine. One with no steady load stays on a slow disk until a client has met it, so that client waits for a slow write.

## Tests

`TestDrainGivesNoMachineMoreThanItHasRoomFor`, `TestMachineWithASlowDiskKeepsThePrimariesThatHaveNoClients` and `TestPrimaryThatOnlyAnswersReadsLeavesARobbedMachine` in internal/lab/sim each failed without the fix.
The case `readers-stay-on-a-robbed-machine` tries readers on PostgreSQL and MySQL.
