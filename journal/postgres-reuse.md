# When a PostgreSQL data directory may be used again

A server that starts and answers was once taken to have sound data. [Four](bugs/rewind-keeps-lost-writes.md) [bugs](bugs/rewind-drops-prepared-transaction.md)
[came](bugs/roll-spoils-cloned-database.md) of [that](bugs/standby-shows-lost-commit.md). The rule is now that data is reused only if its files and the log show that replay will make it right.
Otherwise it is replaced by a base backup, and stays on disk until that is whole.

The checks read what is on disk: the control file, the backup label, `pg_wal` and the log. They do not rest on notes in the ledger, which was the other design. A note must be written on
every path by which WAL enters a log, and data from 0.1 and 0.2 has none. The price is a scan of the log from the last restartpoint at each start, which replay has to read anyway.

Stopping standbys cleanly in a `roll` would have hidden the cloned database's loss there, and left it open for crashes and copies. Holding the feed at every clone was simpler than holding it at the
first change to the template, but a copy could then never finish on a shard that often clones a template which nobody changes.
