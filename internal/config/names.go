package config

import (
	"fmt"
	"hash/crc32"
)

// ReplicaPrefix begins the names of a shard's replicas in a cell, and leaves room for five more characters.
// Where the cell's name is too long for that, its end gives way to a checksum of it.
func ReplicaPrefix(shard, cell string) string {
	const room = maxName - 5
	prefix := shard + "-" + cell
	if len(prefix) <= room {
		return prefix
	}
	return fmt.Sprintf("%s%08x", prefix[:room-8], crc32.ChecksumIEEE([]byte(cell)))
}

// ReplacementName names a replica that has no number in its cell.
func ReplacementName(shard, cell string, random uint32) string {
	return fmt.Sprintf("%s-%04x", ReplicaPrefix(shard, cell), uint16(random))
}
