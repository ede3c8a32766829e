package shard

import (
	"math"

	"cellmend/api"
)

// Removal is the last record of a shard. It has a place for no replica, and no spec is newer.
func Removal(name string, term uint64) *api.Record {
	return &api.Record{Shard: name, Term: term, Generation: math.MaxUint64, Cause: "remove"}
}

// Removed reports whether a record is its shard's last.
func Removed(r *api.Record) bool { return r.GetGeneration() == math.MaxUint64 }
