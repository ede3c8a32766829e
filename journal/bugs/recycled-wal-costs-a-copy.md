# An old record in a recycled WAL file cost a whole copy

A model found this while it tested [rejoins](../rejoin-without-rewind.md), in one of some 30 returns of an old primary.

Before a rewind, the guard checks that the server's WAL has no change beyond what the control file knows of. It looked in the files of every timeline. One that had been recycled under an
earlier timeline's name can have a sound old record at the very offset, and a record's own bytes do not give its address. The data was then replaced by a base backup. Nothing was lost.

That cause was inferred from the replica's log, and its files were not kept. The check now believes a record only if its page's header has the right address. `TestAnOldRecordInARecycledFileIsNoChange` shows it.
