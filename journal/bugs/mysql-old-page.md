# A MySQL replica with one old page could lead

The docs admitted it. The guard knew only the [last 16 changed pages](mysql-old-table-file.md) of each file. That finds a whole file that is put back, but not a disk that loses one write, or a program that rewrites a part.

It now also keeps a ledger of the last 16,384 changed pages of all files, from the redo log and from its daily reading (`internal/mysql/pages/ledger.go`). That is every page of a database of 256 MiB.
It reads them before each promotion, start and copy, and during writes. `TestOneOldPageAmongManyNewerOnesIsFound` shows it.

At first a promotion read for only 50 ms and a copy for 2 s, and both then went on. They now read the whole ledger, 256 pages side by side, which `TestASweepReadsTheWholeLedgerHoweverLongThatTakes` shows.
That is up to about 20,000 reads in a failover. It was not measured on a slow disk. The `marks` file grows by about 16 bytes for each page.

## What is left

A page can go back at any instant, so only reading all of them at the promotion would find every one. That would put the time to read the whole database into each failover.
So a page is missed if it is older than the ledger's. A whole copy also begins with an empty ledger, until its first reading ends.

[Claims](../mysql-claims.md) about every table each day would find the older pages too. They were not built: claims trust the primary, so one old page there would have both sound followers overwritten.
The case `mysql-old-cold-page-is-promoted` shows the miss.
