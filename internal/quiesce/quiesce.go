package quiesce

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
)

const (
	// longAfter is the age from which a transaction is waited for before anybody is held.
	longAfter = 100 * time.Millisecond
	// lapseAfter is how long a move lasts after the agent's latest request.
	lapseAfter = 3 * time.Second
	// endEvery is how long a transaction has to end once it is interrupted, and again once it is forced.
	endEvery = 500 * time.Millisecond
	// decideWithin is how long a move waits for the commit of an overdue transaction, before the move is given up.
	decideWithin = 5 * time.Second
	// reportAfter is how long new transactions are held before their primary is reported as taking none.
	reportAfter = 2 * time.Second
	// The open transactions are looked at after firstLook, and then less often.
	firstLook, lastLook = 500 * time.Microsecond, 20 * time.Millisecond
	// mostNamed bounds each list in a report.
	mostNamed = 10
)

// Port is a primary's sessions.
type Port interface {
	// Hold makes new transactions and logins wait, or lets them go on.
	Hold(on bool)
	// Open lists the transactions whose end their clients have yet to hear.
	Open() []Transaction
}

// Transaction is one that is open.
type Transaction struct {
	Began   time.Time
	Session Session
	// Deciding says that it may be committing, or have committed, so that a fence would leave its client in doubt.
	Deciding bool
}

// Session is a client's. It must be comparable.
type Session interface {
	// Describe says whose it is, so that an operator can find it.
	Describe() string
	// End has the session end once its client knows how its last request went. With force it does not wait for that.
	// It is called at each look until the session has ended, since a server may miss an interruption.
	End(force bool)
}

// Quiescer takes a Port through planned moves. It is safe for concurrent use.
type Quiescer struct {
	Port Port
	Log  *slog.Logger

	// heldSince is nil unless new transactions are held.
	heldSince atomic.Pointer[time.Time]

	mu sync.Mutex
	// move is nil unless one is under way.
	move *move
	// term is the highest that has been asked for. If move is nil, its move is over.
	term uint64
}

type move struct {
	began   time.Time
	holding bool
	// looked is when the present stage began, from which the looks slow down.
	looked time.Time
	lapse  *time.Timer
	// ending has when each overdue session was first told to end.
	ending      map[Session]time.Time
	long, ended []string
	// undecided names a commit that has not ended within decideWithin.
	undecided string
}

// Quiesce answers an agent's request. It waits for as long as that allows.
func (q *Quiescer) Quiesce(request *api.QuiesceRequest) (*api.Transactions, error) {
	if request.GetTerm() == 0 {
		return &api.Transactions{Long: q.nameLong(time.Now())}, nil
	}
	giveUp := time.Now().Add(time.Duration(request.GetWaitMs()) * time.Millisecond)
	for {
		report, pause, err := q.step(request, time.Now())
		if err != nil || report.GetQuiet() || !time.Now().Before(giveUp) {
			return report, err
		}
		time.Sleep(pause)
	}
}

// HeldSince is when the present hold began, or nil if there is none. Each hold has its own pointer.
func (q *Quiescer) HeldSince() *time.Time { return q.heldSince.Load() }

// HeldUp says why the primary takes no new client, once a move has held them for longer than a brief pause. It does not wait.
func (q *Quiescer) HeldUp() string {
	if since := q.heldSince.Load(); since == nil || time.Since(*since) < reportAfter {
		return ""
	}
	return "a planned move holds new transactions until the open ones have ended"
}

// Finish ends any move, since the port's sessions have been dropped.
func (q *Quiescer) Finish() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.finish()
}

func (q *Quiescer) finish() {
	if m := q.move; m != nil {
		m.lapse.Stop()
		if q.move = nil; m.holding {
			q.heldSince.Store(nil)
			q.Port.Hold(false)
		}
	}
}

func (q *Quiescer) step(request *api.QuiesceRequest, now time.Time) (_ *api.Transactions, pause time.Duration, _ error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if term := request.GetTerm(); term < q.term || term == q.term && q.move == nil {
		return nil, 0, api.Refuse(api.Code_CODE_UNAVAILABLE, "this move has been given up, or another has taken its place")
	}
	if q.term = request.GetTerm(); request.GetRelease() {
		q.finish()
		return new(api.Transactions), 0, nil
	}
	if q.move == nil {
		q.begin(now)
	}
	m, grace := q.move, time.Duration(request.GetGraceMs())*time.Millisecond
	m.lapse.Reset(lapseAfter)
	quiet := q.settle(grace, now)
	if quiet && !m.holding {
		m.holding, m.looked = true, now
		q.heldSince.Store(&now)
		q.Port.Hold(true)
		quiet = q.settle(grace, now)
	}
	if m.undecided != "" {
		q.finish()
		return nil, 0, api.Refuse(api.Code_CODE_BUSY, "a commit does not end, and its client would not learn the outcome: %s", m.undecided)
	}
	report := &api.Transactions{Quiet: quiet, Long: m.long, Ended: slices.Clone(m.ended)}
	if m.holding {
		report.HeldMicros = uint64(time.Since(m.looked).Microseconds())
	}
	return report, min(firstLook+now.Sub(m.looked)/8, lastLook), nil
}

func (q *Quiescer) begin(now time.Time) {
	m := &move{began: now, looked: now, ending: map[Session]time.Time{}, long: q.nameLong(now)}
	m.lapse = time.AfterFunc(lapseAfter, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.move == m {
			q.Log.Warn("a planned move did not go on, so transactions do")
			q.finish()
		}
	})
	if q.move = m; len(m.long) > 0 {
		q.Log.Info("a planned move waits for long transactions", "transactions", m.long)
	}
}

// settle ends the transactions of the present stage that are overdue, and reports whether none is left to wait for.
func (q *Quiescer) settle(grace time.Duration, now time.Time) bool {
	m, settled := q.move, true
	for _, t := range q.Port.Open() {
		if !m.holding && m.began.Sub(t.Began) < longAfter {
			continue
		}
		since, ending := m.ending[t.Session]
		switch {
		case ending && now.Sub(since) >= 2*endEvery && !t.Deciding:
			continue // its server is stuck, and only the move can cure that
		case ending && now.Sub(since) >= decideWithin:
			m.undecided = t.describe(now)
		case ending:
			t.Session.End(now.Sub(since) >= endEvery)
		case min(now.Sub(t.Began), now.Sub(m.began)) >= grace:
			name := t.describe(now)
			q.Log.Warn("a planned move ends a transaction", "transaction", name)
			if m.ending[t.Session] = now; len(m.ended) < mostNamed {
				m.ended = append(m.ended, name)
			}
			t.Session.End(false)
		}
		settled = false
	}
	return settled
}

func (q *Quiescer) nameLong(now time.Time) (names []string) {
	open := q.Port.Open()
	slices.SortFunc(open, func(a, b Transaction) int { return a.Began.Compare(b.Began) })
	for _, t := range open[:min(len(open), mostNamed)] {
		if now.Sub(t.Began) >= longAfter {
			names = append(names, t.describe(now))
		}
	}
	return names
}

func (t Transaction) describe(now time.Time) string {
	return fmt.Sprintf("%s, open for %v", t.Session.Describe(), now.Sub(t.Began).Round(longAfter))
}
