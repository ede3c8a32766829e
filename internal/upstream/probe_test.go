package upstream

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var follower = Route{Follower: true}

func TestASessionLeavesASilentFollowerWithinTheBound(t *testing.T) {
	for name, fault := range map[string]conduct{"cut off": {unreachable: true}, "paused": paused, "rebooted": {refusal: syscall.ECONNREFUSED}} {
		// The fault may come at any point between two probes, or before the first.
		for after := time.Duration(0); after < 3*time.Second; after += 70 * time.Millisecond {
			simulate(t, func(t *testing.T, f *fleet) {
				first, second := f.watched(follower), f.watched(follower)
				time.Sleep(after)
				f.set("b", fault)
				time.Sleep(bound)
				if len(first)+len(second) != 2 || !errors.Is(<-first, ErrSilent) || !errors.Is(<-second, ErrSilent) {
					t.Errorf("a follower that was %s after %v keeps a session", name, after)
				}
				if place, err := f.connect(follower, ""); err != nil || place.Member.GetId() != "c" {
					t.Errorf("the next session went to %v (%v)", place.Member, err)
				}
			})
		}
	}
}

func TestASessionStaysOnAFollowerThatIsAlive(t *testing.T) {
	for name, state := range map[string]conduct{
		"hangs up":                   {},
		"is slow":                    {delay: bound * 7 / 10},
		"is full":                    {word: full},
		"this gateway can't ask now": {refusal: syscall.EMFILE},
	} {
		simulate(t, func(t *testing.T, f *fleet) {
			ended := f.watched(follower)
			f.set("b", state)
			if time.Sleep(time.Hour); len(ended) > 0 {
				t.Errorf("on a follower that %s, the session ended: %v", name, <-ended)
			}
		})
	}
}

func TestShortSilencesDoNotAddUp(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		ended := f.watched(follower)
		for range 100 {
			f.set("b", conduct{unreachable: true})
			time.Sleep(bound / 2)
			f.set("b", live)
			time.Sleep(bound / 4)
		}
		if len(ended) > 0 {
			t.Errorf("the session ended: %v", <-ended)
		}
	})
}

func TestAFollowerThatComesBackIsWatchedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for range 2 {
			f.set("b", live)
			ended := f.watched(follower)
			if time.Sleep(time.Minute); len(ended) > 0 {
				t.Fatalf("the session ended: %v", <-ended)
			}
			f.set("b", paused)
			if time.Sleep(bound); len(ended) == 0 {
				t.Fatal("the session hangs")
			}
		}
	})
}

func TestAllTheSessionsOfAFollowerShareOneProbe(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		const sessions = 100
		for range sessions {
			f.watched(follower)
		}
		if time.Sleep(bound); f.dials.Load() > sessions+missedProbes {
			t.Errorf("there were %d dials", f.dials.Load())
		}
		f.promote("b")
		time.Sleep(bound)
		before := f.dials.Load()
		time.Sleep(time.Hour)
		if synctest.Wait(); f.dials.Load() != before || len(f.probes)+len(f.queues) > 0 {
			t.Error("something outlasts the sessions")
		}
	})
}

func TestASessionOnASilentPrimaryWaitsForItsSuccessor(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		ended, reader := f.watched(Route{}), f.watched(follower)
		f.set("a", paused)
		if time.Sleep(time.Hour); len(ended) > 0 {
			t.Fatalf("the session ended: %v", <-ended)
		}
		if f.promote("c"); !errors.Is(<-ended, ErrLostRole) {
			t.Error("the session has not heard of the failover")
		}
		if time.Sleep(time.Hour); len(reader) > 0 {
			t.Errorf("the other follower's session ended: %v", <-reader)
		}
	})
}
