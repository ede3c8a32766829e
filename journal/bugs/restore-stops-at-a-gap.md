# A restore took a gap in the archive for its end

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** `backup` was removed from a group and put back, or one segment was deleted. `status` showed a good backup. `restore --to latest` then exited 0, without any row that was archived after the gap.

**Why.** The first segment that `archive-get` did not find ended the search. And a backup counted by its age alone.

**The fix.** The restore lists the archive beyond that segment. If a later one is on the same line of timelines, it refuses, and names both. `--stop-at-gap` is the consent to go on without them.
A backup on a later timeline shows a gap too, as a tester, a model, found when a whole timeline's folder was missing.
In each round the primary compares the archive's listing, from its last backup on, with the segments that it is past. If one is missing, that backup no longer counts, and a new one is due.

A note in the archive's mark, of where archiving began, would have been cheaper. It would not have shown a deleted file, or a path that was changed and changed back.

**Cost.** A listing of the archive's folders since the last backup, at least every 15 minutes. Not measured. A file that is there but spoiled is found only by a restore.

**Test.** `TestAGapInTheArchiveIsNotItsEndAndMakesABackupDue`.
