package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// obedientFleet is a scene's replicas and their store. Its primary, a1, has something to lose from the second time that it is asked.
type obedientFleet struct {
	store.Global
	scene scene
	loss  string
	asked int
	// fences has, for each of a1's, whether it kept the database.
	fences []bool
}

func (*obedientFleet) Epoch() uint64                                    { return 0 }
func (f *obedientFleet) Reserve(store.Claim) (store.Reservation, error) { return grantedLock{}, nil }

func (f *obedientFleet) Call(to transport.Endpoint, request, answer transport.Message, _ time.Duration) error {
	replica, status := f.scene.Answers[to.Name], answer.(*api.Status)
	if fence, is := request.(*api.FenceRequest); is {
		if replica.Token = fence.GetChange().GetToken(); to.Name == "a1" {
			f.fences = append(f.fences, fence.GetKeep())
		}
	}
	status.Position, status.Token, status.Unshared = replica.GetPosition(), replica.GetToken(), new(api.Unshared)
	status.Proven = true
	if question, _ := request.(*api.StatusRequest); question.GetUnshared() {
		if f.asked++; f.asked > 1 {
			status.Unshared.Loss = f.loss
		}
	}
	return nil
}

type grantedLock struct{}

func (grantedLock) Holder() string           { return "x" }
func (grantedLock) Held() bool               { return true }
func (grantedLock) Release()                 {}
func (grantedLock) Term() uint64             { return 2 }
func (grantedLock) Reopened() bool           { return false }
func (grantedLock) Commit(*api.Record) error { return nil }

func (noSpecs) Learn(*api.Record) {}

func TestAPrimaryIsFencedOnceUnlessItObjectsAfterItsSuccessorHasCaughtUp(t *testing.T) {
	for _, c := range []struct {
		loss, primary, says string
		fences              []bool
	}{
		{"", "b1", "<nil>", []bool{false}},
		{"it has a cache", "", "a1 stays the primary, since it has a cache", nil},
	} {
		s, turns := serving("a1 b1 c1", "a1 b1 c1"), sched.NewReal()
		for _, a := range s.Answers {
			a.Unshared = new(api.Unshared)
		}
		fleet := &obedientFleet{scene: s, loss: c.loss}
		tools := &repair.Tools{Sched: turns, Net: fleet, Directory: noSpecs{}, Global: fleet, Timing: s.Timing}
		var record *api.Record
		var err error
		if stopped := turns.Enter(func() {
			record, err = tools.ChangeTerm(new(api.Repair), s.Switchover("b1"), repair.Attempt{}, s.Answers)
		}); stopped != nil {
			t.Fatal(stopped)
		}
		turns.Stop()
		if record.GetPrimary() != c.primary || !strings.Contains(fmt.Sprint(err), c.says) || !slices.Equal(fleet.fences, c.fences) {
			t.Errorf("with the loss %q, %q leads after the fences %v: %v", c.loss, record.GetPrimary(), fleet.fences, err)
		}
	}
}
