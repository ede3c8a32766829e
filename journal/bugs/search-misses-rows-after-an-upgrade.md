# A search missed rows after an upgrade to 18

After `cellmend upgrade --to 18`, a search for the English word "added" no longer found a row that had it, by a `tsvector` column or by an index of `to_tsvector`.
A GiST index of `ltree` missed the label "Été". It took no fault. It was found by a model that had not written the code, and no release had it.

`pg_upgrade` keeps stored values and indexes, and version 18 has newer stemmers and folds `ltree`'s labels by the locale. Its release notes also ask for
a `REINDEX` of `pg_trgm` where the locale provider is not `libc`, which was not reproduced. The stemmers of 15, 16 and 17 have the same source.

The check now refuses such columns and indexes by name, unless `cellmend.expendable` has the word `text_search`. Rebuilding them within the upgrade would
make the pause grow with the data, and nothing tells how an ordinary `tsvector` column was computed. Each later major version needs the same look at its sources.

`cases/fixed/search-misses-rows-after-an-upgrade` shows it.
