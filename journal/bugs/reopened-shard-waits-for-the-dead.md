# After a reopening, a failover waited for replicas that had been replaced long before

## Found by

The README's known issues, with a case that a model wrote.

## How it showed

Two followers' machines were lost and replaced. The global store was then emptied as the primary's machine was lost, and the shard took no write for 45 s. It now does after 1.6 s.

## Cause

A record that the store forgot could have named any registered replica. A waiver, or a spec that a replacement had overtaken, could take a former member back with no trace
in any cell's store. So the first term change waited for all replicas but one, dead ones too.

## Options

| Option | Result |
| --- | --- |
| Ignore former members, and change nothing else | It loses a write that a forgotten waiver had given to a former member. The mutant `former` is this. |
| Have each placement name the cohort that it may join | The agent that changes the term has no other cell's registrations, so every change of cohort would need their stores. |
| List former members in the record | Chosen. A cell's store is read only if a plan names one. |

## Fix

A record lists the replicas that have lost their places. No term change takes one back unless it has been placed again, and rule 6 does not wait for one (internal/shard/former.go).
Only a shard whose hosts are checked keeps the list, since an agent of 0.3 would not obey it.

## Cost

About 70 lines were added. A waiver can no longer make up a write quorum with a former member, so such a shard first needs a `replace`.

## Test

`TestExposedShardFailsOverThoughFormerMembersAreDead` and `TestWaiverTakesNoFormerMemberBack` in internal/lab/sim.

## What is left

An exposed shard still waits for every cell's store, and for all but one of its replicas. `cases/open/reopened-shard-waits-for-a-cells-store` is expected to fail.
A forgotten record may name replicas that only the silent cell's store lists, and they could form a write quorum out of reach. The rest of the fleet looks the same whether or not they exist.
To go on without that store could thus lose acknowledged writes, so no attempt was made.
