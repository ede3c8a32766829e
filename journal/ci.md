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

## Lanes do not keep tests apart under a hypervisor

CI of `ec22b1a9` failed in the PostgreSQL `upgrade` drill, beside two busy lanes. A host in another lane saw 59% of the processors' time withheld. The drill offers its load and faults by the clock, and from 0.3 it
[needs about four real cores](bugs/login-storm-outlasts-its-cause.md). On two cores `8501e6a8`, whose CI had passed, failed just as `ec22b1a9` did: 159 and 290 of about 11,000 writes were acknowledged.
A fix of the product was tried first, and failed, so the collapse of a starved fleet is still open.

With the drills alone and the tests in two lanes, CI passed in 22 minutes while little was withheld. It failed in nine tests on `04b09055` while up to 70% was, with two cases running beside it for a time.
Most timed out, and none was traced. Just afterwards, busy loops on 8, 16 and 32 cores lost 2%, 13% and 37% of their time.

So there are no lanes now. The drills have the machine to themselves, and the tests then take turns on three eighths of it. No test's limit, timing, workload or seed has changed, and every step still runs.
CI takes longer for it, and no longer tries the drills on starved cores, which it did only by accident.

## Tests that failed at times

Each was traced: [three from before](bugs/tests-fail-on-crowded-processors.md), [a store member's join](bugs/joining-member-asks-a-stale-peer.md) and [a full standby](bugs/full-standby-refuses-readers.md).
