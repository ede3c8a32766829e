# Soaks

Each run of `.ci/soak` has its result here, the latest first.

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
