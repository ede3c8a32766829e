# From a preview of MySQL to a fleet

[The first entry](mysql.md) left a loss, a needless failover, and three missed goals. The loss is in [its own file](bugs/mysql-old-table-file.md).
"Three cores" below are on a busy machine. The quiet machine has 32 cores of an AMD EPYC, and ran MySQL 8.4.

## The needless failover

`mysql-chaos` moved a primary as slow on 3 of 7 runs on three cores, beside other work. Its followers were 150 to 670 ms away, with no fault on any link. I first blamed the servers' starts for
starving the guard, and nearly gave them a lower priority. `perf` showed a tenth of the whole machine in the guard's own `child.Clock`. The engine named each thread of the server as a process, and the
kernel lists all of a process's threads under each of them. So a late probe read the square of their number of files, eight times a second, on the guard's one processor. It now reads each once.

Three more things showed on the way:

| What | Cause | Change |
| --- | --- | --- |
| 500 busy sessions on three cores lost their connections | The guard had one share among 500, by my reading. I did not trace it. | PostgreSQL's `child.Crowd`, for threads. The same load then ran with no repair. |
| A shard was called healthy, and took no write from a new client for 5 s | About 70 statements whose clients had left waited for the same row, and each took a slow commit. | The port interrupts a read or write whose client has left. |
| One seed injected no switchover, as no shard was ever calm | Repairs were slow, with tests on the same cores. | None. With `overlap` the switchovers piled up and hindered each other, so that was undone. |

## A killed primary

The unexplained part was the port's RSA key. A client with no TLS needs it for its first login to each run of a server, and it was made only then. It is now made once the server has started.
With three shards on three cores, the slowest of three kills fell from 307 to 211 ms, in one run of `mysql-outage` and one of `mysql-fleet`.

## Writes

On three cores the shard was bound by processors, at 3.2 times durable stock. The two followers' appliers took 28% of the machine, the primary's sessions 18%, and all guards 11%.
Most of the coordinator's time was `sched_yield`, while its workers were busy.

| Appliers | Transactions a second, in turns of 4 s |
| --- | --- |
| 4 | 523, 451, 541, 544 |
| 1 | 554, 618, 583, 755 |
| 16 | 511, 726 |

So a lab's small server has one. A real one keeps MySQL's default. A first try at this table showed no difference, because the guard put the declared setting back each time.
`innodb_flush_log_at_trx_commit=0` gave 475 and 522 beside 412 to 605, and was left alone.

## Beside orchestrator

`experiments/orchestrator/compare`, on three cores and a tmpfs, with MySQL 8.4.2. Percona's orchestrator was at 63daf1c3, with the Go version in its `go.mod` lowered to 1.26. It polled each second.

| In ms, five turns each | orchestrator | cellmend |
| --- | --- | --- |
| primary killed | 2,053; 3,259; 3,072; 2,805; 1,569 | 84; 120; 96; 92; 69 |
| applier stopped | not started within 5 s | 24; 20; 23; 13; 15 |

The medians differ thirtyfold. Neither side lost an acknowledged row. VTOrc was not tried.

## On the quiet machine

One run of each, at 645d3f1c. That build still had a fault that could delay acknowledgements where cells are 1 ms or more apart.

`cellmend drill drills/mysql-fleet.yaml --size one-machine` brought 100 shards up in 42 s, and took 86 GB with their data on a tmpfs. Every promise held, with no needless failover.

| In ms | Count | Median | Slowest, or p99 | Goal |
| --- | --- | --- | --- | --- |
| primary killed | 20 | 49 | 76 | median 200 |
| wrong setting, global store dead | 1,101 | 23 | p99 88 | p99 50: **missed** |
| a cell cut off | 33 | 1,260 | 1,307 | |
| a cell loses power | 50 | 1,546 | 1,715 | |

The setting's tail lies between the order and the follower's fetching again. The lab breaks a source in two statements, of which the server logs only the first, and the probes after it came at
2.5, 10, 42 and 170 ms. They now back off by two, and not by four. That is a guess at the cause, and the figures above are from before it.

| `cases/slow/mysql-throughput --clients 32 --seconds 3` | Shard | Stock, relay log synced | Stock as usual |
| --- | --- | --- | --- |
| no round trip | 3,309 (3,275-3,513) | 237 (237-261) | 4,383 (4,048-4,527) |
| 2 ms | 2,125 (2,118-2,282) | 223 (212-229) | 3,038 (3,017-3,193) |

That is 14 and 9.5 times equally durable stock, where the goals were 4 and 3. It is 0.75 and 0.70 of stock as usually run, where the goal was to be level. The gap was not profiled there.
An idle guard took 2.8 thousandths of a core, and 15 MB.

## Readers of the binlog

| Option | Outcome |
| --- | --- |
| Pass a dump to the server | It shows transactions with no quorum, and its files are deleted at each start. |
| Serve the guard's log, to accounts with `REPLICATION SLAVE` | Built first. That privilege also allows `SHOW BINLOG EVENTS`, and the port had to catch every dump, even amid a file's upload. |
| Serve it to accounts with a role, tried by `SET ROLE` | Chosen. Whatever the port misses, the server refuses. |

## The gateway

PostgreSQL's gateway reads the shard from the login. A MySQL server speaks first, so such a gateway must invent the greeting, whose connection id drivers use to cancel a query. An address for each
shard needs no such thing, and TLS stays between the client and the replica. The price is a port for each shard, and sessions that can't be moved.

## The brake

A limit on the backlog in entries suits no mix of transactions, and a hard stop would let one long `ALTER` on the followers stop all writes. So a follower times its own applier, and the primary's
pause is bounded. It has been tried only in a model, in its package's test.

## What is shared with PostgreSQL

`internal/child` starts both servers, counts their silent probes, names their faults, keeps their clocks and weighs their crowds. `internal/freshness` bounds both kinds of follower.
The probes themselves stay apart: one follows WAL through processes, and the other GTIDs through threads.

## The two goals that were missed

A wrong source was timed 150 times between two engines with no agent, on five busy cores. The lab's own breaking of it took 8.3 ms at the median, and the guard knew 0.2 ms later, or 2.7 ms at most.
The server took 11 ms to follow again, and 5 ms more to show a write. So no timer is left on that path, and nothing was changed.

For writes, reading found that the port sized its event loops only after the governor had cut an idle guard to two processors. On 32 cores, 32 clients so got three loops where PostgreSQL's port
gives them eight. The port is now made first. Five cores can't show the difference, so it was not timed with the change.

One later run of each, at 86d90061, gave a wrong setting's p99 as 68 ms, and writes at 0.88 of stock as usually run, or 0.94 with 2 ms between cells. The writes had 8 cores, so they do not
compare with the table above. Both goals are still missed.

## Twenty seeds

On five cores of its own, with MySQL 8.4, `mysql-chaos` passed seeds 1 to 20 at 1162776b, in one run each. Seeds 17, 19 and 20 had earlier failed on a machine with a load of about 130.
They passed here before any change, so starvation is the likely cause, but their logs were gone.

An earlier series, at 0825a29b, failed seed 11 for a needless failover, while tests shared its cores. The primary's cell had lost a fifth of its packets, and the primary was moved as slow
1.07 s after that ended, where the drill allows 1 s. Its link was still reported at 715 ms. Why the second run of probes had not cleared that figure was not found. Nothing in that path is MySQL's.

On MySQL 9, at d368001a, seeds 1, 2, 11, 17, 19 and 20 passed. Seed 13 failed in that same way, 1.12 s after a loss ended, with no tests beside it. Seed 13 had also failed once before these changes:
a primary whose only eligible follower was taking a whole copy was moved as stalled, to a member that needed the same follower. So 3 of 50 runs had one needless failover each.
