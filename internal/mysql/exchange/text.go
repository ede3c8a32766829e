package exchange

import (
	"encoding/binary"

	"cellmend/internal/mysql/wire"
)

// Text returns the SQL of a whole ComQuery or ComPrepare.
func (t *Tracker) Text(command []byte) []byte {
	rest := fields(command[1:])
	if command[0] == wire.ComQuery && t.chosen&wire.QueryAttributes != 0 {
		rest.skipAttributes()
	}
	return rest
}

// fields is what is left of a message. One that is cut short reads as zeros.
type fields []byte

func (f *fields) take(bytes uint64) (taken []byte) {
	bytes = min(bytes, uint64(len(*f)))
	taken, *f = (*f)[:bytes], (*f)[bytes:]
	return taken
}

func (f *fields) fixed(bytes uint64) uint64 {
	var number [8]byte
	copy(number[:], f.take(bytes))
	return binary.LittleEndian.Uint64(number[:])
}

func (f *fields) packed() uint64 {
	first := f.fixed(1)
	if more := wire.NumberBytes(byte(first)) - 1; more > 0 {
		return f.fixed(uint64(more))
	}
	return first
}

// skipAttributes passes over their count, which of them are NULL, their types and names, and their values.
func (f *fields) skipAttributes() {
	const most = 1<<16 - 1
	count := min(f.packed(), most)
	if f.packed(); count == 0 {
		return
	}
	nulls := make([]byte, (count+7)/8)
	copy(nulls, f.take(uint64(len(nulls))))
	f.take(1)
	var types []byte
	for i := range count {
		kind := byte(f.fixed(2))
		if f.take(f.packed()); nulls[i/8]&(1<<(i%8)) == 0 {
			types = append(types, kind)
		}
	}
	// These are the types of numbers. Any other value has its length before it.
	widths := map[byte]uint64{1: 1, 2: 2, 3: 4, 4: 4, 5: 8, 8: 8, 9: 4, 13: 2}
	for _, kind := range types {
		if width, fixed := widths[kind]; fixed {
			f.take(width)
		} else {
			f.take(f.packed())
		}
	}
}
