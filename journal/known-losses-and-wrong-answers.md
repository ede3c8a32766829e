# What became of the known bugs

An outside check, by a model, read the manual and this journal at `92c9a090`, and listed each way in which they admit that cellmend fails.
Another model, which wrote none of the product, set each against the code, the tests and [the bugs' pages](bugs). It checked that each test and case named here exists, but did not run them all.

A name in capitals is a Go test. Any other name is a [case](../cases/README.md), which for an open bug is expected to fail.
"On a plain server" means a run on PostgreSQL 15.18 with no cellmend. [The loosened tests](loosened-tests.md) have their own page.

## Lost data

| What was known | Outcome | Evidence |
| --- | --- | --- |
| A MySQL replica leads with old pages that were written in place. | [Fixed for files, and for recent pages](bugs/mysql-old-page.md) | `TestEveryWayToPutAFileBackIsFound`, `TestOneOldPageAmongManyNewerOnesIsFound`. Open: `mysql-old-cold-page-is-promoted`. |
| A MySQL disk loses a synced write, and only a sample of pages would find it. | Open, but for the last 16,384 changed pages | The same. |
| A PostgreSQL page goes back to an older version, and its replica leads. | [Fixed, but for a window](bugs/postgres-old-page-is-promoted.md) | `TestAStandbyThatStartsOnAnOldPageCannotLead`, `primary-passes-on-a-harmed-page`. Open: `primary-reads-a-harmed-page`. |
| Wrong content in `pg_xact`, `pg_multixact` or a visibility map is never found. | Fixed | `postgres-old-commit-log-is-promoted`, `postgres-old-visibility-map-revives-rows`. With checksums off, a page's body is unchecked, as on a plain server. |
| A zeroed PostgreSQL page is missed for up to a day. | Fixed before a promotion or a copy | `postgres-zeroed-page-is-promoted`. The window above remains, and is a day if the disk leaves the file's date alone. |
| Other harm is never found: a file that is shortened and grows again, a loss since the checkpoint, an uncommitted table, `pg_commit_ts`. | Fixed | `TestAStandbyThatLosesWhatFollowedItsCheckpointCannotLead`, `TestHarmToATableIsFoundOnceItsCreationCommits`, `TestAStandbyThatHasLostTheTimesOfCommitsCannotLead`. No log shows harm from before an adoption. |
| A machine is reverted with its memory, as all that heard its later state is lost. | [No fix is possible](bugs/memory-revert-loses-write.md) | `TestARevertThatNobodyHeardOfIsCaughtAsALoss` shows the loss. |
| MySQL's DDL gives followers other values, and nothing compares them. | [Fixed](mysql-claims.md), but for some indexes | `TestAFollowerWhoseTableDiffersAfterAStatementNeverLeads`. Open: `mysql-index-of-an-expression-differs`. |
| A statement that names a peek also takes a slot's changes. | [Fixed](bugs/peek-lets-a-hidden-poll-pass.md) | `TestPollIsRefusedHoweverItIsSentAndMovesNothing`. |
| An archive script from 0.3 leaves half a segment. | [Fixed, as far as 0.3 did](bugs/upgrade-leaves-half-a-segment.md) | `TestHalfACopyThatADeadPrimaryLeftInTheArchiveIsCompleted`. Open: `upgrade-leaves-half-a-compressed-segment`. |
| A subscribed table's first copy stops for good if one answer is lost. | Open, as on a plain server | `first-copy-stops-for-good`. A plain subscriber got no row in 30 s either. [One repair was tried, and skipped a row](bugs/switchover-stops-first-copy.md). Untried: the guard could hold back the subscription's confirmations, and copy the publisher's main slot under the lost one's name. |
| A failover empties an unlogged table that nobody has given up. | Open | `failover-empties-an-unlogged-table`. A crash left 0 rows on a plain server too, but this also happens to a sound primary. [An alert says so beforehand](bugs/failover-empties-unlogged-table.md). |
| WAL-G's archive splits among folders that are not shared. | [Fixed](bugs/wal-g-splits-an-unshared-folder.md) | `TestWALGArchivesIntoNoFolderThatIsNotTheShards`, with a stand-in for WAL-G. |
| Nothing says which of two promoted sites wins. | [Fixed](bugs/two-sites-give-out-the-same-terms.md) | `TestOneOfTwoSitesStoresIsLeftWhenTheyMeet`, `TestTwoSitesThatOpenedTheirStoresInOneSecondGiveOutDifferentTerms`. The other's writes are set aside. |
| A fleet comes to use two global stores. | [Fixed](bugs/restored-store-splits-fleet.md) | `TestTheOldStoreIsClosedBeforeACopyAtNewAddressesOpens`, `region-returns-with-its-store`. |
| A region that is cut off goes on acknowledging writes after a promotion. | [Stays, with the operator's consent](bugs/limits-of-promotions-and-restores.md) | An argument, with no trial. |
| A lost region's writes are overwritten after eight promotions. | [Fixed](bugs/ninth-promotion-overwrites-lost-writes.md) | `TestNoNumberOfPromotionsHidesTheFirst`, a unit test only. |
| A store that has gone back is noticed only as a best effort. | [No fix is possible](bugs/restore-with-a-higher-revision-goes-unnoticed.md) | `TestRestoreIsNoticedThoughTheRevisionIsHigher` has what can be noticed. |
| A restore by hand ends early, just after a change of primary. | [As a plain server does](bugs/limits-of-promotions-and-restores.md) | An argument, with no trial. |
| A logical slot is invalid after a failover to a member that can't take it over. | Better than a plain server | There, a promoted standby had no slot at all. The consumer gets an error, and skips nothing: `TestSlotThatCannotBeCarriedIsReportedLost`. |
| A session turns `synchronous_commit` off, and its commits return with no quorum. | [Fixed](bugs/asynchronous-session-loses-its-commit.md) | `TestSessionThatTurnsSynchronousCommitOffHearsOfItsCommitOnlyWithAQuorum`. |
| MySQL's changes go round the log, by the guard's login or `IMPORT TABLESPACE`. | Fixed | `TestAChangeThatFollowersWouldMissIsRefused`, `TestRootCannotTurnTheBinlogOffUnderTheGuardsLogin`. |
| An empty `XA PREPARE`, a slot that was just copied, or an `ALTER SYSTEM` value that the successor refuses vanishes in a failover. | Fixed for [the first](bugs/mysql-empty-prepared-transaction.md) and [the second](bugs/slowly-saved-slot-is-lost.md) | `TestAPreparedTransactionThatChangedNothingOutlastsAFailover`, `TestSlotThatWasSlowToBeSavedOutlastsAFailover`. The third stays, with an alert: no server can take a value that it refuses. |
| A group's restore splits a transaction among shards, and an undo misses the last second. | [Stays, with the operator's consent](bugs/limits-of-promotions-and-restores.md) | An argument, with no trial. |
| P5 has waivers. | Stays | Each needs an operator's consent. |

## Wrong answers and reports

| What was known | Outcome | Evidence |
| --- | --- | --- |
| A shard is called healthy while logins time out. | [Fixed](bugs/healthy-while-logins-time-out.md) | `TestAPortIsJudgedByTheFateOfItsNewClients`. |
| A shard is called healthy while a follower's server starts. | [Fixed](bugs/healthy-while-a-follower-starts.md) | `TestNoPrimaryIsFencedForASuccessorWhoseDatabaseIsStarting`, `TestShardHealth`. |
| A shard on which no new client can write is called only degraded. | Open, with no case | It needs crowded processors. A record on three such cores showed it for up to 9.9 s. A blocked port is reported late too: `blocked-port-is-called-primary`. |
| A moved session loses a library's state. | [Fixed for the server's own modules](bugs/moved-session-loses-a-librarys-setting.md) | `TestOnlyAnUnknownLibraryKeepsASession`, `TestNoInstalledLibraryThatLetsASessionMoveCanMakeUpASetting`. Listed ones from outside, except pg_cron, are unchecked. |
| A standby passes its bound on staleness if two members are paused with their clocks stopped. | [No fix that keeps reads during a failover](bugs/paused-standby-passes-its-bound.md) | The two have the state that they would have if the primary had just died. The bound is promised through a pause of one machine. |
| A planned move ends a statement that has ignored cancels, just as it commits. | [Open, as on a plain server](bugs/move-leaves-commit-in-doubt.md) | There, a terminated commit gave the same warning and no answer. The window is an instant, so it has no case. |
| An idle session at a gateway outlasts a restore. | [Fixed](bugs/session-goes-on-across-a-restore.md) | `restore-goes-unnoticed-by-idle-session`. |
| MySQL gives an uncommitted `AUTO_INCREMENT` value twice. | [Fixed for planned moves only](bugs/mysql-number-comes-twice.md) | `TestAPlannedMoveGivesNoNumberTwice`. Open: `mysql-failover-gives-a-number-twice`. |
| A deposed primary gives a wrong count of changed rows. | Fixed on [PostgreSQL](bugs/deposed-primary-counts-rows.md) and [MySQL](bugs/mysql-deposed-primary-counts-rows.md) | `TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows`, `TestADeposedPrimaryAnswersNothingThatCounts`. |
| Under `reads: lease`, a paused primary gives stale rows. | Stays, with the operator's consent | That is what the setting trades. |
| Followers' reads are stale with no bound. | [Fixed on MySQL](bugs/mysql-follower-reads-have-no-bound.md). At a PostgreSQL standby's own port, as on a plain server | There, a paused standby answered without a commit that was 10 s old. |
| `SHOW BINARY LOGS` and `@@gtid_purged` misdescribe the log that is served. | [Fixed for a short query of the variable](bugs/mysql-purged-gtids-mislead-readers.md) | `TestThePurgedGTIDsAreThoseThatNoConsumerCanGet`. Open: `mysql-purged-gtids-by-another-way`. |
| A moved session takes defaults that were changed in the moment of a login. | [Fixed](bugs/moved-session-is-another.md) | That is from the code. No test hits the moment. |
| A program, a file or an extension's own socket shows a commit that is then lost. | As on a plain server | There, `COPY` wrote to a file a row whose wait had been ended. |
| A logical consumer gets a change twice. | As on a plain server | There, a change that had been taken came again after a crash. |
| A far site's lag reads zero though writes would be lost. | [Fixed](bugs/far-lag-is-zero-under-writes.md), but for one heartbeat | `TestAFarReplicasLagIsNotZeroWhileWritesMayBeOnTheirWay`. |
| An idle primary that is cut off is called serving for 10 s. | [Fixed](bugs/serving-on-old-contact.md) | `TestThePrimaryCheckNeedsRecentWordOfAWriteQuorum`. |
| An idle PostgreSQL server that is unusable is called healthy for over a minute. | Open, with no case | The check that would find it runs once a minute, unless a client tries. |
| Access rules that shut everyone out only together are not reported. | [Open, with no case](bugs/unsupported-rule-locks-everyone-out.md) | Rules are compared only in pairs. |
| Dead gateways go unreported. | [Fixed](bugs/restarted-agent-forgets-dead-gateway.md), for a day | `TestADeadGatewayIsRememberedThoughEveryAgentRestarts`. The reverse is open: `gateway-stopped-with-no-agent-is-called-dead`. |
| A simdb key that 0.3 took at another shard's port can be read only with `LOCALGET`. | Open; [no more can be written](bugs/replica-takes-other-shards-key.md) | `stray-key-of-0.3-is-unreadable`. Its own shard may since have set or deleted that key, so to serve the stray value could undo an acknowledged write. |
| With `sslmode=disable`, a gateway ignores the shard in a host's name. | [No fix is possible](gateway-against-a-plain-server.md) | Only the TLS handshake has that name. |
| After a restore, sequences repeat and subscriptions skip rows. After a change of C library, text indexes miss rows. | Stays, with the operator's consent | A plain server does the same, by its manual. |

## Security

[What a stolen key or host reaches](bugs/what-a-stolen-key-or-host-reaches.md) has the arguments for those that stay.

| What was known | Outcome | Evidence |
| --- | --- | --- |
| One shard's superuser reads the host's key and the other replicas. | [Fixed where user namespaces are allowed](bugs/superuser-reads-other-shards.md) | `TestTheShardsOfOneHostShareNeitherSaltNorFiles`. Open: `superuser-reads-other-shards-backups`. |
| A simdb or MySQL host sees the fleet's password. | [Open](bugs/bundle-has-superuser-password.md) | `host-learns-the-password`. |
| A MySQL account for `localhost` can be reached from anywhere. | [Fixed](bugs/mysql-local-account-is-open-to-all.md) | `TestARemoteClientCannotUseALocalAccount`. Open, as on a plain server: `mysql-proxy-makes-clients-local`. |
| A host keeps its way into a shard after its replica is retired. | [Fixed for an observer that `apply` retires](bugs/retired-observer-reads-its-shard.md) | `retired-observer-reads-its-shard`. Open: `replaced-observer-reads-its-shard`. |
| Each backup has the guard's password. | [Fixed for new backups](bugs/backup-has-guards-password.md) | `TestABackupLacksTheGuardsPasswordAndRestoresWithNoReplicaLeft`. Open: `old-backup-has-guards-password`. |
| A restore brings back dropped roles, old passwords and old access rules. | [Fixed for logins, while a disk is left](bugs/restore-brings-back-revoked-logins.md) | `TestARestoreKeepsALateAlterSystemAndTheLoginsThatWereRevoked`. Open: `restore-of-lost-disks-revives-a-role`, `restore-brings-back-a-revoked-grant`. |
| A gateway's tickets never end, and its key can claim any address. | [A revocation ends them](bugs/ticket-outlives-revocation.md) | `TestMoves`. Any proxy can claim an address, since only it sees the client. |
| The shards that one machine made share their superuser's salt. | [Fixed for new shards](bugs/shards-share-a-salt.md) | `TestTheShardsOfOneHostShareNeitherSaltNorFiles`. An older one needs its password set again. |
| A declared role has one verifier on every shard. | Fixed | `TestADeclaredRoleHasAnotherSaltOnEachShard`. |
| The plain password stays on machines that ran 0.3. | [Fixed](bugs/password-stays-after-upgrade.md) | `TestAnOlderBundlesPasswordIsDeletedOnceNothingNeedsIt`. |
| A viewer sees a declared value that the server refuses. | Open, for a wrong number or name | `viewer-reads-a-refused-value`. |
| An agent's key can disturb any shard, and a host's its own. | Stays | The promises assume that no part lies. |
| An operator's own etcd checks no role or revocation. | Open | `own-etcd-lets-a-host-write-locks`. |
| A shard from 0.3 serves every host until the upgrade's last `apply`. | Open | `shard-of-0.3-serves-any-host`. |
| Adopted clusters take clients with no TLS, and disks are not encrypted. | Open, as on a plain server | `adopted-cluster-takes-plain-text`. |

## Shards that stay down

| What was known | Outcome | Evidence |
| --- | --- | --- |
| A follower's machine fails within 2 s of the primary's. | [Open](bugs/waits-with-all-the-data.md) | `both-machines-fail-together`, and the like `follower-lost-before-its-primary`. |
| The full fleet collapses on 16 machines. | Open | It needs those machines. `late-repair-on-full-processors` shows the cause on one. |
| No failover runs while the global store's syncs take 0.8 s. | [Fixed](bugs/global-store-with-slow-syncs.md) | `TestAGlobalLockOutlastsSlowRenewals`. |
| A storm of logins feeds itself. | [Open](bugs/login-storm-outlasts-its-cause.md) | `login-storm-outlasts-its-cause`. |
| `region promote` listed 10 of 100 shards as not promoted. | [Fixed, for a cause that was inferred](bugs/promoted-shard-reported-as-failed.md) | `TestAPromotionThatWasCommittedCountsThoughItsAnswerWasAnError`. |
| A follower that returns can't count, in a cell whose store has one member. | Open | `lone-store-strands-a-follower`. |
| A simdb follower ignores its memory limit. | [Fixed](bugs/followers-outgrow-their-memory.md) for members | `small-follower-outgrows-its-memory`. Open: `small-observer-outgrows-its-memory`. |
| An ordinary MySQL user can force a failover. | Fixed, but for computed text | `mysql-user-forces-failover`. Open: `mysql-computed-ddl-costs-failover`. |
| A MySQL client can cost a follower a whole copy. | [Fixed](bugs/mysql-reader-spoils-followers.md) | `TestAStatementThatAFollowerRefusedCostsItNoCopy`. |
| A MySQL failover waits for a long `ALTER TABLE`. | [Open, with no case](mysql-what-stays-open.md) | It may have been acknowledged, and a server applies the log in order. |
| Kept WAL stops commits, and can still fill a disk. | Open | `standbys-own-slot-fills-its-disk`. [The wait is deliberate](bugs/default-limit-gives-up-slot.md), where a plain server would fill its disk. |
| A shard stays down if every replica has some damaged file. | [Open](bugs/postgres-limits-left-open.md) | `every-replica-has-a-damaged-file`. |
| A term change can't end while the guard's role is renamed or demoted. | [Fixed](bugs/locked-out-standby-gives-no-copy.md) | `TestAStandbyWhoseGuardIsLockedOutGivesACopy`. |
| A locked catalog, a missing library or a wrong access rule keeps every client out, and nothing is repaired. | Open; each is reported | `missing-session-library-keeps-clients-out`. |
| After a promotion, a prepared transaction's lock holds up a database's draws or logins. | Open | `prepared-lock-keeps-clients-out`. [A superuser can now end that lock](bugs/locked-note-keeps-superusers-out.md). |
| After a reopening, a failover needs every cell's store and all but one replica. | [Open](bugs/reopened-shard-waits-for-the-dead.md) | `reopened-shard-waits-for-a-cells-store`. |
| A large transaction takes memory in each guard, and holds up commits. | [Open, with no case](mysql-what-stays-open.md) | It is one entry of the log. |
| A replica can't start on a copy from a later version. | [Open, with no case](mysql-what-stays-open.md) | MySQL can't go back. An emptied PostgreSQL replica [takes the first programs that it finds](bugs/newer-client-stops-replicas.md). |
| Writes wait for a whole copy. | Open | `writes-wait-for-a-whole-copy`. No fix was tried: a replica that is being rebuilt would have to acknowledge with no data that could lead. |
| An unlogged sequence fails with `bad magic number` after a promotion. | Open, with no case | It needs version 15 to 17, and a checkpoint of over 5 s. |
| A client's login to a template stops a standby's replay of its clone. | [As a plain standby does](bugs/census-login-stops-replay-of-a-clone.md) | That is from the code. The race lasts a few milliseconds, and was not reproduced. |
| Sound MySQL data is called damaged. | Fixed for each cause that was found | `TestTheLastWriteOfACleanShutdownIsNoDamage`, `TestNoChildKeepsAFileOpenOnceItIsSealed`, `TestAWriteThatFailedOnAFullDiskIsNoDamage`. |
| A store member panics at its founding, or fails to join. | [Fixed for a lone member](bugs/lone-store-member-panics-at-founding.md) and [a joiner](bugs/joining-member-asks-a-stale-peer.md) | Both by reading, with no test. A larger store still has the gap. |

## Other broken promises

| What was known | Outcome | Evidence |
| --- | --- | --- |
| P1 fails on machines that are short of processors. | Open | `late-repair-on-full-processors`. |
| P1 fails when dozens of old primaries return on one busy disk. | Open, with no case | `cases/slow/postgres-many-rewinds` times that, and has not shown the miss. |
| Sound primaries are failed over at scale. | Open, with no case | The latest runs had none on 32 machines, and 116 on 24. |
| In the simulation, a shard that could serve does not for 30 s. | [Two kinds are fixed](bugs/slow-catch-ups-in-the-simulation.md) | Open: `simulated-histories-fail`, `simulated-histories-fail-in-other-timings`. |
| A replica is not repaired after every store is emptied. | Open | `simulated-histories-fail`. |
| A replica is left in an open term, and a primary that could commit is moved. | [The second is fixed](bugs/waits-and-moves-found-by-sweeps.md) | `TestALostFetchMovesNoPrimary`. The first one's seed now passes in twelve timings, but another shows the same: `simulated-histories-fail-in-other-timings`. |
| P1's clock stops in several states. | Stays | [The promises](../docs/promises.md#when-the-clock-stops) list them, and the list has not grown. |
| A hold is forgotten if every store and host goes back. | [No fix is possible](bugs/every-disk-forgets-a-hold.md) | `every-disk-forgets-a-hold`. |
| The Go client first writes at a promoted site up to 11 s late. | [Fixed](bugs/client-misses-a-promotion.md) | `TestAWatchWhoseAgentFailsAsksTheNextForEverything`. |
| A primary on slow links is not moved during a bulk load, and reads wait behind the load. | [The first is fixed](bulk-pacing.md#slow-links-or-full-ones) | `bulk-load-keeps-far-primary`. Reads still wait, since commits take turns in one log. |
| A crowded port refuses transactions, and no timeout or cancel reaches one that waits. | Open | `queued-statement-outlasts-its-timeout`. The refusal is deliberate. |
| A declared role that is altered by hand is not put back. | [Open](bugs/postgres-limits-left-open.md) | `declared-role-is-not-put-back`. |
| A joining replica stays down in `observe-only`. | [Open, with no case](bugs/forgotten-joiner-started-in-observe-only.md) | A term that failed and one that was forgotten look the same. |
| Sound requests fail at a gateway: `pg_dump -j` on standbys, readers that race for the last places, and `pg_restore` after a refused one. | Open | `parallel-dump-fails-on-standbys`. The last is deliberate, and keeps a restore out of another shard. |
| Five of PostgreSQL's limits can't be lowered. | [Open](bugs/postgres-limits-left-open.md) | `raised-limit-cannot-be-lowered`. |
| The documents disagree. | Fixed | The README names no missing case, and says that bugs lose data. Only [security](../docs/security.md) says what a viewer sees. |

## Leads that had not been tried

| Lead | Outcome |
| --- | --- |
| P5 was not judged in full at scale, and power cuts dropped no unsynced data. | It held on 32 machines, and was not judged on 16. [Real power cuts](outside-checks-after-7632ddfc.md) on one machine lost nothing. |
| `restore --lost`, MySQL's adoption, upgrade and recovery, and an overloaded port. | All but the last were tried, and their finds are cases. The last has only its benchmark and `queued-statement-outlasts-its-timeout`. |
| Fleets that mix 0.3 with later work. | [Upgrades under load and faults](outside-checks-0.4-last.md) lost nothing. Other finds are cases, such as `upgrade-leaves-half-a-segment`. |
| Three fixes had not been tried again from outside. | [All held](outside-checks-0.4-last.md#tried-with-nothing-found). |
| Once, after a rewind, not every replica followed within 60 s. | Not traced. |
| Once, an `ALTER SYSTEM` value was not seen within 5 s of a failover. | [A bug that fits is fixed](bugs/client-before-inherited-settings.md). Open: `superuser-misses-inherited-settings`. |
| Once, a term changed while only a host was frozen. | Not traced. |
| One build did worse than an earlier one, and steal was not told from a regression. | Those two were not compared again. Later builds ran [in turn with 0.3](../docs/performance.md). |
| The simulation made no restores. | [It now does](../docs/simulation.md), with promotions and waivers. |
| The recorder judged no removal, and no clock was really stopped. | It has faults that remove hosts and shards. Stopped clocks are still only simulated. |
| MySQL's safety rests on how its servers recover. | XA and DDL were tried through crashes, and gave [many finds](outside-checks-after-8501e6a8.md). Only 8.4.2 and 9.6.0 were run. |
| MySQL's brake on real servers; Debezium and gh-ost. | Not tried. |
| WAL-G and Barman were never run. | Not tried. |
| A term change may cut k + 1 tails, and rely on one disk. | [Still only suspected](bugs/last-data-lost-amid-rebuilds.md). |
| A guard's memory grew with the size of a copy. | [Bounded](copies.md#memory). Nothing over 10 GB was run. |
| An old store member can meet an emptied store's members for 0.2 s. | [Unchanged](bugs/old-member-splits-emptied-store.md), and not tried. |
| Some fixes rest on a cause that was never reproduced. | Unchanged. |
| A roll stopped on a late store, and stores were not moved to new addresses. | The first was not traced. The second gave [a bug, now fixed](bugs/restored-store-splits-fleet.md). |
