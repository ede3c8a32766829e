package operator_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store/storetest"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

// dialAgent returns a client of a fleet's only agent, which serves one kind of request.
func dialAgent[R any, Request interface {
	*R
	transport.Message
}, Answer transport.Message](t *testing.T, serve func(transport.Peer, Request) (Answer, error)) *operator.Client {
	fleet, err := storetest.New(t.TempDir(), 1, "a")
	must(t, err)
	t.Cleanup(func() { _ = fleet.Close() })
	turns, mux := sched.NewReal(), new(transport.Mux)
	transport.Handle(mux, func(transport.Peer, *api.HelloRequest) (*api.Hello, error) {
		return &api.Hello{Ready: true, GlobalStoreUp: true, CellStoreUp: true, Build: version.Release, Level: version.Level}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, serve, transport.RoleOperator)
	agent := fleet.Config.Agents()[0]
	creds, err := pki.Load(fleet.Config.Certs, fleet.Config.Fleet, agent.GetName())
	must(t, err)
	server, err := mtls.Listen(agent.GetAddr(), creds)
	must(t, err)
	server.Add(agent.GetName(), turns, mux)
	client, err := operator.Dial(fleet.Config)
	must(t, err)
	t.Cleanup(func() { client.Close(); server.Close(); turns.Stop() })
	return client
}

func TestACommandThatStillRunsGivesAnOvertakenHoldAgain(t *testing.T) {
	overtaken := true
	client := dialAgent(t, func(transport.Peer, *api.HoldRequest) (*api.HoldOutcome, error) {
		if overtaken {
			overtaken = false
			return nil, api.Refuse(api.Code_CODE_BUSY, "overtaken")
		}
		return new(api.HoldOutcome), nil
	})
	must(t, answered(func() error { _, err := client.Hold(t.Context(), &api.HoldRequest{Scope: "a"}); return err }))
}

func TestFollowGivesEachEntryOnceThoughAClockStepsBack(t *testing.T) {
	now := time.Now()
	var steps atomic.Bool
	entries := []*api.Repair{{Id: "older", StartedUnixNs: now.Add(-30 * time.Second).UnixNano()}, {Id: "newer", StartedUnixNs: now.UnixNano()}}
	client := dialAgent(t, func(_ transport.Peer, filter *api.HistoryRequest) (*api.History, error) {
		if steps.Swap(false) {
			now = now.Add(-time.Minute)
			entries = slices.Insert(entries, 0, &api.Repair{Id: "stepped", StartedUnixNs: now.UnixNano()})
		}
		early := func(entry *api.Repair) bool { return entry.Ended() <= filter.GetAfterUnixNs() }
		return &api.History{Repairs: slices.DeleteFunc(slices.Clone(entries), early), SlowestClockUnixNs: now.UnixNano()}, nil
	})
	var given []string
	must(t, answered(func() error {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		pages := 0
		return client.Follow(ctx, new(api.HistoryRequest), func(page *api.History) error {
			for _, entry := range page.GetRepairs() {
				given = append(given, entry.GetId())
			}
			if pages++; pages == 1 {
				steps.Store(true)
			} else if pages == 4 {
				stop()
			}
			return nil
		}, func(error) {})
	}))
	if !slices.Equal(given, []string{"older", "newer", "stepped"}) {
		t.Errorf("got %v", given)
	}
}
