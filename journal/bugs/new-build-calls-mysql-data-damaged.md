# An unreleased build called the sound MySQL data of `92c9a090` damaged

**Found by** a tester, a model.

**Seen:** in a roll under a light load, replicas reported `files-damaged` and were copied anew. When all restarted together on the new programs, the shard stayed down.

**Cause:** the check now takes a file for put back if it was modified while the redo log has no change for it. The older marks have no list of changes, and that was read as "nothing has changed".
The upgrade drill did not run on MySQL. It passed when it was first tried there, so it would not have shown this.

**Fix:** marks with no list count as a gap in the redo log, after which the guard reads every page. The newest page that each old mark names is kept as a known change.

**Cost:** one reading of all pages at each replica's first start after the upgrade.

**Tests:** `TestMarksWithNoListOfChangesStillTellSoundFilesFromOldOnes`, and the case of this name.
