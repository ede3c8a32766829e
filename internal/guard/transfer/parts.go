package transfer

import (
	"cmp"
	"hash/crc32"

	"cellmend/api"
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
	have := want.GetHave()
	if d.fits(want) && have.GetSize() != uint64(len(d.data)) || len(d.data) == 0 {
		return d.data, nil
	}
	if d.checksum == 0 {
		d.checksum = checksumOf(d.data)
	}
	part := &api.Part{Checksum: d.checksum, Size: uint64(len(d.data))}
	if sameData(part, have) && have.GetOffset() < part.Size {
		part.Offset = have.GetOffset()
	}
	rest := d.data[part.Offset:]
	return rest[:min(len(rest), limitOf(want))], part
}

func sameData(a, b *api.Part) bool {
	return a.GetChecksum() == b.GetChecksum() && a.GetSize() == b.GetSize()
}

// final reports whether some bytes end their data.
func final(data []byte, part *api.Part) bool {
	return part == nil || part.GetOffset()+uint64(len(data)) == part.GetSize()
}
