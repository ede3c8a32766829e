# What became of the known losses and wrong answers

An outside check, by a model, read the manual and this journal at `92c9a090`, and listed each way that they admit to losing data or answering wrongly with no operator's consent.
This table has each one's outcome. "On a plain server" means a run on PostgreSQL 15.18 with no cellmend.

| Engine | What was known | Outcome | Evidence |
| --- | --- | --- | --- |
| PostgreSQL | A session turns `synchronous_commit` off, and its commits return with no quorum. | [Fixed](bugs/asynchronous-session-loses-its-commit.md) | The port holds them. A background worker's own commits still do not wait, but no client hears of one before its quorum. |
| PostgreSQL | A copied slot is lost by a failover in its first 0.1 s. | The manual was out of date; [a like bug is fixed](bugs/slowly-saved-slot-is-lost.md) | A copy was safe, but any slot that took over 2 s to save was not. |
| PostgreSQL | A deposed primary gives a wrong count of changed rows in a transaction. | [Fixed](bugs/deposed-primary-counts-rows.md) | The answer waits as a read does, at a large cost in speed. |
| PostgreSQL | A moved session loses a library's state, or a setting that compiled code made. | [Fixed for the server's own modules](bugs/moved-session-loses-a-librarys-setting.md) | Two listed libraries were wrong. Listed ones from outside, except pg_cron, are still unchecked. |
| PostgreSQL | A statement that names a peek also takes changes through a view or a function. | [Fixed](bugs/peek-lets-a-hidden-poll-pass.md) | The guard reads the backend's stack. `TestPollIsRefusedHoweverItIsSentAndMovesNothing`. |
| PostgreSQL | An archive script from 0.3 leaves half a segment. | [Fixed, as far as 0.3 did](bugs/upgrade-leaves-half-a-segment.md) | `TestHalfACopyThatADeadPrimaryLeftInTheArchiveIsCompleted`. Half a compressed file, or one in a folder that the script does not name, is still left. |
| PostgreSQL | WAL-G's archive splits among folders that are not shared. | [Fixed](bugs/wal-g-splits-an-unshared-folder.md) | Its folder gets the marker. The test uses a stand-in for WAL-G. |
| PostgreSQL | An idle session at a gateway outlasts a restore. | [Fixed](bugs/session-goes-on-across-a-restore.md) | The next primary refuses a ticket from before it. `TestBackups`. |
| PostgreSQL | A moved session takes defaults that were changed in the moment of a login. | [Fixed](bugs/moved-session-is-another.md) | They are now read both before and after each login. That is from the code; no test hits the moment. |
| PostgreSQL | A failover empties an unlogged table that is older than the refusal of such tables. | As on a plain server | There, a crash left 0 rows. The rows are in no WAL, and the primary's own recovery empties the table, so to refuse the failover would not save them from a crash. [An alert says so beforehand](bugs/failover-empties-unlogged-table.md). |
| PostgreSQL | A subscribed table's first copy stops for good if one answer is lost. | As on a plain server; still open | `first-copy-stops-for-good` with a plain subscriber got no row in 30 s, against 0.2 s in its control. [One repair was tried, and skipped a row](bugs/switchover-stops-first-copy.md). Untried: the guard could hold back the subscription's confirmations, log in at the publisher, and copy the main slot under the lost one's name. |
| PostgreSQL | A logical slot is invalid after a failover to a member that can't take it over. | Better than a plain server | There, a promoted standby had no slot at all. What the slot needs may be only on the lost primary, so keeping it would mean no failover. Its consumer gets an error, and skips nothing: `TestSlotThatCannotBeCarriedIsReportedLost`. |
| PostgreSQL | A logical consumer gets a change twice. | As on a plain server | There, a change that had been taken came again after a crash. A consumer's last confirmation can always be lost, so only its own position can prevent that. |
| PostgreSQL | Reads at a standby's own port are stale with no bound. | As on a plain server | There, a standby with paused replay answered without a commit that was 10 s old. A bound is promised only at a gateway. |
| PostgreSQL | A program, a file or an extension's own socket shows a commit that is then lost. | As on a plain server | There, with no synchronous standby connected, `COPY` wrote to a file a row whose wait had been ended. It takes a privileged role or compiled code, and the manual leaves it out of its promise. |
| PostgreSQL | A planned move ends a statement that has ignored cancels just as it commits, so its client gets no completion. | As on a plain server | There, a terminated commit gave the same warning and no answer, and its row was kept. The outcome is unknown, which P5 allows, and not wrong. [A check before the signal](bugs/move-leaves-commit-in-doubt.md) narrows the window, but can't be one step with it. |
| all | A standby passes its bound on staleness if two members are paused together with their clocks stopped. | No fix that keeps reads during a failover | When they resume, cut off, the two have the state and the messages that they would have had if the primary had died just then, when they must answer. [The other sources of time](bugs/paused-standby-passes-its-bound.md) were weighed, and the gateway's was tried. The bound is promised through a pause of one machine. |
| all | A machine is reverted with its memory, as all that heard its later state is lost. | [No fix is possible](bugs/memory-revert-loses-write.md) | Every survivor is as it would be after a mere pause, when the shard must fail over. |
| simdb | A key that an older release took at another shard's port can be read only with `LOCALGET`. | No safe fix; [no more can be written](bugs/replica-takes-other-shards-key.md) once the shard's record says how keys are divided | Its own shard may since have set or deleted that key, and the two logs share no order. To serve or move the stray value could therefore undo an acknowledged write. The value is kept, and `LOCALSCAN` finds it. |
| PostgreSQL | With `sslmode=disable`, a gateway ignores the shard in a host's name. | [No fix is possible](gateway-against-a-plain-server.md) | Only the TLS handshake has that name, so the client's bytes are those of one that names its shard by the database. |
| PostgreSQL | A page, a commit log or a map goes back, is zeroed or is cut short, and the replica leads. | [Fixed, but for a window](bugs/postgres-old-page-is-promoted.md) | A server can use a page before the next reading. `pg_commit_ts` was not attempted. |
| PostgreSQL | A restore by hand ends early; a group's restore splits a transaction. | [Not fixed](bugs/limits-of-promotions-and-restores.md) | An argument, with no trial. |
| MySQL | Old pages are written in place, or a disk loses a synced write. | [Narrowed](bugs/mysql-old-page.md) | Only the last 16,384 changed pages are known. |
| MySQL | DDL gives followers other values, and nothing compares them. | [Fixed](mysql-claims.md) | The comparison found one more gap in the screen. |
| MySQL | An empty `XA PREPARE` vanishes. | [Fixed, but for text that a query computes](bugs/mysql-empty-prepared-transaction.md) | |
| MySQL | A deposed primary gives a wrong count of rows. | [Fixed](bugs/mysql-deposed-primary-counts-rows.md) | |
| MySQL | An uncommitted `AUTO_INCREMENT` value comes twice. | [Fixed for planned moves only](bugs/mysql-number-comes-twice.md) | |
| MySQL | The guard's own login goes round the log; followers' reads have no bound by default; `SHOW BINARY LOGS` misleads. | Not attempted | |
| all | A fleet comes to use two global stores, or two sites are promoted. | [Fixed, but for stores opened in the same second](bugs/restored-store-splits-fleet.md) | |
| all | A lost region's writes are overwritten after eight promotions. | [Fixed](bugs/ninth-promotion-overwrites-lost-writes.md) | A unit test only. |
| all | A store that has gone back is noticed only as a best effort. | [No fix is possible](bugs/restore-with-a-higher-revision-goes-unnoticed.md) | |
| all | A cut-off region goes on acknowledging writes; a far site's lag is as of the last heartbeat. | [Not fixed](bugs/limits-of-promotions-and-restores.md) | An argument, with no trial. |
| all | Reports of health that are false for some seconds, and dead gateways that go unreported. | Not attempted | |

The holes in security are in [what a stolen key or host reaches](bugs/what-a-stolen-key-or-host-reaches.md) and [confining servers](confined-servers.md).
