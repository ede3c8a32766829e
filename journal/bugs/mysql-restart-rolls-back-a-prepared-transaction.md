# A restart of a MySQL server rolled back a prepared XA transaction

A developer, a model, found it when a test began to fail. With XIDs of two formats prepared at once, a restarted replica had lost one of them, on 8.4.2 and 9.6.0. It could lead without it. As a follower it failed on the `XA COMMIT`.

MySQL's recovery looks each XID up in a map, and rolls back those that it does not find. `xid_t::operator<` has no case for a greater format, so the map's order is inconsistent. The GTID stays, so the guard saw no hole.

If the server says that it found more prepared transactions than it then has, the guard now reads the log for those that should be there. It has the server forget their GTIDs, and prepare them again.
`TestPreparedTransactionsOfSeveralFormatsOutlastRestarts` shows it. Such a start reads the whole kept log, which was not measured.

One whose entry has been trimmed is still lost. So is one in a backup or in released data, as on any plain server.
