package server

import (
	"encoding/binary"

	"cellmend/internal/postgres/wal"
)

// The layout of bufpage.h.
const checksumAt, flagsAt, lowerAt, upperAt, specialAt, itemsAt, validFlags = 8, 10, 12, 14, 16, 24, 0x0007

// IsZeros reports whether a page is all zeros. The server takes such a page for one that has yet to be used.
func IsZeros(page []byte) bool {
	return binary.LittleEndian.Uint16(page[upperAt:]) == 0 && [PageSize]byte(page) == [PageSize]byte{}
}

// HasChange reports whether a page may have the change that a stamp names, or a later one.
//
// An index may empty a page that it has no more use for and log nothing, as SP-GiST does, which leaves an LSN of 0.
// And a build may write a page with an LSN of 0 or 1, and only then log it.
func HasChange(page []byte, stamp wal.Stamp) bool {
	special := binary.LittleEndian.Uint16(page[specialAt:])
	changed, ofIndex := PageLSN(page), 0 < special && special < PageSize
	empty := binary.LittleEndian.Uint16(page[lowerAt:]) == itemsAt
	return stamp == 0 || changed > stamp.At() || changed == 0 && ofIndex && empty || changed <= 1 && stamp.Loose()
}

// Valid reports whether a page that is in use has the header and the checksum that the server would accept for that block.
func (f *Files) Valid(page []byte, block uint32) bool {
	field := func(at int) uint16 { return binary.LittleEndian.Uint16(page[at:]) }
	lower, upper, special := field(lowerAt), field(upperAt), field(specialAt)
	ordered := lower <= upper && upper <= special && special <= PageSize
	header := upper != 0 && ordered && special%8 == 0 && field(flagsAt)&^validFlags == 0
	return header && (!f.checksums || field(checksumAt) == checksum(page, block))
}

// checksum is the algorithm of checksum_impl.h: 32 parallel sums of a variant of FNV-1a, with the checksum's own field taken for zero.
func checksum(page []byte, block uint32) uint16 {
	sums := [32]uint32{
		0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
		0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
		0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
		0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
	}
	row := [rowSize]byte(page)
	row[checksumAt], row[checksumAt+1] = 0, 0
	mixRows(&sums, row[:])
	mixRows(&sums, page[rowSize:PageSize])
	mixRows(&sums, make([]byte, 2*rowSize))
	for _, sum := range sums {
		block ^= sum
	}
	return uint16(block%65535 + 1)
}

const checksumPrime, rowSize = 16777619, 4 * 32

// mix adds whole rows of a page to the sums. Both are the caller's own, and the race detector would make a reading of every page many times slower.
//
//go:norace
func mix(sums *[32]uint32, rows []byte) {
	for ; len(rows) >= rowSize; rows = rows[rowSize:] {
		row := (*[rowSize]byte)(rows)
		for i := range sums {
			mixed := sums[i] ^ binary.LittleEndian.Uint32(row[4*i:])
			sums[i] = mixed*checksumPrime ^ mixed>>17
		}
	}
}
