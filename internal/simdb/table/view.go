package table

import (
	"errors"
	"iter"
	"slices"
)

// View gives up, once each, the records that a table had at one instant. Opening
// it copies nothing. A record that is about to change before its turn is set
// aside, and goes next, so a view that is read as fast as the table changes holds little.
type View struct {
	table *Table
	// owed is by size class. It is read from the end, and shortened.
	owed []owed
	// aside is runs of records, and asideBytes their length.
	aside                  [][]byte
	asideBytes, asideLimit int64
	err                    error
}

// owed says which cells of a slab still hold a record for a view: those below
// cells, but for the ones that have been set aside.
type owed struct {
	cells    int
	setAside []uint64
}

func (o *owed) has(cell int) bool {
	return cell < o.cells && (o.setAside == nil || o.setAside[cell/64]&(1<<(cell%64)) == 0)
}

const (
	// asideRun is the length at which a run takes no further record.
	asideRun = 64 << 10
	// A view may set aside a quarter of its data, or leastAside if that is more.
	leastAside = 64 << 20
)

// Why a view fails.
var (
	ErrOvertaken = errors.New("the data changed much faster than it was read")
	ErrClosed    = errors.New("the data was dropped while it was being read")
)

// View opens a view, which must be closed.
func (t *Table) View() *View {
	v := &View{table: t, owed: make([]owed, len(t.slabs)), asideLimit: max(leastAside, t.bytes/4)}
	for class := range t.slabs {
		v.owed[class].cells = t.slabs[class].cells
	}
	if t.views = append(t.views, v); t.released {
		v.Close()
	}
	return v
}

// preserve comes before a cell changes.
func (t *Table) preserve(at ref) {
	// Going backward lets a view close itself.
	for i := len(t.views) - 1; i >= 0; i-- {
		if v := t.views[i]; at.class() < len(v.owed) && v.owed[at.class()].has(at.cell()) {
			v.setAside(at)
		}
	}
}

func (v *View) setAside(at ref) {
	o := &v.owed[at.class()]
	if o.setAside == nil {
		o.setAside = make([]uint64, o.cells/64+1)
	}
	o.setAside[at.cell()/64] |= 1 << (at.cell() % 64)
	if len(v.aside) == 0 || len(v.aside[len(v.aside)-1]) >= asideRun {
		v.aside = append(v.aside, nil)
	}
	_, _, record := parse(v.table.cell(at))
	v.aside[len(v.aside)-1] = append(v.aside[len(v.aside)-1], record...)
	if v.asideBytes += int64(len(record)); v.asideBytes > v.asideLimit {
		v.Close()
		v.err = ErrOvertaken
	}
}

// Behind reports whether records that were set aside are waiting to be read.
func (v *View) Behind() bool { return v.asideBytes > asideRun }

// Append adds whole records to buf until it is at least n bytes long, or there are no more.
func (v *View) Append(buf []byte, n int) ([]byte, error) {
	for len(buf) < n && len(v.aside) > 0 {
		buf, v.asideBytes = append(buf, v.aside[0]...), v.asideBytes-int64(len(v.aside[0]))
		v.aside[0], v.aside = nil, v.aside[1:]
	}
	for len(buf) < n && len(v.owed) > 0 {
		class := len(v.owed) - 1
		o, s := &v.owed[class], &v.table.slabs[class]
		for ; o.cells > 0 && len(buf) < n; o.cells-- {
			if o.has(o.cells - 1) {
				_, _, record := parse(s.cell(o.cells - 1))
				buf = append(buf, record...)
			}
		}
		if o.cells == 0 {
			v.owed = v.owed[:class]
		}
	}
	return buf, v.err
}

// Close ends the view. It may be called again.
func (v *View) Close() {
	v.table.views = slices.DeleteFunc(v.table.views, func(open *View) bool { return open == v })
	*v = View{table: v.table, err: ErrClosed}
}

// Records yields each of the records that Append added.
func Records(run []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(run) > 0 {
			_, _, record := parse(run)
			if run = run[len(record):]; !yield(record) {
				return
			}
		}
	}
}

// Key returns the key of the first of some records.
func Key(run []byte) []byte {
	key, _, _ := parse(run)
	return key
}
