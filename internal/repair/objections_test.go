package repair_test

import (
	"cmp"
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
type unsharedFleet struct {
	store.Global
	says *api.Unshared
}

func (unsharedFleet) Epoch() uint64 { return 0 }

func (unsharedFleet) Reserve(store.Claim) (store.Reservation, error) {
	return nil, errors.New("it asked for the lock")
}

func (f unsharedFleet) Call(_ transport.Endpoint, question, answer transport.Message, _ time.Duration) error {
	// Only the primary has any setting but the first.
	if settings := f.says.GetSettings(); len(settings) > 0 && question.(*api.StatusRequest).GetTarget().GetReplica() != "a1" {
		f.says = &api.Unshared{Settings: settings[:1]}
	}
	answer.(*api.Status).Unshared = cmp.Or(f.says, &api.Unshared{Loss: "it has a cache"})
	return nil
}

type noSpecs struct{ store.Directory }

func (noSpecs) Spec(string) *api.Spec { return nil }

// expectChange carries a plan out as far as its lock.
func (s scene) expectChange(t *testing.T, plan *repair.Plan, want string) {
	t.Helper()
	s.expectChangeWhen(t, nil, plan, want)
}

func (s scene) expectChangeWhen(t *testing.T, says *api.Unshared, plan *repair.Plan, want string) {
	t.Helper()
	turns := sched.NewReal()
	defer turns.Stop()
	tools := &repair.Tools{Sched: turns, Net: unsharedFleet{says: says}, Directory: noSpecs{}, Global: unsharedFleet{}, Timing: s.Timing}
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

func TestAnOldPrimaryIsMovedOnlyToAFollowerThatHasItsSettings(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Answers["a1"].Unshared = new(api.Unshared)
	s.expectChangeWhen(t, &api.Unshared{Settings: []string{"work_mem=1"}}, s.remedy("primary-drained"), "it asked for the lock")
	s.expectChangeWhen(t, &api.Unshared{Settings: []string{"work_mem=1", "archive_command=2"}}, s.remedy("primary-drained"),
		"ALTER SYSTEM has set archive_command there")
}

func TestAFollowersReplacementDoesNotWaitForThePrimarys(t *testing.T) {
	s := serving("a1 a2 b1 c1", "a1 b1 c1 a3 a4")
	s.Registered = []*api.Registration{{Member: member("a3"), Replaces: "a1", Requested: true}, {Member: member("a4"), Replaces: "a2"}}
	s.expect(t, "the first swap", s.remedy("swap-ready"), "a1 of a1 b1 c1 a4")
}
