package upstream

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
)

func TestAnOutageCostsNoMoreDialsWithMoreSessions(t *testing.T) {
	const outage, sessions = 5 * time.Second, 1000
	for name, fault := range map[string]conduct{"refuses": {word: notYet}, "is cut off": {unreachable: true}, "is paused": paused} {
		simulate(t, func(t *testing.T, f *fleet) {
			f.set("a", fault)
			wait := f.crowd(sessions, "")
			if time.Sleep(outage); f.dials.Load() >= sessions {
				t.Errorf("a primary that %s was dialled %d times", name, f.dials.Load())
			}
			began := time.Now()
			if f.promote("b"); wait() > 0 || time.Since(began) > 0 {
				t.Errorf("after a primary that %s, the next one did not get all the sessions at once", name)
			}
		})
	}
}

func TestAllGetInSoonAfterAPrimaryStopsRefusing(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.set("a", conduct{word: notYet})
		wait := f.crowd(1000, "")
		time.Sleep(10 * time.Second)
		f.set("a", live)
		if began := time.Now(); wait() > 0 || time.Since(began) > longestPause {
			t.Errorf("some failed, or it took %v", time.Since(began))
		}
	})
}

func TestSessionsGoInOrderAndAFewAtATime(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.set("a", conduct{word: welcome, delay: DoubtAfter / 2})
		var connecting sync.WaitGroup
		began, turns := time.Now(), make([]time.Duration, 20*fewestTurns)
		for i := range turns {
			connecting.Go(func() {
				_, _, err := Connect(t.Context(), f.Finder, Request[string]{Open: func(m *api.Member, conn net.Conn) (string, error) {
					turns[i] = time.Since(began)
					return readWord(m, conn)
				}})
				if err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if connecting.Wait(); !slices.IsSorted(turns) || turns[fewestTurns-1] != 0 || turns[fewestTurns] == 0 {
			t.Errorf("the turns came at %v", turns)
		}
		if f.accused.Load() > 0 {
			t.Error("a primary that was only busy was called silent")
		}
	})
}

func TestASilentPrimaryIsAccusedAndNoFollowerIs(t *testing.T) {
	for replica, route := range map[string]Route{"a": {}, "b": follower} {
		simulate(t, func(t *testing.T, f *fleet) {
			f.set(replica, paused)
			f.set("c", paused)
			if _, err := f.connect(route, ""); err == nil || (f.accused.Load() > 0) == route.Follower {
				t.Errorf("%+v ended with %v, after %d accusations", route, err, f.accused.Load())
			}
		})
	}
}

func TestLoginsThatAreStuckHoldUpNoOthers(t *testing.T) {
	for login, longest := range map[string]time.Duration{"another": 0, "stuck": longestTurn} {
		simulate(t, func(t *testing.T, f *fleet) {
			f.set("a", paused)
			defer f.crowd(fewestTurns, "stuck")()
			synctest.Wait()
			f.set("a", live)
			began := time.Now()
			if _, err := f.connect(Route{}, login); err != nil || time.Since(began) > longest {
				t.Errorf("%s ended with %v after %v", login, err, time.Since(began))
			}
		})
	}
}

func TestOnlyWhenAllAreFullIsTheClientToldSo(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.set("b", conduct{word: full})
		if place, err := f.connect(follower, ""); err != nil || place.Member.GetId() != "c" {
			t.Errorf("with room at c, the session went to %v (%v)", place.Member, err)
		}
		f.set("c", paused)
		if _, err := f.connect(follower, ""); isFull(err) || !strings.Contains(err.Error(), "b: it is full") {
			t.Errorf("with c silent, it ended with %v", err)
		}
		f.set("c", conduct{word: full})
		began := time.Now()
		if _, err := f.connect(follower, ""); !errors.Is(err, FullError("it is full")) || time.Since(began) > 0 {
			t.Errorf("with both full, it ended with %v after %v", err, time.Since(began))
		}
	})
}
