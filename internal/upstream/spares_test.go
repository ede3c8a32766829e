package upstream

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
)

// handshakes counts them, and the spares that have yet to be used or closed.
type handshakes struct {
	made, held atomic.Int64
	refuses    atomic.Bool
}

func (h *handshakes) Secure(_ *api.Member, conn net.Conn) (net.Conn, error) {
	h.made.Add(1)
	return conn, nil
}

func (h *handshakes) Keep(net.Conn, func()) (func(), error) {
	if h.refuses.Load() {
		return nil, errors.New("it keeps none")
	}
	h.held.Add(1)
	return func() { h.held.Add(-1) }, nil
}

// keepSpares has the fleet's gateway keep so many at most, until the test ends.
func (f *fleet) keepSpares(most int) *handshakes {
	h := new(handshakes)
	f.options.Handshaker, f.options.Spares = h, most
	ctx, stop := context.WithCancel(f.t.Context())
	go f.KeepSpares(ctx)
	f.t.Cleanup(func() {
		stop()
		if synctest.Wait(); h.held.Load() != 0 {
			f.t.Errorf("%d spares outlast the gateway", h.held.Load())
		}
	})
	return h
}

func (f *fleet) expectSpares(after time.Duration, want int) {
	f.t.Helper()
	time.Sleep(after)
	if synctest.Wait(); f.Spares() != want {
		f.t.Fatalf("there are %d spares, and not %d", f.Spares(), want)
	}
}

func TestAFailoverNeedsNoHandshake(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		h := f.keepSpares(100)
		first, second := f.Expect(""), f.Expect("")
		f.expectSpares(2*restockEvery, 6)
		f.promote("b")
		before := h.made.Load()
		if failed := f.crowd(2, "")(); failed != 0 || h.made.Load() != before {
			t.Errorf("%d sessions failed, and %d made a handshake", failed, h.made.Load()-before)
		}
		first()
		second()
		f.expectSpares(2*restockEvery, 6)
		f.expectSpares(sparesLinger, 0)
	})
}

func TestSparesAreReplacedOnlyOnceAFailoversLoginsAreOver(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.keepSpares(100)
		f.Expect("")
		f.expectSpares(2*restockEvery, 3)
		f.promote("b")
		f.at.Load().Record.CommittedUnixMs = time.Now().UnixMilli()
		if failed := f.crowd(1, "")(); failed != 0 {
			t.Fatal("the session failed")
		}
		f.expectSpares(loginsFirst-restockEvery, 2)
		f.expectSpares(3*restockEvery, 3)
	})
}

func TestSparesAreBounded(t *testing.T) {
	for most, want := range map[int]int{2: 2, 7: 6, 100: 3 * mostSpares} {
		simulate(t, func(_ *testing.T, f *fleet) {
			f.keepSpares(most)
			for range 50 {
				f.Expect("")
			}
			f.expectSpares(time.Minute, want)
		})
	}
}

func TestAReplicaThatKeepsNoSpareIsSeldomAsked(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		h := f.keepSpares(100)
		h.refuses.Store(true)
		f.Expect("")
		if f.expectSpares(10*time.Minute, 0); h.made.Load() > 3*20 {
			t.Errorf("three replicas were asked %d times in ten minutes", h.made.Load())
		}
		h.refuses.Store(false)
		f.expectSpares(2*longestRestockPause, 3)
	})
}

func TestOneSilentSpareCostsOneAttempt(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.keepSpares(100)
		f.set("a", paused)
		for range mostSpares {
			f.Expect("")
		}
		f.expectSpares(2*restockEvery, 3*mostSpares)
		f.set("a", live)
		began := time.Now()
		if _, err := f.connect(Route{}, ""); err != nil || time.Since(began) >= 2*AttemptTimeout {
			t.Errorf("after %v of simulated time: %v", time.Since(began), err)
		}
	})
}
