// Package commitgate decides when a client may hear what a primary's server has said.
//
// The server is stock PostgreSQL, which can show a commit that no other machine has. The gate holds each answer until all
// that it may rest on has a write quorum, and until package readgate finds that the primary's term allows it.
//
// # The path of a commit
//
//  1. A client sends COMMIT to a gateway, which only passes bytes (package gateway), or straight to the port.
//  2. The replica's port (port.Port) takes a readgate.Ticket and passes the request on over a Unix socket, which is the
//     server's only way in.
//  3. The backend writes its commit record, and waits for its only synchronous standby, which is the guard's relay.
//  4. The engine reads the record from the relay's stream once the server has synced it. Unless the machine is busy, it has already read it
//     from pg_wal during that sync (relay.go, intake.go and early.go in package postgres). The record is now in the replica's log, and durable on the primary.
//  5. The guard answers the followers' fetches with it. Each follower syncs it in its own log, and its next fetch
//     acknowledges that. The follower's server is fed the record only later, once it is known to have a write quorum.
//  6. When k eligible followers have it, the guard calls the engine's Commit. That is rule 4 of docs/protocol.md.
//  7. The engine tells the gate ([Gate.Observe]), and acknowledges the position to the server. The backend stops waiting and answers.
//  8. The port holds the answer until [Gate.Release] returns, and then passes it on.
//
// For an ordinary commit, step 8 has nothing left to wait for. It exists for all that gets round step 3. Release waits for:
//
//   - each commit that the server shows without a write quorum, as after synchronous_commit = off (coverShown);
//   - each other record that is not known to be harmless (wal/harmless.go), such as a sequence's, a restore point, or the first of a stride
//     of transaction IDs. These are called draws. Its transaction may never commit, and it may still be in the server's buffers (coverWAL);
//   - the request's confirmation, since the primary may have been replaced while its machine was paused. Step 6 is one;
//   - a lease, without which the primary soon drops its clients;
//   - each commit whose wait was cancelled, which the server then reports as a success, and all that logical decoding
//     has read (coverAbandoned).
//
// What the server sends on connections of its own passes the same gate. An ALTER SYSTEM also waits for its note in the
// log (package settings). A standby's answers need no release: package freshness bounds their age.
//
// # Commits that wait only here
//
// Under cellmend.commit_wait = guard, the port starts each session with synchronous_commit = off. Its backend then answers straight
// after it has made the commit record, and step 8 does the work of steps 3 to 7: the gate reads the record from the server's memory
// (pull.go), and the engine syncs it in the replica's own log while the followers sync theirs (gated.go in package postgres).
// The server flushes by itself a few times a second, and its stream then brings the same bytes. Three things need an argument.
//
// No record is read torn. The gate takes only what the server's locks for inserting WAL show to be finished, by the rule that the
// server's own flush follows, and takes from pg_wal any page that the server may have begun to reuse (wal.Finished). Checksums
// and the comparison with the stream are only checks of that. If the locks are not found, or a backend stands still inside a record,
// the gate has the server flush instead.
//
// The log may be ahead of pg_wal. Any finished record may be flushed by any backend at any time, so the log has only what pg_wal
// could have had at a crash. The server writes no page before that page's WAL, so its files reflect a beginning of the log. It
// starts again only as a standby, which is fed the rest of the log before it is promoted or takes a client, and a release
// puts that rest in pg_wal. In the other direction nothing changes: a stopped server's WAL refills the log, and a record that
// is in neither synced place was not acknowledged.
//
// A commit shows inside the server before it has a quorum. Any session could always bring that about, so no rule above rests
// on the server's wait. Rows, errors, notifications, sequences' values and prepared transactions leave by the port, and
// postgres_fdw, dblink and subscriptions by the filtered system calls, and all pass Release. Decoding, backups and the archive
// read only what is flushed, and wait for its quorum. A transaction that builds on such a commit has a later record, so it can't
// outlast that commit. A session that sets synchronous_commit = on also waits in the server.
// What passes neither way, such as a file that a function writes, can show a commit that is then lost. That is why this is a choice.
//
// # What is assumed of the server
//
// All this holds on versions 15 to 18, and must be checked again for a new one. Package server has the code, unless another is named.
//
// Its settings, which are pinned on its command line (config.go):
//
//   - It listens on no network address, and has the relay, under a random name, for its only synchronous standby.
//   - It does not restart after a crash, since it would come back showing commits that nobody else has.
//   - It logs to the guard's socket, with the names of its routines, and keeps its processes' titles up to date.
//
// Its behaviour:
//
//   - A commit's record is made before any other session sees the commit, and is flushed first unless the commit is asynchronous.
//   - A backend stops waiting for its standby only if it is cancelled or terminated, or if the postmaster dies.
//   - A subscription's apply worker confirms a transaction to its publisher only once that commit is flushed (publishers.go).
//   - A sequence's record, and a stride's, is made before any of its values is given. Package sequences has the exception.
//   - A session reads pg_sequence before its first draw from each sequence (package sequences).
//   - Its WAL has the format that package wal reads, and its slots' files the one that package slots reads.
//
// Names in its log, which are the same in every language (alarm.go):
//
//   - SyncRepWaitForLSN is logged before a backend that has stopped waiting goes on.
//   - CreateDecodingContext and SnapBuildFindSnapshot are logged before decoding shows anything.
//
// Its memory, which the guard reads through /proc/PID/mem:
//
//   - The checkpointer is a fork that has all of the shared memory, and is not replaced while the server runs.
//   - XLogCtlData leads to the WAL buffers and to the position of the next record (package wal). The list of running
//     transactions and the next transaction ID are where pg_shmem_allocations says (transactions.go). These are compared
//     with SQL's answers at each promotion. If they differ, the gate flushes before each answer instead (memory.go here).
//   - The eight locks for inserting WAL follow the array of the buffers' addresses, and the position up to which WAL has been
//     written lies three words before the pointer to the buffers, and the flushed one two. These are checked at each promotion too.
//   - Backends are forks, so each has the text of its statement at the address that the program exports.
//
// Its system calls, at which a seccomp filter stops the calling process until the guard lets it go on (syscallgate.go):
//
//   - What it sends on its own connections has MSG_NOSIGNAL, and an answer to a client never has.
//   - Decoding lists its slot's directory as it begins and as it ends, and heeds a cancel request before it moves the slot.
//     The drop of a slot lists that directory too (decoding.go).
//   - A relation's file is created with O_CREAT and O_EXCL, and an unlogged relation has one that ends in _init (initfork.go).
//   - A process calls access(2) on a database's directory before it runs anything in that database (entrance.go).
//   - A vacuum lists pg_xact before it moves the limit of transaction IDs (entrance.go).
//   - A WAL file is queued for the archive by creating its .ready file, and archive_command is started by system(3).
//   - A process's title says what kind it is, which role it serves, and whether it waits for a lock (children.go).
//
// Its protocol, and the text of requests (packages pgwire and port):
//
//   - A message's kind says whether it can carry a value, and a command's tag whether a transaction or an ALTER SYSTEM has ended.
//     A tag also says whether a write changed any row, and a block lasts from a BEGIN's tag to that of its end (needs.go).
//   - No SQL is parsed. AND CHAIN, CALL and DO are looked for in the text, and a false match only makes the port
//     more careful. A decoding is allowed only if its text names a peek, an advance or a stream. A gateway knows a restore by the
//     spelling of pg_dump.
//
// # Locks
//
// The engine calls Observe under its own lock, and the gate calls nothing under its own.
package commitgate
