// Package table holds keys and values in little more memory than their own
// length, where the garbage collector has nothing to trace.
//
// A record is a key and a value, each after its length as a varint. Records of
// about one length fill equal cells in a slab, with no gaps: the last moves into
// the place of one that leaves. So memory is given back at once, and nothing
// needs compacting. An index finds a record by its key's hash.
//
// No call takes time in proportion to the whole table, and none yields. The order
// of a View follows from the calls that were made, and never from the hash, so a
// simulation replays exactly. Only the order of a Scan depends on the hash.
package table

import (
	"bytes"
	"hash/maphash"
)

// MaxKeys is the most keys that a table can hold.
const MaxKeys = 1 << cellBits

// Table maps keys to values. The slices that it returns are valid until it next
// changes, and must not be passed to a call that changes it.
type Table struct {
	hash  func(key []byte) uint32
	index index
	// slabs is by size class, and ends at the largest that has been used.
	slabs    []slab
	views    []*View
	released bool
	keys     int
	// bytes is the length of the keys and values, and cellBytes that of their cells.
	bytes, cellBytes int64
	// warmth keeps the compiler from dropping the reads of Warm.
	warmth slot
}

// New returns an empty table. Its hash has a seed of its own, so nobody can choose keys that collide.
func New() *Table {
	seed := maphash.MakeSeed()
	return &Table{hash: func(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) }}
}

// Len is the number of keys.
func (t *Table) Len() int { return t.keys }

// Bytes is the length of the keys and values.
func (t *Table) Bytes() int64 { return t.bytes }

// Footprint is about how much memory the keys and values take. It depends on nothing else.
func (t *Table) Footprint() int64 { return t.cellBytes + int64(t.keys)*indexBytes }

// Cost is what a key and a value of these lengths add to Footprint.
func Cost(keyBytes, valueBytes int) int64 {
	return int64(cellSize(classOf(recordSize(keyBytes, valueBytes)))) + indexBytes
}

func (t *Table) cell(at ref) []byte { return t.slabs[at.class()].cell(at.cell()) }

func (t *Table) keyAt(at ref) []byte {
	key, _ := field(t.cell(at))
	return key
}

// find returns the place in the index that has a key, or else the empty one where it belongs.
func (t *Table) find(hash uint32, key []byte) (p *part, i int, found bool) {
	p = t.index.part(hash)
	if len(p.slots) == 0 {
		return p, 0, false
	}
	for i = p.home(tagOf(hash)); p.slots[i] != 0; i = p.next(i) {
		if s := p.slots[i]; s.tag() == tagOf(hash) && bytes.Equal(t.keyAt(s.ref()), key) {
			return p, i, true
		}
	}
	return p, i, false
}

// Get returns a key's value.
func (t *Table) Get(key []byte) (value []byte, found bool) {
	p, i, found := t.find(t.hash(key), key)
	if found {
		_, value, _ = parse(t.cell(p.slots[i].ref()))
	}
	return value, found
}

// Warm has the processor fetch what finding some keys will need. In a large table
// each lookup waits for memory, and this way they all wait at once.
func (t *Table) Warm(keys [][]byte) {
	var homes [WarmKeys]*slot
	var tags [WarmKeys]uint32
	n := 0
	for _, key := range keys[:min(len(keys), WarmKeys)] {
		hash := t.hash(key)
		if p := t.index.part(hash); len(p.slots) > 0 {
			homes[n], tags[n] = &p.slots[p.home(tagOf(hash))], tagOf(hash)
			n++
		}
	}
	var sum slot
	for _, home := range homes[:n] {
		sum += *home
	}
	for i, home := range homes[:n] {
		if *home != 0 && home.tag() == tags[i] {
			// Most cells lie across two cache lines.
			cell := t.cell(home.ref())
			sum += slot(cell[0]) + slot(cell[len(cell)-1])
		}
	}
	t.warmth = sum
}

// WarmKeys is the most keys that one call of Warm attends to.
const WarmKeys = 32

// Set stores a copy of a key and its value.
func (t *Table) Set(key, value []byte) {
	hash, class := t.hash(key), classOf(recordSize(len(key), len(value)))
	t.index.part(hash).makeRoom()
	p, i, found := t.find(hash, key)
	t.bytes += int64(len(key) + len(value))
	if !found {
		p.slots[i] = newSlot(hash, t.add(class, key, value))
		p.used++
		t.keys++
		return
	}
	at := p.slots[i].ref()
	if t.retire(at); at.class() == class {
		encode(t.cell(at), key, value)
		return
	}
	p.slots[i] = newSlot(hash, t.add(class, key, value))
	t.vacate(at)
}

// Delete removes a key, and reports whether it was there.
func (t *Table) Delete(key []byte) bool {
	p, i, found := t.find(t.hash(key), key)
	if found {
		at := p.slots[i].ref()
		t.retire(at)
		p.remove(i)
		t.vacate(at)
		t.keys--
	}
	return found
}

func (t *Table) add(class int, key, value []byte) ref {
	at, cell := t.newCell(class)
	encode(cell, key, value)
	return at
}

func (t *Table) newCell(class int) (ref, []byte) {
	for len(t.slabs) <= class {
		t.slabs = append(t.slabs, slab{size: cellSize(len(t.slabs))})
	}
	s := &t.slabs[class]
	s.resize(s.cells + 1)
	t.cellBytes += int64(s.size)
	return newRef(class, s.cells-1), s.cell(s.cells - 1)
}

// retire comes before a record is overwritten or deleted.
func (t *Table) retire(at ref) {
	key, value, _ := parse(t.cell(at))
	t.bytes -= int64(len(key) + len(value))
	t.preserve(at)
}

// vacate fills a retired cell with the last record of its slab.
func (t *Table) vacate(at ref) {
	s := &t.slabs[at.class()]
	if last := newRef(at.class(), s.cells-1); last != at {
		t.preserve(last)
		key, _, record := parse(t.cell(last))
		hash := t.hash(key)
		t.index.part(hash).replace(newSlot(hash, last), newSlot(hash, at))
		copy(t.cell(at), record)
	}
	s.resize(s.cells - 1)
	t.cellBytes -= int64(s.size)
}

// Release empties the table and gives its memory back, without waiting for the
// garbage collector. Its views fail, later ones too, so that it can't be saved as empty.
func (t *Table) Release() {
	for len(t.views) > 0 {
		t.views[0].Close()
	}
	for i := range t.slabs {
		t.slabs[i].memory.release()
	}
	for i := range t.index {
		t.index[i].memory.release()
	}
	*t = Table{hash: t.hash, released: true}
}
