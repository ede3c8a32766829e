package check

import (
	"time"

	"cellmend/internal/lab/history"
	"cellmend/internal/shard"
)

// siteLag is the most that a far site may be behind when its region is lost. An older write that is missing breaks P5.
const siteLag = 3 * time.Second

// Excused has, for each shard, the times in which an acknowledged write may have been given up by a site's promotion.
type Excused map[string][]spell

// note takes a shard's next record. A quorum that spans regions is promoted by no drill, so all of its writes are owed.
func (e Excused) note(h *harms, last, next commit) {
	if lost, gone := h.awaySince(last.record.Primary, next.at); gone && next.record.Cause == shard.PromotedCause {
		e[next.shard] = append(e[next.shard], spell{from: lost - int64(siteLag), to: next.began})
	}
}

// weaken makes an operation that was answered in such a time one of unknown outcome.
func (e Excused) weaken(shard string, op history.Op) history.Op {
	for _, s := range e[shard] {
		if op.Outcome == history.Acknowledged && s.from <= op.Return && op.Return <= s.to {
			op.Outcome = history.Unknown
		}
	}
	return op
}

// movedBack reports whether a record is the one that an operator's `region move-back` asked for.
func movedBack(was, is *history.Record) bool { return was.Waived && is.Cause == shard.MovedBackCause }
