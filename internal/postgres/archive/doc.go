// Package archive keeps a shard's WAL archive whole through its changes of primary.
//
// The server's own archiver does the copying, by archive_command or archive_library. This package decides what it is given:
//
//   - Only the shard's history reaches the archive. A file joins the archiver's [Queue] once it has a write quorum,
//     and the command runs once the file has been checked against the log (gate.go).
//   - Only a command that can't leave half a file runs, and only into the folder that all replicas share (method.go).
//   - A primary tells its followers how far the archive has got, by a [Mark] that goes with its log. Each keeps its log
//     from there on, and the next primary offers what the last one had not archived (arrears.go).
//   - A file that the archive keeps refusing is set [Aside] on every replica, so that later ones can go on.
//   - An adoption turns a plain server's queue into such files, and a release turns the mark back into a queue (handback.go).
//
// [Store] is the built-in archiver. An [Archive] sees its replica only through [Replica], and never calls that with its own lock held.
package archive
