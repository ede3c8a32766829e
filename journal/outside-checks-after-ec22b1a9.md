# Checks of `ec22b1a9`, and of the fixes after it

Every tester was a model that had written none of the code. Each bug has its file in bugs/, and [the last check](last-check-of-55b806a9.md) has its own entry.

| Part | Finds | What held |
| --- | --- | --- |
| A record on three engines, with up to three faults at once | 3 ways for a shard to stay down, all open | None of 453,615 acknowledged writes was lost in 1,576 faults, but for what four promotions of a site gave up. |
| Clients and connectors | 3: MySQL followers that differ or stop, and a script that was skipped | 9,329 PostgreSQL transactions through 41 faults, and 1.2 million simdb commands through 20. |
| The operator's tools | 5: three in MySQL's recovery, an adoption, and a false report | 25 PostgreSQL restores, and 15 MySQL recoveries. |
| The new fixes | 3: a fix that was too narrow, a harmful remedy, and an older bug | Events of up to 120 MB reached a plain replica. |
| The fix of MySQL's cascades | None | 18 shapes of table, and about 11,600 updates through 8 kills. |

The first tester also showed that the recorder's rule for digests missed 183 of 864 planted lies around a site's promotion. It now catches them all.
No rule judges a scan under writes, or that an unproven simdb replica refuses local reads.

No tester tried `exec`'s second remedy, the adoption's fix on PostgreSQL, or a `CREATE TABLE ... SELECT` after its second fix. Their tests and cases pass. No fix's cost in speed was measured by a benchmark.

## The cases

On `55b806a9`, 281 of 282 runs of `cases/fixed` passed, 14 at a time. That list leaves out the cases that came after `ec22b1a9`, which were run with their fixes.
`restore-to-latest-stops-at-a-gap` failed, and was not traced: the last line that was kept is a client's `session is read-only`. Another copy of that case passed on the same build.

## Leads

- After a switchover to a PostgreSQL 18 standby whose checkpointer was frozen, with 16 MB of buffers, an insert of 1.5 million rows got no answer. That repeats on `55b806a9` and `8501e6a8`, but it
  had passed on `6fe01418`, so it may be a regression. It is not traced, and it keeps a check of rewinds from reaching its verdict.
- Two of six PostgreSQL runs stayed degraded until their load stopped, one with almost no time stolen. Writes went on. The port held short sessions for 1.5 s, and the recorder's observers
  gave up after 1 s, which the port counted against itself. That fits the timings, but had no control.
- With `BEFORE` triggers, a fuzzer stopped MySQL 9's followers twice with error 1032. One was a cascade that deletes the updated row, which is known. The other was not classified.
  It also got one unexplained error 1048 on 8.4.
- One restore took 67 s, probably in its wait for the present logins. If so, revoked logins come back there with only a warning.
- A first `exec` on a publisher of all tables makes `cellmend.scripts`, which may stop a subscriber that lacks it.
- On PostgreSQL 18, a failover may lose an `ALTER_REPLICATION_SLOT` that came just before it.
