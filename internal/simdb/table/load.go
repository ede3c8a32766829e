package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unsafe"
)

// Loader fills an empty table with the records of a View, several times faster than Set would.
//
// Set waits for memory at a random place in the whole index for each key. A Loader only lists each
// key's slot under its part, and then builds one part at a time, in the processor's cache.
// The table may be used once Finish has been called for each of its Parts.
type Loader struct {
	table  *Table
	listed [Parts]list
}

// Parts is the number of steps in which a Loader is finished.
const Parts = len(index{})

// longestList bounds what is left for Finish in a very large table, whose start must be seen to advance.
const longestList = 1 << 20

// list holds slots that are not in their part yet.
type list struct {
	slots  []slot
	memory region
}

func (l *list) add(s slot) {
	if n := len(l.slots); n == cap(l.slots) {
		l.memory.resize(roundUp((2*n + 1) * slotBytes))
		l.slots = slotsIn(l.memory)[:n]
	}
	l.slots = append(l.slots, s)
}

func slotsIn(r region) []slot {
	return unsafe.Slice((*slot)(unsafe.Pointer(&r.bytes[0])), len(r.bytes)/slotBytes)
}

// Why records are refused. The table is then of no use.
var (
	ErrMalformed = errors.New("a record is malformed")
	ErrRepeated  = errors.New("a key comes twice")
)

// Loader returns a Loader for a table that is empty.
func (t *Table) Loader() *Loader { return &Loader{table: t} }

// Add takes a run of records.
func (l *Loader) Add(run []byte) error {
	t := l.table
	for len(run) > 0 {
		key, rest, keyOK := checkedField(run)
		value, rest, valueOK := checkedField(rest)
		size := len(run) - len(rest)
		if !keyOK || !valueOK || size != recordSize(len(key), len(value)) {
			return ErrMalformed
		}
		hash := t.hash(key)
		at, cell := t.newCell(classOf(size))
		copy(cell, run[:size])
		t.keys, t.bytes, run = t.keys+1, t.bytes+int64(len(key)+len(value)), rest

		part := int(hash >> tagBits)
		listed := &l.listed[part]
		if listed.add(newSlot(hash, at)); len(listed.slots) >= max(longestList, t.index[part].used) {
			if err := l.Finish(part); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkedField(data []byte) (content, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:length], data[n:][length:], true
}

// Finish puts the listed keys of one part in the index.
func (l *Loader) Finish(part int) error {
	t, listed := l.table, l.listed[part]
	l.listed[part] = list{}
	defer listed.memory.release()
	if len(listed.slots) == 0 || t.released {
		return nil
	}
	p := &t.index[part]
	p.used += len(listed.slots)
	// Fresh memory is much of a start's time, so the part is left three fifths full.
	p.rebuild(roundUp((p.used*5/3 + 4) * slotBytes))
	for _, s := range listed.slots {
		i := p.home(s.tag())
		for ; p.slots[i] != 0; i = p.next(i) {
			if other := p.slots[i]; other.tag() == s.tag() && bytes.Equal(t.keyAt(other.ref()), t.keyAt(s.ref())) {
				return ErrRepeated
			}
		}
		p.slots[i] = s
	}
	return nil
}
