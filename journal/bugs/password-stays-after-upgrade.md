# The plain password stayed on upgraded machines

**Found** by reading the manual, which admitted it. A model reproduced it.

**What happened.** A bundle of 0.3 had `password`. Copying a newer bundle over it left the file, and `cellmend protect` gave it to the host's user again.

**The fix.** `protect`, which each unit runs as it starts, deletes it once the bundle has every hash that takes its place. It is kept outside a bundle, beside an operator's or the
authority's key, and beside a client's key in a fleet with simdb, whose gateway reads it. Deleting it always would have broken those, and could have taken the only copy.

**Cost.** Not measured.

**Test.** `TestAnOlderBundlesPasswordIsDeletedOnceNothingNeedsIt`.
