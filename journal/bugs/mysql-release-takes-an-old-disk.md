# `cellmend-mysql release` handed back a disk that had gone back in time

A tester, a model, put a held primary's disk back to an image of the same term. `release` called it the primary's data, with 10 of 100 acknowledged rows. Its checks went only by notes on that same disk.

It now refuses a log that ends before the replica's witness or its term, and a replica that is known to have lost data. `TestALogThatHasGoneBackIsNotReleased` and `cases/fixed/mysql-release-takes-an-old-disk` show it.
A reboot wipes the witness, and an image of the same term then passed. So it also refuses a replica that has not been proven since its machine booted, as that case shows with `rebooted`.
The cost is that such a shard must first become healthy again, or be released with `--accept-data-loss`.
