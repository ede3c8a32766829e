# A restart of a MySQL server rolled back a prepared XA transaction

A developer, a model, found it when a test began to fail. With XIDs of two formats prepared at once, a restarted replica had lost one of them, on 8.4.2 and 9.6.0. It could lead without it. As a follower it failed on the `XA COMMIT`.

MySQL's recovery looks each XID up in a map, and rolls back those that it does not find. `xid_t::operator<` has no case for a greater format, so the map's order is inconsistent. The GTID stays, so the guard saw no hole.

If the server says that it found more prepared transactions than it then has, the guard now reads the log for those that should be there. It has the server forget their GTIDs, and prepare them again.
`TestPreparedTransactionsOfSeveralFormatsOutlastRestarts` shows it. Such a start reads the whole kept log, which was not measured.

That still lost one whose entry had been trimmed. A replica now stores the open ones in `current/branches` before each trim, and its copies carry that file. So it reads each entry once more as it trims.
To hold the log back would have been simpler, but one forgotten transaction would then fill every disk.

Nothing can keep a plain server from this rollback. So `backup` refuses if its own start of the copy has lost one, and `release` if several formats are prepared at the log's end.
The tests are in `internal/mysql/branches_test.go`. A transaction that an older guard has trimmed is still at risk.

A start can also roll some back and then crash, and the next one finds no more than it has. To read the log whenever one is prepared was not enough: a plain 9.6.0 once rolled back five of five.
So the guard deletes `current/checked` before each start, and makes it again once it has checked. A start without that file reads the log, as does the first after a copy or an upgrade.
`TestPreparedTransactionsOutlastAStartThatLosesAllAndCrashes` shows it. Each start costs one more sync of a directory.

## The crash of 9.6

On crowded cores, MySQL 9.6.0 died of signal 11 in 6 of 8 starts that had rolled back four of five, and in none of 40 that had rolled back one.
Its stack is in `dd::reset_tables_and_tablespaces`, which frees the cached definitions right after the recovery, so their memory had been harmed by then.
What harms it was not found. The same files started cleanly under a debugger, and so did ten orders of those XIDs on a plain server.

The next start works, so the tests restart the server as an agent would. A release, backup or adoption begins again from a new copy, up to five tries in all, which `TestAReleaseBeginsAgainAfterACrashedStart` shows.
