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
		expect(t, r, tryEvery+tryTimeout, "one=up") // one failure is not enough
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
