package simdb

import (
	"cmp"
	"encoding/binary"
	"slices"

	"cellmend/internal/simdb/table"
)

// image is a machine at one instant. It gives itself up as the frames of a
// snapshot: a header, terms, sessions, items, and an end. Its items must be closed.
type image struct {
	history
	horizon  uint64
	sessions []session
	items    *table.View
	begun    bool
	ended    bool
}

// snapshotFrame is short, since a frame is encoded while requests wait for the turn.
const snapshotFrame = 64 << 10

func (m *machine) freeze(h history) *image {
	frozen := &image{history: h, horizon: m.sessions.horizon, sessions: slices.Clone(m.sessions.all), items: m.data.View()}
	for i, s := range frozen.sessions {
		frozen.sessions[i].results = slices.Clone(s.results)
	}
	return frozen
}

// next returns the next frame, not yet sealed, in buf. The last sets ended.
func (im *image) next(buf []byte) ([]byte, error) {
	switch {
	case !im.begun:
		im.begun = true
		return binary.AppendUvarint(binary.AppendUvarint(beginFile(buf, kindSnapshot, im.end), im.firstWrite), im.horizon), nil
	case len(im.terms) > 0:
		return fill(beginFrame(buf, kindTerms), &im.terms, appendPosition), nil
	case len(im.sessions) > 0:
		return fill(beginFrame(buf, kindSessions), &im.sessions, appendSession), nil
	}
	// A table's records are laid out as a snapshot's items are.
	empty := beginFrame(buf, kindItems)
	if frame, err := im.items.Append(empty, snapshotFrame); err != nil || len(frame) > len(empty) {
		return frame, err
	}
	im.ended = true
	return appendPosition(beginFrame(buf, kindEnd), im.end), nil
}

// fill moves values from the front of a list into a frame, until it is full.
func fill[T any](frame []byte, list *[]T, encode func([]byte, T) []byte) []byte {
	for len(*list) > 0 && len(frame) < snapshotFrame {
		frame, *list = encode(frame, (*list)[0]), (*list)[1:]
	}
	return frame
}

func appendSession(buf []byte, s session) []byte {
	for _, field := range [...]uint64{s.id, s.horizon, s.used, s.last, uint64(len(s.results))} {
		buf = binary.AppendUvarint(buf, field)
	}
	for _, r := range s.results {
		buf = append(binary.AppendVarint(buf, r.n), byte(r.failure))
	}
	return buf
}

func (d *decoder) session() session {
	s := session{id: d.uint(), horizon: d.uint(), used: d.uint(), last: d.uint()}
	for n := d.uint(); n > 0 && !d.bad; n-- {
		s.results = append(s.results, result{d.int(), failure(d.byte())})
	}
	return s
}

// loader builds a store's machine from the frames of a snapshot.
type loader struct {
	history
	store *store
	items *table.Loader
	begun bool
	ended bool
}

func (st *store) newLoader() *loader { return &loader{store: st, items: st.machine.data.Loader()} }

func (l *loader) take(frame []byte) error {
	body, m := frame[frameHeader:], l.store.machine
	d := decoder{rest: body[1:]}
	switch kind := body[0]; {
	case !l.begun:
		var err error
		if l.end, d, err = openFile(body, kindSnapshot); err != nil {
			return err
		}
		l.begun, l.firstWrite, m.sessions.horizon, m.applied = true, d.uint(), d.uint(), l.end.Index
	case l.ended:
		return corrupt("a frame follows the end of the snapshot")
	case kind == kindTerms:
		for d.more() {
			l.terms = append(l.terms, d.position())
		}
	case kind == kindSessions:
		for d.more() {
			s := d.session()
			m.sessions.slots[s.id] = len(m.sessions.all)
			m.sessions.all = append(m.sessions.all, s)
		}
	case kind == kindItems:
		if err := l.items.Add(d.rest); err != nil {
			return corrupt("%v", err)
		}
	case kind == kindEnd && d.position() == l.end && l.until(l.end.Index).end == l.end:
		return cmp.Or(d.err(), l.finish())
	default:
		return corrupt("a frame of kind %q does not belong in this snapshot", kind)
	}
	return d.err()
}

// largeIndex is the number of keys from which other work gets a turn while they are indexed.
const largeIndex = 1 << 20

// finish indexes the items. It yields if there are many.
func (l *loader) finish() error {
	for part := range table.Parts {
		if err := l.items.Finish(part); err != nil {
			return corrupt("%v", err)
		}
		if l.store.machine.data.Len() >= largeIndex {
			l.store.pause()
		}
	}
	l.ended = true
	return nil
}
