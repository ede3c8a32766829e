/*
Package simdb is a small key-value database with a real log, as an engine for the guard.

A write is appended to the log, and executed only once it is on disk here and the guard has committed it. So the data,
its snapshots and every reply hold committed entries only. All of it runs under one scheduler, and is deterministic.

# Files

  - data-N/log-N is a segment of about 4 MiB. The last ends in up to 128 KiB of zeros, so that most syncs change no metadata.
    A segment overrides whatever older ones hold after its starting position, which is how a tail is cut.
  - data-N/snapshot has the data and sessions at one index. A new one is written in the background after as much log as there is
    data (at least 4 MiB), or after one entry for every eight keys (at least a million). The segments that it covers are then
    deleted, except for the last 32 MiB, or as much as there is data. A follower that is further behind needs a reseed.
  - data-N/owner names the fleet and the shard.
  - copy/ has the files of a whole copy that is arriving, each of which is a frame's kind and content.
  - incoming-N/ has the data that is being made from them. One rename makes it the highest data-N, the only one that counts.
  - cut-N has entries that a new primary did not have. The last eight are kept.

Each file is a run of frames, whose header frame.go describes. Numbers in a header are little-endian, and those in the content
are varints. The kinds of frame are:

	L        opens a segment or a cut: the version, the position that it comes after, and a salt
	e        the entries of one sync, each as: term | index | op | session [seq | pending | since] | key | value or delta
	S        opens a snapshot: the version, its position, the index of the first client write, and the horizon of dropped sessions
	t, s, i  the first position of each term; sessions; keys and values
	z        ends a snapshot or a copy, with its position

# Writing

A frame is appended by one write with O_DIRECT and O_DSYNC, through io_uring. That needs Linux 5.12, permission to use io_uring,
and a file system with direct writes. Otherwise it takes a write and an fdatasync, which is as durable but costs more CPU.

While its disk has a queue, a primary rests between syncs, so that a term change need not wait in that queue. It does so after four
syncs in a row of over 2 ms and over twice its quickest, with more than 12 requests in the device. It then starts each sync up to
100 ms after the last, unless 32 KiB are ready.

# Damage

A bad frame with no frame after it is a torn write, and is dropped. If it had been acknowledged, the witness shows the loss.

Any other bad frame is damage. So are a missing or swapped file, another shard's data, an I/O error and a failed sync, whose frame is
removed so that a restart does not trust it. The engine then serves nothing until it has a whole copy. It finds a deleted file within
about a second, and a changed byte when it next reads that.

An error that may pass, such as a lack of space, open files or memory, only makes the engine refuse writes while it lasts.
A file of an unknown version keeps the replica from starting, and nothing is changed.
*/
package simdb
