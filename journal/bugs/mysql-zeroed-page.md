# MySQL's daily check took a zeroed page for sound

A tester, a model, suspected it from the code. A page of zeros passes the checksum, since a file grows by such pages. Only those among the last changed ones were found.

The check now looks each such page of a `.ibd` file up in the file's own map of extents. If it is in use, the check waits until the checkpoint has passed that map, and reads the file again. A page that still has only zeros is damage.
`TestAScrubFindsAZeroedPageThatTheLedgerLacks` shows it. The second reading is the only new cost.

An index is built round the redo log, and the pages of one that fails are never written. So a file is not judged while one of its indexes has no rows, which also spares a tablespace that is shared with an empty table.
Thirteen passes amid index builds, half of which failed, found no false damage. A replica can still lead before its daily check has reached the page.
