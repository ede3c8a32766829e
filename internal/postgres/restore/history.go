package restore

import (
	"math"
	"slices"

	"cellmend/api"
)

// history is a stretch of a shard's life up to a break, which is a restore or a promotion that gave writes up.
type history struct {
	// Its timelines are from first up to bound, which is not included. known is the last that it is known to have had.
	first, known, bound uint32
}

// whole is all of the shard's life so far.
func (l Lineage) whole() history { return history{known: l.Timeline, bound: math.MaxUint32} }

// historyAt narrows the shard's life up to some break down to the history that it had at a point.
func (l Lineage) historyAt(point *api.RestorePoint, h history) history {
	for _, made := range l.Restores {
		switch {
		case made.Timeline >= h.bound:
		case point.Latest() || made.At <= point.GetUnixMicros():
			h.first = made.Timeline
		default:
			h.known, h.bound = made.Left, made.Timeline
		}
	}
	return h
}

// before returns the shard's life until a timeline left its parent, and reports whether that is known to have been a break.
func (l Lineage) before(parent, timeline uint32) (_ history, broke bool) {
	opened := func(number uint32) bool { return parent < number && number <= timeline }
	for _, made := range slices.Backward(l.Restores) {
		if opened(made.Timeline) {
			return history{known: made.Left, bound: made.Timeline}, true
		}
	}
	return history{known: parent, bound: timeline}, slices.ContainsFunc(l.Forks, opened)
}

// descentAt picks the line of timelines that was the shard's at a point, from those of which the archive has WAL, in order.
// It is empty if the archive has nothing of that history.
func (l Lineage) descentAt(point *api.RestorePoint, life history, timelines []uint32, file func(uint32) (string, error)) (descent, error) {
	h := l.historyAt(point, life)
	line, err := h.descent(timelines, file)
	// A restore to the end of the archive has not moved that end until it has archived something.
	if err == nil && line == nil && point.Latest() && slices.ContainsFunc(l.Restores, func(m Made) bool { return m.Timeline == h.first && m.To == 0 }) {
		earlier, _ := l.before(h.first-1, h.first)
		return l.descentAt(point, earlier, timelines, file)
	}
	return line, err
}

// descent returns the line of a history's last archived timeline. The highest need not be the shard's, since a region
// that has been given up may go on archiving.
func (h history) descent(timelines []uint32, file func(uint32) (string, error)) (highest descent, _ error) {
	for _, timeline := range slices.Backward(timelines) {
		if timeline < h.first || timeline >= h.bound {
			continue
		}
		text, err := file(timeline)
		if err != nil {
			return nil, err
		}
		line, err := parseDescent(timeline, text)
		if err != nil || slices.ContainsFunc(line, func(b Branch) bool { return b.Timeline == h.known }) {
			return line, err
		}
		// The known one may have been skipped, or have had no write quorum, or have yet to be archived.
		if highest == nil {
			highest = line
		}
		if timeline < h.known {
			break
		}
	}
	return highest, nil
}
