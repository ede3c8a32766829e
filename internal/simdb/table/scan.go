package table

import (
	"iter"
	"slices"
)

// Scan calls take with keys and values in the order of their hashes, from a cursor
// on, until take returns false. It returns the cursor to go on from. Keys with one
// hash go together, so a few may follow that false.
//
// A scan begins and ends at cursor 0, and meets each key that exists throughout.
// Another table's cursor begins it again, since that table's order was different.
func (t *Table) Scan(cursor int, take func(key, value []byte) (more bool)) (next int) {
	// A cursor is a hash, under a mark that tells this table's from another's.
	mark, from := int(t.hash(nil)>>12|1), uint32(cursor)
	if cursor>>32 != mark {
		from = 0
	}
	more, taken := true, uint32(0)
	for n, least := from>>tagBits, tagOf(from); n < uint32(len(t.index)); n, least = n+1, 0 {
		for s := range t.index[n].inOrder(least) {
			hash := n<<tagBits | s.tag()
			if !more && hash != taken {
				return mark<<32 | int(hash)
			}
			key, value, _ := parse(t.cell(s.ref()))
			more, taken = take(key, value) && more, hash
		}
	}
	return 0
}

// inOrder yields the slots from a tag on, by rising tag.
func (p *part) inOrder(least uint32) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		var found []slot
		for home := p.home(least); home < len(p.slots); home++ {
			found = found[:0]
			for i := home; p.slots[i] != 0; i = p.next(i) {
				if tag := p.slots[i].tag(); tag >= least && p.home(tag) == home {
					found = append(found, p.slots[i])
				}
			}
			slices.Sort(found)
			for _, s := range found {
				if !yield(s) {
					return
				}
			}
		}
	}
}
