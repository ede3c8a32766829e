package quiesce

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
)

// session has one transaction.
type session struct {
	began, ends time.Time
	// stuck ignores being ended.
	stuck, interrupted, forced, deciding bool
}

func (*session) Describe() string { return "a session" }

func (s *session) End(force bool) {
	if s.interrupted, s.forced = true, force; !s.stuck {
		s.ends = time.Now()
	}
}

type port struct {
	sessions []*session
	holding  atomic.Bool
	heldAt   time.Time
}

func (p *port) Hold(on bool) {
	if p.holding.Store(on); on {
		p.heldAt = time.Now()
	}
}

func (p *port) Open() (open []Transaction) {
	for _, s := range p.sessions {
		if now := time.Now(); !now.Before(s.began) && now.Before(s.ends) {
			open = append(open, Transaction{s.began, s, s.deciding})
		}
	}
	return open
}

func lasting(from, to time.Duration) *session {
	return &session{began: time.Now().Add(from), ends: time.Now().Add(to)}
}

// quiesce repeats an agent's request until the port is quiet.
func quiesce(t *testing.T, sessions ...*session) (*Quiescer, *port, *api.Transactions) {
	p := &port{sessions: sessions}
	q := &Quiescer{Port: p, Log: slog.New(slog.DiscardHandler)}
	for {
		report, err := q.Quiesce(&api.QuiesceRequest{Term: 2, GraceMs: 5000, WaitMs: 100})
		if err != nil {
			t.Fatal(err)
		}
		if report.GetQuiet() {
			return q, p, report
		}
	}
}

func TestALongTransactionIsWaitedForBeforeAnybodyIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		long, later := lasting(-time.Minute, 4*time.Second), lasting(3900*time.Millisecond, 8*time.Second)
		_, p, report := quiesce(t, long, later)
		if len(report.GetLong()) != 1 || len(report.GetEnded()) > 0 || p.heldAt.Before(long.ends) || time.Now().Before(later.ends) {
			t.Errorf("held at %v, and quiet at %v, with %v", p.heldAt, time.Now(), report)
		}
	})
}

func TestATransactionThatOutlastsItsGraceIsEndedAndCannotStopTheMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, willing, stuck := time.Now(), lasting(0, time.Hour), lasting(0, time.Hour)
		stuck.stuck = true
		_, _, report := quiesce(t, willing, stuck)
		if len(report.GetEnded()) != 2 || willing.forced || !stuck.forced {
			t.Errorf("got %v, with %+v and %+v", report, willing, stuck)
		}
		if willing.ends.Sub(began) < 5*time.Second || time.Since(began) > 6100*time.Millisecond {
			t.Errorf("one was ended after %v, and the move took %v", willing.ends.Sub(began), time.Since(began))
		}
	})
}

func TestTransactionsGoOnWhenAMoveIsGivenUpOrItsAgentDies(t *testing.T) {
	for name, giveUp := range map[string]func(*Quiescer){
		"release": func(q *Quiescer) { _, _ = q.Quiesce(&api.QuiesceRequest{Term: 2, Release: true}) },
		"silence": func(*Quiescer) { time.Sleep(lapseAfter + time.Millisecond) },
	} {
		synctest.Test(t, func(t *testing.T) {
			q, p, _ := quiesce(t)
			if _, _ = q.Quiesce(&api.QuiesceRequest{Term: 1, Release: true}); !p.holding.Load() {
				t.Error("an earlier move's release ended the hold")
			}
			giveUp(q)
			if _, err := q.Quiesce(&api.QuiesceRequest{Term: 2}); err == nil || p.holding.Load() {
				t.Errorf("after a %s, a late request gave %v, and holding is %v", name, err, p.holding.Load())
			}
		})
	}
}

func TestNoMoveGoesOnWhileACommitIsUndecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := lasting(0, 8*time.Second)
		slow.stuck, slow.deciding = true, true
		q, p, _ := quiesce(t, slow)
		if time.Now().Before(slow.ends) || q.HeldUp() == "" {
			t.Errorf("it was quiet %v before the commit's end, and reported %q", time.Until(slow.ends), q.HeldUp())
		}
		q.Finish()
		slow.began, slow.ends = time.Now(), time.Now().Add(time.Hour)
		_, err := q.Quiesce(&api.QuiesceRequest{Term: 3, GraceMs: 1, WaitMs: 60_000})
		if !api.Refused(err, api.Code_CODE_BUSY) || p.holding.Load() || q.HeldUp() != "" {
			t.Errorf("a commit that never ends gave %v, and holding is %v", err, p.holding.Load())
		}
	})
}
