# A restore took the wrong side of a site's promotion

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** A region archived a row that its site lacked, and was lost. After the promotion, a restore to just after that row's commit exited 0 without it.
And where only the cut-off region could archive, a restore to a time after the promotion gave that region's rows.

**Why.** The lineage knew only of restores. Any other new timeline was taken to go on from all that had been acknowledged. If the shard's own timeline was not in the archive, the highest one won.

**The fix.** A promotion's own record has its time. If the search comes to one that is later than the point, it asks whether that was a break: a restore, or a branch that left out WAL which the archive has.
If so it begins again on the history that the break ended. If the archive lacks that up to the point, the restore is refused, and names the last time that is sure.

A replica also compares the archive's line with its own. If its own has gone on where the archive has only another, no point beyond that place is accepted.
Neither rule needs a note or a second clock, so both hold for breaks that earlier builds made.

If the lost writes were never archived, nothing there shows the break. So the primary of a promoted site, or of a waiver, notes its timeline in the archive's mark, which travels with the log and the backups.
A time in the outage before such a promotion is then refused, even if nothing was lost. The mark has the last eight, and lacks a waiver whose primary never served.

**Cost.** A restore that turns to the ended history copies the backup twice. Not measured.

**Tests.** `TestATimeBeforeAWaiverHasTheWritesThatItGaveUp`, `TestARestoreIsRefusedIfTheArchiveLacksEitherSideOfAWaiver`.
