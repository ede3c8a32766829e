# A quicker CI

## The problem

`.ci/run` took 27 minutes on 32 cores. Its steps ran in turn, its tests synced to a shared disk, and its last step, the open cases, could not fail. No step's time was recorded.

`make test` alone uses about 3,150 s of processor time, and the PostgreSQL engine's tests under `-race` 3,270 s more. So the floor on 32 cores is about five minutes with the builds, and the rest was waiting.

## What was done

| Change | Effect |
| --- | --- |
| Installs and all compiling come first, side by side | 44 s with a warm build cache. No compiler competes with a test that has deadlines. |
| Three lanes, each on processors of its own: `make test`; the engine under `-race`; all else | The lanes take about as long as each other. A crowded lane can't slow another's tests. |
| Tests run on a tmpfs | The packages that are about disks run again on a disk, in 4 s. Five of their tests skip on a tmpfs. |
| Under `-race`, and on PostgreSQL 18, each engine test has a process, taken from one queue | 359 s for 334 tests on 12 cores. Before, 16 fixed shares each ran two tests on one thread. |
| The cases are a command of their own | `cases/run` fails when an open case passes, a fixed one fails, or either can't be set up. |

The changes were made together, so none has a time of its own. On PostgreSQL 18, CI now also runs the tests of polls and unlogged tables, and two that skip on 15 and had never been run.

## What was not done

- **Reusing `initdb`.** Every cluster would have one system identifier, which several tests depend on being different. It was not built or timed.
- **Running the fleet tests or the simulation's side by side.** They would crowd the engine's tests, and a steady CI matters more than a minute.
- **Building the programs once for all tests.** Each package that starts a lab still links them.

## Tests that failed at times

Each was traced: [three from before](bugs/tests-fail-on-crowded-processors.md), [a store member's join](bugs/joining-member-asks-a-stale-peer.md) and [a full standby](bugs/full-standby-refuses-readers.md).
