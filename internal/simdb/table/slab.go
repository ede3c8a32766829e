package table

import (
	"encoding/binary"
	"math/bits"
)

// slab holds the records of one size class, in cells 0 to cells-1.
type slab struct {
	size, cells int
	memory      region
}

func (s *slab) cell(i int) []byte { return s.memory.bytes[i*s.size : (i+1)*s.size] }

// resize keeps an eighth spare, and shrinks only when two eighths are, so that
// adding and removing one record can't resize it each time.
func (s *slab) resize(cells int) {
	s.cells = cells
	need, have := cells*s.size, len(s.memory.bytes)
	if need > have || roundUp(need+need/4+s.size) < have {
		s.memory.resize(roundUp(need + need/8))
	}
}

// Cells are multiples of 4 bytes up to 64. After that each doubling has 8 sizes,
// so at most an eighth is added to a record.
func classOf(recordSize int) int {
	shift := max(bits.Len(uint(recordSize-1))-4, 2)
	return 8*(shift-2) + (recordSize-1)>>shift
}

func cellSize(class int) int {
	shift := max(class/8+1, 2)
	return (class - 8*(shift-2) + 1) << shift
}

// ref names a cell. It is never zero.
type ref uint64

const (
	classBits = 8
	cellBits  = 30
	refBits   = classBits + cellBits
)

func newRef(class, cell int) ref { return ref(class+1)<<cellBits | ref(cell) }

func (r ref) class() int { return int(r>>cellBits) - 1 }

func (r ref) cell() int { return int(r & (1<<cellBits - 1)) }

func recordSize(keyBytes, valueBytes int) int { return fieldSize(keyBytes) + fieldSize(valueBytes) }

func fieldSize(n int) int { return (bits.Len(uint(n|1))+6)/7 + n }

func encode(cell, key, value []byte) {
	n := binary.PutUvarint(cell, uint64(len(key)))
	n += copy(cell[n:], key)
	n += binary.PutUvarint(cell[n:], uint64(len(value)))
	copy(cell[n:], value)
}

// parse returns the record at the start of some data, and its parts.
func parse(data []byte) (key, value, record []byte) {
	key, rest := field(data)
	value, rest = field(rest)
	return key, value, data[:len(data)-len(rest)]
}

func field(data []byte) (content, rest []byte) {
	length, n := binary.Uvarint(data)
	end := n + int(length)
	return data[n:end:end], data[end:]
}
