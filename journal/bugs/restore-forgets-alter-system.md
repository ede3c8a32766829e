# A restore forgot an ALTER SYSTEM from after the last backup

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** The rows of that time came back, but the setting did not, if the same replica led before and after.

**Why.** A new primary trusts its own file of overrides if it wrote the note in the catalog. After a restore that file is the backup's.

**The fix.** The author's name has the term of the last restore, so a restored replica takes the note over as any other does.

**Cost.** None is expected. Not measured.

**Test.** `TestARestoreKeepsALateAlterSystemAndNamesTheLoginsThatReturn`.
