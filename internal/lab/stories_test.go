package lab_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
)

func stopFetch() lab.Fault { return lab.Fault{Action: lab.Set, Setting: "fetch", Value: "no"} }

func processStories(t *testing.T, programs string) {
	f := up(t, lab.Options{Topology: tiny(), Programs: programs})
	f.story("with every agent stopped a fault stays and healthy shards serve", agentsStopped)
	f.story("with the global store down a follower is repaired", globalStoreDown)
	f.story("a follower comes back from each kind of damage", damagedFollowers)
	f.story("a power cut needs nothing of a replica, and ends one that is just starting", powerCutSparesNobody)
	f.story("a host that loses power stays off, and loses no acknowledged write", hostLosesPower)
	f.story("the lab restarts a host and nothing else", onlyHostsRestart)
	f.story("a replica that is kept down stays down", keptDown)
	f.story("what two faults freeze stays frozen until both have ended", frozenTwice)
	f.story("a repeated repair is refused after a switchover", repeatedRepair)
	f.story("a term change that is held at its fence promotes no one until it is let go", heldTermChange)
	f.story("a store that is restored from a backup loses no term", restoredStore)
	f.story("a replacement is listed, and the replica that it retires is not", replacedReplica)
	f.story("a fault that can't be injected is an error", refusedFaults)
}

func packedStories(t *testing.T, programs string) {
	topology := tiny()
	topology.Packed = true
	f := up(t, lab.Options{Topology: topology, Programs: programs})
	if replicas := f.all("replica"); !slices.ContainsFunc(replicas, func(p lab.Process) bool {
		return slices.ContainsFunc(replicas, func(other lab.Process) bool { return other.Name != p.Name && other.PID == p.PID })
	}) {
		t.Fatalf("no two of %+v share a process", replicas)
	}
	f.story("a follower comes back from each kind of damage", damagedFollowers)
	f.story("a replica that is kept down stays down", keptDown)
	f.story("a frozen primary is deposed, and follows when thawed", frozenPrimary)
	f.story("a full disk deposes a primary", fullDisk)
}

func frozenTwice(f *fleet) {
	first, second := f.inject(lab.Fault{Action: lab.Freeze}, "a-gateway"), f.inject(lab.Fault{Action: lab.Freeze}, "gateway")
	if second(); !f.one("a-gateway").Frozen || f.one("b-gateway").Frozen {
		f.Errorf("with the first still standing: %+v", f.all("gateway"))
	}
	if first(); f.one("a-gateway").Frozen {
		f.Error("it is frozen after both have ended")
	}

	end := f.inject(lab.Fault{Action: lab.Freeze}, "gateway")
	for range 100 {
		var ending sync.WaitGroup
		earlier := end
		ending.Go(func() { earlier() })
		end = f.inject(lab.Fault{Action: lab.Freeze}, "gateway")
		if ending.Wait(); !f.one("a-gateway").Frozen {
			f.Fatal("a freeze that ended thawed what another was just freezing")
		}
	}
	end()
}

func agentsStopped(f *fleet) {
	broken, dead := f.one("s0001/follower"), f.one("s0002/follower")
	restart := f.inject(lab.Fault{Action: lab.Kill}, "agent")
	f.inject(stopFetch(), broken.Name)
	f.inject(lab.Fault{Action: lab.Kill}, dead.Name)
	for began := time.Now(); time.Since(began) < time.Second; {
		for _, shard := range f.lab.Shards() {
			f.write(shard.Name)
		}
		status, err := f.probe.Status(f.Context(), broken)
		if f.must(err); status.GetSettings().GetFetch() || f.one(dead.Name).PID != 0 {
			f.Fatal("a fault was repaired with no agent running")
		}
	}
	restart()
	f.awaitWhole("s0001")
	f.awaitWhole("s0002")
}

func globalStoreDown(f *fleet) {
	defer f.inject(lab.Fault{Action: lab.Freeze}, "global-store")()
	f.inject(stopFetch(), "s0003/follower")
	f.awaitWhole("s0003")
}

func damagedFollowers(f *fleet) {
	follower := f.one("s0001/follower")
	f.inject(lab.Fault{Action: lab.DiskImage}, follower.Name)
	var keys []string
	for _, action := range []lab.Action{lab.Kill, lab.PowerLoss, lab.DiskTear, lab.DiskCorrupt, lab.DiskRollback, lab.DiskEmpty} {
		keys = append(keys, f.write("s0001"))
		before, err := f.probe.Status(f.Context(), follower)
		f.must(err)
		f.inject(lab.Fault{Action: action}, follower.Name)
		f.awaitStatus(follower, "restarts after "+string(action), func(s *api.Status) bool { return s.GetBootId() != before.GetBootId() })
		f.awaitWhole("s0001", keys...)
	}
}

func hostLosesPower(f *fleet) {
	keys := map[string]string{}
	for _, shard := range f.lab.Shards() {
		keys[shard.Name] = f.write(shard.Name)
	}
	powerOn := f.inject(lab.Fault{Action: lab.PowerLoss}, "b-host1")
	for shard := range keys {
		f.write(shard)
	}
	for _, p := range f.all("b-host1/all") {
		if p.PID != 0 {
			f.Errorf("%s runs on a machine with no power", p.Name)
		}
	}
	powerOn()
	for shard, key := range keys {
		f.awaitWhole(shard, key)
	}
}

func onlyHostsRestart(f *fleet) {
	host, replica := f.one("c-host1"), f.one("c-host1/replica")
	defer f.inject(lab.Fault{Action: lab.KeepDown}, "b-gateway", "c-gateway")()
	f.inject(lab.Fault{Action: lab.Kill}, host.Name, "a-gateway")
	f.eventually("the host is restarted", func() error {
		if now := f.one(host.Name); now.PID == 0 || now.PID == host.PID || now.Addr != host.Addr {
			return fmt.Errorf("it is %+v", now)
		}
		return nil
	})
	if f.one("a-gateway").PID != 0 || f.one(replica.Name).PID != replica.PID {
		f.Fatal("the gateway was restarted, or a replica went with its host")
	}
	f.inject(lab.Fault{Action: lab.Start}, "a-gateway", "c-gateway")
	if f.one("a-gateway").PID == 0 || f.one("b-gateway").PID != 0 || f.one("c-gateway").PID == 0 {
		f.Fatalf("after a start of a's and c's, the gateways are %+v", f.all("gateway"))
	}
}

func keptDown(f *fleet) {
	primary := f.one("s0002/primary")
	f.inject(lab.Fault{Action: lab.KeepDown}, primary.Name)
	f.awaitNewPrimary(primary)
	key := f.write("s0002")
	if _, err := f.probe.Status(f.Context(), primary); err == nil {
		f.Fatal("it answers")
	}
	f.inject(lab.Fault{Action: lab.Start}, primary.Name)
	f.awaitWhole("s0002", key)
}

func frozenPrimary(f *fleet) {
	primary, key := f.one("s0003/primary"), f.write("s0003")
	thaw := f.inject(lab.Fault{Action: lab.Freeze}, primary.Name)
	if !f.one(primary.Name).Frozen {
		f.Error("it is not listed as frozen")
	}
	f.awaitNewPrimary(primary)
	thaw()
	f.awaitWhole("s0003", key)
}

func fullDisk(f *fleet) {
	primary := f.one("s0001/primary")
	free := f.inject(lab.Fault{Action: lab.DiskFull}, primary.Name)
	key := f.write("s0001")
	f.awaitNewPrimary(primary)
	free()
	f.awaitWhole("s0001", key)
}

func repeatedRepair(f *fleet) {
	follower := f.one("s0003/follower")
	deliver := f.inject(lab.Fault{Action: lab.Repeat, Method: "MendRequest", Peers: []string{follower.Name}, Count: 1}, follower.Cell+"/agent")
	f.inject(stopFetch(), follower.Name)
	f.awaitWhole("s0003")
	f.switchOver("s0003")
	f.awaitWhole("s0003")
	if again := deliver().Deliveries; len(again) != 1 || again[0].Refusal != api.Code_CODE_STALE_TOKEN.String() {
		f.Fatalf("the repeat came to %+v", again)
	}
}

func (f *fleet) switchOver(shard string) {
	f.Helper()
	f.eventually("the switchover is done", func() error {
		if output, err := f.lab.Command(f.Context(), "switchover", shard).CombinedOutput(); err != nil {
			return errors.New(string(output))
		}
		return nil
	})
}

func heldTermChange(f *fleet) {
	primary, key := f.one("s0001/primary"), f.write("s0001")
	hold, err := f.lab.Inject(f.Context(), lab.Fault{Action: lab.Hold, Method: "FenceRequest", Targets: []string{"agent"}, Peers: []string{"s0001"}})
	f.must(err)
	f.inject(lab.Fault{Action: lab.Kill}, primary.Name)
	f.eventually("a fence is caught", func() error {
		caught, err := f.lab.Caught(f.Context(), hold.ID)
		if err == nil && caught == 0 {
			err = errors.New("none is")
		}
		return err
	})
	if now := f.one("s0001/primary"); now.Name != primary.Name {
		f.Fatalf("%s was promoted with no fence", now.Name)
	}
	_, err = f.lab.Undo(f.Context(), hold.ID)
	f.must(err)
	f.awaitWhole("s0001", key)
}

func restoredStore(f *fleet) {
	f.inject(lab.Fault{Action: lab.StoreBackup}, "global-store")
	f.switchOver("s0002")
	key := f.write("s0002")
	before, err := f.probe.Record(f.Context(), "s0002")
	f.must(err)
	f.inject(lab.Fault{Action: lab.StoreRestore}, "global-store")
	f.switchOver("s0002")
	f.awaitWhole("s0002", key)
	after, err := f.probe.Record(f.Context(), "s0002")
	if f.must(err); after.GetTerm() <= before.GetTerm() {
		f.Fatalf("the term went from %d to %d", before.GetTerm(), after.GetTerm())
	}
}

func replacedReplica(f *fleet) {
	old := f.one("a/follower")
	if output, err := f.lab.Command(f.Context(), "replace", old.Name).CombinedOutput(); err != nil {
		f.Fatalf("%v: %s", err, output)
	}
	f.eventually("the swap is done", func() error {
		replicas := f.all(old.Shard)
		if len(replicas) != 3 || slices.ContainsFunc(replicas, func(p lab.Process) bool { return p.Name == old.Name }) {
			return fmt.Errorf("the shard has %+v", replicas)
		}
		return nil
	})
	f.awaitWhole(old.Shard)
}

func refusedFaults(f *fleet) {
	for want, fault := range map[string]lab.Fault{
		"no process, shard": {Action: lab.Kill, Targets: []string{"s0001-z9"}},
		"selects none":      {Action: lab.DiskStall, Targets: []string{"agent"}},
		"--isolated":        {Action: lab.Partition, Targets: []string{"a"}},
		"no such image":     {Action: lab.DiskRollback, Targets: []string{"s0002"}, Image: "never-taken"},
		"speed":             {Action: lab.Set, Targets: []string{"s0002/follower"}, Setting: "speed", Value: "yes"},
	} {
		if _, err := f.lab.Inject(f.Context(), fault); err == nil || !strings.Contains(err.Error(), want) {
			f.Errorf("%s returned %v, want an error with %q", fault.Action, err, want)
		}
	}
	if _, err := lab.Up(f.Context(), lab.Options{Dir: f.lab.Dir(), Topology: tiny(), Programs: f.lab.Programs()}); err == nil || !strings.Contains(err.Error(), "already running") {
		f.Errorf("a second lab in the same directory returned %v", err)
	}
}

func isolatedStories(t *testing.T, programs string) {
	f := up(t, lab.Options{Topology: tiny(), Programs: programs, Isolated: true})
	f.story("the lab can't be reached from outside", func(f *fleet) {
		if _, err := f.probe.Status(f.Context(), f.one("replica")); err == nil {
			f.Fatal("a replica answered")
		}
	})
	f.story("a cell that is cut off loses its primary", func(f *fleet) {
		primary := f.one("c/primary")
		defer f.inject(lab.Fault{Action: lab.Partition}, "c")()
		f.awaitNewPrimary(primary)
	})
	f.story("a primary that can't be heard is deposed, and its neighbours are not", func(f *fleet) {
		f.inject(lab.Fault{Action: lab.Heal}, "fleet")
		primaries := f.all("a/primary", "b/primary")
		defer f.inject(lab.Fault{Action: lab.Partition, OneWay: true}, primaries[0].Name)()
		f.awaitNewPrimary(primaries[0])
		for _, p := range primaries[1:] {
			if now := f.one(p.Shard + "/primary"); now.Name != p.Name {
				f.Errorf("%s took over from %s", now.Name, p.Name)
			}
		}
	})
}
