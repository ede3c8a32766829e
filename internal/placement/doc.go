// Package placement keeps a host's key from reaching the shards that are not placed on it.
//
// A record names the hosts of its cohort. Observers, and replicas that are yet to join, are in no record, and
// must work while the stores are down. So whoever places a replica signs that, and its host keeps the signature.
// A replica that is refused shows it, and agents ignore a registration that has neither a record's word nor a signature.
//
// The checks apply to a shard whose record or spec says so, since replicas that 0.3 placed or runs have nothing to show.
// All of this is deterministic code, called with a scheduler's turn.
package placement
