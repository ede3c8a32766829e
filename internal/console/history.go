package console

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// MaxHistory bounds both the entries that an agent keeps and those in one answer.
const MaxHistory = 10_000

// history is this agent's own entries, which it has with its store down too, and
// those that it has read from its cell's store.
type history struct {
	// entries is only appended to or replaced, so a prefix can be read Outside.
	entries []*api.Repair
	ids     map[entryKey]bool
	cursor  store.Cursor
	// reading is set while the store is being read, and failed if the last read did.
	reading, failed bool
	read            sched.Signal
}

// entryKey tells an entry whose pause is open from the same entry with its pause timed.
type entryKey struct {
	id   string
	open bool
}

func keyOf(entry *api.Repair) entryKey { return entryKey{entry.GetId(), open(entry)} }

// add reports whether the entry is new.
func (h *history) add(entry *api.Repair) bool {
	if h.ids == nil {
		h.ids = map[entryKey]bool{}
	}
	if h.ids[keyOf(entry)] {
		return false
	}
	h.ids[keyOf(entry)] = true
	h.entries = append(h.entries, entry)
	if excess := len(h.entries) - MaxHistory; excess > MaxHistory/4 {
		sorted := slices.Clone(h.entries)
		slices.SortFunc(sorted, compareEntries)
		for _, old := range sorted[:excess] {
			delete(h.ids, keyOf(old))
		}
		h.entries = slices.Delete(sorted, 0, excess)
	}
	return true
}

// compareEntries puts an entry whose pause is timed before the same one with its pause open, so that it is the one kept.
func compareEntries(a, b *api.Repair) int {
	if order := cmp.Compare(a.Ended(), b.Ended()); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.GetId(), b.GetId()), shard.Prefer(!open(a), !open(b)))
}

// Observe takes each of this agent's repairs as it ends. It does not yield.
func (c *Console) Observe(entry *api.Repair) {
	c.history.add(entry)
	level, attributes := slog.LevelInfo, []slog.Attr{
		slog.String("repair", entry.GetId()),
		slog.String("fault", entry.GetFault()),
		slog.String("scope", api.Word(entry.GetScope())),
		slog.String("shard", entry.GetShard()),
		slog.String("replica", entry.GetReplica()),
		slog.String("term", shard.FormatTerm(entry.GetToken().GetTerm())),
		slog.Uint64("seq", entry.GetToken().GetSeq()),
		slog.String("lock", entry.GetLock()),
		slog.Int64("micros", entry.GetMicros()),
	}
	if entry.GetBy() != "" {
		attributes = append(attributes, slog.String("by", entry.GetBy()))
	}
	if entry.GetRemedy() != "" {
		attributes = append(attributes, slog.String("remedy", entry.GetRemedy()))
	}
	if entry.GetDetail() != "" {
		attributes = append(attributes, slog.String("detail", entry.GetDetail()))
	}
	if entry.GetError() != "" {
		level, attributes = slog.LevelWarn, append(attributes, slog.String("error", entry.GetError()))
	}
	c.Log.LogAttrs(context.Background(), level, "repair", attributes...)
	if c.Count != nil {
		c.Count(entry)
	}
	c.notify(entry)
}

// History merges the matching entries of every cell.
func (c *Console) History(filter *api.HistoryRequest) (*api.History, error) {
	request := &api.CellHistoryRequest{Fleet: c.Config.Fleet, Filter: filter}
	// Longer than patience, which each agent may itself spend on its store.
	replies := askAgents(c, patience*3/2, patienceForLate, func(p *peer) (*api.History, error) {
		return call(c, p, request, peerTimeout(), c.cellHistory)
	})
	var (
		entries   []*api.Repair
		truncated bool
		complete  = map[string]bool{}
		slowest   = c.Sched.Wall().UnixNano()
	)
	for _, r := range replies {
		if r.err == nil {
			entries = append(entries, r.answer.GetRepairs()...)
			slowest = min(slowest, cmp.Or(r.answer.GetSlowestClockUnixNs(), slowest))
			truncated = truncated || r.answer.GetTruncated()
			complete[r.peer.cell] = complete[r.peer.cell] || len(r.answer.GetIncompleteCells()) == 0
		}
	}
	var merged *api.History
	c.Sched.Outside(func() { merged = newest(entries, filter) })
	c.timePauses(merged.GetRepairs())
	merged.Truncated, merged.SlowestClockUnixNs = merged.Truncated || truncated, slowest
	for _, cell := range c.Config.Cells {
		if !complete[cell.Name] {
			merged.IncompleteCells = append(merged.IncompleteCells, cell.Name)
		}
	}
	return merged, nil
}

func (c *Console) cellHistory(request *api.CellHistoryRequest) (*api.History, error) {
	if err := c.checkFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	complete := c.readHistory()
	entries := c.history.entries
	var answer *api.History
	c.Sched.Outside(func() { answer = newest(entries, request.GetFilter()) })
	answer.SlowestClockUnixNs = c.Sched.Wall().UnixNano()
	if !complete {
		answer.IncompleteCells = []string{c.Self.GetCell()}
	}
	return answer, nil
}

// readHistory catches up with the cell's store, or reports false after a short wait.
func (c *Console) readHistory() bool {
	h := &c.history
	if !c.Cell.Health().GetUp() {
		return false
	}
	if !h.reading {
		h.reading = true
		c.Sched.Go(func() {
			page := c.Stores.History(store.HistoryQuery{Limit: MaxHistory, After: h.cursor, Cells: []string{c.Self.GetCell()}})
			if h.failed = len(page.Missed) > 0; !h.failed {
				h.cursor = page.Cursor
				for _, entry := range page.Repairs {
					h.add(entry)
				}
			}
			h.reading = false
			h.read.Broadcast()
		})
	}
	return c.Sched.Wait(&h.read, patience) && !h.failed
}

// newest returns the last entries that match, each once and in order.
func newest(entries []*api.Repair, filter *api.HistoryRequest) *api.History {
	var kept []*api.Repair
	for _, entry := range entries {
		if matches(entry, filter) {
			kept = append(kept, entry)
		}
	}
	slices.SortFunc(kept, compareEntries)
	kept = slices.CompactFunc(kept, func(a, b *api.Repair) bool { return a.GetId() == b.GetId() })
	limit := int(min(cmp.Or(filter.GetLimit(), MaxHistory), MaxHistory))
	return &api.History{Repairs: kept[max(0, len(kept)-limit):], Truncated: len(kept) > limit}
}

func matches(e *api.Repair, filter *api.HistoryRequest) bool {
	about := filter.GetAbout()
	return (about == "" || slices.Contains([]string{e.GetShard(), e.GetReplica(), e.GetOldPrimary(), e.GetCell(), e.GetAgent(), e.HeldScope()}, about)) &&
		(filter.GetFault() == "" || filter.GetFault() == e.GetFault()) &&
		strings.Contains(e.GetBy(), filter.GetBy()) &&
		(!filter.GetFailedOnly() || e.GetError() != "") &&
		(!filter.GetNewTermsOnly() || e.NewTerm()) &&
		e.Ended() > filter.GetAfterUnixNs() &&
		(filter.GetBeforeUnixNs() == 0 || e.Ended() < filter.GetBeforeUnixNs())
}
