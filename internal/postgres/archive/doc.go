// Package archive keeps a shard's WAL archive whole through its changes of primary.
package archive
