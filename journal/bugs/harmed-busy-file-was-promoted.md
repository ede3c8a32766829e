# A standby was promoted with a harmed page in a busy file

To keep an outage from growing with the data, a promotion stopped reading large files that replay had been writing. A stranger's write to such a file then looked like the server's.
With a page of a 312 MB table zeroed just before the primary died, a client counted 39,999 of 40,000 rows. Commit `de423988` found the page and served nobody.
The same change had dropped the short reading of unchanged files, which finds harm that leaves no date on a small shard.

A standby now counts the openings of its large files, and a promotion spares only those that nothing but the server has opened since they were last read.
The short reading is back. See [the design](../postgres-promotion.md#who-has-had-the-file-open).

That still missed harm from a disk, or through a descriptor that was older than the watch, and `1cc90d75` was released so. A promotion now [reads those files too](../postgres-promotion.md#why-busy-files-are-read-after-all),
unless [a lease and an old page](../postgres-promotion.md#ruling-a-stranger-out-beforehand) rule out all but the disk.
`TestAPromotionReadsALargeBusyFileThatOnlyItsServerSeemsToHaveWritten` failed in both runs without that.

The change's author named the gap. The wrong answer was found by a model that had not written the code, and `cases/fixed/harmed-busy-file-is-promoted` shows it. No release missed a stranger's new opening.
