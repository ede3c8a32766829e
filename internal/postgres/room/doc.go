// Package room stops a shard's writes before the WAL that must be kept fills its disks.
//
// Two things pin WAL, and neither is given up unless the operator says so: the archive, for what it lacks, and a
// replication slot, for what its consumer has yet to read. Only a running primary can archive that WAL, or let a consumer
// read it. If it filled the disks, the shard would stay down even once the cause was gone.
//
// So while the primary and a write quorum still have room, a [Keeper] has the replica keep the news of their quorum
// from the server's commits, which then wait. Reads, ALTER SYSTEM, decoding, and advancing or dropping a slot need no
// commit, and go on. When the pin has moved, or there is room again, the commits return.
package room
