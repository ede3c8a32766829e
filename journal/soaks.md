# Soaks

Each run of `.ci/soak` has its result here, the latest first.

## 10 January 2027, after the fixes of the stores, the pool and MySQL's log

The parts `mysql`, `postgres`, `labs` and `upgrades` ran whole at `0bedc127`, on 32 cores with at most 5% of steal. Repeats of the two failures ran beside them.
We stopped it after 23 minutes to run the gate, when it had finished 264 of the 381 fixed cases. **No open case ran, nor did the parts `postgres-race`, `kubernetes` and `plain`.** 1,417 jobs passed, and two failed:

| Job | What became of it |
| --- | --- |
| `TestEveryStopOfAServerSparesItsArchiveCommand` | [A bug](bugs/two-stops-cut-an-archive-command.md), which is fixed. That fix was not in the soak. |
| `bulk-load-leads-slow-link`: a read took 2.8 s, against a limit of 2 | Not traced, and listed. Beside the soak it then failed 2 of 10 runs, with 2.1 and 2.3 s. It passed 10 of 10 on `590aa022`, and as many on the build before these fixes, so one of them may be the cause. |

Just before the soak, `headline` and `postgres-fleet` each passed once at `--size one-machine`, with nothing lost and no needless failover. The first missed both of its goals, and the second four of five.
A first try of `postgres-fleet` filled the disk as it started, so the one that counts ran on a tmpfs.

## 10 January 2027, an earlier build of 0.5

The parts `upgrades`, `postgres`, `labs` and `mysql` ran whole at `95a8b599`, on 19 of 32 cores. Other tests had the rest, so the machine was not quiet, and up to 23% of its time was stolen. Only tests and pages have changed since.
We stopped it after 37 minutes to run the gate, when `kubernetes` had passed 9 of its 14 tests. **The parts `cases`, `postgres-race` and `plain` did not run.** 1,098 jobs passed, one failed, and one was killed.

`TestAGatewayAnswersAsAPlainServerDoes` failed because its primary's checkpointer got `SIGKILL`, which ended a session with no message. The shard failed over.
In that same few seconds the soak's own shell for another job was killed, whose test passed. Their process ids were 10236 and 10231, and this machine uses its ids again within minutes.
So we infer that some other program killed a stale list of ids. We did not find which, and labs of older releases were running beside it. It is listed.

These ran beside the soak, on the same programs:

| Check | Result |
| --- | --- |
| the ten fixed cases that are new or changed | Seven passed in every form. Three need the programs of `8501e6a8`, which we had not named, and were not tried. |
| `drills/turnover.yaml` | It passed. |
| `TestRepairsNeedNeitherTheAPINorTheGlobalStore` | It failed once, after all its repairs, since the frozen API server was gone when it was to be thawed. That is not traced. It then passed here, and in the soak. |
| 1,500 packed replicas on two cores that ran nothing else | **The lab gave up after 331 s, with 1,471 ready.** A profile showed no one cause. The agents' and hosts' program took two thirds of the time. |
| `make test` on two cores, at `4ddb4928` | It took 17 minutes. `TestAGuardThatLeavesSomethingBehindEndsItsNodeAndThenRunsAlone` failed, while other labs' processes were dying. |

## 10 January 2027, with sick machines, measured load, major upgrades and Kubernetes

The parts `upgrades`, `postgres`, `labs`, `cases` and `mysql` ran whole at `59e2e529`, on 22 of 32 cores. Other tests had the other ten, so the machine was not quiet.
We stopped it after 40 minutes to run the gate, when `postgres-race` had run 224 of its 520 tests. Of 1,623 jobs, 3 failed:

| Job | Steal | What became of it |
| --- | --- | --- |
| `TestAnIdlePooledSessionComesBackToNoOtherDatabaseOrRole` | 0% | The test was new, and wrong: its session had not yet left its port, and so went on as a plain server's would. It now waits for that, and passed 20 of 20. |
| `majority-returns-from-a-power-cut trusted` | 14% | One shard of three stayed down. It is not traced, and is listed. It did not recur in 16 cuts of six shards. |
| `TestAPrimaryWhoseBinlogLiesUnreadIsUnusable`, on MySQL 8.4 | 0% | The guard stopped the stuck server as hung before it had reported that its commits wait. Why its probes were held is not traced, and it is listed. It then passed ten times. |

The part `kubernetes` passed its 13 tests at `89fb5eb1`, before [the courier's later mends](kubernetes.md).
These came after `59e2e529`, and have not been soaked: three changes to the pool, one of which mends a `COPY` that this build could commit early; the last mends of the major upgrade; and the checker's withdrawn excuse for stalled disks.

## 10 January 2027, with pools, gated commits, nodes, joining and heavy shards

Every part but `plain`, which the gate had just run, ran at `3b89355d`. It had 28 of 32 cores, with repeats of single tests on the other four. It took 33 minutes, and three of 1,849 jobs failed:

| Job | Steal | What became of it |
| --- | --- | --- |
| `TestASiteTakesOverAndTheLostWritesCanBeRead` | 0% | [A bug](bugs/abandoned-data-set-aside-twice.md), which is fixed. That fix has not been soaked. |
| `paused-agent-releases-a-later-hold` | 0% | Its release had not taken effect within the 0.6 s that its set-up allows. Commands now first ask an agent for the configuration, which may be why. It then passed once, and is listed. |
| `TestAStandbyThatLosesWhatFollowedItsCheckpointCannotLead`, under the race detector | 12% | A standby whose file had just been cut short was promoted. Side by side on crowded cores, it failed 1 of 60 times, and 6 of 48 on `de423988`, so these changes did not bring it. It is not traced, and is listed. |

[The unsynced record](term-change-syncs.md) was in that build, and was taken out afterwards.

Beside the soak, `cases/slow/power-cuts postgres 25` lost none of 5,432 acknowledged writes on PostgreSQL 15, and none of 4,594 with gated commits on 18.

## 10 January 2027, with the lean path's first steps

The cases ran at `f3cce429`, and the other parts at `5ad5c105`. The two ran side by side on one machine of 32 cores, at first beside other checks too, so it was not quiet. The steal was under 3% for every failure.
The cases took 14 minutes, and the rest 31. Of 1,770 jobs, six failed:

| Job | What became of it |
| --- | --- |
| `TestAPlannedMoveLeavesNoCommitInDoubt` and `TestAPlannedMoveLetsTransactionsEndAndHoldsNewOnes`, on MySQL 9 | [A bug](bugs/mysql-move-begins-its-census-again.md), which is fixed. That fix has not been soaked. |
| `bulk-load-keeps-far-primary` | The case says that it needs processors to spare, and the soak gave it two. It now gets eight, on which it passed. |
| `interrupted-join-blocks-member-for-good` | Its set-up lost a race, so it tried nothing. The same case had passed 20 minutes earlier. |
| `global-store-with-slow-syncs`: a failover took 19 s, against a limit of 15 | Not traced, and listed. With ten copies beside the soak, it failed 5 of 5 times, and 4 of 5 on `bb8e8957`. It passed on two quiet cores. |
| `rewinding-port-hangs-up`: one login was ended with no error | Not traced, and listed. It then passed three times, and twice on `8501e6a8`. |

The fixes of [the walls' survey](bugs/walls-are-surveyed-every-second.md) and of [killed account statements](bugs/mysql-killed-account-statement.md) were in the cases' run only.

Earlier that day the part `labs` passed, and the part `postgres` failed in one job. `TestStandbyThatIsChosenAsItsServerStartsIsPromoted` gave up with "nothing moved for 10s" while its files were being checked.
A lab of 1,500 replicas was starting on the same machine, and the server's own steps took seconds. It is not traced, and is listed.

## 10 January 2027, the outside checks' cases

These are 353 runs, each with its case unchanged. The machine was crowded, with a load of 150 to 250 on 32 cores, and each run had about one core. All 353 ran on at least one build, but 106 only on `590aa022`.

| Build | Runs | Passed | Failed |
| --- | --- | --- | --- |
| `590aa022` | 176 | 169 | 7 |
| `42ef823e` | the other 177 | 166 | 11 |
| `49440fa1` | 56, again | 53 | 3 |
| `2e7f3d8c` | 23, again | 16 | 7 |

Four of the last seven failed in `lab up`, in two minutes when all runs stalled, probably behind our own lab of 1,500 replicas. The table leaves out the runs that we made to trace these failures:

| Case | What became of it |
| --- | --- |
| `second-restore-brings-back-old-history` | [A bug](bugs/backup-fails-just-after-a-promotion.md), which is fixed. It then passed. |
| `start-on-two-cores` | **It is slower than on `8501e6a8`, and is listed.** Its limit is 90 s. `8501e6a8` took 80, 69 and 97 s, while `49440fa1` took 96 s and was twice unfinished after 190 s. `590aa022` took 152 s. Packed replicas now run in real hosts and nodes, which we infer is the cause. Giving stores, agents and hosts their earlier weight did not bring it within the limit. It was not run on a quiet machine. |
| `history-omits-why-a-failover-waited` | A crashed server now [restarts in its term](crashed-server.md), so no failover comes. Its form in `cases/fixed` kills the guard. That fails on `8501e6a8`, and passed 14 of 15 times. The other run failed in `lab up`. |
| `hung-rewind`, `whole-copy-taken-twice` | Their old primary should now [need no rewind](rejoin-without-rewind.md), and none began. Their forms in `cases/fixed` force one. The first passed twice and the second three times. With four labs on three cores, they failed in their set-up twice and three times. |
| `subscriber-acknowledges-as-it-dies` | The worker now waits in its report, and not in its commit. `subscriber-confirms-as-it-dies` takes its place, and passed. |
| `upgrade-leaves-half-a-segment` | It meets the refusal to run beside 0.3. Its form in `cases/fixed` goes through `8501e6a8`. That failed in its set-up twice beside other labs, once with a fleet that stayed unhealthy, which is not traced. It passed alone. |
| `failover-ends-idle-sessions-of-a-busy-gateway` | With no pool it fails, which is listed. Two later passes count for nothing, since those runs were slow, and probably fell short of its rate. With a pool it passed. |
| `approved-backup-cannot-be-restored` | It needs pgBackRest 2.60, and passed with 2.60.2. |
| `rewind-keeps-lost-writes` | It stops the checkpointer, so its load must end before the failover that this brings. Crowded, it fails on `8501e6a8` too. Alone, both builds passed three times, and the load took 1.7 to 2.0 s against 1.6 s on `8501e6a8`. |
| `sync-error-ignored` | On a tmpfs the guard makes few syncs for it to fail. On a disk, both builds passed. A follower whose ext4 failed every write showed a fault in 0.4 s, or in 2.4 s when idle. |
| `gateway-picks-lagging-standby` | Its load got no answer in two crowded runs, of `590aa022` and `2e7f3d8c`. With fewer labs, both passed, as did `8501e6a8`. The cause is not traced. |
| `pause-before-silence` | It failed twice when crowded. With fewer labs, its outages were 1.15 to 1.22 s, and 1.14 to 1.25 s on `8501e6a8`. |
| `copy-spreads-lost-table` | In three crowded runs, a follower that it had frozen was gone before it could kill it, probably killed as hung. Both forms then passed. |
| `rebuilt-fleet-meets-old-disk restored`, `agent-hogs-lock`, `consumer-skips-site-writes`, `postgres-old-visibility-map-revives-rows`, `restore-lands-inside-a-drop-database`, `restore-to-latest-drops-sound-data` | Each failed once before its last check, and passed whenever it was run again. We suspect the crowding, but did not trace them. |

## Failures outside the soaks

On crowded cores, an upgrade drill from `de423988` once broke P1, and `drills/hung.yaml` once had a needless failover. Neither is traced.

On two cores, 8 of 43 runs of `TestAPoolAnswersAsAPlainServerDoes` ended in a needless failover, pooled shard or not. In the two that were watched, the guard was waiting in the kernel to read the server's memory through `/proc`.
