package engine

import "cellmend/internal/shard"

// Spooler is implemented by an engine whose entries may be too long to hold in memory. Such an entry is a chunk by itself.
// Its bytes between replicas are those that Read would give, so the other end need not be a Spooler.
type Spooler interface {
	// LongBytes is the size beyond which a chunk is one long entry. It does not yield.
	LongBytes() uint64
	// ReadLong returns the entry after an index if that is long, or else nil. It yields only if it may be.
	ReadLong(after uint64) (*LongEntry, error)
	// Spool keeps the next piece of the long entry after an index beside the log, which it does not change. A piece at offset 0 begins
	// the entry again. After the last it returns a few bytes that Append takes as the chunk's data. It may overlap with anything.
	Spool(after, offset, size uint64, piece []byte) (standIn []byte, err error)
}

// LongEntry is one that stays in the log while it is sent.
type LongEntry struct {
	At       shard.Position
	Size     uint64
	Checksum uint32
	// Read fills a buffer, and yields. It fails once the log no longer has the entry.
	Read func(into []byte, offset uint64) error
}
