package simdb

import (
	"cmp"
	"log/slog"
	"time"

	"cellmend/internal/simdb/memlimit"
)

// Options are a database's sizes. A zero field takes its default.
type Options struct {
	// Owner, if set, names the shard, as FLEET/SHARD. It is kept with the data, and data that names another is damaged.
	Owner string
	// SegmentBytes is the length at which a log file is ended.
	SegmentBytes int64
	// PreallocateBytes of zeros are written ahead of the log, so that most syncs
	// change no metadata.
	PreallocateBytes int64
	// SnapshotBytes of log, or as much as the data if that is more, are applied
	// between snapshots.
	SnapshotBytes int64
	// RetainBytes of log, or as much as the data if that is more, are kept for
	// followers that lag.
	RetainBytes int64
	// CacheBytes of applied entries stay in memory.
	CacheBytes int
	// Sessions is how many clients' request ids are kept. It decides what a
	// repeated write does, so it must be the same on all of a shard's replicas.
	Sessions int
	// MemoryLimit returns the most memory that the data may take, given what it takes
	// now. It is called with the turn, and must be quick. Nil means no limit.
	MemoryLimit func(used int64) memlimit.Limit
	// Timeout is how long a request waits for its quorum.
	Timeout time.Duration
	Log     *slog.Logger
}

// Tiny returns sizes at which the log rolls, is snapshotted and is trimmed every
// few entries, so that a short test takes every path.
func Tiny() Options {
	return Options{SegmentBytes: 512, PreallocateBytes: 256, SnapshotBytes: 256, RetainBytes: 1024, CacheBytes: 128}
}

func (o Options) withDefaults() Options {
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 4<<20)
	o.PreallocateBytes = cmp.Or(o.PreallocateBytes, 128<<10)
	o.SnapshotBytes = cmp.Or(o.SnapshotBytes, 4<<20)
	o.RetainBytes = cmp.Or(o.RetainBytes, 32<<20)
	o.CacheBytes = cmp.Or(o.CacheBytes, 128<<10)
	o.Sessions = cmp.Or(o.Sessions, 4096)
	o.Timeout = cmp.Or(o.Timeout, 5*time.Second)
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	return o
}
