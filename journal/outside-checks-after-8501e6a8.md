# Checks of `8501e6a8`, and of the fixes after it

Each tester was a model that had written none of the code. Each find has a page in `bugs/`.

| Part | Finds | What held |
| --- | --- | --- |
| A record of clients under 24 shapes of partition, with pauses and kills | 2 | No acknowledged write was lost in 265,327 requests on PostgreSQL, 94,721 on MySQL and 365,766 on simdb. The replicas' rows agreed after all 13 runs. |
| MySQL's schemas, XA, files and adoption | 9 | None of 10,698 acknowledged rows was lost through 79 faults amid DDL and XA. |
| Commands that are killed and run again; roles and certificates | 7 | None of 131,469 writes was lost in about 125 rounds, and no script ran twice in 77. |

The record held P2 to P5. P1 held but for three of 74 repairs, of followers that had lost a disk or power while cut off. Two of those were seen to be parked.
P2 and P3 rest on the replicas' own audit trails, and P4 was judged only as no new term in an outage. The promises of scale were not judged.
All 31,785 answers to moved sessions came from the true primary.

| Fixes | Finds | Regressions among them | Left open |
| --- | --- | --- | --- |
| Pages, logins and settings, up to `8501e6a8` | 5 | 2 | `undo-revives-a-revoked-login` |
| MySQL | 3 | 3 | |
| PostgreSQL | 5 | 2 | |
| Stores, gateways and reports | 4 | 2 | `stale-agent-keeps-a-gateway-from-asking`, `stopped-gateway-is-called-dead`, `far-lag-is-zero-under-writes` |
| A failover without an excluded follower, for ten minutes | 1 | 1 | [The fix was undone](bugs/follower-lost-before-its-primary.md) |

Most fixes for the last four rows' finds have had no check. Nor have 8df47e30, e4f4fecc, 60162893, 22a0ea33, 2d08e2c4 and 239f27e8, which also has three tests restart a server that crashes.

## Leads that nobody followed

- A rewind's tunnel does not bind its source address, so a partition by address never cuts it.
- Expiry may leave a hole within `keep-days`, between a restore and its first full backup.
- A copy that goes without the older log may lose its prepared transactions' `branches`.
- `wal/tallies.go` learns nothing from a shutdown's checkpoint, and `checkDebt` admits a role if its query fails.
- A killed `store restore` leaves a `.restoring-*` folder. A returned member once stayed `swap-ready` for 51 s.

## Tests that ask less than before

A tester read each of these.

| Test | Change |
| --- | --- |
| `cases/fixed/confined-ssh-refuses-its-config` | Its included file is in `/etc/ssh/ssh_config.d`. One elsewhere now needs a step in the upgrade. |
| `TestNoInstalledLibraryThatLetsASessionMoveCanMakeUpASetting` | It passes over amcheck, which in PostgreSQL 15.20 has one such call. Its release notes say that this restricts `search_path`. |
| `TestFrozenAgentLosesItsLocksAndKnowsIt` | The global lock may last 8.1 s, not 4.1. |
| `internal/mysql/computed_test.go` | Two inputs that are now harmless gave way to harmful ones. |

## Tests that failed at times

| Test | Outcome |
| --- | --- |
| `TestAStandbyThatLosesWhatFollowedItsCheckpointCannotLead` | A bug, fixed in 5cfcbb69: a promotion's check failed open. |
| `TestPollIsRefusedHoweverItIsSentAndMovesNothing` | [A bug, fixed](bugs/refused-poll-cancels-the-next-statement.md). |
| `TestAFollowerWhoseTableDiffersAfterAStatementNeverLeads/renamed` | The follower was found out before the rename. The test now locks the table across both statements. |
| `TestNoDamagedSegmentIsArchived` | A regression from 5cfcbb69, fixed: a promotion was refused if its check had yet to read a record that had gone bad. |
| `TestUsageIsCountedAtTheStore` | Once, at a load of over 100, its store did not answer in time. Not traced. |
| `TestMoves/busy_clients` | Once, on crowded cores, JDBC's first connection was closed. The gateway's 10 s for a greeting is the likely cause. Not fixed. |
| Any test that starts a PostgreSQL fleet | With six fleets on three cores, three did not come up in time. Not traced. |
