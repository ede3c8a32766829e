# An unfinished index spoiled a rewind

A tester, a model, found this in the first fix for [holes in `pg_wal`](../holes-in-the-wal.md). No release had it.

A primary was killed while it built an index, after a checkpoint. Its rewind failed with "pg_rewind has missed block 45", and it took a whole copy, though no file was harmed.

The check of a rewind assumed that `pg_rewind` removes or shortens the file of an unfinished relation. But a B-tree's inner pages are written after later leaves, with no wait for their records.
The new primary then has a file that is long enough, with a gap at that place, and `pg_rewind` knows of no record that would make it fetch the page.

Now the source is asked about each page that is left. If it is blank there, it is made blank here, as `pg_rewind` would have done. Any other still fails the rewind. That costs one query for each such page.

`TestAHoleInPgWALThatHarmsNoTableCostsNoData` forces it, and `cases/fixed/unfinished-index-spoils-a-rewind` is the first case.
