package mysql

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/child"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/port"
	"cellmend/internal/mysql/server"
)

const (
	// censusBefore and censusWithin are how long tables are looked at before clients are held, and afterwards.
	// The counters of any that are left are handed on too, so neither weakens the promise. But that takes the next primary longer than a look.
	censusBefore, censusWithin = 10 * time.Second, 3 * time.Second
	// handingPatience is how long clients are held for the counters, beyond the time that the census took. The move is then given up.
	handingPatience = 5 * time.Second
	// censusLasts is how long after a request the next may go on with its census.
	censusLasts = 3 * time.Second
	// raisers is how many counters a new primary raises at once, so that they share its disk's syncs.
	raisers = 8
)

// handing keeps the next primary from giving out numbers that clients have heard from this one. There is one for each planned move.
type handing struct {
	service *port.Service
	// term and asked are of the latest request. The engine's mu guards them.
	term   uint64
	asked  time.Time
	census *server.Census
	// held is called once clients are, and hold is when that hold began. The counters that are logged are right only while it lasts.
	held func()
	hold atomic.Pointer[time.Time]
	end  context.CancelFunc
	// prepared is closed once they may be, and logged once err is set.
	prepared, logged chan struct{}
	err              error
}

// Quiesce implements engine.Quiescer.
func (e *Engine) Quiesce(request *api.QuiesceRequest) (open *api.Transactions, err error) {
	var service *port.Service
	var h *handing
	e.get(func() {
		if r := e.run; r != nil && r.writable {
			switch service = r.openService(); {
			case request.GetTerm() != 0 && !request.GetRelease():
				h = r.handingFor(request.GetTerm())
			case r.handing != nil && r.handing.term <= request.GetTerm():
				r.handing.end()
				r.handing = nil
			}
		}
	})
	if service == nil {
		return &api.Transactions{Quiet: true}, nil
	}
	e.opts.Sched.Outside(func() {
		if h == nil {
			open, err = service.Moves.Quiesce(request)
		} else {
			open, err = h.quiesce(request)
		}
	})
	return open, err
}

// handingFor begins the work of a move, unless one is under way. A later term takes that over, as it does the port's hold, so
// requests that keep outbidding each other still get to an end. The caller holds mu, and the run has a service.
func (r *run) handingFor(term uint64) *handing {
	if h := r.handing; h != nil && h.service == r.service && (h.term > term || h.current()) {
		h.term, h.asked = max(h.term, term), time.Now()
		return h
	} else if h != nil {
		h.end()
	}
	ctx, end := context.WithCancel(r.ctx)
	held := make(chan struct{})
	h := &handing{service: r.service, term: term, asked: time.Now(), census: r.writer.NewCensus(), end: end, held: sync.OnceFunc(func() { close(held) })}
	h.prepared, h.logged, r.handing = make(chan struct{}), make(chan struct{}), h
	r.helpers.Go(func() {
		defer close(h.logged)
		began := time.Now()
		preparing, cancel := context.WithTimeout(ctx, 2*censusBefore)
		defer cancel()
		h.census.Prepare(preparing, began.Add(censusBefore))
		patience := handingPatience + time.Since(began)
		close(h.prepared)
		select {
		case <-held:
		case <-ctx.Done():
		}
		logging, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		h.err = h.census.Log(logging, time.Now().Add(censusWithin))
	})
	return h
}

// current reports whether its work still holds good. The caller holds mu.
func (h *handing) current() bool {
	if hold := h.hold.Load(); hold != nil {
		return hold == h.service.Moves.HeldSince()
	}
	return time.Since(h.asked) < censusLasts
}

// quiesce answers within about the time that the request allows. The agent asks again until all is quiet.
func (h *handing) quiesce(request *api.QuiesceRequest) (*api.Transactions, error) {
	closed := func(done <-chan struct{}) bool {
		select {
		case <-done:
			return true
		case <-time.After(max(time.Millisecond, time.Duration(request.GetWaitMs())*time.Millisecond)):
			return false
		}
	}
	if !closed(h.prepared) {
		return new(api.Transactions), nil
	}
	open, err := h.service.Moves.Quiesce(request)
	if !open.GetQuiet() {
		return open, err
	}
	hold := h.service.Moves.HeldSince()
	if h.hold.CompareAndSwap(nil, hold); hold == nil || h.hold.Load() != hold {
		return new(api.Transactions), nil // clients have written since, so the next request begins again
	}
	h.held()
	if open.Quiet = closed(h.logged); !open.GetQuiet() || h.err == nil {
		return open, nil
	}
	_, _ = h.service.Moves.Quiesce(&api.QuiesceRequest{Term: request.GetTerm(), Release: true}) // The hold also lapses by itself.
	return nil, api.Refuse(api.Code_CODE_BUSY, "its AUTO_INCREMENT counters could not be handed on: %v", h.err)
}

// noteRedefinition is given each statement that a primary logs.
func (r *run) noteRedefinition(statement string) {
	var h *handing
	if r.e.get(func() { h = r.handing }); h != nil {
		h.census.Note(statement)
	}
}

// raiseCounters takes as long as it needs, and counts each table as progress.
func (w *watcher) raiseCounters() error {
	e := w.e
	how := server.Raising{
		Each: func(work func(context.Context) error) error {
			ctx, cancel := child.WithTimeout(w.ctx, w.process, 4*child.ProbeTimeout)
			defer cancel()
			defer e.steps.Add(1)
			return work(ctx)
		},
		Refused: func(table binlog.Table, err error) {
			e.opts.Log.Warn("this primary may give out some AUTO_INCREMENT values again that were never committed", "table", table, "error", err)
		},
	}
	e.get(func() {
		how.Connections, how.Prepared = min(raisers, max(1, w.maxConnections-server.GuardConnections)), len(w.intake.prepared) > 0
	})
	return w.process.RaiseCounters(&w.counters, how)
}
