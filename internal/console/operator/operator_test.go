package operator_test

import (
	"errors"
	"strings"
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

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func isTooOld(err error) bool { return errors.As(err, new(*version.TooOld)) }

// answered repeats a call for as long as it finds no agent, since on a crowded machine a greeting may come too late.
func answered(call func() error) error {
	for deadline := time.Now().Add(time.Minute); ; {
		if err := call(); !errors.Is(err, transport.ErrSilent) || time.Now().After(deadline) {
			return err
		}
	}
}

func TestAnAgentThatIsTooOldGivesReportsButIsSentNoChange(t *testing.T) {
	fleet, err := storetest.New(t.TempDir(), 1, "old")
	must(t, err)
	t.Cleanup(func() { _ = fleet.Close() })
	turns, mux := sched.NewReal(), new(transport.Mux)
	defer turns.Stop()
	var moved atomic.Bool
	transport.Handle(mux, func(transport.Peer, *api.HelloRequest) (*api.Hello, error) {
		return &api.Hello{Ready: true, GlobalStoreUp: true, CellStoreUp: true}, nil // as 0.2 answers
	}, transport.RoleOperator)
	transport.Handle(mux, func(transport.Peer, *api.OverviewRequest) (*api.Overview, error) {
		return &api.Overview{Builds: []*api.BuildLine{{Build: "0.2", Agents: 1}}}, nil
	}, transport.RoleOperator)
	transport.Handle(mux, func(transport.Peer, *api.SwitchoverRequest) (*api.Repair, error) {
		moved.Store(true)
		return new(api.Repair), nil
	}, transport.RoleOperator)
	agent := fleet.Config.Agents()[0]
	creds, err := pki.Load(fleet.Config.Certs, fleet.Config.Fleet, agent.GetName())
	must(t, err)
	server, err := mtls.Listen(agent.GetAddr(), creds)
	must(t, err)
	defer server.Close()
	server.Add(agent.GetName(), turns, mux)
	client, err := operator.Dial(fleet.Config)
	must(t, err)
	defer client.Close()

	if err := answered(func() error { return client.CheckLevels(t.Context()) }); !isTooOld(err) {
		t.Errorf("the check gave %v", err)
	}
	switchover := func() error { _, err := client.Switchover(t.Context(), "s0001", "", 0); return err }
	if err := answered(switchover); !isTooOld(err) || moved.Load() {
		t.Errorf("the switchover gave %v, and was sent: %t", err, moved.Load())
	}
}

func TestAFleetIsTooOldIfAnyPartThatAnswersIs(t *testing.T) {
	for name, c := range map[string]struct {
		line    *api.BuildLine
		refused bool
	}{
		"an agent":              {&api.BuildLine{Build: "0.2", Agents: 1}, true},
		"a replica":             {&api.BuildLine{Build: "0.1", Replicas: 1}, true},
		"a host":                {&api.BuildLine{Build: "0.3", Hosts: 1}, true},
		"the last release":      {&api.BuildLine{Build: "0.4", Agents: 1, Replicas: 1}, false},
		"parts that are silent": {&api.BuildLine{Build: "unknown", Agents: 1, Replicas: 1}, false},
	} {
		if err := operator.TooOld(&api.Overview{Builds: []*api.BuildLine{{Build: version.Release, Agents: 2}, c.line}}); isTooOld(err) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACommandForACellThatIsNoLongerListedSaysSo(t *testing.T) {
	fleet, err := storetest.New(t.TempDir(), 1, "old")
	must(t, err)
	t.Cleanup(func() { _ = fleet.Close() })
	client, err := operator.Dial(fleet.Config)
	must(t, err)
	defer client.Close()
	if _, err := client.Move(t.Context(), "lost", "s0001", "s0001-lost1", ""); err == nil || !strings.Contains(err.Error(), "an agent of cell lost") {
		t.Errorf("it gave %v", err)
	}
}
