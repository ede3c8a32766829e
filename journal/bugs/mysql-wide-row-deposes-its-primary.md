# A row of over 1 GiB deposed its MySQL primary

An outside check, by a model, inserted one row of 17 values of 64 MB, with default settings. The client lost its connection, and the shard failed over. Nothing was lost.

No MySQL sends or applies an event of over 1 GiB, but a primary writes one to its binlog. The guard could not read it, and could undo it only by stopping the server.

**A `max_binlog_cache_size` of 1 GiB would not have helped.** With a limit of 64 KiB, plain servers of 8.4 and 9 both committed a row of 100,000 bytes. The port can't know a row's size either.

MySQL packs each row's images into a buffer that its performance schema counts, and `connection_memory_limit` ends a session whose counted memory passes it.
A new primary now has only that buffer counted, and sets the limit to 1,023 MiB. The client gets error 4082, and neither `IGNORE` nor a handler hides that.
To leave the usual memory counted too would have ended sessions that only send long statements. An operator's own limit is left alone.

`TestARowThatIsTooLongForTheBinlogEndsOnlyItsSession` shows it, with a lower limit.
