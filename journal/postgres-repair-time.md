# Where a standby's repair spends its time

The goal is 1 s. A few runs of `postgres-outage` missed it on busy machines, and for a long while nobody could say why.

## First guesses

Two of twenty runs of `postgres-outage` had taken 1.04 and 1.74 s, on an overloaded machine. It did not come back in 777 repairs:
on tmpfs, on the disk, and beside a writer of 600 MB files. The slowest took 0.26 s. So the path was traced, with 50 ms added to
each sync.

- It had five syncs in a row: the lock, the promise, two to replace `postgresql.auto.conf`, and the receiver's. The two for the
  file wait for the file system's journal, and so for other programs' data. The repair now overwrites one byte, with no sync.
  Three repairs took 497 to 584 ms before, and 425 to 547 ms after.
- A second fault between the probe and the repair held the repair for its whole 2 s timeout, since it corrected once and then
  waited for a clean probe. It now corrects again. That is longer than either miss, so it was not their cause.
- A wrong guess: a new WAL receiver asks for its whole segment again, and seemed bound to sync once for each MiB. With 12 MB in
  the segment it synced once, since it does not sync what it has already replayed.

After these changes one run still took 1.73 s, at a load average of 60 to 190. Its history was not kept. The next guess was the new
WAL receiver, which takes up to 16 MiB of its segment again, and we nearly taught the feed to skip that.

## Making it happen

| Load, on 8 cores | Runs | Slowest repair |
| --- | --- | --- |
| two drills, beside 0 to 48 busy loops and 0 or 1 writer of 300 MB files | 61 | 0.48 s |
| eight drills, started together | 45 | 0.98 s |
| eight drills, started 6 s apart, so that some are always making or deleting clusters; half of the machines also had 16 busy loops and a writer | 287 | up to 28 s; 730 repairs took over 1 s |

So the load average says little. What counts is other labs starting and ending. Every promise held in the kept histories, which include every run that was slow or failed. In 28 runs a step found no target in time.

Two small programs beside the drills slept 5 ms at a time, and synced a page. During the repairs of over 1 s, the sleeper was over 30 ms
late for a median of half of the time. For repairs under 0.25 s that median was 0.

## The cause

Of the repairs over 1 s, 52 had their logs kept. **In all 52 the agent's repair had ended within 0.32 s of the fault.** The rest was the drill's
proof of health. Its probe opens a new session on the standby, sends a write, and asks the primary for its status. It gives the session and the status 500 ms, and
then starts again. Those steps are what timed out.

That could still have been our port, so logins were timed on the same machines, in turn. Milliseconds, on four machines:

| Login and `select 1` | Median | p99 | Over 500 ms |
| --- | --- | --- | --- |
| a plain server | 14 to 26 | 291 to 777 | 72 of 4,826 |
| a standby's port | 17 to 29 | 360 to 916 | 84 of 4,826 |

It is the machine: a new process there can take over a second. The drills' own clients add to that, since a write that waits 250 ms sends them logging in to every replica. The probe was left as it is, since its figure is an upper bound and a real client would wait as long.
The feed was left too.

## What did change

- **The engine hears of a change from the server's log.** It had polled every 100 ms, which was most of a repair on a quiet machine. It now probes
  at once when the log names one of three routines, and again after 1, 2, 4 ms and so on, since a backend may get the signal after the line is written.
  The median repair went from about 100 ms to 30 for a source, and 44 for paused replay.
- The first form of that let a client's text pass for such a line. A review drove it to 5,300 probes a second, and the count of probes that found a
  receiver stuck then never reached its limit. News is now taken only once the last burst is over, and a stuck receiver is timed.
- **The drill could add 500 ms, or hide a repair.** With a status up to 100 ms old it took a standby for healthy, saw the setting go wrong, and slept 500 ms in case
  a new fault was landing. One 0.12 s repair was reported as 0.62 s. Had the next fault come during that sleep, the false early time would have been kept. It now waits only while one is
  in fact landing. A reviewer who did not write that found it as strict.

The benchmark against Patroni shows less of that gain than the drill. It runs 15 clusters at once, and we did not trace where its time goes. Seven alternating runs of each
commit on shared 32-core machines, as medians of ten in seconds:

| | `9855ec8` | `e363b01` |
| --- | --- | --- |
| standby, store up | 0.14 to 0.18 | 0.11 to 0.13 |
| standby, store down | 0.12 to 0.22 | 0.11 to 0.21 |
| primary killed | 0.18 to 0.35 | 0.18 to 0.24 |
| the slowest standby, and the slowest killed primary | 1.10, 0.95 | 1.31, 2.10 |

## Two bad runs of the benchmark

One run of the new commit gave no figures, since a login took over 2 s in its TLS handshake, while the hypervisor kept about a third of the processors. The 1.31 and 2.10 came in one run, on different clusters, with little kept
and no sleep over 0.07 s late. Neither run's logs were kept, and 13 more runs had nothing over 0.26 s. So the benchmark now times plain syncs and sleeps during each fault, and can keep its logs.

**The login.** The port's TLS start-up had just been rewritten, and each handshake looks at the certificate's files, so we suspected both. Neither was it.

| Handshakes with a shard's three ports, under `pgbench` | Count | Slowest |
| --- | --- | --- |
| as they are | 421,771 | 13 ms |
| the disk stalled for 3 s in every 7 | 59,975, and one that was hung up on | 15 ms |

Then 20 more runs on a shared machine met the same failure, though at a later step of the login:

| The processors waited for the hypervisor, s in a run | Runs | Slowest fault | Latest sleep during the faults of over 0.5 s |
| --- | --- | --- | --- |
| under 60 | 11 | 0.30 s | there were none |
| 110 to 290 | 8 | 1.25 s | 0.04 to 0.15 s |
| 202, in a run that ended early | 1 | 6.3 s, and then a login timed out | 0.17 to 0.95 s, and 1.0 s during that login |

A fault takes several times the latest sleep, since it passes through many processes in turn.

**The slow failover.** The clusters were put on a loop device whose backing file system was frozen at intervals, which stalls every sync and no sleep.

| Stall, and the gap after it | Faults | Over 1 s | Slowest killed primary, standby | Most that a fault took beyond its slowest sync |
| --- | --- | --- | --- | --- |
| none | 30 | 0 | 0.22, 0.14 s | 0.22 s |
| 0.5 s, 1 s | 90 | 3 | 1.08, 0.95 s | 0.51 s |
| 1.5 s, 2 s | 90 | 37 | 2.27, 2.17 s | 0.78 s |

That is the bad run's picture: unrelated clusters slow at once, while sleeps end on time (0.06 s late for the 2.27). In the slowest failover's log the server spent 1.9 s between choosing its timeline
and ending recovery, where it syncs a segment. In the slowest standby's, 1.9 s passed before the benchmark's own `ALTER SYSTEM` took effect. No write was lost. Stalls of 3 s cause failovers, as they should, and the benchmark does not expect those: all three such runs ended early. In one, a login outlasted its 2 s. Two had a session
dropped. We have the logs of the second: its standby had been promoted 4 s before, and a primary drops its clients when it can't confirm its term.

So a stalled disk is enough to explain that run, and nothing in the product added much to one. It remains an explanation by likeness, since the run itself left no record of its disk.

## Replay that is stuck

A [bug in the WAL's tail](postgres.md#half-a-record-at-a-segments-end) showed that the engine watched only the WAL receiver. With a standby's startup process frozen, agents reported `lagging` and repaired nothing. Its backlog
was small, so a failover then chose it over a healthy standby, and the shard was down for 61 s, until the promotion gave up.

| Option | Outcome |
| --- | --- |
| restart a server whose replay stands still | No. Replay also waits for a reader's query, for as long as the operator allows, and one record can copy a database. |
| look for a stopped process in `/proc` | No. It could meet the 1 s goal for `SIGSTOP`, which is how we inject the fault, and would find no real hang, nor that bug. |
| **ask the server what each process waits for** | Kept. One that says it waits for WAL that it has been given is stuck, whatever the cause. The query copies every session's state, so it is made only after 0.5 s with no progress. |

Replay that has stood still for 0.5 s also counts as a backlog, for any reason. Three runs on each of 15 and 18, with a process frozen while it was idle:

| Frozen | Before | After |
| --- | --- | --- |
| replay, and the primary is killed at least 1 s later | 61 s with no writes (one run) | 0.07 to 0.10 s, from when the kill had returned |
| replay, and the primary is killed at once | not run | 4.1 to 4.2 s |
| replay alone | never repaired | 3.5 to 3.8 s |
| the WAL receiver | about 11 s | 3.3 to 3.7 s |

The first form had three holes. The outside check saw a standby with a stuck receiver chosen, since only replay counted as a backlog. A review froze replay just before a new timeline, where no receiver is started
and so neither has work. And a probe that failed left the last answer in place, which could restart a healthy server.

The limit is 2.5 s, as for a hung server. A restart drops a standby's readers, and the sleeps above were up to 1 s late on a machine with nothing broken.

## Toward the floor

The goals were half of 0.2's 0.12 s for a standby and 0.22 s for a killed primary. We first timed the stages of `experiments/patroni` from the replicas' logs.

| Stage of a killed primary | Before, ms | After | What it can't do without |
| --- | --- | --- | --- |
| the lab finds the replica's processes, and kills them | 67 | 65 | nothing, but it is the benchmark's own, and was left as it is |
| the term change, and feeding the server the last WAL | 33 | 34 | the lock, three rounds, and two syncs |
| the server ends replay | 5 | 6 | |
| it writes and syncs its new timeline's first segment | 43 | 35 | 16 MiB to the disk |
| the relay has the term's first record | 20 | 14 | three more syncs of the server's |
| the term's quorum, a new login, and its write | 32 | 27 | two commits, a fork, and SCRAM |

So about 65 ms is the benchmark's, and about 55 the server's own. Half of 0.22 s is below the two together. The standby's figure likewise holds two logins, an `ALTER SYSTEM`, 20 ms of rest and half of the
writer's 50 ms tick. We put that floor at about 70 ms, and tried to measure it with the same steps on a standby that nothing broke. That took 0.13 to 0.14 s, longer than a repair, probably
since a follower that was not just attached takes its WAL in batches.

Each change was left out in turn. Eight builds ran side by side on four cores each of a quiet 32-core machine, six times, with 12 faults of each kind. These are medians of the six medians, in ms. One build's medians spread over 30 ms, so the stages say more than the totals.

| Build | Killed | Standby | The stage that it changes |
| --- | --- | --- | --- |
| with none | 207 | 110 | |
| with all five | 186 | 86 | |
| without: the feed may send ten pieces early, and does not rest in a promotion | 189 | 101 | |
| without: a new WAL receiver is spared what the server has replayed | 191 | 92 | |
| without: the relay logs in during the promotion | 192 | 86 | 19 ms, against 14 |
| without: the checkpoint after a promotion waits 0.25 s | 182 | 86 | 35 ms, against 27 |
| without: the guard starts writing the new segment back as the server makes it | 185 | 89 | 40 ms, against 35, and the first write 3 ms sooner. **Dropped.** |
| with all, and segments of 4 MiB | 204 | 95 | 20 ms, against 35, but the stages before and after took 12 ms longer each. We did not find why. **Not taken.** |

Two more were only thought through. A forged switch record would end the log at a segment's end, where the server makes no copy, but every follower would then write the 16 MiB of padding before the term's first quorum.
And we suspected that the guard's inotify instances kept its sockets open after a kill. In a small test they delayed the process's end by 9 ms, and its socket's by none.

Against 0.2, in three alternating runs, the standby's median went from 0.11 s to between 0.08 and 0.10, and a frozen primary's stayed at 1.26 to 1.30. **A killed primary's went up, from 0.16 or 0.17 to 0.19.** The likely
cause is that a promotion now ends a standby's sessions, so the benchmark's writer must log in again, where in 0.2 it wrote on the session that it had. We did not measure that by itself.
