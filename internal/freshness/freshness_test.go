package freshness

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// standby is fresh while a floor is at or above what was committed a bound ago.
type standby struct{ replayed, needed, rounds atomic.Uint64 }

func (s *standby) Replayed() uint64 { return s.replayed.Load() }

func (s *standby) ConfirmFresh(_ context.Context, floor uint64, _ time.Duration) error {
	if s.rounds.Add(1); floor < s.needed.Load() {
		return errors.New("stale")
	}
	return nil
}

func judged(t *testing.T, test func(*testing.T, *standby, *Judge)) {
	synctest.Test(t, func(t *testing.T) {
		s := new(standby)
		j := NewJudge(s)
		go j.Run(t.Context())
		test(t, s, j)
	})
}

func TestCatchingUpAfterARequestDoesNotExcuseIt(t *testing.T) {
	judged(t, func(t *testing.T, s *standby, j *Judge) {
		s.needed.Store(5)
		early := j.Begin(time.Second)
		s.replayed.Store(5)
		if early.AtStart(t.Context()) == nil {
			t.Error("a request that the server had before it caught up passes")
		}
		early.End()
		late := j.Begin(time.Second)
		if err := errors.Join(late.AtStart(t.Context()), late.SoFar(t.Context())); err != nil {
			t.Errorf("a later request fails: %v", err)
		}
	})
}

func TestALapseInALongRequestCountsOnlyAgainstItsLaterTransactions(t *testing.T) {
	judged(t, func(t *testing.T, s *standby, j *Judge) {
		span := j.Begin(time.Second)
		for index := range uint64(100) {
			s.replayed.Store(index + 1)
			time.Sleep(time.Second)
			s.needed.Store(index + 1)
		}
		if err := span.SoFar(t.Context()); err != nil {
			t.Fatalf("a standby that keeps up fails: %v", err)
		}
		s.needed.Store(200)
		time.Sleep(time.Second)
		s.replayed.Store(200)
		time.Sleep(time.Second)
		if span.SoFar(t.Context()) == nil {
			t.Error("a transaction that may have begun during the lapse passes")
		}
		if err := span.AtStart(t.Context()); err != nil {
			t.Errorf("the one that began in time fails: %v", err)
		}
	})
}

func TestNoRoundRunsWithoutARequest(t *testing.T) {
	judged(t, func(t *testing.T, s *standby, j *Judge) {
		j.Begin(time.Second).End()
		s.replayed.Store(5)
		s.needed.Store(5)
		if time.Sleep(time.Hour); s.rounds.Load() != 0 {
			t.Errorf("%d rounds have run", s.rounds.Load())
		}
		if err := j.Begin(time.Second).AtStart(t.Context()); err != nil {
			t.Errorf("a request is judged by the floor of an old one: %v", err)
		}
	})
}
