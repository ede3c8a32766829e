# Where a PostgreSQL repair's time goes, and storms of logins

A killed primary cost 0.5 s or more, and sometimes 12 s. A killed standby cost 0.8 s. Their floors are 117 and 71 ms.
I built the programs with a timer around each stage, and read the timelines of a drill of 6 shards on 4 cores of a busy machine (PostgreSQL 15, tmpfs).
One failover fills those cores, so these times are upper bounds. Each is from one traced repair.

## Stages

| Stage | Before, ms | After | Change |
| --- | --- | --- | --- |
| a start looks for an earlier server's processes | 55 | 0.1 | They inherit a lock, so one call replaces one for each process of the machine |
| it learns eight settings, and starts the server | 78 | 5 to 21 | Plain lines are read from the files. `postgres -C` is left for includes and odd spellings |
| it opens the log | 22 | 9 to 28 | The segment's tail is checked through 128 KiB. The gain is within the noise |
| the server starts a process for a login, after a promotion | 50 to 98 | 8 to 19 | Each of the server's processes leads a session of ordinary weight. An unprivileged host gave the guard and the postmaster a ninth of that |
| the first login to a database of 40,000 sequences | 27,000 and 65,000, on more crowded cores | 1,600 | Their files show which need a draw |
| **the lab's** kill | 83 | 26 | It read every process of the machine first |
| **the lab's** login before a wrong setting | most of 20 to 34 | not counted | The clock now starts after it, as on simdb |

The last two change the measurement and not the product, so earlier figures can't be compared with later ones without them.

These were not timed by themselves: a standby holds logins while its shard is between primaries; waiting logins share their queries; the guard's session is warmed, and the server's
symbols are read, while the server makes its new segment; a copy's stages are buffered, and its files synced once.

| The same drill, one run each: median / slowest, ms | Wrong setting | Standby | Primary | Switchover | Cut-off cell |
| --- | --- | --- | --- | --- | --- |
| before | 96 / 252 | 626 / 798 | 666 / 889 | 287 / 532 | 3,023 / 4,645 |
| quicker starts and kills, and the hold | 79 / 182 | 772 / 1,384 | 2,844 / 5,428 | 3,320 / 5,703 | 4,754 / 6,148 |
| the same again | 89 / 205 | 332 / 376 | 2,849 / 4,552 | 1,799 / 2,423 | 3,034 / 7,331 |
| with cheap idle replicas, and shared queries | 68 / 125 | 268 / 292 | 568 / 896 | 491 / 582 | 1,861 / 1,889 |
| with the later clock for a setting | 29 / 75 | 253 / 267 | 472 / 1,045 | 458 / 700 | 2,093 / 2,246 |
| with level weights, the warming, and the early question below | 33 / 77 | 218 / 453 | 404 / 684 | 329 / 433 | 1,537 / 1,685 |

The second and third rows are a storm of logins that never ended. No goal was met. What is left of a killed primary was about 0.9 s of processor time on four cores:
the promotion, a dozen logins, the old primary's restart, and the new timeline's segment being fed again to each standby.
A switchover's `sync` step took 2 to 7 ms. Its fence took 65 to 78, nearly all to stop the old server.
A promotion still measures every file and lists every database's directory, so its time grows with their number.

**Left out.** Asking a dead primary's host about it before the lock, and so before its restart, took a wait of up to 73 ms for the lease to nothing. It passed the simulation's tests, but had no sweep of seeds.

## Searches that keep themselves going

At 200 shards on 32 cores, the drill's 1,800 first logins make replies late. Its clients then log in to every replica for as long as replies stay late, and those logins keep them late.
Each row is one run with `--client-cores 4`.

| Rule | Processes started a second, after 20 s | Outcome |
| --- | --- | --- |
| none | 1,200 | Full cores. Of 120,000 writes 8,397 failed, and the median took 424 ms |
| any caller with brief sessions rests in proportion to the last start's time; a standby holds it after 5 starts of 40 ms | not counted | It carried the load only after 30 s, amid faults, and the cores stayed nearly full |
| the same after 2 starts of 30 ms | 1,000 | No better than none. It would also have hurt programs that log in for each request |
| only needless searches rest, for a fixed time, for 10 s after 2 starts of 30 ms | 1,100 | No better than none |
| **the same after 2 starts of 8 ms**, and at a primary only for a caller with a pool | 20 | The storm ended after about 14 s, and left 16 cores idle. 197 writes failed, and the median took 10 ms |

My wrong guess was that a rest should shrink as the machine recovers. The searches are a closed loop, so whichever replicas don't slow them get all the rest. Nearly all must, until the backlog has gone.
The price is that a script which polls a busy primary with one statement a session, beside a pool of the same name, waits 1.5 s for each login.

One run of the last rule at 200 shards with faults had not ended after 210 s, with 29 cores busy on average. It left no output, and the cause is not known.
