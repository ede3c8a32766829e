# A check from outside

A model that wrote none of cellmend did this check. It took what the product should do from the documentation, and the
format of an audit trail's lines from a lab's files. It read product code only afterwards, to review the tests below and
to plant bugs. The program was `experiments/outside`, which imported nothing of the project. It is last in commit `590aa022`, and
[the recorder](../record/README.md) has [taken its place](one-outside-checker.md).

A run took 20 s to 3 minutes. The first two checks had only the
suite `promises`. [The third](#a-third-check-at-a900762) has the whole list of claims, and
[the seventh](#a-seventh-check-at-2cd8b7d) adds four suites. [The eighth](#an-eighth-check-of-version-02) adds those of 0.2, and [the ninth](#a-ninth-check-of-version-03) those of 0.3, with the latest verdicts.

## Method

An isolated lab has 3 cells, 3 shards and 9 replicas. Every replica has a writer and a reader, whatever its role, so some
client always clings to an old primary and others write to followers. Gateways get single and pipelined writes. Half of
PostgreSQL's writes are cancelled if they wait 200 ms. Clients reach both sides of a partition, and never retry.

Each increment adds its own power of four to a counter that takes 30. So every answer names exactly the writes that it
holds, and how often. Adding 1 each time would let a write of unknown outcome hide a lost or a doubled one.

The faults, in order: followers broken in 14 ways (11 on PostgreSQL) with the global store frozen; a primary killed with
it dead, and then every store down; primaries broken in 12 ways (9); a cell cut off, both ways and one way; a repair
delivered after a switchover; a hold; a whole shard losing power; the only follower with the last writes down, rolled back
or emptied; 35 s of random overlapping faults; a host gone with the global store dead; the global store restored.

## Claims

Every claim held with seeds 2 and 3 on both engines. The counts are the events judged with seed 3, on a shared 32-core
machine whose load average was several hundred.

| Claim | Evidence | simdb | PostgreSQL |
| --- | --- | --- | --- |
| P1: a follower is repaired within 30 s with the global store down | its settings, and a later write read from it | 15 | 12 |
| P2: no lower token is taken, nor an equal one from another holder | audit trails | 568 | 558 |
| P2: a replica's term never falls | `INFO` | 38,910 | |
| P3: no replica is pointed at an older primary | audit trails | 138 | 129 |
| P3: a follower streams only from its term's one primary | `INFO` | 32,933 | |
| P3: a repair that arrives after a term change is refused | the lab's report | 1 | 1 |
| P4: a record is committed under its term's lock, and terms rise | etcd's revisions, up to the restore | 45 | 38 |
| P4: no new term appears while the global store is down | audit trails | 56 | 57 |
| P4: no other replica takes over meanwhile | who acknowledged | 4,052 | 3,429 |
| P5: no acknowledged write is lost, on any replica | clients | 75,881 | 11,064 |
| P5: no refused write is applied | clients | 26,236 | 27,343 |
| P5: no increment is applied twice | clients | 106,208 | 38,505 |
| No answer is stale; none is undone; all agree on one order | clients | 115,699 | 22,567 |
| A follower shows only committed writes | clients | 24,366 | 23,095 |
| A pipeline's writes take effect in order | clients | 28,027 | |
| Replicas end with the same data | each counter on each replica | 10,623 | 3,855 |
| A failed or cut-off primary is replaced | clients | 19 | 16 |
| A shard is whole within 30 s of a fault's end | clients | 65 | 62 |
| Healthy shards take writes while stores are down | clients | 3 | 3 |
| A shard stays down when no safe failover exists | clients, for 4 s | 5 | 5 |
| A held replica is left alone | `lab ps`, after 4 s | 1 | 1 |

The slowest repairs were of a host that was gone, in 19 to 21 s, and of a frozen follower, in 5 to 8 s.

**Limits.** The trails are the replicas' own word. PostgreSQL's reads are allowed the 1.25 s of staleness that its page
gives a deposed primary, and a connection that failed counts there as a refusal. Nothing here covers k above 1, large
data, clock steps or needless failovers.

## Can it fail?

With the rule on unproven starts taken out (`g.proven = !g.lost`), it reported 35 lost writes and 22 stale answers, from the
follower that lost power and was rolled back. `judge_test.go` gives each claim that rests on clients' records a bad history.

Two of its own failures were mistakes of the check:

- It first allowed PostgreSQL no stale read, and found four. A standby promoted by hand answered for about 70 ms, with
  `pg_is_in_recovery()` false. The page says that reads can be stale, though it did not name this case.
- Three shards seemed to fail over unsafely. One fault had kept two replicas down, and `heal` of one ends the whole fault, so
  the primary was back. With that mistake the planted bug lost no write either. Each replica now has its own fault.

## As an operator

The runbook's procedures for the global store, a cell's store and a shard that can't fail over worked as written.

| What tripped the model | State when this was written |
| --- | --- |
| With the global store down, `status --if-lost` said that a shard would fail over, and that one already down would go on | fixed, and tried again |
| `lab fault heal TARGET` also ends a fault for its other targets: healing the global store ended a cell's partition | kept, and stated in docs/lab.md |
| `history --fault` with a name that does not exist prints an empty table and exits 0 | fixed: the name is refused |
| `history` shows when each entry started, but is not quite in that order, and a drain's row has no target | reported |

## Three replaced tests

| Test | Verdict |
| --- | --- |
| The HAProxy script waits for both followers to be marked down | Stricter. It keeps every assertion, and now requires that the real new primary is marked up, where either follower would do before. |
| In the simulation, what a killed follower wrote is on disk once it restarts | Sound, since opening a log syncs it. But it takes the engine's word: with that sync removed, 6,113 seeds passed. simdb's `TestEachWriteAppliesOnceThroughCrashes` did fail. |
| The simulation's P1 skips a cell that never had a record of the shard | Looser than it says. It asked whether the cell knows a record now, by the agents' own state, and also skipped a shard with no record yet, whose replicas had to be running before. A version that remembers whether the cell ever had one, and needs a record to exist, passed 6,271 seeds, and was offered. Agents that never mirror a record passed 2,500 seeds under the old, the new and that version, so no bug is known that the difference hides. |

## A second check, at 2ad7fd1

Another model that wrote none of cellmend ran the check once on each engine, side by side, with `-seed 208`, at a load
average under 7. Every claim held: 23 on simdb and 20 on PostgreSQL. `make demo` passed in 29 s, and lost none of 11,411 writes.

| Events judged | simdb | PostgreSQL |
| --- | --- | --- |
| P1: followers repaired with the global store down | 15 | 12 |
| P2: tokens | 573 | 594 |
| P3: follows | 143 | 139 |
| P4: records | 46 | 44 |
| P5: acknowledged writes, none lost | 81,057 | 11,969 |

A host that was gone took 19.5 and 20.5 s to replace. On PostgreSQL one random freeze was refused, since its target was not running.

It also reviewed the tests that their authors had changed after a failure. Only the simulation's rows rest on runs; the rest on reading.

| Change | Verdict |
| --- | --- |
| The simulated operator reopens an emptied store, and runs `apply` again | Too wide: it acted in 90 of 16,000 seeds, and in each an agent had the spec. The manual also lacked the reopening, without which seed 434475 reserves term 1 twice. Both are fixed. |
| P1 skips the newest committed primary | Too wide: it applied with no restore too. Narrowed. |
| A destroyed machine with no record is right to wait | Too wide: it did not ask whether a cell still had a record. Narrowed. With all three narrowed, 30,000 seeds passed. |
| No disk is swapped under a starting replica | Looser: the fault is dropped, and stays so. Allowed, and counted as lost for good, 105 such swaps in 16,000 seeds passed. |
| A late transaction arrives once; the final probe write is retried | Sound. The driver repeats no write, and the probe keeps its id and its 90 s. |
| A drill's first machine stops watching before shutdown | Sound. It first reads every revision up to the end of the read-back. |
| The stampede's clock starts at the earliest fence | Stricter. |
| The store's simulated waits: 2.1 to 3.1 s, 1 to 1.1 or 2.3 s, 10 to 110 ms | Looser, each by a deliberate change to the product: slower probes, a reopening that waits out its second, and releases that wait 100 ms. The assertions are the same. |
| `TestChaos` runs 100 seeds, not 150 | A third less by default, and its commit gives no reason. The seeds that found bugs, 243 and 4948, were outside both. |
| `TestADyingListenerIsNotTakenForALiveOne` | As strict: only the handing over of a connection changed. |
| The drills' PostgreSQL client | Sound. It still repeats only what was refused. |
| `TestIfLost` | Stricter. The old expectation was wrong, since that cell holds two of the global store's three members. |

## A third check, at a900762

A third model that wrote none of cellmend listed the claims made since 9b350e3, and added three suites for them. It looked at
product code for the name that the ports negotiate in TLS and, once the suites were written, to plant bugs.

| Suite | Lab | What is done |
| --- | --- | --- |
| `promises` | 3 cohorts of 3 | as [above](#method) |
| `operator` | cohorts of 4, 4 and 3 | nine certificates revoked under load; holds, with agents restarted and the global store dead; a drained cell whose shards fail over; a drained host off for 25 s; then the two waivers |
| `waivers` | 3 cohorts of 5 | `--accept-data-loss` when one survivor has every write, has rebooted and answers slowly; then when none has the last second's |
| `writes` | 3 cohorts of 3 | PostgreSQL commits made to stop waiting in six ways, and then lost. Under writers that never pause: 45 s of primaries killed, frozen, emptied, without power or without their postmaster; then followers broken with the global store frozen |

In every suite, pipelines mix `GET` with `INCRBY`, `SET` and `DEL`, and PostgreSQL clients draw from a sequence in transactions that roll back.

Each suite ran on each engine with `-seed 2027`, the engines side by side on six cores, in memory, with PostgreSQL 15. Other work kept
the machine's load average between 50 and 340. **Every claim held.** The counts are events judged, summed over the suites.

| Claim | simdb | PostgreSQL |
| --- | --- | --- |
| P1: a follower is repaired within 30 s with the global store down | 29 | 23 |
| P2: no lower token is taken, nor an equal one from another holder | 3,006 | 3,094 |
| P2: a replica's term never falls | 101,326 | |
| P3: no replica is pointed at an older primary | 613 | 499 |
| P3: a follower streams only from its term's one primary | 80,838 | |
| P3: a repair that arrives after a term change is refused | 1 | 1 |
| P4: a record is committed under its term's lock, and terms rise | 239 | 184 |
| P4: no new term appears while the global store is down | 56 | 57 |
| P4: no other replica takes over meanwhile | 62,589 | 23,052 |
| P4: an operator's failover or switchover is refused meanwhile | 3 | 3 |
| P5: no acknowledged write is lost, on any replica, outside a waiver's tail | 746,243 | 133,812 |
| P5: no refused write is applied | 112,563 | 136,797 |
| P5: no increment is applied twice | 882,197 | 271,741 |
| No answer is stale; none is undone; all agree on one order | 1,094,298 | 185,675 |
| A follower shows only committed writes | 67,185 | 66,978 |
| Replicas end with the same data | 107,544 | 38,704 |
| A pipeline's writes take effect in order | 287,937 | |
| A pipeline's read shows the writes before it, and none after | 368,899 | |
| A commit that stopped waiting for its quorum is neither reported nor shown | | 12 |
| A value from a statement that names `nextval` is not given out again | | 27,791 |
| A failed or cut-off primary is replaced | 89 | 75 |
| A shard is whole within 30 s of a fault's end | 227 | 202 |
| Healthy shards take writes while stores are down | 3 | 3 |
| A shard stays down when no safe failover exists | 5 | 5 |
| With two replicas gone it stays down, and a plain `failover` is refused | 24 | 24 |
| A waiver loses only a tail that no survivor had (writes so lost) | 2,600 | 304 |
| A held replica is left alone | 1 | 1 |
| A held shard fails over only on an operator's order | 5 | 5 |
| A hold outlasts the agents and the global store, and ends when released or due | 6 | 6 |
| No replica in a drained place acknowledges a write | 3,538 | 3,650 |
| A drain that would leave no write quorum is refused | 1 | 1 |
| A drained host's replicas are not replaced | 1 | 1 |
| A revoked certificate is refused at once by stores, agents, hosts and replicas, and its successor is not | 11 | 11 |
| Its open connections close within 5 s, and others stay | 11 | 11 |

The slowest repairs were of a host that was gone, in 19.1 and 19.6 s. With the only survivor's calls delayed by 100 ms, a waiver on
PostgreSQL took 9.4 s in the cohort of three, whose replacement needs a whole copy, and under 1 s in the others.

### Planted bugs

The first six were planted together in a copy of the product. `judge_test.go` also has bad histories for pipelined reads and waivers.

| Bug | Reported |
| --- | --- |
| A waiver waits for no answer | 1,532 lost writes, in `waivers`. A cohort of 4 missed it, since its new write quorum needs both survivors anyway. |
| The gateway keeps the answer to a read that it sent again | 100 wrong reads |
| The port ignores abandoned commits | 10 of the 12 cases, and 6 lost writes |
| The revocation list is ignored | both claims, at all 11 ports |
| Holds are ignored | 6 of 11 tests |
| A failover may choose a drained replica | 9 writes. Asking who leads after the failover missed it, so every write in a drain is now judged. |
| None: the product at 7cc9dab, before it held a sequence's values | 37 draws that went backward |

### The check's own failures

Four runs of the real product failed, for three causes, all in the check.

- Connections to agents, hosts and replicas closed before any revocation, since the check had not offered `cellmend/1` in ALPN.
- A waiver seemed to keep later writes than it lost. Those had waited in a gateway, and the next primary had taken them.
- At a900762, `operator` and `waivers` on PostgreSQL gave 144 and 149 draws that went backward. The check had not excused the
  second of WAL that it tells a waiver to lose, in which three shards make 150 draws. A sequence is now held to what the survivor
  had, and the table has those two suites' second runs.

### Not covered

The lab's `power-loss` undoes nothing that PostgreSQL wrote, so for its server that is a kill and a lost witness. Also left out:
the order of a pipeline's writes to different keys, logical replication, adoption, `pg_hba.conf`, replacing an authority, and the limits above.

## A fourth check, at e115b7e

A fourth model that wrote none of cellmend or of this check found that the third's list still matches the documentation. It ran
each suite once on each engine with `-seed 50419`, and changed no rule. The engines ran side by side on six cores, in memory, with
PostgreSQL 15.18, at a load average of 50 to 85. **All eight runs passed, and every claim held:** 34 on simdb and 32 on PostgreSQL.
A claim that is not in this table was judged as often as at a900762.

| Events judged | simdb | PostgreSQL |
| --- | --- | --- |
| P1: followers repaired with the global store down | 29 | 23 |
| P2: tokens | 2,916 | 3,050 |
| P2: terms in `INFO` | 104,188 | |
| P3: follows | 585 | 497 |
| P3: sources in `INFO` | 83,293 | |
| P4: records | 224 | 177 |
| P4: no takeover while the global store is down | 52,088 | 22,127 |
| P5: acknowledged writes, none lost outside a waiver's tail | 702,844 | 102,034 |
| P5: refused writes, none applied | 114,578 | 137,034 |
| P5: increments, none applied twice | 842,359 | 240,177 |
| Answers: none stale or undone, and in one order | 1,042,213 | 147,924 |
| Followers' reads | 68,691 | 68,799 |
| Counters that end the same on each replica | 101,617 | 33,365 |
| Pipelined writes | 283,048 | |
| Pipelined reads | 362,965 | |
| Draws from a sequence | | 27,871 |
| Primaries replaced | 90 | 70 |
| Shards whole within 30 s | 226 | 203 |
| Writes lost in a waiver's tail | 2,415 | 309 |
| Writes during a drain | 3,809 | 3,492 |

A host that was gone took 19.4 and 21.1 s to replace. A few random faults were refused, since their targets were not running.

It also reviewed five late changes, by reading alone.

| Change | Verdict |
| --- | --- |
| A drill's stream picks again when other trouble reaches its target first | The promises are judged as before, but it is a little looser. A `set` that lands and then returns an error makes its own target unhealthy, so it passes for other trouble. P1 does not time it, though the replica must be healthy at the end. A fault that was never injected still excuses a failover of a primary that it named. It also counted in `faults`, and now does only if it has no probe and does not last. |
| A stream picks again if its follower has been promoted | Sound. Nothing has been announced by then, so no failover is excused, and a third such pick fails the drill. |
| After a waiver, a sequence is held only to what the survivor had | Right. The mark is read before a write that the survivor is then seen to have, so it excuses the same span as for writes, and at most one write's interval more. A late answer could fail it wrongly, but not pass it. The manual lacked this exception, and now has it. |
| A standby drops a timeline's half-taken first segment | Safe. A former primary's WAL is copied into the log before this runs, a standby's all came from the log, and the log is never trimmed past the server's redo point. A stub that ends inside its last page is missed, and left to the rule for failed starts. |
| An exit within 5 s of a server's first answer counts as a failed start | Safe. The log stays, and the data is replaced only once the copy is whole and the log has passed it in the same term. Three quick crashes of any cause now cost a whole copy. |

## A fifth check, at 75492b8

A fifth model that wrote none of cellmend, and read none of its code, added two suites for PostgreSQL's new port and its claim on sequences.
Every claim held at 4fea2b4, with `-seed 5`. After more fixes to the port, another such model added bulk loads and caches, and ran everything again.

| Suite | What is done |
| --- | --- |
| `sequences` | 72 failovers, each after six sessions draw with both standbys down. A value is drawn and heard in one of 17 ways, from a WAL record of the draw's own, or of another transaction that is left open or rolled back. In 21 of them, an uncommitted load of 40 MB lies before, around or after that record, or the sequence has a `CACHE` of 10 or 100, or both. |
| `port` | Sessions on every replica draw, and move large results, `COPY` and pipelines: while others stop reading, while primaries die, and under random faults. Keywords in `pg_hba.conf` are quoted. |

Half of their sessions use TLS. Every suite ran once with `-seed 6`, and `sequences` again once it had those 21 cases. The runs were in memory, on
32 cores, at a load average of 12 to 46. **All 18 runs passed, and every claim held:** 34 on simdb, and 41 on each of PostgreSQL 15.18 and 18.6.

| Events judged | simdb | 15 | 18 |
| --- | --- | --- | --- |
| P1: followers repaired with the global store down | 29 | 23 | 23 |
| P2: tokens | 3,155 | 8,189 | 8,224 |
| P3: follows | 666 | 1,182 | 1,189 |
| P4: records | 260 | 505 | 506 |
| P5: acknowledged writes, none lost outside a waiver's tail | 1,338,798 | 443,182 | 459,785 |
| Values heard, none twice | | 174,322 | 176,268 |
| Large results, `COPY` and pipelines, whole and in order | | 3,915 | 4,036 |
| Transfers that a fault cut short, right as far as they came | | 533 | 539 |
| Sessions that stopped reading, or went on beside them | | 120 | 120 |
| Lines of `pg_hba.conf` | | 8 | 8 |

Both suites can fail. On 15, the product at 3975000 gave 359 values out again, in every way but by name, and so in 19 of the 21 added cases.
With `-seed 5`, four of its lines of `pg_hba.conf` let a client in.

Not covered: a guard that can't read the WAL buffers, a flush that takes over 3 s, and the port's threads. Of bulk loads: one that draws from
a sequence, several at once, one under standbys that are up and lagging, and how long reads wait during any.

## A sixth check, at 0b0b005

A sixth model that wrote none of cellmend, and read none of its code, added the suite `admin` for the new claims on administering PostgreSQL.
Its load logs in as a superuser of its own. Each shard goes through all of these, with its primary killed after each change.

| Claim | What is done | Tests on each version | Failed at 9855ec8, on 15 |
| --- | --- | --- | --- |
| The port refuses `cellmend_guard` | logins on every replica, with and without TLS, and for replication; another role's, to compare | 72 | all 36 of the guard's |
| A standby takes on its primary's limits, with no copy | each of the five is raised on one standby, which is then made primary | 60 | all 15 standbys lost their own settings |
| A standby with a backlog is not promoted over one without | a reader's lock holds up 96 MB of replay | 6 | 3 |
| Other roles and defaults do not lock the guard out | 11 changes that add up, from the password and name of `postgres` to a missing preloaded library; then an emptied disk | 36 | each shard's first |
| An altered guard's role is put right | another password, none, `NOLOGIN`, and an expiry. The slowest took 137 ms, and 1 s is allowed. | 24 | not run |

It ends by breaking followers with the global store frozen. At 9855ec8, each row was run alone.

Every suite ran with `-seed 7`, the older ones once. The runs were in memory, on 32 cores, at a load average of 14 to 62.
**All 18 runs passed, and every claim held:** 34 on simdb, and 46 on each of PostgreSQL 15.18 and 18.6.

| Events judged | simdb | 15 | 18 |
| --- | --- | --- | --- |
| P1: followers repaired with the global store down | 29 | 34 | 34 |
| P2: tokens | 2,996 | 7,440 | 7,407 |
| P3: follows | 616 | 1,298 | 1,295 |
| P4: records | 240 | 519 | 513 |
| P5: acknowledged writes, none lost outside a waiver's tail | 1,020,324 | 252,410 | 231,641 |
| Primaries replaced | 90 | 272 | 272 |
| Values heard, none twice | | 159,300 | 149,759 |
| Large results, `COPY` and pipelines, whole and in order | | 3,721 | 3,530 |

The table has the third runs of `admin`. The first failed on both versions, for two mistakes of the check. It expected a password prompt for physical
replication, which the port refuses. And it had changed the role `postgres`, as which `lab fault set` logs in. The second passed, but so did its limits
at 9855ec8, so it now requires that a standby keeps its own settings, which a copy would replace.

**A shard can stay down if all its replicas die before an altered guard's role is put right.** This was tried on 15, outside the suite, by killing
replicas as soon as `ALTER ROLE cellmend_guard` returned. With the primary alone killed, all 12 trials were whole within 0.7 s. With all three, 6 of 12
took no write for 30 s, each with an alert. Three of those were watched for longer: one came back after 62 s, and two, where no guard could log in,
were still down after 150 s. Their data was not read back.

Not covered: the new alerts, a renamed or demoted guard's role, a dropped database `postgres`, lowering a limit, a backlog on both standbys or one that
holds a raised limit, the pauses between copies, `verify-full`, and adoption.

After a fix to drains, another model that wrote none of cellmend repeated the check at e363b01. It ran each suite once with `-seed 8`, and changed no rule.
**All 18 runs passed, and every claim held:** 34 on simdb, and 46 on each version of PostgreSQL. The acknowledged writes judged were 1,246,778 on simdb,
262,064 on 15.18 and 282,819 on 18.6, and none was lost outside a waiver's tail. No suite reaches the fix's own case, a drain that would have to wait for
a whole copy to a damaged or unready replica.

## A seventh check, at 2cd8b7d

A seventh model that wrote none of cellmend, and read none of its code, added four suites for the claims made since 2f1d939. Each runs under the usual
load, and is judged on the five promises too, apart from P1 in `promotions` and `slots`. A process is made to stick with `SIGSTOP`, while it says that it waits for WAL.

| Suite | Claim | What is done | Tests on 15 | Failed at 2f1d939, on 15 |
| --- | --- | --- | --- | --- |
| `stuck` | Stuck replay or a stuck receiver is restarted | with the global store frozen; 8 s are allowed | 24 | 6 of 9: 11 s for a receiver, and over 30 s for replay |
| | Replay that keeps sticking ends in a copy | it is stuck after each start, until the standby's own settings are gone | 3 | not reached |
| | Replay that waits for a query is left alone, and shows as `lagging` | a reader's lock or snapshot, for 15 s | 6 | none |
| `promotions` | A standby that stands still is not chosen | each follower's replay, receiver or reader holds it for 1.2 s; the primary is killed | 6 | 3 |
| | A promotion gives up on stuck replay | both standbys are stuck; 16 s are allowed | 3 | 2 |
| `slots` | A subscriber gets every change, or an error | it streams `pgoutput`, always tries again, and is held to every acknowledged write | 322 | 1,331 of 3,283 |
| | A slot outlasts a term change that keeps the primary, and is missing after one that does not | a read-only primary; switchovers; a failover | 21 | none |
| | A slot on a standby raises an alert until it is dropped; a rewind leaves neither | switchovers; a failover that loses commits | 45 | 9 |
| | If its server leads again, it is dropped on 15, and goes on or is invalidated on 18 | a switchover back, with and without a vacuum of the publication's row | 6 | all |
| | The synchronous standby's name is random, and a copy of it raises an alert | three starts; subscribers under the old fixed name and the real one | 15 | all |
| `reports` | A failed reseed is in the history, with the replica's error | an unreadable file on each source; on simdb, a disk that fills during the copy | 50 | 52 of 55 |
| | A fault keeps its age and attempts until its replica has been healthy | failing reseeds; a follower kept down until its fault is stuck, then let run and killed | 186 | 103 of 179 |
| | Its back-off ends as soon as it works | that kill must be repaired in 3 s | 3 | none; all 3 at 844865e, on simdb |

They ran with `-seed 9` on PostgreSQL 15 and 18, and `reports` on simdb too, in memory, on 12 cores of a machine whose load average was 23 to 61.
None of the acknowledged writes was lost: 18,297 on 15, 17,782 on 18 and 39,031 on simdb. **Every claim held but one.**

**A standby whose WAL receiver is stuck is chosen over one that is further on**, on both versions. Its promotion gives up, and a second term change
takes the other standby, so writes pause for about 3 s. That also happened with no other fault or shard, after the receiver had been stopped for 1.2 or 2 s.
Stuck replay, and replay that waits for a query, were passed over.

An earlier run of `slots` failed by the check's mistake. It allowed a rewound replica no fault 6 s after its return, though one whose fault was stuck shows
as `recovering` for 10 s. It now looks after 13 s.

Not covered: a receiver that stands still without saying that it waits, replay that waits for a disk, the pauses between copies, PostgreSQL's own
subscriber, versions 16 and 17, a reseed's recorded time, and an agent that restarts during a fault or a reseed.

### Repeated at b4c7250

Another model that wrote none of cellmend, and read none of its code, ran each suite once with `-seed 10`, and changed no rule. The runs were in memory, three at
a time on 32 cores, at a load average of 23 to 87. **All 27 runs passed, and every claim held.** The acknowledged writes judged were 888,376 on simdb,
147,628 on 15.18 and 135,511 on 18.6, and none was lost outside a waiver's tail.

**A standby whose WAL receiver is stuck is now passed over.** With five more runs of `promotions` on each version, that held in all 24 tests. The programs of
2cd8b7d, run beside them, still chose it in one of two tests on each version.

It then added a case to `admin`. The guard's role is renamed, loses `SUPERUSER`, or loses that with its login and password. Once there is an alert and every standby
has the change, the primary is killed. The change is then made again, and every replica loses power.

| Programs | Result, on 15 and on 18 |
| --- | --- |
| 2cd8b7d | After each of the three changes and the kill, the shard took no write for 30 s. |
| b4c7250 | In all 12 trials it took writes again, 1.4 to 4.0 s after the fault. The role was put right on every replica, and no fault stayed open. None of 11,028 acknowledged writes was lost. |

The case's first runs at b4c7250 failed on both versions, after the shards were back. The manual said to drop a renamed role, but `DROP ROLE` alone is refused, since the guard's role
holds a privilege on `log_statement`. A fresh lab showed the same. The case now runs `DROP OWNED BY` first, as the page on adoption does.

Not covered: a switchover or a whole copy while the guard is locked out, a dropped guard's role, that repair with WAL archiving on, replay that sticks before it starts a
WAL receiver, and a back-off that ends after 10 s in a state with no remedy.

## An eighth check, of version 0.2

A model that wrote none of cellmend added these suites. Unlike the earlier checks it read the new code first, and aimed three cases at what it suspected there.
Each runs under the same load and verdicts as `promises`. `mixed` and `laggard` need `-from DIR`, with the programs of 0.1.

| Suite | What is done | What it adds to the verdicts |
| --- | --- | --- |
| `locks` | Agents freeze with a replica's lock, or at each step of a failover, and go on two terms later. Members that a failover needs hang. Primaries get wrong settings with the global store dead | locks are seized; hung members are restarted; a primary is mended in place |
| `fence`, `sync`, `announce` | A term change that keeps the primary is held at that step. Then the primary, the followers, every agent or the global store fail, in nine ways | an open transaction survives one that succeeds; each replacement ends |
| `parts` | Senders and receivers die during a 4 MiB value or a 20 MiB WAL record | it is whole on all replicas, or unacknowledged and on none |
| `sick` | Primaries are slow, closed or partly frozen. Tokens are lost. Hosts come back empty, while clients keep their old addresses | moves; replacements in 30 s; no address passes to another shard |
| `exposed` | The global store is restored, and a cell is cut off; then it is restored with a cell's store dead | renewals; a waiver of that store loses nothing |
| `mixed`, `laggard` | Cells are upgraded from 0.1 in turn, with term changes between | both builds follow and lead |
| `rules` | Terms change in eight ways just after a role is first refused. Standbys restart with much to replay | it is never let in again |
| `archive`, `epochs`, `arrears` | A base backup; then those eight term changes, two restores of the global store, or a failover with 16 segments owed | a restore has every acknowledged write; no segment is missing |
| `gateway` | More clients use PostgreSQL's gateway, through term changes and random faults | roles and access rules |

The runs were in memory, on PostgreSQL 15, three at a time on six cores of a busy machine, so their times mean little. With three or four at once, `port`, `operator` and `sequences` ran out of time. No acknowledged write was lost from a shard, and no token fell.

### What it found

| Suite | Fault | State at ef28ba7 |
| --- | --- | --- |
| `arrears` | An inherited segment that the archive refused for 35 s, while it took others, was taken to be archived, and never offered again | fixed, and run again |
| `laggard` | A replica of 0.1 that was down while a term change kept the primary's server could never read the log again | fixed, and run again |
| `rules` | A restarted standby lets in a role that it had refused, until it has replayed that rule again | open, so the suite fails |
| by hand | With the agents of cells a and b dead, c's replica down, and the primary in a hung, c's agents do not restart the primary | reported; not run again |

On the programs of 0.1, `fence`, `archive` and `rules` all fail: 6 of 6 sessions ended, a restore lacked acknowledged writes, and refused roles got in.

Two limits were seen too. A primary that loses 30% of the packets sent to its ports, and none of those that it sends, was not moved in 30 s, though a client's median write took 0.4 s.
The likely reason is that either follower's acknowledgement will do, so that its own commits stay quick. That case was taken out of `sick`, and is [back](oracle.md#excuses-that-were-taken-back). And a stalled follower's replacement had joined after 18 s, but the original was retired 12 s later.

### Expectations that changed

| Check | Change | Why |
| --- | --- | --- |
| `slots` | A replacement, not a read-only primary, brings the term change that keeps the primary. A standby's restarts show that the synchronous name is new | Neither restarts a primary's server any more |
| `operator`, `waivers` | After a waiver they wait until no replica is an observer | The next phase once killed two replicas before the third was a member again |
| `port` | Under faults, a `COPY FROM` may also end in "use of closed network connection" | pgx gives that over TLS after a write has failed. It is an error, as the claim asks |

The new suites' own first mistakes were: holding a fence only at the old followers, when the joiner's answer is enough; expecting a replacement for a token that the witness
could mend; timing a replacement up to the original's retirement; and waiting for the archiver's queue to empty, which may hold files that the archive has.

### Tests whose expectations changed since 0.1

The removed and altered lines of the tests and drills were read up to ef28ba7, and those of the two judges up to 0db2ccb. These are looser. The rest are as strict or stricter, or follow a change that the manual states.

| Test | What is looser |
| --- | --- |
| `drills/chaos.yaml` | The shards of one host get no power losses or empty disks until it has lost its tokens, and then only while healthy, since both together can need a waiver |
| `TestTwoTermsThatOpenOneTimelineNumberAreNotConfused` | Its replacement shows that the numbers now differ. `TestTwoTimelinesOfOneNumberAreNotConfused` has since restored the old case |
| P2 in the drill's checker and the simulation | A retirement's token is not judged once a fault has hit that replica's stored tokens. It has since been judged again from the replica's next boot |
| `TestDataThatIsDamagedAgainAtOnceIsNotCopiedAgainAtOnce` | Its last assertion holds by itself on a machine that takes over half of the first pause. The test has since stretched the stored pause, and always asserts |
| `TestSickPrimaryIsMovedOnce`, lossy link | It is new, and was skipped until its load rose from 8 to 100 writes a second. At 8 the move took up to 16 s |

Not covered: k above 1, PostgreSQL 18, subscriptions, a machine reverted with its memory, failed syncs, files deleted under a server, and real disks.

### Repeated at 82589f8

Another model that wrote none of cellmend ran every suite once with seed 1: 25 on PostgreSQL 15 and 13 on simdb, in memory, four at a time on six cores each. Each took 15 to 129 s.
36 of the 38 passed, `rules` now among them. Clients had 1,738,607 writes acknowledged, 220,345 of them by PostgreSQL. All 1,729,992 that were judged were on every replica.
The rest belong to the failed `archive` run, which ended before its read-back, or were set apart by a waiver.

| Run | Failure | Whose |
| --- | --- | --- |
| `archive` | The archive had not caught up in 30 s. The last primary offered nine files that were there already, and the slow command that never overwrites took 2.6 s to refuse each | a time-out |
| the same run | One archived segment was empty, and a restore by hand stopped there. A deposed primary's `archive_command` outlived its server, and copied the file just as `pg_rewind` had truncated it | the product's. A command that waits before its copy got an empty file 6 times in 6 |
| `sync` on simdb | No term change was held up, so one claim was untested. All replicas were level at each of the nine fences, and needed no copy | the check's. Run again alone it passed, with 1 of 9 held up |

The empty segment has [since been fixed](postgres-terms.md#the-archive), and was seen only in reading the time-out's files. Another run, with a slow copy for every file, timed out too, and left no short segment.
After the fix, `archive` still timed out on the shard whose command is slow and never overwrites: it archived no segment for 22 s, and had all of them, whole, as the 30 s ended. The other two shards were restored. That delay is open.

The suites allow a PostgreSQL read to be 1.25 s stale, where the manual now says 0.95 s by default. `promises` passed one more run with 0.95 s.

| Changed test | Verdict |
| --- | --- |
| The guard's bounds on silence, cuts and stalls | As strict or stricter, for the new times. The count of an idle shard's packets starts 5 s later, and allows 72, not 100 |
| `TestAPrimarySoonMissesAHungFollowerButLearnsToWaitForASlowOne` | Looser than when it was written: a thirtieth of the writes, syncs of 400 ms and not 600, and 40 s to learn and not 5. It fails with any one old value |
| The checker takes an emptied host's replicas as harmed for good | It excuses more, and rightly, since they never return |
| `drills/chaos.yaml` and its targets | Stricter, but that a power loss spared every member of a cohort with an emptied host. Sparing only a small cohort's primary then proved too little: 2 of 96 seeds cut the power of two members of five. Such a cohort now takes one power loss at most |
| A `set` that can't log in is skipped if another fault explains it | A little looser: "still recovering" is the followers' own word, and needs no fault on the schedule |
| The simulation's oracle | Unchanged since 24c8776. Its writes now say when they were first sent, so fewer are refused as forgotten |
| `drills/agent-loss.yaml` | Stricter. Its goals fell from 8 s to 0.5 s, and each hold must catch a request. The stale token that it expects may be anyone's |
| `TestPromotionRestoresTheGuardsRoleForTheNextTerm` waits for its standby | It keeps every assertion. The wait avoids a real limit, which the manual has since stated: a standby that starts while its guard is locked out takes no clients |

No suite covers these promises of the manual: `roll`, `rebalance`, `remove` and `routes`; any `failover-after` but the default; the times for finding a silent primary and replacing a store's leader;
simdb's refusals under overload and at its memory limit, and its scans' cursors; the alerts `CertificateExpiring` and `ShardsExposed`; the cap on a host's replacements; a reseed that goes on after a term change;
`status --if-lost`; adoption; and a restore to a point in time. The eighth check's own gaps remain.

## A ninth check, of version 0.3

A model that wrote none of cellmend added these suites from the manual. It read product code for how a replica counts processors, and to find the causes of failures.

| Suite | What is done | What it adds to the verdicts |
| --- | --- | --- |
| `ticks`, `longticks` | 16 or 30 simdb shards start on two processors, on a real disk. A quarter of the primaries at a time are killed, frozen, cut off, emptied or lose power. Cells are cut off, all replicas lose power, and faults overlap | answers come with a beat of 14 or 28 ms; every log is open with `O_DIRECT` and `O_DSYNC` |
| `standing` | Followers break just after every store has frozen. Holds are given while a repair is in flight, agents are frozen or cut off, or stores are down. Then each cell's store and agents lose the hold in turn | repairs need no store; no trail has a change between a hold's return and its release |
| `upkeep` | Three cells are drained at once, also with a store down or slow. On PostgreSQL, shards are removed whose members clients can reach and agents can't | one drain at most; no write after a removal |
| `standbys` | Busy, idle and new sessions try to write on standbys, directly and through a gateway, while terms change in eight ways and faults overlap. Standbys are held back in nine ways | no such session writes or sees a primary; a gateway's reader is within `--max-staleness 2s` |
| `consumers` | Servers are killed just after making a slot. Two consumers of each shard, one with no position of its own, stream through the same faults while the catalog is vacuumed | every change arrives |
| `subscriptions` | Three shards subscribe to each other in a ring, through the same faults | each row is on each of the subscriber's replicas once |

### What it found

| Suite | Fault | State |
| --- | --- | --- |
| `standing` | An agent that started on a restored cell store, with the global store down, repaired a held replica, in 2 of 3 tries. It did ask the other cells for holds, but no repair waited for their answer. The store's own test checked only when the directory called itself loaded | fixed in 801ea9f; none in 5 tries, nor in the runs below |
| `subscriptions` | A switchover of the publisher cut off the answer to a table worker's `DROP_REPLICATION_SLOT`. The slot was gone, the worker had not recorded its copy as done, and it failed at every start from then on. PostgreSQL drops before it records, so the race is its own. Holding that answer for a write quorum makes it wider. No alert was looked for in the run, and the guard reads no table's state | in 1 of 2 runs; [fixed](bugs/switchover-stops-first-copy.md) |
| `standing` | `cellmend hold` may pick an agent that is cut off, and fail with "no store took it" while every store is up. It tries no other agent | open; the suite gives the command again, as the message says |

### The runs at 412bead

Each suite ran with seed 1, four at a time on 16 cores, with PostgreSQL 15. The machine's load average was about 200. No run showed a lost, doubled or stale answer, or broke P2 to P5.

| | simdb | PostgreSQL |
| --- | --- | --- |
| Suites run, of all | 18 of 18 | 17 of 30 |
| Runs that passed | 17 of 20 | 16 of 18 |
| Writes acknowledged | 1,390,729 | 108,867 |
| Of those, judged, and found on every replica | 1,380,873 | 105,304 |

The other writes were in a run that ended before its read-back, a waiver's tail or a removed shard. `archive` passed, as it did once before that commit.

| Run | Failure | Whose |
| --- | --- | --- |
| `longticks` | No beat was found, though answers came once in 28.6 ms | the check's, which looked for a beat of 14 ms |
| `longticks`, with that mended | The first beat was 0.25, just under its threshold, and the second 0.48. It shared its cores with three labs | the check's proof that ticks were on. Every other claim held in both runs. The suite has not passed as a whole |
| `announce` on simdb | A follower was named in a fault just after it had been retired | the check's. It now lists them again, and then passed |
| `port` | Transfers and logins timed out, and two shards were not seen whole in 30 s | probably starvation: it passed once the other labs had ended, with the phase that had taken 96 s taking 15 |
| `sequences` | It was still advancing through its first phase at 5 minutes, beside `port` | a time-out, with no verdict. It was not run again |

Not run on PostgreSQL: `admin`, `waivers`, `sick`, `stuck`, `promotions`, `arrears`, `epochs`, `parts`, `exposed`, `reports`, `announce`, `sync` and `laggard`.

### Changes to the check, and its mistakes

- A PostgreSQL read may now be 0.95 s stale, as the manual says, and not 1.25 s.
- A run gives up after 5 minutes, not 170 s, which had cost three runs their verdicts on busy cores. Each claim's own limit is unchanged.
- Random faults find a cell's replica by listing, so that they hit replacements too.
- With 30 shards, their stores and the clients all on two processors, the global store starved, and no shard failed over in 30 s. The lab now only starts on two, which is what its replicas count.
- Subscriptions that are made at once in a ring wait for each other, so they are made in turn.
- In one early `longticks` run the random faults stood still for 115 s, apparently in a `lab` command, while clients went on. The cause was not found. The check now says when a command takes over 30 s.

The new suites were not tried against planted bugs or an earlier build. Only `standing` and `subscriptions` have been seen to catch a fault.

No suite covers: prepared failovers as such, which are only passed through; a real power cut, since the lab's undoes writes itself; direct writes where io_uring is forbidden; `postgres_fdw` and `dblink`; a slot that a member can't keep;
the gateway's drain and health check; declared settings and the audit log; simdb's demand for TLS; `remove HOST` and `remove --lost`; PostgreSQL 16 to 18; and k above 1. The eighth check's list stands too, apart from `remove SHARD`, subscriptions and real disks.
