package postgres

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/wal"
)

const (
	// maxSpan bounds a chunk with its padding: the longest record, and a switch in the largest segment.
	maxSpan = 3 << 30
	// A chunk of a few commits moves only the log's end, which the guard reads for itself. To look at the whole state
	// costs a tenth of the append, so after chunks of up to routineBytes the guard does that only every routineLook.
	routineBytes, routineLook = 64 << 10, 100 * time.Millisecond
)

var errShortChunk = errors.New("the chunk is cut short")

// preface heads a chunk that opens eras, or whose shard archives its WAL or has logical slots.
type preface struct {
	// System and Secret are given only with the first era.
	System   uint64        `json:"system,omitempty"`
	Secret   server.Secret `json:"secret,omitempty"`
	Eras     []era         `json:"eras,omitempty"`
	Archived archive.Mark  `json:"archived,omitzero"`
	Slots    *slots.Set    `json:"slots,omitempty"`
	Founding bool          `json:"founding,omitempty"`
	// Backlog, SlotWAL, Meaning and Altered are given only with the first era too.
	Backlog map[string][]byte `json:"backlog,omitempty"`
	SlotWAL adopt.SlotWAL     `json:"slot_wal,omitempty"`
	Meaning map[string]string `json:"meaning,omitempty"`
	Altered []string          `json:"altered,omitempty"`
}

// encode gives what comes before a chunk's records: a version, the preface's length, and the preface if there is one.
func (head preface) encode() []byte {
	var text []byte
	if len(head.Eras) > 0 || head.Archived.Kept() || head.Slots != nil || head.Founding {
		text, _ = json.Marshal(head) // of plain fields
	}
	return append(binary.BigEndian.AppendUint32([]byte{versionOf(head.Eras)}, uint32(len(text))), text...)
}

// prefaceOf returns the encoded preface of the records between two boundaries.
func (v view) prefaceOf(from, to wal.LSN) []byte {
	eras := v.erasUpTo(to)[1:]
	first, _ := slices.BinarySearchFunc(eras, from, func(era era, at wal.LSN) int { return cmp.Compare(era.Begin, at) })
	return preface{Eras: eras[first:], Archived: v.archived, Slots: v.slots.After(from), Founding: v.Founding}.encode()
}

func decodeChunk(data []byte) (head preface, records []byte, err error) {
	const header = 5
	if len(data) < header {
		return head, nil, errShortChunk
	}
	if err := sealed.CheckVersion("the chunk", data[0]); err != nil {
		return head, nil, err
	}
	length, rest := int(binary.BigEndian.Uint32(data[1:])), data[header:]
	if length > len(rest) {
		return head, nil, errShortChunk
	}
	if length == 0 {
		return head, rest, nil
	}
	given := new(preface) // only now, since nearly all chunks have none
	err = json.Unmarshal(rest[:length], given)
	return *given, rest[length:], err
}

// Read implements engine.Engine.
func (e *Engine) Read(after uint64, maxBytes int) (chunk *api.Chunk, err error) {
	v, from := e.look(), wal.LSN(after)
	switch {
	case from >= v.end:
		return &api.Chunk{After: after}, nil
	case after == 0:
		e.opts.Sched.Outside(func() { chunk, err = founder{e}.origin(v) })
		return chunk, err
	}
	var data []byte
	room := len(v.prefaceOf(from, v.end))
	if missing := int(v.end - from); missing <= min(len(v.recent), maxBytes) && v.SegmentSize.Begins(v.recent[len(v.recent)-missing:], from) {
		data = append(make([]byte, room, room+missing), v.recent[len(v.recent)-missing:]...)
	} else {
		e.get(func() { e.readers.note(from) })
		e.opts.Sched.Outside(func() { data, err = v.log.RecordsBehind(room, from, v.end, maxBytes) })
	}
	// The position is the asker's, whose log may be another than this one. Only a read from a boundary of its own shows damage.
	if errors.Is(err, wal.ErrInvalid) && from >= v.Eras[0].Begin {
		e.opts.Sched.Outside(func() { err = cmp.Or(v.log.CheckBoundary(v.Eras[0].Begin, from), err) })
	}
	if stale := e.unchanged(v); stale != nil {
		return nil, stale
	}
	if from < max(v.log.Start(), v.Eras[0].Begin) || errors.Is(err, wal.ErrNoBoundary) {
		return nil, engine.ErrNeedsCopy
	}
	if errors.Is(err, wal.ErrInvalid) {
		e.set(func() { e.disk = api.Disk_DISK_DAMAGED })
		e.gate.Changed()
	}
	if err != nil {
		return nil, err
	}
	last := from + wal.LSN(len(data)-room)
	// A switch's padding is left out. A long record keeps its zeros, since the follower would have to copy it to add them.
	if records := wal.TrimZeros(data[room:]); len(records) < wal.LongAppend {
		data = data[:room+len(records)]
	}
	head := v.prefaceOf(from, last)
	data = data[room-len(head):]
	copy(data, head)
	return &api.Chunk{After: after, Last: v.position(last).Proto(), Data: data}, nil
}

// Append implements engine.Engine.
func (e *Engine) Append(chunk *api.Chunk) error {
	head, trimmed, err := decodeChunk(chunk.GetData())
	if err != nil {
		return err
	}
	v, from, last := e.look(), wal.LSN(chunk.GetAfter()), wal.LSN(chunk.GetLast().GetIndex())
	if v.ledger == nil {
		return e.change("beginning the log", func() error { return founder{e}.join(head) })
	}
	if from != v.end || last < from+wal.LSN(len(trimmed)) || last-from > maxSpan || v.Led {
		return fmt.Errorf("a chunk from %s to %s does not continue a follower's log that ends at %s", from, last, v.end)
	}
	err = e.quietlyOutside(func() error {
		records := append(slices.Clip(trimmed), make([]byte, int(last-from)-len(trimmed))...)
		if end, err := v.SegmentSize.Scan(records, from, last); err != nil || end != last {
			return errors.Join(fmt.Errorf("the chunk's records end at %s, not %s", end, last), err)
		}
		// A log with the same term and index as its source's may still have been written by another server.
		if joins, err := v.log.Continues(records); !joins {
			return cmp.Or(err, engine.ErrNeedsCopy)
		}
		e.setBusy(time.Now())
		defer e.setBusy(time.Time{})
		if eras := append(v.erasUpTo(from), head.Eras...); !slices.Equal(eras, v.Eras) || v.Founding && !head.Founding {
			err := e.amend(func(l *ledger) {
				l.Founding = l.Founding && head.Founding
				if l.Eras = eras; len(head.Eras) > 0 {
					l.Followed = eras[len(eras)-1].Begin
				}
			})
			if err != nil {
				return err
			}
		}
		// The primary archives to a new place as soon as a write quorum has this chunk, so no restart may forget that place.
		if v.Archived.PlacedAs(head.Archived) != v.Archived {
			if err := e.amend(func(l *ledger) { l.Archived = l.Archived.PlacedAs(head.Archived) }); err != nil {
				return err
			}
		}
		if changed := (newsroom{e}).inspect(v.SegmentSize, records, from); changed != 0 {
			e.access.NoteChange(changed)
		}
		feedPacer{e}.inspect(v.SegmentSize, records, from)
		if err := e.slots.Take(v.Stored, head.Slots); err != nil {
			return err
		}
		if err := v.log.AppendSynced(records, func() { e.setBusy(time.Now()) }); err != nil {
			return err
		}
		e.get(func() { e.end = last; e.archive.SetMark(head.Archived) }) // nothing waits for a follower's end
		return nil
	})
	routine := err == nil && len(head.Eras) == 0 && head.Slots == nil && !v.Founding && last-from <= routineBytes
	if now := time.Now(); !routine || now.Sub(e.appendTold) >= routineLook {
		e.appendTold = now
		e.gate.Changed()
	}
	return err
}

// setBusy gives the start of a write that the guard may find stalled, or the zero time once that has ended.
func (e *Engine) setBusy(since time.Time) { e.get(func() { e.busySince = since }) }

// Cut implements engine.Engine. If the server's files may show the tail, its data is
// rebuilt in the background, while the log goes on following.
func (e *Engine) Cut(index uint64) error {
	v, at := e.look(), wal.LSN(index)
	if at >= v.end {
		return nil
	}
	if at <= v.Eras[0].Begin || at <= v.log.Start() {
		return engine.ErrNeedsCopy
	}
	return e.change("cutting the log", func() error {
		if err := (cutTails{e.home.Dir, e.opts.Log}).keep(v, at); err != nil {
			return err
		}
		// Upkeep must not seal the tail again between the ledger and the log.
		e.set(func() { e.rewrites, e.commit = e.rewrites+1, min(e.commit, at) })
		defer e.holdLog()()
		defer runner{e}.shedTail(at)()
		err := e.amend(func(l *ledger) {
			l.Sealed, l.Reviewed = min(l.Sealed, at), min(l.Reviewed, at)
			switch {
			case at >= e.replayLimit || l.Data == lost:
			case l.eraAt(at).Timeline == l.eraAt(e.replayLimit).Timeline:
				l.Data = diverged
			default:
				// A primary of version 0.1 may have given the same number to its timeline,
				// which pg_rewind would take for this one.
				l.Data = lost
			}
		})
		if err != nil {
			return err
		}
		e.set(func() { e.rewrites, e.end, e.replayLimit = e.rewrites+1, at, min(e.replayLimit, at) })
		if e.look().Data != sound {
			e.front.Drop()
		}
		return v.log.Truncate(at)
	})
}
