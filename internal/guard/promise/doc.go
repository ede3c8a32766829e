// Package promise keeps what a replica has promised, and what it knows of its own past (docs/protocol.md, rules 1 and 3).
//
// A promise is the highest token that the replica has accepted, the newest record that it has seen, and the
// boot id of this run. It binds the replica from the moment that it is admitted, but is reported only once it is durable.
//
// It is stored in three places, which fail in different ways:
//
//   - The promise directory belongs to the host, and outlives the replica's data.
//   - The state file is in the data directory, so it goes back in time with the data.
//   - The witness is in memory that a reboot empties. It says how far the disk had got, and is written last.
//
// A run is proven if the witness shows that the disk has lost nothing. Only a proven replica counts toward a write quorum.
//
// A [Keeper] is the running replica's side. [Copies] is the host's, which reads and restores the same files.
package promise
