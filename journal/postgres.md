# PostgreSQL

Unless a figure says otherwise, it is from a 32-core virtual machine that was shared with other work, at a load average of
100 to 450.

## The log is the engine's, not the server's

The first sketch had the engine pose as a WAL sender, with `Append` returning once the local WAL receiver had flushed. It was
dropped on paper, for three reasons. An acknowledgement would need a live server, and a deposed primary's is in crash recovery
just when the new primary needs a follower. A standby would replay WAL with no quorum, so any standby could need `pg_rewind`,
and could show a write that is later lost. And `Cut` would have to rewind before it returned, though it is given no source.

So the engine keeps its own WAL files, and feeds the server only up to the commit index. That costs a second write of every
byte. In return `Cut` on a standby is a truncation, step 3 of a term change never involves a server, and the `Engine` interface
needed no change. Three things were agreed about its use: a term's first index need not be an entry's, `Lead` may be slow, and
an applied index of 0 means "don't promote me".

## Assumptions, and how each was checked

| Assumption | Check |
| --- | --- |
| A new timeline continues its parent's bytes, so one run of files serves all timelines. | A standby is fed from that run across two promotions in the tests, on 15 and 18. |
| A record's end can be found from its length, page headers and CRC alone. A switch record owns the rest of its segment. | Every byte that is replicated passes through the scanner. The tests send a 3 MB record and a switch. |
| A promotion opens the next timeline exactly at the end of the last whole record. | Checked against the history file at every promotion, which fails if it is not so. |
| A standby starts from a backup label with an empty `pg_wal`, and streams its checkpoint. | Every copy and rewind does this. |
| A cancel ends the wait for a standby, and the client is told of success. | Read in `SyncRepWaitForLSN`. The test sees the row inside the server while the front holds both writer and reader. |
| A restarted primary shows what no standby has. | The test sees the row inside the server, and is refused at the port. |
| `ALTER SYSTEM` can't override the command line. | The test empties `synchronous_standby_names`, and the commit still waits. |
| Two terms can give their timelines one number, and `pg_rewind` would confuse them. | A test opens one number twice, at the same address. A cut that drops a timeline which the server has seen takes a base backup. |

## Drift in the synchronous settings is prevented

They could be watched and repaired by a term change. But between the reload and the next probe, commits would return with no
quorum. On the command line they can't drift at all. `primary_conninfo` is left changeable, since a wrong one loses nothing: the
port refuses WAL receivers.

## Commits that stop waiting

| Option | Outcome |
| --- | --- |
| Hold every answer until all WAL written so far has a quorum | Not built. Each statement would wait out other sessions' commits while holding its locks. |
| Drop cancel requests | Applications need them. |
| Hold every answer from a cancel request until its query has ended, and look for the server's warning in each answer | Built first. It misses what does not pass through the port. |
| Read the server's log before each answer | Kept. |

The counterexamples to the third, each in 3 runs of 3: with no follower, a reader saw the row after `pg_cancel_backend`, after
`pg_terminate_backend`, after a `statement_timeout` in a `DO` block that commits, and after a cancelled `COMMIT PREPARED`, the
writer having `client_min_messages=error`. A busy backend saw it after the postmaster was killed. Logical replication streamed it
with no cancel at all. A client that merely disconnects leaves its commit waiting, and hidden.

`SyncRepWaitForLSN` logs its warning before it leaves the queue. So by the time that any backend can answer with the row, the
warning is in the log's pipe. One `poll` before each answer finds it. The postmaster's death logs nothing, so the same call watches
the pipe by which backends learn of that; its exit status comes later. This removed the port's cancel keys, its scan of every
answer and its polling of `pg_stat_activity`.

A sequence can give out a value with no commit to wait for: see [sequences](postgres-sequences.md).

## A subscriber under the relay's name

The relay's name was fixed, and the port refused it at the login. A logical replication session took it with `SET`, and acknowledged WAL that it had not been sent. Once the relay's stream had
been ended, a commit returned with no follower, in 3 runs of 3 on 15 and on 18. An honest subscriber can't do that, since it hears only what has a quorum.

| Option | Outcome |
| --- | --- |
| A random name for each start, and an alert for any other stream that has it | Kept, in place of the port's check. It ends accidents and stored defaults. Any session can still `SHOW` the name. |
| Hold every answer for all flushed WAL, once a replication session has been let in | Not built. Every read beside a subscriber would wait for others' commits. |
| Do that once the server logs a new synchronous standby | Not built. An acknowledgement of future WAL lasts until a restart, so the hold must too, and any client can put that text in the log. |
| Lower each acknowledgement to the commit index, in the port | Not built. It would stop a deliberate copy too, but the port would have to parse and rewrite what clients send. |

## A slot that the primary left behind

Slots are now [carried](logical-slots.md). This still holds for one that was never published.

A slot was made on A, B led for a while, and A led again. One row was written before the move, two on B, and one after.

| Meanwhile | 15 gave | 18 gave |
| --- | --- | --- |
| nothing else | all four | all four |
| B altered the publication, and vacuumed `pg_publication_rel` | **the last two, with no error** | an error: the slot is invalid |
| B altered a column, and vacuumed `pg_attribute` | an error | the same as above |
| A was rewound, past a row with no quorum | no slot | no slot |

B knows nothing of A's slot, and only from 16 does replay invalidate one whose catalog rows are removed. So on 15 a promotion drops every logical slot that is older than the last era that came from
another replica, which the ledger now notes. That gives up the first row's good case, which 15 can't tell from the second. Comparing with the last era of any kind needs no
note, but would drop an idle slot at the second of two term changes that keep the primary.

An alert on every logical slot would never end. One on the new primary would need a replicated list of slots, and a command to clear it. So only a slot that is left on a standby raises one.

## A log with no data under it

A follower used to acknowledge while its data was rewound or replaced. The counterexample, on paper, needs one lost disk. A is deposed and
rewinds, and B leads with only A acknowledging. C is behind the start of A's log, or has diverged too. B's disk is lost. The writes
are in A's log, and no server can replay them.

So an unready replica does not acknowledge. That alone is not enough. If step 3 counted one, the new primary would hold the only
sound copy of the old writes, while a third replica began a rewind in place. So step 3 gives it a whole copy first, or waits.
That also ended the term changes to a replica that could not lead: seven in 14 s in one drill. A rewind inside step 3 would be
cheaper than the copy, but needs a fenced standby as its source, and was not tried.

A rebuild must then work with no write quorum, since it may be the only follower's. `pg_rewind` and `pg_basebackup` read pages that
may hold changes with no quorum. The replica writes a logical message on the source afterwards, and once its log has that record
it treats the data as fed that far: a cut below it means another rewind. It used to wait for the record's commit.

libpq's `verify-full` wants a host name, which a fleet's certificate need not have. So the programs go through a tunnel that
checks it as every other call does. The client's certificate is also what lets a rebuild past a primary with no quorum.

## Real disks

Losing power on ext4 lost nothing, also on all three at once. The engine's pulse rewrote one byte, which takes no space, so a
reading of the code had already added a check of how much is free. On a really full disk, a standby
was restarted eight times in 3 s as `setting-drifted`, where it should have been reported as full. A stalled standby seemed to
stop writes for 3.1 s. It was first in the writer's list of hosts; with the last one stalled, the pause was 0.04 s.

## What went wrong

- **A copy from a primary waited for a write quorum.** With the only follower damaged, the copy that would have restored the
  quorum hung, and so did the test. A copy now only waits for the log to catch up with the server.
- **`pg_rewind` 15 failed on a recently promoted server**: "could not find previous WAL record", at the point where the
  server's own timeline began. Its checkpoint after promotion is spread, and had not finished, so its control file still
  named the old timeline. The fallback to a base backup hid this. The engine now runs `CHECKPOINT` once it serves.
- **A dead server under a live guard was classed as a misconfigured primary.** The same replica was kept, and the cooldown for
  repeated term changes applied: over ten kills the outage went from 0.7 s to 5.2 s. It is now a fault of its own.
- **Standbys looked healthy before their servers answered.** After a copy the server syncs each of its thousand files, which took
  14 s on the busy disk, and a drill failed to inject a fault. The lab now waits for an applied index above 0.
- **The drill's client cancelled its own last write**, in 2 of 20 chaos seeds, which left P5 inconclusive. The first guess was
  that it replaced its connections when the same server led again. That was fixed, and it happened again. It also retried a
  refused write on the old server while it looked for the new one, and moving cancelled the retry. It now waits.
- **The drill's client stuck to a standby.** It only ever moved to a higher timeline, and a standby promoted by hand had shown it
  the number that the next real primary then took. It now forgets the number when it is refused.
- **A standby promoted by hand served stale reads as a primary.** The probe runs every 100 ms, and under load took 0.6 s to stop
  it. In chaos seed 6 the client found it, and two registers were not linearizable. No write was lost. A server removes
  `standby.signal` before it leaves recovery, so the port now looks for that file before each of a standby's answers.
- **A log that lost its tail left the server ahead of it**, where no later cut would show the divergence. Found by rereading the
  code. The probe now compares the replayed position with what was fed.
- **Killed servers leaked System V segments**, of which a machine has 4,096. Each is now [removed once its server has ended](bugs/second-server-on-primarys-data.md).
- **Released data would not start**: its `postmaster.pid` named a process that had not yet been reaped.

## Being fair to Patroni

With the shortest lease that it documents (20 s), a killed primary cost 25.5 s, and a killed server 5.1 s. Both had a flat 5 s
in them, the default of `wal_retrieve_retry_interval`, which the engine sets to 50 ms. With the same setting Patroni's figures
fell to 22.3 s and 3.4 s, and those are the ones reported.

After a frozen primary was thawed, Patroni 3.0.2's new leader logged "Synchronous replication key updated by someone else" on
every loop, and named no synchronous standby in five minutes. That happened in both of two runs. The benchmark restarts the
frozen node instead.

## Drill runs

Each round started again from the first seeds, on a build with the fixes above. No run lost an acknowledged write.

| Round | Passed | The others |
| --- | --- | --- |
| 1 | 9 of 10 | a fault could not be injected into a standby that was still starting |
| 2 | 38 of 40 | two inconclusive: the client cancelled its last write |
| 3 | 5 of 9 | at a load average over 500: P1 missed twice, a failover that no injected fault explains, and the client stuck to a standby |
| 4 | 28 of 35 | six at a load average over 800: P1 missed, no healthy target to hit, unexplained failovers, and the stale reads; one cancelled last write |
| 5 | 42 of 44 | two cancelled last writes, before the client's last fix; both seeds passed after it |

In the one missed P1 that was traced, a server took 31 s to sync its files at start. `syncfs` took from 0.01 to 4.25 s on the
same disk, against 0.2 to 0.3 s for the files in turn at the same moments, so the default stays.

With stalled disks, full disks and power loss added, seed 9 failed with every promise held: `disk-empty` needs a whole shard at
rest, and its stream found none in the second that it waits. It is now a repeat, which waits, and fails the drill if either of its
two can't be injected. Its first form had no count, emptied all ten disks at once, and so failed every run.

## Two faults that twenty seeds did not always show

Seeds 1 to 20 of `postgres-chaos` passed on quiet machines. On the next build, seeds 18 and 19 failed. Seed 19 was then run 48 times to catch the servers' logs, and failed 6
times, for three reasons. No acknowledged write was lost.

- **A standby that could never start (3 runs).** A receiver takes a new timeline's first segment from its start, which is up to 16 MiB before the timeline begins. This one died half way.
  At each later start the server preferred that stub to the older timelines' whole files, and ended with "previous recovered WAL file came from timeline 6". It had answered a
  query first, so its failed starts were never counted, and agents restarted it five times a second for good. Stubs are now removed before a start, and an exit within 5 s of the first
  answer counts as a failed start. The drill had just promoted that standby by hand, and we first blamed that; it only supplied the death. The first regression test passed without the fix,
  since all its timelines began within the pages that it kept.
- **A shard down for a minute (1 run).** A standby's `primary_conninfo` was changed just as it was chosen. Its promotion waited for WAL that could not come, and no repair may change a
  primary's settings. The promotion now puts the source right itself.
- **A fault that could not be injected (2 runs, and seed 18).** The port dropped or refused the session, since its replica was being promoted, rebuilt or was cut off. A stream picked
  again only if its target had restarted. It now does so if the target has changed terms too, or let no client in and has ceased to be healthy.
  Ceasing to be healthy was at first enough, and a review saw that a `set` which landed and then failed would pass for that.

With those changes seed 19 passed 48 times of 48, and 238 of seeds 1 to 240 passed. Every promise held in the other two. In seed 230 a follower was promoted between its pick and its
`set`, which now picks again too. In seed 157, and in seed 46 of a later 48, the stream that promotes a standby by hand found no healthy one in the second that it waits. We blamed bad luck, and left it.

## Why the drill found no target

A failed pick now says why each candidate was unfit, and that showed the first of these at once. Every promise held in all of these runs. Each of these two changes was checked by
a reviewer who did not write it.

| Failure | Cause | Change |
| --- | --- | --- |
| Seeds 46 and 157, 10 runs of 84: a stream injected nothing | Its second turn was drawn for 48 or 51 s, after the load had ended at 45. As the timeline's last, its pick was cancelled as it began. So the stream had one turn, which in seed 157 falls in a partition. | The last period ends at `until`. The same faults are made, and all under load. Those seeds then ran 48 times with no such failure. |
| One of those 48: `pg_promote` failed | The follower was fenced 8 ms before the fault, and promoted 12 ms after. The drill compared only its promise, which a commit does not change. | It compares the record too. |

Then seeds 49 to 288 ran, three at a time on 8-core machines, and we twice changed the drill for nothing:

| The drill | Runs of 240 in which a pick failed |
| --- | --- |
| as above | 2, where `disk-empty` found no shard at rest in 15 s |
| that step reserves a shard | 6, where a stream injected nothing |
| and a stream's first turn waits as a step does | 5 |
| both taken back, and one run to a machine | 0 |

We had reasoned that nothing promises a shard at rest, which is true, and had not asked why the load average was 70. A profile showed that one run takes about six cores: while a shard is in trouble,
each client logs in to each of its replicas up to 40 times a second. Three runs starved each other. The product also changed between these rows, and so did the machines.

The first row also showed a fault in the product. A term change spent 3.4 s on a whole copy to an unready replica, though a sound one had answered the fence a moment after the others. The
fence now waits its usual 200 ms for such an answer, and step 3 starts again if one comes later.

## A port that was free

The test of adoption once could not start a plain server, and its log was lost. The test had picked a free port and closed it. Beside a program that keeps 1,000 loopback ports and
changes them, that form failed 46 of 300 times with the same message. With the port reserved, it failed none of 2,300 times. (In a first trial it failed once in 300, while the
old form ran beside it and could take a reserved port by number.)

One of those 2,300 runs crashed instead. A server was promoted so soon after its start that it had been fed before the engine had noted its process. A pause planted at that point gave the same crash at once, and none since the feed starts later.
The regression test makes that pause by stalling the warning of a raised limit.

## A rewind that needs a checkpoint

The test of a rewind failed once on a busy disk: `pg_rewind` said that the servers had parted where the old primary's own term began, and `pg_basebackup` took over, with the right
data. Before version 16 it takes a server's timeline from its last checkpoint, and the test had killed the primary before the one that follows a promotion ended. With the
checkpointer frozen, the test fails in just that way. The fallback is the right outcome there, so the test now waits for that checkpoint first, and asserts what it did before.

## Half a record at a segment's end

A deposed primary's server once ended with a PANIC, and came back by itself. Records of 3 to 40 MiB that were cut off in the middle of a segment did no harm, in 16 cases on each version: the server
finds a bad page, and asks again from the record's start. But if the written part stops just at a segment's end, it asks only for the next segment. It stops there readily, since the WAL writer
leaves out the last partial page of a record that is not committed. The new timeline begins before that record, so the server waits for WAL that may be long in coming. Each case ran twice on each version:

| Then | Before | With the record's head erased |
| --- | --- | --- |
| it follows | The engine reported no fault, and the server replayed nothing until the new primary reached that segment. Then `could not open file`, a PANIC, and a restart that cured it. | It replays at once. |
| it follows, and is then promoted | The promotion gave up after its minute. | 0.05 to 0.08 s |
| it leads the next term too | On 18 the promotion failed, with `WAL receiver stuck`. | It leads. |
| its tail is cut | It was rewound. | the same |

No write was lost and no data was copied, but that standby's reads were stale. The guard now erases the rest of the page after the last whole record, before it starts a server that has led.

## Pauses on real disks

```sh
make build && sudo experiments/postgres/disks.sh    # about a minute
```

It fills, freezes and shuts down ext4 file systems on loop devices, under `psql` and `pgbench`. In one run each of version 0.1 on 15 and 18, with
the images in memory on a 32-core virtual machine, no acknowledged write was lost and pgbench's balances added up.

| Fault | Longest pause in writes, s, on 15 and 18 |
| --- | --- |
| the primary's disk full | 0.06, 0.09 |
| the primary's disk stalled | 2.3, 2.6 |
| the primary's power lost | 0.10, 0.10 |
| all three lose power at once, and start again (the worst of three) | 0.46, 0.54 |

A standby's stalled disk costs its own clients their `connect_timeout`, and the primary's nothing.
