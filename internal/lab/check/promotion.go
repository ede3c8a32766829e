package check

import (
	"time"

	"cellmend/internal/lab/history"
	"cellmend/internal/shard"
)

// siteLag is the most that a far site may be behind when its region is lost, whatever the command printed.
const siteLag = 3 * time.Second

// Excused has, for each shard, the times in which an acknowledged write may have been given up by a site's promotion.
type Excused map[string]promotions

type promotions struct {
	spells []spell
	// shown has the events in which a command printed what it would keep.
	shown []history.Event
}

// note takes a shard's next record.
func (e Excused) note(h *harms, last, next commit) {
	if lost, gone := h.awaySince(last.record.Primary, next.at); gone && next.record.Cause == shard.PromotedCause {
		p := e[next.shard]
		p.spells = append(p.spells, spell{from: lost - int64(siteLag), to: next.began})
		e[next.shard] = p
	}
}

func (e Excused) show(event history.Event) {
	p := e[event.Shown.Shard]
	p.shown = append(p.shown, event)
	e[event.Shown.Shard] = p
}

// kept returns the time before which every write was promised by the command that began a promotion then.
func (p promotions) kept(began int64) (kept int64) {
	for _, e := range p.shown {
		if e.Shown.Asked <= began && began <= e.At {
			kept = e.Shown.Kept // a shard that was shown twice was promoted on the second showing
		}
	}
	return kept
}

// weaken makes an operation that was answered in such a time one of unknown outcome.
func (e Excused) weaken(shard string, op history.Op) history.Op {
	p := e[shard]
	for _, s := range p.spells {
		if op.Outcome == history.Acknowledged && max(s.from, p.kept(s.to)) <= op.Return && op.Return <= s.to {
			op.Outcome = history.Unknown
		}
	}
	return op
}

// movedBack reports whether a record is the one that an operator's `region move-back` asked for.
func movedBack(was, is *history.Record) bool { return was.Waived && is.Cause == shard.MovedBackCause }
