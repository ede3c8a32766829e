// Package handover moves data between plain MySQL data directories and replicas.
//
// [Mover.Adopt] gives a shard its first data, [Mover.Release] hands a shard back, and [Mover.Backup] copies a running replica.
// A backup is a plain data directory, so it is restored by adopting it.
//
// Each works on a copy, on which it runs a server of its own that takes no client, and puts the result in place with one rename.
// So its source is never changed, and a refusal or a crash leaves nothing that could pass for the result.
package handover
