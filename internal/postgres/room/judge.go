package room

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/postgres/wal"
)

const (
	// UsualSegments is how many segments a working archive or consumer may be behind.
	UsualSegments = 4
	// LeastFree and mostFree bound the room that is kept free, which is otherwise half of the pinned WAL.
	LeastFree, mostFree = 128 << 20, 8 << 30

	// CommitsWait begins the alert of a primary that is out of room.
	CommitsWait = "commits wait, since WAL that must be kept is about to fill the primary's disk or its followers'"

	// slotsQuery gives the name, the oldest WAL and the limit of each slot that holds any. The last is as in slotPin.
	slotsQuery = `select string_agg(concat_ws(' ', slot_name, restart_lsn - '0/0',
			case when safe_wal_size is null then -1 else greatest(safe_wal_size, 0) end), ',' order by slot_name)
		from pg_get_replication_slots() where restart_lsn is not null and wal_status <> 'lost'`
)

// space is a primary's log, and the least that it or its write quorum has free.
type space struct {
	log  Log
	free uint64
}

// tooFullFor reports whether there is too little room for WAL to be kept from that position on, and still grow.
func (s space) tooFullFor(from wal.LSN) bool {
	pinned := uint64(s.log.Commit - min(s.log.Commit, from))
	return pinned > UsualSegments*uint64(s.log.SegmentSize) && s.free < min(max(pinned/2, LeastFree), mostFree)
}

// verdict is zero if commits may return.
type verdict struct {
	alert string
	// oldest is the first WAL that there is too little room for.
	oldest    wal.LSN
	exhausted bool
}

func (v verdict) holds() bool { return v.alert != "" }

func (s space) judge(slots slotPins) verdict {
	var remedies, names []string
	var pins []wal.LSN
	if s.log.Archives && s.tooFullFor(s.log.Unarchived) {
		remedies, pins = append(remedies, "mend the archive or give it up"), append(pins, s.log.Unarchived)
	}
	for _, slot := range slots.pins {
		// If the operator's limit comes while there is still room, the server gives the slot up, as it was told to.
		givenUpInTime := slot.limit >= 0 && 2*uint64(slot.limit)+LeastFree < s.free
		if s.tooFullFor(slot.from) && !givenUpInTime {
			names, pins = append(names, slot.name), append(pins, slot.from)
		}
	}
	if len(names) > 0 {
		remedies = append(remedies, "consume or drop the replication slots "+strings.Join(names, ", "))
	}
	if len(pins) == 0 {
		return verdict{}
	}
	alert := CommitsWait + ": " + strings.Join(remedies, ", and ") + ", or make room"
	return verdict{alert: alert, oldest: slices.Min(pins), exhausted: s.free < LeastFree}
}

type slotPin struct {
	name string
	from wal.LSN
	// limit is how much more WAL would have the server give the slot up, or -1 if none would.
	limit int64
}

// slotPins is what the server last said of its slots, of every kind.
type slotPins struct {
	pins []slotPin
	// floor is a position before which no slot needs WAL. That stays true, since slots move only forward and new ones begin at the end.
	floor wal.LSN
}

// refresh asks the server only if a slot could be short of room, so a shard with plenty makes no query.
func (p *slotPins) refresh(ctx context.Context, primary Primary, s space) {
	if !s.tooFullFor(p.floor) {
		return
	}
	row, err := primary.Row(ctx, slotsQuery)
	if err != nil {
		return // the last answer stands, and the probe judges a server that gives none
	}
	*p = slotPins{floor: s.log.Commit}
	for line := range strings.SplitSeq(row[0], ",") {
		var pin slotPin
		if _, err := fmt.Sscan(line, &pin.name, (*uint64)(&pin.from), &pin.limit); err == nil {
			p.pins, p.floor = append(p.pins, pin), min(p.floor, pin.from)
		}
	}
}
