# A MySQL failover dropped every histogram

A tester, a model, found it. A read-only server answers `ANALYZE TABLE ... UPDATE HISTOGRAM` with a row that says so, even in its applier, and counts the statement as applied.

To make a follower writable for that moment would let its clients write. So the last [claim](../mysql-claims.md) after any DDL now lists the primary's histograms, and so does one for each segment of the log, if there are any.
A new primary builds those, drops any others, and repeats the later statements on histograms. `TestHistogramsOutlastFailovers` shows it.

That runs beside the first clients, whose plans lack the histograms until then. The time was not measured.
