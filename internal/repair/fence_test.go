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
	scene     scene
	directory store.Directory
	loss      string
	asked     int
	// fences has, for each of a1's, whether it kept the database.
	fences []bool
	// refuses reports whether a replica has begun a new run by the time of a request.
	refuses func(replica string, request transport.Message) bool
}

func (*obedientFleet) Doubts(uint64) store.Doubts { return store.Doubts{} }

func (*obedientFleet) Epoch() uint64                                    { return 0 }
func (*obedientFleet) Health() *api.StoreHealth                         { return &api.StoreHealth{Up: true} }
func (f *obedientFleet) Reserve(store.Claim) (store.Reservation, error) { return grantedLock{}, nil }

func (f *obedientFleet) Call(to transport.Endpoint, request, answer transport.Message, _ time.Duration) error {
	if f.refuses != nil && f.refuses(to.Name, request) {
		return api.Refuse(api.Code_CODE_WRONG_BOOT, "the token is for another boot")
	}
	replica, status := f.scene.Answers[to.Name], answer.(*api.Status)
	if fence, is := request.(*api.FenceRequest); is {
		if replica.Token = fence.GetChange().GetToken(); to.Name == "a1" {
			f.fences = append(f.fences, fence.GetKeep())
		}
	}
	status.Position, status.Token, status.Unshared = replica.GetPosition(), replica.GetToken(), new(api.Unshared)
	status.Proven, status.Declared = true, replica.GetDeclared()
	if question, _ := request.(*api.StatusRequest); question.GetUnshared() {
		if f.asked++; f.asked > 1 {
			status.Unshared.Loss = f.loss
		}
	}
	return nil
}

func (f *obedientFleet) changeTerm(t *testing.T, plan *repair.Plan) (record *api.Record, err error) {
	t.Helper()
	turns := sched.NewReal()
	defer turns.Stop()
	tools := &repair.Tools{Sched: turns, Net: f, Directory: f.directory, Global: f, Timing: f.scene.Timing}
	if stopped := turns.Enter(func() { record, err = tools.ChangeTerm(new(api.Repair), plan, repair.Attempt{}, f.scene.Answers) }); stopped != nil {
		t.Fatal(stopped)
	}
	return record, err
}

type grantedLock struct{}

func (grantedLock) Holder() string           { return "x" }
func (grantedLock) Held() bool               { return true }
func (grantedLock) Release()                 {}
func (grantedLock) Term() uint64             { return 2 }
func (grantedLock) Reopened() bool           { return false }
func (grantedLock) Confirm() error           { return nil }
func (grantedLock) Commit(*api.Record) error { return nil }

func (noSpecs) Learn(*api.Record) {}

func TestAPrimaryIsFencedOnceUnlessItObjectsAfterItsSuccessorHasCaughtUp(t *testing.T) {
	expectMoves(t, func(*obedientFleet) {},
		move{"", "b1", "<nil>", []bool{false}},
		move{"it has a cache", "", "a1 stays the primary, since it has a cache", nil})
}

func TestAPrimaryOfVersion03IsNotFencedForAMoveThatWasPlannedWithoutItsAnswer(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	plan, old := s.Switchover("b1"), s.Answers["a1"]
	old.Level, old.Build, old.Unshared = 0, "0.3", new(api.Unshared)
	fleet := &obedientFleet{scene: s, directory: noSpecs{}}
	if record, err := fleet.changeTerm(t, plan); !strings.Contains(fmt.Sprint(err), "a1 runs 0.3") || len(fleet.fences) > 0 {
		t.Errorf("%q leads after the fences %v: %v", record.GetPrimary(), fleet.fences, err)
	}
}

func TestAFailoverCountsTheOldPrimaryOnceAFollowerDropsOut(t *testing.T) {
	for step, refuses := range map[string]func(transport.Message) bool{
		"fence": func(transport.Message) bool { return true },
		"sync":  func(request transport.Message) bool { _, fence := request.(*api.FenceRequest); return !fence },
	} {
		s := serving("a1 b1 c1", "a1 b1 c1")
		behind := s.Answers["c1"].GetPosition().CloneVT()
		behind.Index--
		s.Answers["c1"].Position = behind
		fleet := &obedientFleet{scene: s, directory: noSpecs{}}
		fleet.refuses = func(replica string, request transport.Message) bool { return replica == "c1" && refuses(request) }
		if record, err := fleet.changeTerm(t, s.Failover()); err != nil || record.GetPrimary() != "b1" {
			t.Errorf("c1 began a new run before the %s, and %q leads: %v", step, record.GetPrimary(), err)
		}
	}
}

// declared is a directory whose shard has a declaration with this revision.
type declared struct {
	noSpecs
	revision uint64
}

func (d declared) Spec(string) *api.Spec {
	return &api.Spec{Declaration: &api.Declaration{Revision: d.revision}}
}

func TestAPrimaryIsNotMovedOnAConsentThatAnApplyMayHaveEnded(t *testing.T) {
	has := func(report *api.Declared) func(*obedientFleet) {
		return func(f *obedientFleet) { f.directory, f.scene.Answers["a1"].Declared = declared{revision: 2}, report }
	}
	moved := move{"", "b1", "<nil>", []bool{false}}
	expectMoves(t, has(&api.Declared{Revision: 1, ReliedOn: true}), move{"", "", "has yet to take", nil})
	expectMoves(t, has(&api.Declared{Revision: 2, ReliedOn: true}), moved)
	expectMoves(t, has(&api.Declared{Revision: 1}), moved)
}

// move is how a switchover from a1 to b1 must go if a1 comes to have this loss.
type move struct {
	loss, primary, says string
	fences              []bool
}

func expectMoves(t *testing.T, arrange func(*obedientFleet), moves ...move) {
	t.Helper()
	for _, c := range moves {
		s := serving("a1 b1 c1", "a1 b1 c1")
		for _, a := range s.Answers {
			a.Unshared = new(api.Unshared)
		}
		fleet := &obedientFleet{scene: s, loss: c.loss, directory: noSpecs{}}
		arrange(fleet)
		record, err := fleet.changeTerm(t, s.Switchover("b1"))
		if record.GetPrimary() != c.primary || !strings.Contains(fmt.Sprint(err), c.says) || !slices.Equal(fleet.fences, c.fences) {
			t.Errorf("with the loss %q, %q leads after the fences %v: %v", c.loss, record.GetPrimary(), fleet.fences, err)
		}
	}
}
