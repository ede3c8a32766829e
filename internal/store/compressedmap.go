package store

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// blockSize is the most items in a block. A larger one compresses better, and
// takes longer to open.
const blockSize = 64

// compressedMap is a sorted map of bytes, compressed a block of neighbours at a time.
// Shards' records differ in little, so they take a fraction of their size.
type compressedMap struct {
	blocks []block
	// items are those of the block last used, which is at index open. If dirty,
	// that block's data is out of date.
	items []item
	open  int
	dirty bool
}

// block holds the items from the name first on. Its data is never written to.
type block struct {
	first string
	data  []byte
}

type item struct {
	name  string
	value []byte
}

func blockOf(items []item) block {
	size := 0
	for _, it := range items {
		size += protowire.SizeBytes(len(it.name)) + protowire.SizeBytes(len(it.value))
	}
	plain := make([]byte, 0, size)
	for _, it := range items {
		plain = protowire.AppendBytes(protowire.AppendString(plain, it.name), it.value)
	}
	return block{items[0].name, bytes.Clone(s2.EncodeBetter(nil, plain))}
}

func (b block) items() []item {
	plain, _ := s2.Decode(nil, b.data) // blockOf made it
	items := make([]item, 0, blockSize+1)
	for len(plain) > 0 {
		name, n := protowire.ConsumeString(plain)
		value, m := protowire.ConsumeBytes(plain[n:])
		items, plain = append(items, item{name, value}), plain[n+m:]
	}
	return items
}

// seek opens the block in which a name belongs, and finds its place there.
func (s *compressedMap) seek(name string) (int, bool) {
	if len(s.blocks) == 0 {
		return 0, false
	}
	at, exact := slices.BinarySearchFunc(s.blocks, name, func(b block, name string) int { return strings.Compare(b.first, name) })
	if !exact {
		at = max(at-1, 0)
	}
	if at != s.open {
		s.flush()
		s.items, s.open = s.blocks[at].items(), at
	}
	return slices.BinarySearchFunc(s.items, name, func(it item, name string) int { return strings.Compare(it.name, name) })
}

func (s *compressedMap) flush() {
	if s.dirty {
		s.blocks[s.open], s.dirty = blockOf(s.items), false
	}
}

// get returns nil for a name that was never put.
func (s *compressedMap) get(name string) []byte {
	if i, found := s.seek(name); found {
		return s.items[i].value
	}
	return nil
}

func (s *compressedMap) put(name string, value []byte) {
	i, found := s.seek(name)
	if found {
		s.dirty = s.dirty || !bytes.Equal(s.items[i].value, value)
		s.items[i].value = value
		return
	}
	if len(s.blocks) == 0 {
		s.blocks = []block{{first: name}}
	}
	s.items, s.dirty = slices.Insert(s.items, i, item{name, value}), true
	s.blocks[s.open].first = s.items[0].name
	if len(s.items) > blockSize {
		// Names mostly come in order, so a split at the new one leaves full blocks behind.
		cut := max(i, blockSize/2)
		s.blocks = slices.Insert(s.blocks, s.open, blockOf(s.items[:cut]))
		s.items, s.open = slices.Clone(s.items[cut:]), s.open+1
		s.blocks[s.open].first = s.items[0].name
	}
}

// all lists the items in order, as they are now. Ranging over it touches nothing that changes.
func (s *compressedMap) all() iter.Seq2[string, []byte] {
	s.flush()
	blocks := slices.Clone(s.blocks)
	return func(yield func(string, []byte) bool) {
		for _, b := range blocks {
			for _, it := range b.items() {
				if !yield(it.name, it.value) {
					return
				}
			}
		}
	}
}
