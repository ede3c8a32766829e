// Package restore brings a shard's data back as it was at some moment, beside a replica's present data.
//
// Each member does that by itself, from the repository, while the shard goes on serving. It takes a backup's files, has a server of its own
// replay the archive up to the moment, and copies the last stretch of WAL into a new log. The result is a stopped standby and its log,
// as a whole copy would give. Since it has never been promoted, all members' logs end at the same byte, and none needs a copy of another's.
//
// The engine puts the result in place under the token of a term change, and gives the whole log that term. No earlier log
// has a term in common with it, or one as high. docs/protocol.md has the argument, and journal/restores.md the other designs.
//
// A restore leaves the archive a tree. A [Lineage] says which branch was the shard's at which time, and which timelines are taken.
package restore
