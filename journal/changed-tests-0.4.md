# Review of the tests that 0.4 changed

A model that wrote none of 0.4 compared every test function and helper of 0.3 (7f971c8) with its successor, by name, across packages.
It also compared the simulation's judge, the drills, the mutants, the cases, the recorder and the promises.
At 6f3a1ecd, 0.3's 1,299 tests had become 1,377: 197 had changed text, and 72 names were gone. Most changes only follow a move or a rename, and are not listed.

## Weaker, and made strict again

| Test | What was lost | Now |
| --- | --- | --- |
| `TestPollWaitsForAQuorumThoughAnotherSessionHasSettledItsStart` | It went with polls, but a peek also needs the end of its decoding to wait for a quorum. | `TestPeekWaitsForAQuorumThoughAnotherSessionHasSettledItsStart`. It failed 3 runs of 3 with the stop at a decoding's end left out. |
| `TestADrainGivesAClientThatPipelinesItsAnswer` | It took any bytes between the first answer and the refusal. | It takes exactly the first answer, or both. |
| `TestSlotWhoseDropWasAcknowledgedDoesNotComeBack`, `TestTableWorkersSlotStaysDroppedOnceThatWasHeard` | They would have passed had the follower never had the slot. | They first see it there. |

## Weaker, and left so

| What | Why it stays |
| --- | --- |
| docs/promises.md assumes that no machine is reverted with its memory unheard. `TestRevertThatNobodyHeardOf`, which was expected to fail, now asserts the loss, and its open case is gone. | The loss is not fixed. [No controller can tell it from a pause](bugs/memory-revert-loses-write.md), so it is now an assumption and not a known issue. |
| docs/promises.md assumes that a disk returns what was written or fails a check. | It states a limit that 0.3 had too. |
| `TestPassingOverTransactionsCountsAsAPromotionsProgress` passes the counter in itself. | It no longer shows that a promotion does so, which is one argument of one call. |
| `TestHalfACopyThatAScriptLeftInTheArchiveIsCompleted` is gone. | New scripts are refused. One that ran under 0.3 goes on running, and its half file is no longer completed. |
| `TestWaiverTakesNoFormerMemberBack` takes any error for the refusal. | The judge checks the failover that follows, and the mutant `former` removes the bar. |
| The recorder's `repaired_in_30_s` also counts a running replica that takes the faulty one's place, and `lost_primary_is_replaced_in_5_s` expects no promotion where no quorum is left. | The second now also judges groups that it used to skip. The fault `silent_primary`, which had no weight, is gone. |

## Rightly changed by a fix

| Tests | Change |
| --- | --- |
| Those that make an unlogged table, and the fixed cases `follower-swap-empties-unlogged`, `cell-move-crashes-primary`, `short-disk-stall-moves-patient-primary` and `many-databases-refuse-every-move` | They give the consent. Their checks are the same. |
| `closed-database-takes-anothers-consent`, `connector-loses-its-slot` | The table is left from a withdrawn consent, and the shard is named by the option. The verdicts are the same. |
| `patroni-on-old-state`, `plain-copy-leaves-half-a-segment` | Each checks the new refusal, and then that the remedy keeps every row or segment. |
| Those whose archive command is a script | They vouch for it. `TestADeclarationIsReadAsItWasTyped` uses the built-in archiver. |
| `TestFailoverKeepsThePrimarysSettings`, `TestFailoverRevivesNoSettingThatWasReset` | The primary's value or reset now wins. |
| The two tests of fallback on a standby, and of a server that does not start | One corrects its setting where it reset it, and one removes the copy of the settings first. |
| `TestGateway`'s restores | They are refused earlier, and more forms are tried. |
| `TestExposedShardIsShownToWaitAndItsWaivedFormerMembersGetNoPlace` | A dead observer causes the wait, since former members no longer do. |
| `consume` in the tests of slots, and experiments/outside | They advance or peek where they polled. |
| The runbook's scripts, `TestInitTakesMovedKeysOutOfEarlierBundles`, the tests of builds | Keys name their shard, bundles have a verifier, and an empty build is unknown. |
| `TestPromotionRestoresTheGuardsRoleForTheNextTerm` | A checkpoint removes a race in its set-up. |

## As strict, or stricter

- No file of drills/ or internal/lab/check changed. The simulation's judge of holds covers more repairs, and has a new fault. `TestSeedsThatOnceFailed` keeps its scenarios.
- The mutants follow moved code, and there is one more. `cases/run` now fails when a case does not do as expected.
- The recorder drops a rule that allowed a primary's read to be 1.35 s old, since another allows none. It lowers a standby's bound from 10 s to 5 s, lets no slot go missing, and makes promises of its known issues.
- The timings that tests name under new constants have their old values.
- Three tests of a released server's archive no longer set its command by hand. The tests of bundles, `--key-shards` and server names check more.

## Names that are gone

| Tests of | Their subject |
| --- | --- |
| the witness's decoding, exclusions, event loops, a full archive, a suspended standby, a template's clone | Renamed or moved, with the same checks. |
| slots, unlogged tables and agents of 0.1 and 0.2 | Gone. Tests of the refusal to run beside them take their place. |
| a poll that is given again; a gateway's reports, receipts and silence; a role that hides the log | Gone, since polls are refused. A hidden decoding's quorum, a table worker's slot and dropped clients are still tested. |
| the last look at a fenced primary, and the comparison of successors' settings | Gone. The refusal of unlogged tables and the quorum for `ALTER SYSTEM` have tests. |
| the search for an archive's folders, Patroni's leader key, the guess at which setting stopped a start | Gone, each with a test of what replaced it. |
| a slot that is dropped as its disk fills; a former member's return; a promotion beside a locked sequence | Reversed or replaced by a fix, under new names. |

## Fixed times in new tests

Most new sleeps either run on a simulated clock, or check that something does not happen, so a crowded machine can make them pass too easily but not fail.
`TestAHostDoesNotStartOverAReplicaThatIsTooOld` and `TestAnAgentThatIsTooOldGivesReportsButIsSentNoChange` try again when an answer is late.
So the first shows only that a host refuses an old replica which answers in time.

## Later changes, up to 3044bb2a

| Test or case | Verdict |
| --- | --- |
| `TestGateway`'s logical slot keeps its primary frozen until the term changes, not for 2 s. | Rightly changed: the product waits longer on crowded processors. The 2 s is now asserted only in the simulation. |
| `TestALockedSequenceIsPassedOverBeforeItsWaitingClient` and `TestNobodyDrawsBeforeThePassWhateverAPreparedTransactionHasLocked` turn autovacuum off. | Narrower. A vacuum of the catalogs can make the guard end the sessions that wait, and these two no longer meet that. |
| `TestALoginWaitsOnlySoLongForAGuardThatCannotEnter` | Stricter: no login is admitted, and there is an alert. |
| `TestALineThatThePortCannotHonourIsRefusedByName`, `TestEachKindOfUnitReadsOnlyItsOwnSecrets` | Rightly changed. They had expected two faults that [an outside check](outside-checks-0.4-second.md) found. |
| The cases `blocked-log-stops-repairs` and `lost-library-keeps-standby-down` | As strict. The first names its shard in its key, and the second is unchanged. |
| A plain server's login, the wait for an archive's mark, pg_cron's connection | They wait for a condition, and check the same. |
| `TestASlotFollowsAFailoverStraightAfterItsAdoption` | It has a fixed sleep of two rounds of upkeep. |
| The last look at a primary of 0.3 | It is back, with `TestAPrimaryOfVersion03ThatMakesAnUnloggedTableJustBeforeItsFenceLeadsOn`. |

Two more names are gone by renaming, those of the store's compressed map and of the gate for system calls.

## The work on speed, machines, moves and MySQL, from 14e80d8d to 22f7e421

A model that wrote none of that code read every change to an existing test, case, drill, mutant and rule of the checkers. No existing drill or case changed, and no test from before 14e80d8d lost an assertion.

### Looser

| What | Verdict |
| --- | --- |
| The drill's checker excuses a move whose cause is `machine-sick`. | Accepted. It needs 3 s of steal that the drill itself read from the kernel, and a destination that lost less. So a lab on one machine excuses nothing. It does not check that a cell drains one machine at a time. |
| The simulation excuses a move off a machine that is being robbed, from 3 s after it first was. | Looser than it need be: a second robbery is excused from its start, and so is a move for any cause. Only the new faults reach it. |
| `TestShippedDrillsReadAtEverySize` lets `postgres-fleet` last over 75 s. | Only that new drill, above its small size. |
| `lab up` waits for as long as more replicas become ready. | A start that stands still fails as before. One that is only slow no longer does. |
| `TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows`, which is new, lost its case of a temporary table. | That commit's record could hold the other cases' answers. Nothing has taken the case's place. |
| `TestGuardsSessionsLeaveNoMarkInTheLogOrTheStatistics`, which is new, no longer fails on any mention of the guard's role. | Narrower: it looks for the guard's statements and connections, since its errors are kept on purpose. |
| `TestManySilencesGoThroughAnAgentThoughAnotherIsFrozen`, which is new, asked for 64 of 100 writes for a while. | It asks for 96 again. |

### Changes of measurement

Figures from before and after these can't be compared as if the product alone had changed.

| What | Effect |
| --- | --- |
| The clock of a wrong setting on PostgreSQL starts after the lab's login, as it did on simdb. | It still starts before the statement that makes the fault, so it is an upper bound. Each figure is shorter by a login. |
| The lab finds a server's processes without reading all of `/proc`. | By its author's count, 65 ms or more leave each figure for a killed replica. |
| A drill keeps the fleet off one core for each 16,000 writes a second. | The clients send more, and the fleet has fewer cores. `--client-cores 0` is as before. |
| Writes that were due, and that the clients never sent, are counted as unsent. | They were in no count before. They are not among the failed writes, so read both. |

### As strict, or stricter

| Test | Change |
| --- | --- |
| `TestPrimaryAnswersNoRequestOnItsLeaseAlone` | Its deposed primary no longer has a follower that acknowledges, since a later commit now confirms a request. Its checks are the same. |
| `TestSeedsThatOnceFailedWithEveryStoreLost` | It leaves out the new shortages, so that they do not change its scenarios. |
| `TestLoginsDoNotQueueAheadOfTheGuardsOwnQuestions` | Each login has its own query, or they would share one answer and form no queue. |
| `TestAPrimaryTakesOnlyWhatItCanAnswerSoon` | Its limit is now written as 1.5 s, which it was. |
| `TestSchedulersShareOneConnection` | Stricter: its dial is slow. |
| The tests of dropped file events, a busy event loop, the lease and the backlog | Moved or renamed with their code. |
| The simulation's reads | Stricter: they are also judged where a later commit would confirm them. |
| The recorder's `only_the_primary_acknowledges` | A gateway's session can now move, so the rule goes by the replica that a write's own answer names. For a gateway's write that names none, such as a bare `COMMIT`, it asks less: that the session's last known replica has led. `doctor.py` found that a first version asked nothing. |

The other changes follow a new argument, a rename or a longer list of engines.

## The work on copies, regions, distance and backups, from 395d530c to f365c8da

Every hunk that removes a line of a test, drill, case or mutant was read, and so were the changes to the checker's and the simulation's existing judges.

### Looser

| What | Why it stays |
| --- | --- |
| P5 excuses a promoted shard's writes from 3 s before its region was lost until the promotion. The simulation does not ask P3 of a region that has not heard of one. | A promotion is a waiver. The recorder is stricter: it demands whatever the site was seen to have. |
| Steal from before a drill's history excuses a move off a sick machine. | The evidence is the same, and is the kernel's. |
| A drill's preload goes on through a failover, and its read-back waits for a primary and tries again. | Failed writes are still recorded, and every key is still read. |
| The clock of a wrong report starts again while the drill's own client is cut off. | That client shows nothing of the shard then. |
| A probed replacement that is retired counts as repaired once its shard is whole. | The drill surveys the shard itself. |
| An order's 30 s leave out attempts that were refused because the global store is down. | It goes by the product's own word, but only while the timeline lasts. |
| A large reseed's headway includes the bytes that it says it has reused. | A resumed copy does not grow on disk at first. This too is the product's word. |
| `TestManyBulkWritersAreAllHeldBackThoughNoneDraws` counts a loader that waits for a paused one's lock as held back. | It writes nothing meanwhile. |

### Changes of measurement

| What | Effect |
| --- | --- |
| Clients get a core for each 1,500 SQL writes a second, or for each 800 shards. | The fleet has fewer cores. Compare builds at equal `--client-cores`. |
| A shard's waiting clients share one search for its primary. | Their deadlines are the same. |
| SQL servers' files are measured less often. | A run still has 12 samples. |

### As strict, or stricter

| Test | Change |
| --- | --- |
| `TestOneOldTableFileIsDamage`, `cases/open/mysql-recent-table-file` | `TestAFileThatIsPutBackIsDamage` has more ways, and waits for no mark. |
| `TestAReseedGoesOnUnderANewTokenIfItsSourceIsTheSame` | `TestAnInterruptedCopyGoesOn` asks that of a new source too. |
| PostgreSQL's tests that read a copy as a tar | They use 0.3's stream, which wraps the new copy. |
| `TestGlanceLeavesAHalfCopiedRecordForLater`, `TestPaceSearchesNoBacklogWhileADrawWaits` | Gone with the code that they tested. |
| `TestMoves` | Its pipelines' rows must equal their acknowledged commits. |
| `TestReplicaThatWasStuckAndWorksAgainIsRepairedAtOnce` | Its set-up waits for a condition. Its checks are the same. |
| The simulation's excuse for a robbed machine | It counts only the present spell. |
| The recorder's `subscriptions_lose_no_row` | It demands every row. It no longer bounds the lag, which nothing promises. |

The recorder's `sound_data_is_not_called_damaged` now allows a MySQL follower that was made writable to be called damaged for a transaction of its own.

## Earlier changes that had no review

Another model than their authors reviewed these, and the section after.

| What | Verdict |
| --- | --- |
| The recorder's `only_the_primary_acknowledges` asks less of a gateway's write whose answer names no replica. | Looser, and it stays. The client can't know where such a write ran. Every increment and register write still names its replica, and every acknowledged row must still be there at the end. |
| Its `sound_data_is_not_called_damaged` excuses a MySQL follower that was made writable. | Looser, and it stays. The excuse is only for that replica and for the words "not in the log", though it lasts for the rest of the run. The rule has since [caught a false alarm](outside-checks-0.4-last.md#finds). |
| Its `subscriptions_lose_no_row` has no bound on lag. | Stricter. A subscription that stands still for 20 s lacks rows, and so fails it. |
| An assertion on bulk loads was thought to have been dropped from `internal/fault/crowd_test.go`. | No commit of this history removes one. From 00e7fc9 to 5498ab9 the test did not ask that slow links be seen under a bulk load, and now it does. It failed both when the product was made to ignore links under a load, and when it was made to ignore the load. |
| A drill's client keeps a shard's addresses for a second, in `internal/lab/load/search.go`. | As strict. It asks the servers as often, with the same deadlines. A stale list can only delay it, which lengthens an outage. It takes load off the drill's own process, so compare two builds under one drill program. |
| `TestTheLastWriteOfACleanShutdownIsNoDamage`, of b718a4b2 | Sound. It failed 20 times of 20 without the fix, and as often with a fix that took an earlier shutdown's file. It passed 100 of 100. |
| 92c9a090, which lets no fork carry a file that is being sealed | **It added no test.** The tests of its package passed ten times without its lock. |

## The last work, from 92c9a090 to af846904

Every hunk that removes a line of a test, case, mutant, CI script or the lab was read. No drill's file changed, nor any rule of the drills' checker.

### Looser

| What | Why it stays |
| --- | --- |
| `cases/fixed/rewinding-port-hangs-up` begins its logins once the killed primary has gone, where it waited 0.1 s. | The kernel hangs up on whoever waits at a dying process's port. The case is about the next process. |
| `TestClientCertificates` waits until each replica admits a good certificate. | A standby applies the earlier rules too, until the log has brought the new ones. No refusal is waited for. |
| `make test` runs one package at a time on fewer than six cores, and gives a package 60 minutes, where it gave 30. | No assertion or deadline of a test changes. On two cores, three packages at once made a roll stop for want of processors, as it should. |
| With `--upgrade-from`, the recorder's clients leave out what 0.3 did not promise. With `--major`, one shard has no logical slot or prepared transaction. | Both modes are new, and other runs keep those clients. |
| The recorder fills in the defaults of two fields of a policy before it compares a term's records. | An agent of 0.3 omits them. Any other value still differs. |
| The recorder gives an operator's command 180 s, where it gave 90. | A major upgrade with a failover took 55 s. No promise bounds a command's time. |

The reviewer made the last three itself.

### Changes of measurement

| What | Effect |
| --- | --- |
| A drill reads its meter before it chooses its start. | On a large fleet that reading took seconds, and the load that fell due meanwhile came as one burst. The load is now what the file says. |

### As strict, or stricter

| Test | Change |
| --- | --- |
| MySQL's tests of old files | They have more ways to put a file back, and more of the server's own work. `TestAMovedDirectoryIsJudgedByItsPages` learns its pages from a scrub, since the sweep has gone. |
| The test of a restore after every disk is lost | It loses them a second time, before the restored history has a backup. |
| The mutant `former` | It removes the same call, on a line that has changed. |
| `.ci/run` | It runs the tests of major upgrades in a step of their own, and those of restores on version 18 too. |
| The recorder's `refused_writes_never_apply` | It now judges a forbidden statement in a history that is later given up. `doctor.py` found that it did not. |

The other changes follow a new argument, a rename or a longer list.
