# A restore went by the archive as it was before its question

**Found** by a tester, a model. Both were in `92c9a090`.

**What happened.** `restore --to latest --lost` lost 50 rows that were archived between its question and the answer.
And a restore to a time could not be undone for its last 14 s, when a member that had been away prepared after the answer.

**Why.** `latest` was not prepared again. For a time, the last writes were archived before the wait for the members, and not after it.

**The fix.** Both are prepared again after the answer, and the archiving comes last. A replica keeps its data for `latest` if a listing shows that the archive ends where it did.
The command refuses if it now gets less than it showed. Its order names the data, so the agent installs none that another command has prepared since.

**Cost.** One listing of the archive on each member, or a second preparation if that has grown. Not measured.

**Tests.** `TestTheEndOfTheArchiveIsPreparedAgainOnlyIfItHasMoved`, `TestAfterConsentARestoreIsPreparedAgainAndThenArchives`, and a row of `TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced`.
