# A gate and a soak

## The problem

Four of five changes in a row were refused by `.ci/run`, each for a different test. An outside review, by a model, counted about 1,130 runs on real servers that all had to pass, and put the chance of that at one in five.
Of 28 failures that it traced or read about, 7 were bugs of the product. The others were races with background work, waits for the wrong signal, limits by the wall clock, and the machine's packages.
No test stood out, so mending them one at a time did not converge. The script also stopped at its first failure, and deleted the labs' logs.

## The options

| Option | Why it was or was not taken |
| --- | --- |
| Retry a failed test | It hides the quarter of the failures that are bugs. |
| Run everything in turn, on a part of the machine | This was tried, as described below. It took 37 minutes to fail on one test. |
| Cure the races by kind | Taken: [tests hold and step background loops](stepped-loops.md). By the review's estimate that alone passes under half of the time. |
| A short gate, and a soak that runs everything | Taken. The price is that a regression outside the gate shows only in the soak, so a change to a write, a failover or a rejoin is soaked before it lands. |

Both scripts deal their jobs out to processors that no other job has: two for a test of an engine, four for a lab and eight for a drill. `make test` used to run up to three times as many tests as there were cores.
Pinning matters for the cases too. With 18 of them sharing 20 processors, the load average passed 600 while a seventh of the time was idle, and over 20 failed in their set-up because no store or agent answered.
With two processors each, none failed that way. The cause of that crowding was not traced.

The servers from conda-forge are pinned to exact versions. Debian offers only its latest build, so PostgreSQL 15 follows Debian.

## What the gate holds, and why

`.ci/gate-tests` is the list. The gate fails if a listed test skips or no longer exists.

| Tests | Why |
| --- | --- |
| `make test`, also with the race detector, and the logs' tests on a disk | They hold the protocol, the simulation, the stores, the gateways' logic, the released formats, and the logs' power cuts. They have seldom failed by chance. |
| Each engine's contract, on each version | The guard's safety rests on it. |
| Failovers that keep writes, sequences and slots; a deposed primary; a follower that can't apply; a planned move | They are P5 at a term change. |
| Rewinds, copies, and damaged or old files | A rejoin is where most past losses were. |
| A restore on each version | Backups are the last defence. PostgreSQL 18 restores from a plain archive, since Debian's pgBackRest is too old for it. |
| The commit gate, the early read, and torn or refilled logs | They are the path of a write, which is being rebuilt for speed. |
| The gateway, moves, silent standbys, a MySQL fleet, simdb's lab and a drill | They run the real programs together. |
| An upgrade from `8501e6a8` under faults, on each engine | Users upgrade a machine at a time. |
| `TestDeclaredSettings`, `RestoreUnderTheSameName`, and the last three in the list | Each has refused a change. A test never leaves the gate because it failed. |
| A test for each recent mechanism, such as MySQL's bound on staleness and `exec`'s wait for a lock | New code is the likeliest to break. |

## Runs

Each was in a fresh clone, with a cold build of the project, on eight cores that other work shared.

| Commit | Result |
| --- | --- |
| `d993359b` | It failed on the linter, for a real finding. The other 71 jobs passed, in 23 minutes. |
| `f682f4c8` | It passed, in 22 minutes. |
| `ea68116a` | It was ended, after its race step had failed to link because files were deleted from Go's cache under it. |
| `c98549d3` | It passed, in 26 minutes. |

These had 28 or 30 cores of an otherwise idle machine.

| Commit | Result |
| --- | --- |
| `bcbe009b` | It failed, when [two tests met on one address](bugs/tests-met-on-one-address.md). |
| `de423988` | It passed its 94 jobs in 462 s. |
| `eb4d088b` | `make test` failed, for [three tests of the simulation](term-change-syncs.md#why-it-was-taken-out-and-what-let-it-back). The other 157 jobs passed, in 515 s. |

`make test` took 266 to 285 s on six cores, shared or not. The simulation is 245 s of that, and the other packages run beside it.

Three fixes were then taken out together, one for each engine:

| Fix taken out | What failed |
| --- | --- |
| simdb refuses [another shard's data](bugs/other-shards-simdb-data-copied-in.md) | the gate's `make test -race`, in `TestAnotherShardsDataIsNeverContinued` |
| MySQL confirms [a write's count of rows](bugs/mysql-deposed-primary-counts-rows.md) | the same job, in `TestWhatAnswersNeed` |
| a PostgreSQL rewind [keeps a prepared transaction](bugs/rewind-drops-prepared-transaction.md) | the gate's `TestRewindKeepsAPreparedTransaction` on 18, which was run by itself, since the gate was ended before it came to that |

At `aa52673e` two jobs failed, and we stopped the run. The Kubernetes module's `go.sum` was untidy. And the upgrade drill on MySQL ended with one machine left to upgrade, though every promise held.
The hypervisor took 26% of the processors during that drill, and 57% just after. It had passed twice earlier that day, and we changed nothing for it.

At `590aa022` the PostgreSQL upgrade drill failed in the same way, with 39% taken, and the other 175 jobs passed. CI then passed that commit.
The drill has 53 s to begin nine machines, at least 5 s apart, so all of them together may run over by 13 s. We read both records:

| Engine | Seconds that each machine took |
| --- | --- |
| PostgreSQL | 4.5, 5.9, 7.6, 4.7, 15.1, 4.1, 2.8, 2.1 |
| MySQL | 2.1, 1.7, 1.9, 4.8, 2.2, 13.3, 11.8, 5.5 |

The slow machines were those that met the drill's other faults, at a time when 38 to 49% was being taken. A drain is refused until such a fault is repaired, and each repair took seconds. We found no one step that hung.
A load that went on until the last machine was done would pass, but it would no longer catch an upgrade that had become slow. So the drill is unchanged, and it can fail on a machine that loses a quarter of its time.

## Before the split: one script for everything

### The problem

`.ci/run` took 27 minutes on 32 cores. Its steps ran in turn, its tests synced to a shared disk, and its last step, the open cases, could not fail. No step's time was recorded.

`make test` alone uses about 3,150 s of processor time, and the PostgreSQL engine's tests under `-race` 3,270 s more. So the floor on 32 cores is about five minutes with the builds, and the rest was waiting.

### What was done

| Change | Effect |
| --- | --- |
| Installs and all compiling come first, side by side | 44 s with a warm build cache. No compiler competes with a test that has deadlines. |
| Three lanes, each on processors of its own: `make test`; the engine under `-race`; all else | The lanes take about as long as each other. A crowded lane can't slow another's tests. |
| Tests run on a tmpfs | The packages that are about disks run again on a disk, in 4 s. Five of their tests skip on a tmpfs. |
| Under `-race`, and on PostgreSQL 18, each engine test has a process, taken from one queue | 359 s for 334 tests on 12 cores. Before, 16 fixed shares each ran two tests on one thread. |
| The cases are a command of their own | `cases/run` fails when an open case passes, a fixed one fails, or either can't be set up. |

The changes were made together, so none has a time of its own. On PostgreSQL 18, CI now also runs the tests of polls and unlogged tables, and two that skip on 15 and had never been run.

### What was not done

- **Reusing `initdb`.** Every cluster would have one system identifier, which several tests depend on being different. It was not built or timed.
- **Running the fleet tests or the simulation's side by side.** They would crowd the engine's tests, and a steady CI matters more than a minute.
- **Building the programs once for all tests.** Each package that starts a lab still links them.

### Lanes do not keep tests apart under a hypervisor

CI of `ec22b1a9` failed in the PostgreSQL `upgrade` drill, beside two busy lanes. A host in another lane saw 59% of the processors' time withheld. The drill offers its load and faults by the clock, and from 0.3 it
[needs about four real cores](bugs/login-storm-outlasts-its-cause.md). On two cores `8501e6a8`, whose CI had passed, failed just as `ec22b1a9` did: 159 and 290 of about 11,000 writes were acknowledged.
A fix of the product was tried first, and failed, so the collapse of a starved fleet is still open.

With the drills alone and the tests in two lanes, CI passed in 22 minutes while little was withheld. It failed in nine tests on `04b09055` while up to 70% was, with two cases running beside it for a time.
Most timed out, and none was traced. Just afterwards, busy loops on 8, 16 and 32 cores lost 2%, 13% and 37% of their time.

So there are no lanes now. The drills have the machine to themselves, and the tests then take turns on three eighths of it. No test's limit, timing, workload or seed has changed, and every step still runs.
CI takes longer for it, and no longer tries the drills on starved cores, which it did only by accident.

### Tests that failed at times

Each was traced: [three from before](bugs/tests-fail-on-crowded-processors.md), [a store member's join](bugs/joining-member-asks-a-stale-peer.md) and [a full standby](bugs/full-standby-refuses-readers.md).
