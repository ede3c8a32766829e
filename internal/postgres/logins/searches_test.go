package logins

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyANeedlessSearchOnASwampedMachineRests(t *testing.T) {
	const quick, slow = 3 * time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		standby, pooled  bool
		use              Use
		start, gap, rest time.Duration
	}{
		"at a standby":                 {true, false, Search, slow, quick, standbyRest},
		"at its pool's primary":        {false, true, Search, slow, quick, primaryRest},
		"a login for each statement":   {false, false, Search, slow, quick, 0},
		"a machine with room":          {true, false, Search, quick, quick, 0},
		"brief sessions that work":     {true, true, Work, slow, quick, 0},
		"a client that can't get in":   {true, true, Unused, slow, quick, 0},
		"a health check once a second": {true, true, Search, slow, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var s Searches
			caller := Caller{OfStandby: test.standby}
			if test.pooled {
				for range smallestPool {
					_, end := s.Begin(caller)
					defer end(Work)
				}
				time.Sleep(time.Minute)
			}
			s.NoteStart(test.start)
			s.NoteStart(test.start)
			for n := range loopAfter + 2 {
				rest, end := s.Begin(caller)
				if n < loopAfter && rest > 0 || n >= loopAfter && rest != test.rest {
					t.Errorf("%s: login %d rests for %v", name, n, rest)
				}
				other, endOther := s.Begin(caller)
				if endOther(Work); other > 0 {
					t.Errorf("%s: a login beside the search rests for %v", name, other)
				}
				end(test.use)
				time.Sleep(test.gap)
			}
		})
	}
}

func TestACallerThatKeepsGivingUpIsLetInInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Searches
		caller, began := Caller{OfStandby: true}, time.Now()
		for range loopAfter {
			_, end := s.Begin(caller)
			s.NoteStart(time.Second)
			end(Search)
		}
		rest, end := s.Begin(caller)
		for ; rest > 0 && time.Since(began) < time.Hour; rest, end = s.Begin(caller) {
			time.Sleep(time.Second)
			end(Unused)
		}
		if end(Work); time.Since(began) < swampedFor/2 || time.Since(began) > 2*swampedFor {
			t.Errorf("it was kept out for %v", time.Since(began))
		}
	})
}

func TestACallerThatHasSearchedInALoopRestsAtItsNextDoubt(t *testing.T) {
	for later, want := range map[time.Duration]time.Duration{rememberedFor / 2: standbyRest, 2 * rememberedFor: 0} {
		synctest.Test(t, func(t *testing.T) {
			var s Searches
			caller := Caller{OfStandby: true}
			for range loopAfter {
				_, end := s.Begin(caller)
				end(Search)
			}
			time.Sleep(later)
			s.NoteStart(time.Second)
			s.NoteStart(time.Second)
			rest, end := s.Begin(caller)
			if end(Unused); rest != want {
				t.Errorf("after %v it rests for %v", later, rest)
			}
		})
	}
}

func TestSearchesRemembersABoundedNumberOfCallers(t *testing.T) {
	var s Searches
	for n := range 2 * maxCallers {
		_, end := s.Begin(Caller{User: strconv.Itoa(n)})
		end(Search)
	}
	if len(s.loops) > maxCallers {
		t.Errorf("it remembers %d", len(s.loops))
	}
}
