package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// restoringFleet is a scene's replicas, each with data prepared up to an index, and their store.
type restoringFleet struct {
	store.Global
	grantedLock
	scene    scene
	prepared map[string]uint64
	order    *api.RestoreRequest
	// compares names the replica that can compare its roles with the restored ones.
	compares string
	// atFence changes a replica as it is fenced, if it is set.
	atFence func(*api.Status)
	// epoch is the global store's, which lists the scene's members and an observer, d1.
	epoch uint64
	// unlisted names the cells whose stores are silent.
	unlisted []string
	// fails has the requests that are refused, each as "replica method".
	fails []string
	// installed names the replicas that have taken the data.
	fenced, installed []string
	committed         *api.Record
	// ahead says how far some replicas' clocks are ahead, and madeAt is the time that the restore was given.
	ahead  map[string]time.Duration
	madeAt time.Time
}

func (f *restoringFleet) Reserve(store.Claim) (store.Reservation, error) { return f, nil }
func (f *restoringFleet) Confirm() error                                 { return nil }
func (f *restoringFleet) Commit(r *api.Record) error                     { f.committed = r; return nil }
func (f *restoringFleet) Holder() string                                 { return "x" }

func (*restoringFleet) Doubts(uint64) store.Doubts { return store.Doubts{} }

func (f *restoringFleet) Epoch() uint64 { return f.epoch }

func (*restoringFleet) Health() *api.StoreHealth { return &api.StoreHealth{Up: true} }

func (f *restoringFleet) Vouched(*api.Record, uint64) bool { return false }

func (f *restoringFleet) Registered(string) ([]*api.Registration, error) {
	return []*api.Registration{{Member: member("d1"), Observer: true}}, nil
}

func (f *restoringFleet) Call(to transport.Endpoint, request, answer transport.Message, _ time.Duration) error {
	replica := f.scene.Answers[to.Name]
	if replica == nil || slices.Contains(f.fails, to.Name+" "+transport.Method(request)) {
		return transport.ErrDown
	}
	switch request := request.(type) {
	case *api.RestoreStepRequest:
		if index := f.prepared[to.Name]; index != 0 {
			answer.(*api.Preparation).Prepared = &api.Prepared{Point: f.order.GetPoint(), Index: index, LastRestore: f.order.GetLastRestore()}
		}
		answer.(*api.Preparation).LoginsCompared = to.Name == f.compares
		answer.(*api.Preparation).NowUnixMicros = time.Now().Add(f.ahead[to.Name]).UnixMicro()
		return nil
	case *api.FenceRequest:
		replica.Token, f.fenced = request.GetChange().GetToken(), append(f.fenced, to.Name)
		if f.atFence != nil {
			f.atFence(replica)
		}
	case *api.InstallRequest:
		f.madeAt = time.UnixMicro(request.GetAtUnixMicros())
		replica.Position, f.installed = &api.Position{Term: 2, Index: request.GetPrepared().GetIndex()}, append(f.installed, to.Name)
	}
	proto.Merge(answer.(*api.Status), replica)
	return nil
}

// replaceMembers leaves only two replacements, which have prepared the data.
func replaceMembers(f *restoringFleet) {
	clear(f.scene.Answers)
	for _, id := range []string{"a2", "b2"} {
		f.scene.Answers[id], f.prepared[id] = &api.Status{LostData: true, Backups: &api.Backups{Prepared: true}}, 3
		f.scene.Registered = append(f.scene.Registered, &api.Registration{Member: member(id), Replaces: id[:1] + "1"})
	}
}

// toLatest asks for the end of the archive, for a shard whose members have lost their data.
func toLatest(f *restoringFleet) {
	f.order.Point = nil
	for id := range f.scene.Answers {
		f.scene.Answers[id] = &api.Status{LostData: true, Backups: new(api.Backups)}
	}
}

// withLog is a replica whose log ends at an index.
func withLog(index uint64) *api.Status {
	return &api.Status{Position: &api.Position{Term: 1, Index: index}, Backups: new(api.Backups)}
}

func TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(*restoringFleet)
		// outcome lists the replicas that are fenced and those that install, and says whether one of the latter leads.
		outcome, says string
	}{
		"all are ready":         {func(*restoringFleet) {}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"the primary is silent": {func(f *restoringFleet) { delete(f.scene.Answers, "a1") }, "[b1 c1] [b1 c1] leads", "<nil>"},
		"one has other data":    {func(f *restoringFleet) { f.prepared["c1"]++ }, "[a1 b1 c1] [a1 b1] leads", "<nil>"},
		"the primary has none":  {func(f *restoringFleet) { delete(f.prepared, "a1") }, "[a1 b1 c1] [b1 c1] leads", "<nil>"},
		"too few are ready":     {func(f *restoringFleet) { f.prepared = map[string]uint64{"a1": 3} }, "[] []", "Nothing was changed"},
		"one is of 0.3":         {func(f *restoringFleet) { f.scene.Answers["c1"].Backups = nil }, "[] []", "knows no restores"},
		"another command has prepared less since": {
			func(f *restoringFleet) { toLatest(f); f.order.Data = &api.Prepared{Index: 4} }, "[] []", "Nothing was changed",
		},
		"the roles were compared for the operator, and can't be now": {
			func(f *restoringFleet) { f.order.LoginsCompared = true }, "[] []", "a revoked login might work again",
		},
		"the roles are compared again": {
			func(f *restoringFleet) { f.order.LoginsCompared, f.compares = true, "c1" }, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>",
		},
		"too few take the fence": {
			func(f *restoringFleet) { f.fails = []string{"a1 FenceRequest", "b1 FenceRequest"} }, "[c1] []", "completed the fence",
		},
		"too few take the data": {
			func(f *restoringFleet) { f.fails = []string{"a1 InstallRequest", "b1 InstallRequest"} }, "[a1 b1 c1] [c1]", "completed the restore",
		},
		"the store was reopened": {func(f *restoringFleet) { f.epoch = 1 }, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"a forgotten cohort may be silent": {func(f *restoringFleet) {
			f.epoch = 1
			delete(f.scene.Answers, "a1")
		}, "[] []", "reopened"},
		"the members are silent":   {replaceMembers, "[] []", "too few"},
		"the members are given up": {func(f *restoringFleet) { replaceMembers(f); f.order.Lost = true }, "[a2 b2] [a2 b2] leads", "<nil>"},
		"a member has two replacements": {func(f *restoringFleet) {
			replaceMembers(f)
			f.order.Lost, f.scene.Answers["a3"], f.prepared["a3"] = true, f.scene.Answers["a2"].CloneVT(), 3
			f.scene.Registered = append(f.scene.Registered, &api.Registration{Member: member("a3"), Replaces: "a1"})
		}, "[a2 b2] [a2 b2] leads", "<nil>"},
		"only an observer knows of the last restore": {
			func(f *restoringFleet) { replaceMembers(f); f.order.Lost, f.order.LastRestore = true, 1 }, "[a2 b2] [a2 b2] leads", "<nil>",
		},
		"another restore came first": {func(f *restoringFleet) {
			for _, a := range f.scene.Answers {
				a.Backups.Restored = &api.Restored{Term: 1}
			}
		}, "[] []", "restored meanwhile"},
		"all have lost their data": {func(f *restoringFleet) {
			for _, a := range f.scene.Answers {
				a.Proven, a.LostData, a.Leading, a.Serving, a.Position = false, true, false, false, nil
			}
		}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"a follower has more than the archive": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Answers["b1"] = withLog(4)
		}, "[] []", "b1 has more than the archive"},
		"an observer has more than the archive": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Answers["d1"] = withLog(4)
		}, "[] []", "d1 has more than the archive"},
		"the archive has all that a follower has": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Answers["b1"] = withLog(3)
		}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"a longer log has no sound files": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Answers["b1"] = withLog(4)
			f.scene.Answers["b1"].Damage = "a file is gone"
		}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"a longer log was given up by an earlier restore": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Answers["d1"], f.scene.Answers["b1"], f.order.LastRestore = withLog(9), withLog(3), 1
			f.scene.Answers["b1"].Backups.Restored = &api.Restored{Term: 1}
		}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"the logs pass the archive before the fence": {func(f *restoringFleet) {
			toLatest(f)
			f.atFence = func(a *api.Status) { a.Position = withLog(4).GetPosition() }
		}, "[a1 b1 c1] []", "has more than the archive"},
		"a silent member may have more than the archive": {func(f *restoringFleet) {
			toLatest(f)
			delete(f.scene.Answers, "c1")
		}, "[] []", "add --lost"},
		"a silent observer may have more than the archive": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Registered, _ = f.Registered("")
		}, "[] []", "d1 does not answer"},
		"a silent observer is given up for the archive": {func(f *restoringFleet) {
			toLatest(f)
			f.scene.Registered, _ = f.Registered("")
			f.order.Lost, f.order.Shown = true, &api.Waiver{Term: 1, Replicas: []string{"d1"}}
		}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"a silent cell may have an observer": {func(f *restoringFleet) { toLatest(f); f.unlisted = []string{"d"} }, "[] []", "cell d does not answer"},
		"a silent cell is given up": {func(f *restoringFleet) {
			toLatest(f)
			f.unlisted, f.order.Lost, f.order.Shown = []string{"d"}, true, &api.Waiver{Term: 1, Replicas: []string{"d"}}
		}, "[a1 b1 c1] [a1 b1 c1] leads", "<nil>"},
		"a silent member is given up for the archive": {func(f *restoringFleet) {
			toLatest(f)
			delete(f.scene.Answers, "c1")
			f.order.Lost = true
		}, "[a1 b1] [a1 b1] leads", "<nil>"},
		"only its followers reach a primary that may pass the archive": {func(f *restoringFleet) {
			f.order.Point = nil
			delete(f.scene.Answers, "a1")
		}, "[] []", "in touch with the primary"},
		"a primary that is given up is heard": {func(f *restoringFleet) {
			f.order.Lost = true
			delete(f.scene.Answers, "a1")
		}, "[] []", "in touch with the primary"},
		"members fall silent after the operator has looked": {func(f *restoringFleet) {
			replaceMembers(f)
			f.order.Lost, f.order.Shown = true, &api.Waiver{Term: 1, Replicas: []string{"c1"}}
		}, "[] []", "too few"},
		"a lost member has been back since the operator looked": {func(f *restoringFleet) {
			replaceMembers(f)
			f.order.Lost, f.order.Shown = true, &api.Waiver{Replicas: []string{"a1", "b1", "c1"}}
			f.scene.Record.Synced = []*api.Boot{{Replica: "a1"}}
		}, "[] []", "a new term"},
	} {
		f, err := runRestore(t, c.arrange)
		outcome := fmt.Sprint(slices.Sorted(slices.Values(f.fenced)), slices.Sorted(slices.Values(f.installed)))
		lacks := func(b *api.Boot) bool { return !slices.Contains(f.installed, b.GetReplica()) }
		if slices.Contains(f.installed, f.committed.GetPrimary()) && !slices.ContainsFunc(f.committed.GetSynced(), lacks) {
			outcome += " leads"
		} else if f.committed != nil {
			outcome += fmt.Sprint(" and the record ", f.committed)
		}
		if outcome != c.outcome || !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("when %s: got %s, with %v", name, outcome, err)
		}
	}
}

func runRestore(t *testing.T, arrange func(*restoringFleet)) (f *restoringFleet, err error) {
	f = &restoringFleet{scene: serving("a1 b1 c1", "a1 b1 c1"), prepared: map[string]uint64{"a1": 3, "b1": 3, "c1": 3}}
	for _, a := range f.scene.Answers {
		a.Backups = new(api.Backups)
	}
	f.order = &api.RestoreRequest{Point: &api.RestorePoint{UnixMicros: 1}}
	arrange(f)
	turns := sched.NewReal()
	defer turns.Stop()
	tools := &repair.Tools{Sched: turns, Net: f, Directory: noSpecs{}, Global: f, Timing: f.scene.Timing}
	if stopped := turns.Enter(func() {
		err = tools.Restore(new(api.Repair), *f.scene.Planner, repair.Attempt{}, f.order, f.unlisted...)
	}); stopped != nil {
		t.Fatal(stopped)
	}
	return f, err
}

func TestARestoreIsTimedByThePrimarysClock(t *testing.T) {
	began := time.Now()
	f, err := runRestore(t, func(f *restoringFleet) { f.ahead = map[string]time.Duration{"a1": time.Hour} })
	if err != nil || f.madeAt.Sub(began).Round(time.Hour) != time.Hour {
		t.Errorf("a restore at %v was timed as %v, with %v", began, f.madeAt, err)
	}
}
