package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// HistoryKept is how many entries a cell's store keeps, give or take historySlack for each agent.
const HistoryKept = 10_000

const (
	historySlack = 1000
	// historyBacklog bounds the entries that wait for the store. Any more are dropped.
	historyBacklog = 4096
	// historyText bounds an entry's error and detail, and historySteps its steps.
	historyText  = 2000
	historySteps = 64
)

// historyWriter adds to a cell's history, in the requests that carry locks and
// releases. Keys count down with time, so that a plain range reads the newest first.
type historyWriter struct {
	link    *link
	batcher *txnBatcher
	holder  string
	serial  uint32
	// waiting counts the entries not yet written.
	waiting int
	written sched.Signal
	// credit is how many more entries may be written before the next trim.
	credit int
}

func (h *historyWriter) add(repair *api.Repair) {
	if h.waiting >= historyBacklog {
		return
	}
	if len(repair.GetError()) > historyText || len(repair.GetDetail()) > historyText || len(repair.GetSteps()) > historySteps {
		repair = repair.CloneVT()
		repair.Error, repair.Detail = shorten(repair.GetError()), shorten(repair.GetDetail())
		repair.Steps = repair.GetSteps()[:min(len(repair.GetSteps()), historySteps)]
	}
	h.serial++
	key := fmt.Sprintf("%s%016x/%08x/%s", historyPrefix, uint64(math.MaxInt64-h.link.s.Wall().UnixNano()), ^h.serial, h.holder)
	h.waiting++
	// A repeat must not rewrite the key, or a follower would be shown the entry twice.
	once := &Txn{If: []Cond{Is(key, nil)}, Then: []Op{Put(key, encodeMessage(0, repair))}}
	h.batcher.ride(&job{name: key, txn: once, background: true, then: h.wrote})
}

func (h *historyWriter) wrote() {
	h.waiting--
	h.written.Broadcast()
	if h.credit--; h.credit < 0 {
		h.credit = historySlack
		h.link.s.Go(func() { _ = h.trim() }) // the next trim makes up for one that fails
	}
}

func shorten(text string) string { return strings.ToValidUTF8(text[:min(len(text), historyText)], "") }

func (h *historyWriter) trim() error {
	l := h.link
	all := Op{Kind: OpCount, Key: historyPrefix}.Prefix()
	result, err := l.do(l.mark, &Txn{Then: []Op{all}})
	if err != nil || result.Results[0].Count <= HistoryKept {
		return err
	}
	all.Kind, all.KeysOnly, all.Limit = OpGet, true, HistoryKept+1
	if result, err = l.do(l.mark, &Txn{Then: []Op{all}, Listing: true}); err != nil {
		return err
	}
	if keys := result.Results[0].Pairs; len(keys) > HistoryKept {
		_, err = l.do(l.mark, &Txn{Then: []Op{{Kind: OpDelete, Key: keys[HistoryKept].Key, End: all.End}}})
	}
	return err
}

// Cursor is how far each cell's history has been read.
type Cursor map[string]int64

// HistoryQuery asks for part of the history.
type HistoryQuery struct {
	// Match picks entries, and must not yield. Nil picks all.
	Match func(*api.Repair) bool
	// Limit bounds the entries, to the newest, when After is nil. Zero is no bound.
	Limit int
	// After is an earlier page's cursor. The page is then what has been logged
	// since, and for the next Wait.
	After Cursor
	Wait  time.Duration
	// Cells are the ones to read. Nil is all.
	Cells []string
}

// HistoryPage is the answer to a HistoryQuery.
type HistoryPage struct {
	// Repairs are in the order that they ended.
	Repairs []*api.Repair
	Cursor  Cursor
	// Missed lists the cells whose stores did not answer.
	Missed []string
}

// History reads the cells' histories, and merges them.
func (a *Admin) History(q HistoryQuery) HistoryPage {
	if q.Cells == nil {
		q.Cells = a.cellNames
	}
	page := HistoryPage{Cursor: Cursor{}}
	sched.Each(a.s, q.Cells, func(cell string) {
		repairs, revision, err := a.cellHistory(cell, q)
		if err != nil {
			repairs, revision = nil, q.After[cell]
			page.Missed = append(page.Missed, cell)
		}
		page.Repairs, page.Cursor[cell] = append(page.Repairs, repairs...), revision
	})
	slices.Sort(page.Missed)
	ended := func(r *api.Repair) int64 { return r.GetStartedUnixNs() + r.GetMicros()*int64(time.Microsecond) }
	slices.SortStableFunc(page.Repairs, func(p, q *api.Repair) int { return cmp.Compare(ended(p), ended(q)) })
	if q.After == nil && q.Limit > 0 {
		page.Repairs = page.Repairs[max(0, len(page.Repairs)-q.Limit):]
	}
	return page
}

func (a *Admin) cellHistory(cell string, q HistoryQuery) (repairs []*api.Repair, revision int64, err error) {
	run, _, err := a.open(cell)
	if err != nil {
		return nil, 0, err
	}
	keep := func(p Pair) {
		// An entry in a later version's format is left out, not the whole history.
		if r, err := decodeMessage[api.Repair](p.Key, p.Value); err == nil && (q.Match == nil || q.Match(r)) {
			repairs = append(repairs, r)
		}
	}
	list := Get(historyPrefix).Prefix()
	if after := q.After[cell]; after > 0 {
		now, err := run(&Txn{})
		if err != nil {
			return nil, 0, err
		}
		// A cursor ahead of the store is from before it was restored.
		list.After = min(after, now.Revision)
		if q.Wait > 0 {
			if revision, err = a.followHistory(cell, list.After, q.Wait, keep); !errors.Is(err, ErrCompacted) {
				return repairs, revision, err
			}
			repairs = nil
		} else if list.After == now.Revision {
			return nil, now.Revision, nil
		}
	} else if q.Match == nil {
		list.Limit = min(q.Limit, pageSize)
	}
	revision, err = listPages(list, run, func(page []Pair) bool {
		for _, p := range page {
			keep(p)
		}
		return list.After > 0 || q.Limit == 0 || len(repairs) < q.Limit
	})
	slices.Reverse(repairs)
	return repairs, revision, err
}

func (a *Admin) followHistory(cell string, after int64, wait time.Duration, keep func(Pair)) (int64, error) {
	w := a.cells[cell].Watch(historyPrefix, after)
	defer w.Close()
	for end := a.s.Now().Add(wait); a.s.Now().Before(end); {
		events, revision, err := w.Next(end.Sub(a.s.Now()))
		if err != nil {
			return 0, err
		}
		for _, e := range events {
			if !e.Deleted {
				keep(e.Pair)
			}
		}
		after = revision
	}
	return after, nil
}
