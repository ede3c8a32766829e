package sched_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/sched"
)

const (
	ours, other sched.Loop = "ours", "other"
	// A loop that startLoop runs pauses for loopPause, and then takes loopRound for its work.
	loopPause, loopRound = time.Minute, time.Second
)

// startLoop returns the count of a loop's finished rounds.
func startLoop(t *testing.T, s *sched.Stepper, name sched.Loop) *atomic.Int64 {
	rounds, ended := new(atomic.Int64), make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		for t.Context().Err() == nil {
			s.Rest(t.Context(), name, func(ctx context.Context) { sched.Rest(ctx, loopPause) })
			time.Sleep(loopRound)
			rounds.Add(1)
		}
	}()
	return rounds
}

func expectRounds(t *testing.T, rounds *atomic.Int64, want int64) {
	t.Helper()
	if got := rounds.Load(); got != want {
		t.Errorf("it has run %d rounds, want %d", got, want)
	}
}

func TestHeldLoopRunsOnlyWhenItIsStepped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sched.NewStepper()
		release := s.Hold(ours)
		held, free, plain := startLoop(t, s, ours), startLoop(t, s, other), startLoop(t, nil, ours)
		time.Sleep(3*(loopPause+loopRound) + loopPause/2)
		expectRounds(t, held, 0)
		expectRounds(t, free, 3)
		expectRounds(t, plain, 3)
		began := time.Now()
		for round := range int64(2) {
			if err := s.Step(t.Context(), ours); err != nil || time.Since(began) > 2*loopRound {
				t.Errorf("a step gave %v after %v", err, time.Since(began))
			}
			expectRounds(t, held, round+1)
		}
		time.Sleep(time.Hour)
		release()
		time.Sleep(2 * loopRound)
		expectRounds(t, held, 3)
		s.Hold(ours) // a held loop must still end with its context
		time.Sleep(time.Hour)
	})
}

func TestStepDoesNotCountARoundThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sched.NewStepper()
		rounds := startLoop(t, s, ours)
		time.Sleep(loopPause + loopRound/2)
		if err := s.Step(t.Context(), ours); err != nil {
			t.Error(err)
		}
		expectRounds(t, rounds, 2)
	})
}

func TestLoopThatMayNotWaitSkipsItsRoundsWhileItIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sched.NewStepper()
		if s.Skips(ours) || (*sched.Stepper)(nil).Skips(ours) {
			t.Error("it skipped a round with no hold")
		}
		release, stepped := s.Hold(ours), make(chan error, 1)
		go func() { stepped <- s.Step(t.Context(), ours) }()
		if synctest.Wait(); len(stepped) > 0 || s.Skips(ours) || <-stepped != nil || !s.Skips(ours) {
			t.Error("a step did not let just one round go ahead")
		}
		if release(); s.Skips(ours) {
			t.Error("it skipped a round after its release")
		}
	})
}
