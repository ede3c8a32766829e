# Checks of `7632ddfc`, and of the fixes after it

Each check was made by a model that had written none of the code, on the real programs, on a crowded machine. The finds are cases, and have their pages in [bugs](bugs).

## Three checks of the whole

| Part | What held | Finds |
| --- | --- | --- |
| Drivers, poolers and consumers | 56,620 rows through JDBC, psycopg, PgBouncer and subscriptions; 13,579 batches of pgx; 20.9 million answers of the Go client | 13, of which 6 changed MySQL's generated columns |
| Pairs of restores, promotions, waivers and releases | 60 random operations, many with kills, but for one hang and two known faults | 11, of which 6 lost data silently |
| A record under power cuts, full disks and mixed releases | 401 rounds and 352,867 requests lost none of 81,717 keys. PostgreSQL and simdb broke nothing | 8, all on MySQL. The worst skipped cascades after any restart |

The MySQL rules of health and timing were not judged, since the cores were overloaded.

## Checks of the fixes

Eight more checks each took a group of fixes, and each found at least one bug that a fix had made. The worst of those:

- The check of PostgreSQL's pages deposed sound primaries that had an SP-GiST index. Its cure then let an old B-tree page pass.
- Confining a server broke `ssh` in archive commands, so for an ordinary user it is now [off by default](confined-servers.md).
- Keeping revoked logins out of a restore went wrong three times.

Two such bugs are open: [a store that is closed by mistake](bugs/only-global-store-is-closed-for-good.md), and [a refused restore](bugs/old-waiver-refuses-earlier-times.md).
The last fixes to pages, logins, breaks, inherited settings and MySQL's screen have had no check.

A last short record had 211,041 requests on simdb and 51,819 on MySQL, both clean. On PostgreSQL, with 85,623, the rule that only the primary acknowledges broke 1,558 times.
All were sessions at a gateway, which can move, while the recorder notes their replica only at the login. That is the likely cause, and was not confirmed.

## Tests that failed at times

| Test | When | Outcome |
| --- | --- | --- |
| `TestBackups/RestoreUnderTheSameName` | once in CI | [a bug, fixed](bugs/failover-fails-as-a-follower-begins-a-reseed.md) |
| `TestRoleIsRestoredWhateverTheServersSettingsAndDatabases` | on crowded cores | [a bug, fixed](bugs/slow-machine-abandons-the-repair-of-the-guards-role.md) |
| `TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows/lease` | once, at a load of over 250 on 32 cores | not traced: an answer did not come in 60 s |
| `TestCommitsThatWaitOnAStalledDiskAreNotHeldAgainstTheServer` | once, at a load of about 200 | its set-up must catch a backend in a write by chance, which took 0.4 to 10 s in 12 more runs |
| `TestAnOverloadedShardRefusesTheExcessAtOnceAndAppliesTheRest` | in that same run | too few writes a second; not traced |
| `TestTableThatIsTruncatedDuringALookIsNoLoss` | once, at a load of 280 | its set-up ran out of time; not traced |

One `restore --to latest` of five, after the loss of every disk, took no writes in two minutes. It left no logs.

## What the fixes cost

`92c9a090` and `d0790cb5` took turns, three times each, on 32 cores and a tmpfs. The commands were `cases/slow/postgres-throughput --loads TPC-B --no-gateway`
and `mysql-throughput --round-trips 0 --clients 32`, both with `--rounds 1 --seconds 4`.

| Figure | `92c9a090` | `d0790cb5` |
| --- | --- | --- |
| TPC-B at the port, as a share of a plain server's | 0.52, 0.49, 0.42 | 0.40, 0.38, 0.40 |
| the same with 2 ms between cells | 0.56, 0.54, 0.56 | 0.26, 0.26, 0.30 |
| MySQL's writing transactions a second | 3,402, 3,679, 3,745 | 2,850, 2,751, 2,743 |

The likely cause is that [each write's count of rows is now confirmed](bugs/deposed-primary-counts-rows.md), but the fixes were not timed apart. `reads: lease` avoids that round trip, and was not timed.
