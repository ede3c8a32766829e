package transfer

import (
	"cmp"
	"hash/crc32"

	"cellmend/api"
	"cellmend/internal/engine"
)

// divisible is data at the sending end of a transfer, which may go in parts.
type divisible struct {
	data []byte
	// checksum is zero until it is needed.
	checksum uint64
}

func checksumOf(data []byte) uint64 {
	return uint64(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))<<32 | uint64(crc32.ChecksumIEEE(data))
}

// fits allows an engine to overshoot the size that it was asked for.
func (d *divisible) fits(want *api.Want) bool {
	return len(d.data) <= limitOf(want)*3/2
}

func limitOf(want *api.Want) int { return int(min(cmp.Or(want.GetMaxBytes(), BatchBytes), BatchBytes)) }

// part returns the next bytes that an asker wants, and their place unless they are all the data.
func (d *divisible) part(want *api.Want) ([]byte, *api.Part) {
	if d.fits(want) && want.GetHave().GetSize() != uint64(len(d.data)) || len(d.data) == 0 {
		return d.data, nil
	}
	if d.checksum == 0 {
		d.checksum = checksumOf(d.data)
	}
	part, length := nextPart(d.checksum, uint64(len(d.data)), want)
	return d.data[part.GetOffset():][:length], part
}

// nextPart returns the place and the length of what an asker wants next of some data.
func nextPart(checksum, size uint64, want *api.Want) (_ *api.Part, length uint64) {
	part, have := &api.Part{Checksum: checksum, Size: size}, want.GetHave()
	if sameData(part, have) && have.GetOffset() < size {
		part.Offset = have.GetOffset()
	}
	return part, min(size-part.Offset, uint64(limitOf(want)))
}

// longPart reads what an asker wants next of an entry that stays in the log. It yields.
func longPart(entry *engine.LongEntry, want *api.Want) ([]byte, *api.Part, error) {
	// An asker only compares checksums, to tell one entry from another.
	part, length := nextPart(uint64(entry.Checksum)<<32|uint64(uint32(entry.At.Term)), entry.Size, want)
	data := make([]byte, length)
	return data, part, entry.Read(data, part.GetOffset())
}

func sameData(a, b *api.Part) bool {
	return a.GetChecksum() == b.GetChecksum() && a.GetSize() == b.GetSize()
}

// final reports whether some bytes end their data.
func final(data []byte, part *api.Part) bool {
	return part == nil || part.GetOffset()+uint64(len(data)) == part.GetSize()
}
