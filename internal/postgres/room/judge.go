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
	// The least must outlast a few failovers, each of which begins a segment in the log and in pg_wal.
	LeastFree, mostFree = 192 << 20, 8 << 30

	// Filling begins the warning of a primary that will run out of room.
	Filling = "WAL that must be kept is filling the primary's disk or its followers'"
	// CommitsWait begins the alert of a primary that is out of room.
	CommitsWait = "commits wait, since WAL that must be kept is about to fill the primary's disk or its followers'"

	// slotsQuery gives the name, the oldest WAL and the limit of each slot that holds any. The last is as in slotPin.
	// The guard's own stream is left out. Its slot stands still while commits wait, and so would keep them waiting.
	slotsQuery = `select string_agg(concat_ws(' ', slot_name, restart_lsn - '0/0',
			case when safe_wal_size is null then -1 else greatest(safe_wal_size, 0) end), ',' order by slot_name)
		from pg_get_replication_slots() where restart_lsn is not null and wal_status <> 'lost' and slot_name !~ '^cellmend_'`
)

// space is a primary's log, and the least that it or its write quorum has free.
type space struct {
	log  Log
	free uint64
}

// level says how urgent it is that some WAL must be kept.
type level int

const (
	roomy level = iota
	// filling is early enough for a person to act.
	filling
	// full makes commits wait.
	full
)

// levelFor judges the room for keeping the WAL from that position on.
func (s space) levelFor(from wal.LSN) level {
	switch pinned := uint64(s.log.Written - min(s.log.Written, from)); {
	case pinned <= UsualSegments*uint64(s.log.SegmentSize):
		return roomy
	case s.free < min(max(pinned/2, LeastFree), mostFree):
		return full
	case s.free < 2*pinned:
		return filling
	}
	return roomy
}

// verdict is zero if there is room.
type verdict struct {
	level level
	// why names the pins of that level, with the remedy for each.
	why string
	// oldest is the first WAL that there is too little room for, at the level full.
	oldest    wal.LSN
	exhausted bool
}

func (s space) judge(slots slotPins) verdict {
	var archive level
	if s.log.Archives {
		archive = s.levelFor(s.log.Unarchived)
	}
	// If the operator's limit comes while there is still room, the server gives the slot up, as it was told to.
	lasting := slices.DeleteFunc(slices.Clone(slots.pins), func(p slotPin) bool { return p.limit >= 0 && 2*uint64(p.limit)+LeastFree < s.free })
	worst := archive
	for _, slot := range lasting {
		worst = max(worst, s.levelFor(slot.from))
	}
	if worst == roomy {
		return verdict{}
	}
	var remedies, names []string
	var pins []wal.LSN
	if archive == worst {
		remedies, pins = append(remedies, "mend the archive or give it up"), append(pins, s.log.Unarchived)
	}
	for _, slot := range lasting {
		if s.levelFor(slot.from) == worst {
			names, pins = append(names, slot.name), append(pins, slot.from)
		}
	}
	if len(names) > 0 {
		remedies = append(remedies, "consume or drop the replication slots "+strings.Join(names, ", "))
	}
	advice := ": " + strings.Join(remedies, ", and ") + ", or make room"
	if worst == filling {
		return verdict{level: filling, why: Filling + advice}
	}
	return verdict{level: full, why: CommitsWait + advice, oldest: slices.Min(pins), exhausted: s.free < LeastFree}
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
	if s.levelFor(p.floor) == roomy {
		return
	}
	row, err := primary.Row(ctx, slotsQuery)
	if err != nil {
		return // the last answer stands, and the probe judges a server that gives none
	}
	*p = slotPins{floor: s.log.End}
	for line := range strings.SplitSeq(row[0], ",") {
		var pin slotPin
		if _, err := fmt.Sscan(line, &pin.name, (*uint64)(&pin.from), &pin.limit); err == nil {
			p.pins, p.floor = append(p.pins, pin), min(p.floor, pin.from)
		}
	}
}
