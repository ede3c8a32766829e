package gateways

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/transport"
)

func expect(t *testing.T, r *Roster, after time.Duration, want string) {
	t.Helper()
	time.Sleep(after)
	var got []string
	for _, line := range r.Lines() {
		got = append(got, fmt.Sprint(line.GetName(), "=", api.Word(line.GetReach())))
	}
	if strings.Join(got, " ") != want {
		t.Errorf("the gateways are %q, want %q", got, want)
	}
}

func TestAListedGatewayIsDownOnceItStopsAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var frozen, added atomic.Bool
		all := []config.Gateway{{Name: "one"}, {Name: "two"}}
		r := NewRoster(Options{
			List: func() ([]config.Gateway, error) {
				if added.Load() {
					return all, nil
				}
				return all[:1], nil
			},
			Try: func(ctx context.Context, g config.Gateway) error {
				if frozen.Load() && g.Name == "one" {
					<-ctx.Done()
				}
				return ctx.Err()
			},
		}, all[:1])
		expect(t, r, 0, "one=unknown")
		go r.Run(t.Context())
		expect(t, r, time.Second, "one=up")
		frozen.Store(true)
		expect(t, r, tryEvery+tryTimeout, "one=unknown") // one failure is not enough
		expect(t, r, tryEvery+tryTimeout, "one=down")
		added.Store(true)
		expect(t, r, 30*time.Second, "one=down two=up")
		frozen.Store(false)
		expect(t, r, 10*time.Second, "one=up two=up")
	})
}

func TestAnAnnouncedGatewayIsMissedUnlessItSaidFarewell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoster(Options{Fleet: "shop"}, nil)
		for _, beat := range []*api.GatewayBeat{{Name: "killed"}, {Name: "stopped"}, {Name: "stopped", Leaving: true}} {
			beat.Fleet = "shop"
			if _, err := r.hear(transport.Peer{}, beat); err != nil {
				t.Fatal(err)
			}
		}
		for _, beat := range []*api.GatewayBeat{{Fleet: "other", Name: "a"}, {Fleet: "shop"}, {Fleet: "shop", Name: "a", Addr: "\x1b[2J"}} {
			if _, err := r.hear(transport.Peer{}, beat); err == nil {
				t.Errorf("%v was taken", beat)
			}
		}
		expect(t, r, time.Second, "killed=up")
		expect(t, r, silentAfter, "killed=down")
		expect(t, r, forgetAfter, "")
	})
}

func TestTheNewestWordOfAGatewayWinsAmongAgents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tell := func(r *Roster, name string, leaving bool) {
			if _, err := r.hear(transport.Peer{}, &api.GatewayBeat{Name: name, Leaving: leaving}); err != nil {
				t.Fatal(err)
			}
		}
		near, parted := NewRoster(Options{}, nil), NewRoster(Options{}, nil)
		for _, name := range []string{"killed", "sound", "stopped"} {
			tell(near, name, false)
			tell(parted, name, false)
		}
		time.Sleep(10 * time.Millisecond)
		tell(near, "stopped", true)
		expect(t, parted, wordLasts, "killed=unknown sound=unknown stopped=unknown")
		expect(t, parted, silentAfter, "killed=down sound=down stopped=down")
		tell(near, "sound", false)
		near.Learn(parted.News(), time.Second)
		parted.Learn(near.News(), time.Second)
		expect(t, near, 0, "killed=down sound=up")
		expect(t, parted, 0, "killed=down sound=up")

		restarted := NewRoster(Options{}, nil)
		restarted.Learn(parted.News(), time.Second)
		expect(t, restarted, 0, "killed=unknown sound=up")
		time.Sleep(wordLasts)
		tell(restarted, "sound", false)
		expect(t, restarted, time.Second, "killed=down sound=up")
	})
}

func TestAListedGatewayIsUpWhileAnotherAgentReachesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []config.Gateway{{Name: "one"}}
		start := func(err error) *Roster {
			r := NewRoster(Options{
				List: func() ([]config.Gateway, error) { return all, nil },
				Try:  func(context.Context, config.Gateway) error { return err },
			}, all)
			go r.Run(t.Context())
			return r
		}
		near, parted := start(nil), start(transport.ErrSilent)
		expect(t, parted, 10*time.Second, "one=down")
		parted.Learn(near.News(), 0)
		expect(t, parted, 0, "one=up")
		expect(t, parted, wordLasts, "one=down")
	})
}
