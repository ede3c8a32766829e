package guard_test

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func TestChangesThatAreRefusedChangeNothing(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.seq = 4
	f.mend()
	mend := func(edit func(*api.Change)) transport.Message {
		change := f.change(1, 9)
		edit(change)
		return &api.MendRequest{Change: change}
	}
	for _, test := range []struct {
		name    string
		request transport.Message
		want    api.Code
	}{
		{"a lower seq", mend(func(c *api.Change) { c.Token.Seq = 4 }), api.Code_CODE_STALE_TOKEN},
		{"seq 0 after a cell repair", mend(func(c *api.Change) { c.Token.Seq = 0 }), api.Code_CODE_STALE_TOKEN},
		{"the same token from another holder", mend(func(c *api.Change) { c.Token.Seq, c.Token.Holder = 5, "other" }), api.Code_CODE_STALE_TOKEN},
		{"another boot", mend(func(c *api.Change) { c.BootId++ }), api.Code_CODE_WRONG_BOOT},
		{"another replica", mend(func(c *api.Change) { c.Target = primary.identity }), api.Code_CODE_WRONG_IDENTITY},
		{"a cell token that raises the term", mend(func(c *api.Change) { c.Token.Term = 2 }), api.Code_CODE_FORBIDDEN_CHANGE},
		{"an announcement with no record", mend(func(c *api.Change) { c.Token.Term, c.Token.Seq = 2, 0 }), api.Code_CODE_FORBIDDEN_CHANGE},
		{"a fence from the cell tier", &api.FenceRequest{Change: f.change(1, 9)}, api.Code_CODE_FORBIDDEN_CHANGE},
		{"no change at all", &api.FenceRequest{}, api.Code_CODE_WRONG_IDENTITY},
	} {
		before := f.status()
		err := f.send(test.request)
		if after := f.status(); !api.Refused(err, test.want) || after.Version != before.Version {
			t.Errorf("%s: got %v, want %v; status went from %v to %v", test.name, err, test.want, before, after)
		}
		if last := f.traces[len(f.traces)-1]; last.GetRefusal().GetCode() != test.want {
			t.Errorf("%s: the trail ends with %v", test.name, last)
		}
	}
}

func TestOnlyTheRightPeersMayAsk(t *testing.T) {
	c, primary, f, _ := serving(t)
	as := func(role transport.Role, cell string) transport.Peer {
		return transport.Peer{Name: "x", Role: role, Cell: cell}
	}
	c.refused(f.callAs(as(transport.RoleAgent, "a"), f.mendRequest(c.record), new(api.Status)), api.Code_CODE_DENIED)
	c.refused(f.callAs(as(transport.RoleOperator, "b"), f.mendRequest(c.record), new(api.Status)), api.Code_CODE_DENIED)
	c.refused(f.callAs(as(transport.RoleClient, ""), &api.StatusRequest{Target: f.identity}, new(api.Status)), api.Code_CODE_DENIED)
	c.refused(primary.callAs(as(transport.RoleViewer, ""), &api.CopyRequest{Target: primary.identity}, new(api.Piece)), api.Code_CODE_DENIED)
	location := new(api.Location)
	c.must(f.callAs(as(transport.RoleClient, ""), &api.LocateRequest{Target: f.identity}, location))
	if !location.Record.EqualVT(c.record) {
		t.Errorf("located %v", location.Record)
	}
	c.must(f.callAs(as(transport.RoleAgent, "a"), &api.FenceRequest{Change: f.change(2, 0)}, new(api.Status)))
}

func TestPromiseOutlivesTheDataAndThePower(t *testing.T) {
	c, _, f, _ := serving(t)
	c.must(f.fence(7))
	f.process.Stop()
	f.data.Replace(disk.NewMemory())
	f.reboot()
	c.refused(f.fence(6), api.Code_CODE_STALE_TOKEN)

	c.world.Do(c.agent, func() {
		fs := f.host.Mount(c.agent)
		c.must(promise.WriteHosts(fs, "/promise", &api.Promise{Identity: f.identity, Token: &api.Token{Term: 7, Seq: 3, Holder: "h"}, BootId: 2}))
		promise, err := promise.Read(fs, "/promise")
		if err != nil || promise.Token.Seq != 3 || promise.BootId != f.status().BootId || promise.Record.GetTerm() != 1 {
			t.Errorf("read %v, %v", promise, err)
		}
	})
	f.restart()
	c.refused(f.fence(7), api.Code_CODE_STALE_TOKEN)
}

func TestAnotherReplicasDiskIsRefused(t *testing.T) {
	_, _, f1, f2 := serving(t)
	f1.data.Replace(f2.data)
	if err := f1.open(); err == nil || !strings.Contains(err.Error(), "another replica's") {
		t.Fatalf("got %v", err)
	}
}

func TestCommittedTermRefusesItsLateFenceAndCopy(t *testing.T) {
	c, primary, f, _ := serving(t)
	late := primary.change(1, 0)
	late.Record = nil
	c.refused(primary.send(&api.FenceRequest{Change: late}), api.Code_CODE_FORBIDDEN_CHANGE)
	c.refused(primary.send(&api.SyncRequest{Change: late, Source: f.member}), api.Code_CODE_FORBIDDEN_CHANGE)
	primary.mustWrite("still leading")
}

func TestCellTierLeavesTheRunningPrimaryItsRole(t *testing.T) {
	c, primary, f, _ := serving(t)
	primary.set("read-only", "yes")
	primary.mend()
	request := primary.mendRequest(c.record)
	request.ReseedFrom = f.member
	c.refused(primary.send(request), api.Code_CODE_FORBIDDEN_CHANGE)
	if s := primary.status(); !s.Serving || s.Settings.ReadOnly || s.Position.Term != 1 {
		t.Fatal(s)
	}
}

func TestCellTierFinishesAnAnnouncement(t *testing.T) {
	c, old, next, f := serving(t)
	c.commit(2, next, f)
	next.mend()
	f.mend()
	old.mend()
	next.mustWrite("second")
	c.within(time.Second, "all follow", func() bool { return old.has("second") && f.has("second") })
}

func TestRepairInAnOpenTermLeavesTheLogAlone(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.must(f.fence(2))
	f.set("apply", "no")
	c.world.Run(2 * time.Second)
	if idle := f.status().OpenIdleMs; idle < 2000 || idle > 2100 {
		t.Errorf("idle for %d ms", idle)
	}
	f.mend()
	if s := f.status(); !s.Settings.Apply || s.Streaming {
		t.Fatal(s)
	}
	request := f.mendRequest(c.record)
	request.ReseedFrom = primary.member
	c.refused(f.send(request), api.Code_CODE_FORBIDDEN_CHANGE)
	c.refused(f.sync(2, primary), api.Code_CODE_STALE_TOKEN)
}

func TestStalledDiskHoldsTheFenceButNotTheStatus(t *testing.T) {
	c, primary, f, _ := serving(t)
	primary.data.Stall(true)
	start := c.world.Elapsed()
	if primary.write("stuck") {
		t.Fatal("acknowledged a write that is not on the primary's disk")
	}
	c.within(3*time.Second, "stalled", func() bool { return primary.status().Disk == api.Disk_DISK_STALLED })
	if took := c.world.Elapsed() - start; took < time.Second || took > 1060*time.Millisecond {
		t.Errorf("the stall showed after %v", took)
	}
	f.mend()
	if !f.healthy() {
		t.Error("could not confirm a primary whose disk is stalled")
	}
	if err := primary.fence(2); err == nil {
		t.Fatal("answered a fence that is not durable")
	}
	s := new(api.Status)
	c.must(primary.callAs(primary.ownAgent(), &api.StatusRequest{Target: primary.identity}, s))
	if s.Leading || s.Token.Term != 1 {
		t.Fatal(s)
	}
	primary.data.Stall(false)
	c.within(time.Second, "recovered", func() bool { s := primary.status(); return s.Disk == api.Disk_DISK_OK && s.Token.Term == 2 })
}

func TestShorterCopyIsRefused(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	f2.set("fetch", "no")
	primary.mustWrite("second")
	before := f1.position()

	f1.reseed(f2)
	c.within(time.Second, "the reseed ends", func() bool { return !f1.status().Reseeding })
	c.must(f1.fence(2))
	c.must(f2.fence(2))
	c.refused(f1.sync(2, f2), api.Code_CODE_SHORTER_COPY)
	if f1.position() != before {
		t.Fatalf("went from %v to %v", before, f1.position())
	}
}

func TestSyncRefusesASourceThatRestarted(t *testing.T) {
	c, primary, _, f := serving(t)
	f.set("fetch", "no")
	primary.mustWrite("second")
	c.must(primary.fence(2))
	request := &api.SyncRequest{Change: f.change(2, 0), Source: primary.member, SourceBootId: primary.status().BootId, Until: primary.status().Position, WaitMs: 1000}
	primary.restart()
	c.refused(f.send(request), api.Code_CODE_UNAVAILABLE)
}

func TestWholeCopyInATermChangeKeepsTheBootID(t *testing.T) {
	c, primary, _, f := serving(t)
	f.set("fetch", "no")
	primary.outrun()
	boot := f.status().BootId
	c.changeTerm(2, f, primary)
	f.mustWrite("second")
	if f.status().BootId != boot || !f.has("key4") || !shard.Synced(c.record, f.member.Id, boot) {
		t.Fatal(f.status())
	}
}

// The first run is killed at each instant of its start in turn, so that one is
// between naming a file and syncing the name.
func TestPromiseOutlivesAKillDuringTheFirstStart(t *testing.T) {
	for after := time.Duration(0); after < time.Millisecond; after += 20 * time.Microsecond {
		c := newCohort(t, 1, "a")
		r := c.replicas[0]
		r.process.Stop()
		r.data.Replace(disk.NewMemory())
		r.host.Replace(disk.NewMemory())
		c.onStart = func(p *sched.Process) { c.world.After(after, p.Stop) }
		r.restart()
		c.onStart = nil
		r.restart()
		c.must(r.fence(5))
		if r.reboot(); r.status().Token.GetTerm() != 5 {
			t.Fatalf("killed after %v: %v", after, r.status())
		}
	}
}

func TestAPromiseFileDeletedUnderARunningReplicaComesBack(t *testing.T) {
	c, _, f, _ := serving(t)
	c.world.Do(f.process, func() { c.must(f.host.Mount(f.process).Remove("/promise/replica.promise")) })
	c.world.Run(10 * time.Second)
	c.world.Do(f.process, func() {
		if promise, err := promise.Read(f.host.Mount(f.process), "/promise"); err != nil || promise.GetToken().GetTerm() != 1 {
			t.Error(promise, err)
		}
	})
}
