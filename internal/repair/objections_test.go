package repair_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// unsharedFleet answers for replicas that would each lose something, and for a store that gives no lock.
type unsharedFleet struct{ store.Global }

func (unsharedFleet) Doubts(uint64) store.Doubts { return store.Doubts{} }

func (unsharedFleet) Epoch() uint64 { return 0 }

func (unsharedFleet) Reserve(store.Claim) (store.Reservation, error) {
	return nil, errors.New("it asked for the lock")
}

func (unsharedFleet) Call(_ transport.Endpoint, _, answer transport.Message, _ time.Duration) error {
	answer.(*api.Status).Unshared = &api.Unshared{Loss: "it has a cache"}
	return nil
}

type noSpecs struct{ store.Directory }

func (noSpecs) Spec(string) *api.Spec { return nil }

// expectChange carries a plan out as far as its lock.
func (s scene) expectChange(t *testing.T, plan *repair.Plan, want string) {
	t.Helper()
	turns := sched.NewReal()
	defer turns.Stop()
	tools := &repair.Tools{Sched: turns, Net: unsharedFleet{}, Directory: noSpecs{}, Global: unsharedFleet{}, Timing: s.Timing}
	var err error
	stopped := turns.Enter(func() { _, err = tools.ChangeTerm(new(api.Repair), plan, repair.Attempt{}, s.Answers) })
	if got := fmt.Sprint(errors.Join(stopped, err)); !strings.Contains(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestADrainIsCheckedThoughNoFollowerStreams(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Answers["a1"].Unshared, s.Answers["a1"].Serving = new(api.Unshared), false
	s.Answers["b1"].Streaming, s.Answers["c1"].Streaming = false, false
	drain := s.remedy("primary-drained")
	if drain.Elective {
		t.Fatal("the move is elective")
	}
	s.expectChange(t, drain, "it has a cache")
	s.expectChange(t, s.Failover(), "it asked for the lock")
}

func TestAFollowersReplacementDoesNotWaitForThePrimarys(t *testing.T) {
	s := serving("a1 a2 b1 c1", "a1 b1 c1 a3 a4")
	s.Registered = []*api.Registration{{Member: member("a3"), Replaces: "a1", Requested: true}, {Member: member("a4"), Replaces: "a2"}}
	s.expect(t, "the first swap", s.remedy("swap-ready"), "a1 of a1 b1 c1 a4")
}
