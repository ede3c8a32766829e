package guard_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/transport"
)

func TestStaleRepairCannotPointAtTheOldPrimary(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c", "a")
	old, next, f, neighbour := c.replicas[0], c.replicas[1], c.replicas[2], c.replicas[3]
	c.changeTerm(1, c.replicas...)
	stale := c.record
	// The old primary's cell hears nothing of term 2.
	c.lose = func(p transport.Packet) bool {
		return p.Caller.Role == transport.RoleHost && (p.Caller.Cell == "a") != (p.Server.Name[0] == 'a')
	}
	c.changeTerm(2, next, f)
	c.must(neighbour.send(neighbour.mendRequest(stale)))
	if !old.status().Leading || !neighbour.parked() {
		t.Fatal(old.status(), neighbour.status())
	}
	if old.write("lost") || old.reads() {
		t.Fatal("the old primary served a client")
	}
}

func TestParkedReplicaSaysWhenItCouldBeAttached(t *testing.T) {
	c, _, f, _ := serving(t)
	c.isolate(f)
	f.set("ack", "no")
	f.mend()
	if s := f.status(); !f.parked() || !s.Settings.Ack || s.Confirmable {
		t.Fatal(s)
	}
	c.lose = nil
	c.within(2*time.Second, "confirmable", func() bool { return f.status().Confirmable })
	if f.status().Streaming {
		t.Fatal("it attached itself")
	}
	f.mend()
	if s := f.status(); !f.healthy() || s.Unconfirmed != "" {
		t.Fatal(s)
	}
}

func TestLostStreamComesBackByItself(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.isolate(f)
	c.world.Run(5 * time.Second)
	primary.mustWrite("second")
	if s := f.status(); s.Streaming || s.Unconfirmed == "" || s.Settings.Source != primary.member.DbAddr {
		t.Fatal(s)
	}
	c.lose = nil
	c.within(2*time.Second, "caught up", func() bool { return f.has("second") })
}

func TestOnlyTheRecordsPrimaryIsFollowed(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	f1.set("source", f2.member.DbAddr)
	primary.mustWrite("second")
	c.world.Run(time.Second)
	if s := f1.status(); s.Streaming || f1.has("second") || s.Contact != api.Contact_CONTACT_OK {
		t.Fatal(s)
	}
	f1.set("source", primary.member.DbAddr)
	c.within(10*time.Millisecond, "following again", func() bool { return f1.has("second") })
}

func TestFrozenFollowerSlowsNoConfirmation(t *testing.T) {
	c, _, f1, f2 := serving(t)
	f2.process.Pause()
	start := c.world.Elapsed()
	f1.mend()
	if took := c.world.Elapsed() - start; !f1.healthy() || took > 5*time.Millisecond {
		t.Fatalf("after %v: %v", took, f1.status())
	}
}

func TestFollowerToldBeforeItsPrimaryWaitsForThePromotion(t *testing.T) {
	c, old, next, f := serving(t)
	c.commit(2, next, f, old)
	f.sendLater(&api.MendRequest{Change: f.change(2, 0)})
	c.world.Run(100 * time.Millisecond)
	c.must(next.send(&api.MendRequest{Change: next.change(2, 0)}))
	c.within(5*time.Millisecond, "serving", func() bool { return next.status().Serving })
}

func TestAllFollowersReturnFromARebootWithNoTermChange(t *testing.T) {
	_, primary, f1, f2 := serving(t)
	f1.reboot()
	f2.reboot()
	f2.process.Pause()
	f1.mend()
	if !f1.parked() || f1.status().Proven || primary.write("unsafe") {
		t.Fatal("an unproven follower counted while a member was silent")
	}
	f2.process.Resume()
	f1.mend()
	primary.mustWrite("second")
}

func TestTooManyLostDisksConfirmNothing(t *testing.T) {
	_, _, f1, f2 := serving(t)
	for _, f := range []*replica{f1, f2} {
		f.process.Stop()
		f.data.Replace(disk.NewMemory())
		f.restart()
	}
	if f1.mend(); !f1.parked() {
		t.Fatal(f1.status())
	}
}

// Each member says yes at a different time: one before it is fenced, the other
// after it has forgotten the fence.
func TestSecondRoundCatchesAMemberThatWasFencedAfterItsYes(t *testing.T) {
	c, _, early, asker := serving(t)
	early.reboot()
	asker.reboot()
	c.lose = func(p transport.Packet) bool {
		if p.Back && p.Method == "ConfirmRequest" && p.Server.Name == early.member.Id {
			c.lose = nil
			c.world.After(0, func() { early.process.Stop() })
		}
		return false
	}
	if asker.mend(); !asker.parked() {
		t.Fatalf("followed on one round of unproven answers: %v", asker.status())
	}
}

func TestHigherTokenCancelsAConfirmation(t *testing.T) {
	c, primary, f, _ := serving(t)
	f.set("source", "none")
	primary.process.Pause()
	f.sendLater(f.mendRequest(c.record))
	c.world.Run(100 * time.Millisecond)
	c.must(f.fence(2))
	primary.process.Resume()
	c.world.Run(time.Second)
	if s := f.status(); s.Streaming || s.Settings.Source != "" {
		t.Fatal(s)
	}
}

func TestContactTellsHowThePrimaryFailed(t *testing.T) {
	for _, test := range []struct {
		name     string
		fail     func(*replica)
		want     api.Contact
		from, to time.Duration
	}{
		{"killed", func(r *replica) { r.process.Stop() }, api.Contact_CONTACT_DOWN, 0, time.Millisecond},
		{"frozen", func(r *replica) { r.process.Pause() }, api.Contact_CONTACT_SILENT, time.Second, 1460 * time.Millisecond},
		{"fenced", func(r *replica) { r.c.must(r.fence(2)) }, api.Contact_CONTACT_NOT_LEADING, 0, time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, primary, streaming, stopped := serving(t)
			stopped.set("fetch", "no")
			c.world.Run(1100 * time.Millisecond)
			test.fail(primary)
			either := func() bool { return streaming.status().Contact == test.want || stopped.status().Contact == test.want }
			if test.from > 0 && c.world.RunUntil(test.from, either) {
				t.Fatal("too soon")
			}
			c.within(test.to-test.from, "both say so", func() bool {
				return streaming.status().Contact == test.want && stopped.status().Contact == test.want
			})
		})
	}
}

func TestPausesAccuseNoOne(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	accused := func() bool {
		return f1.status().Contact == api.Contact_CONTACT_SILENT || primary.status().CutOff || primary.status().Disk != api.Disk_DISK_OK
	}
	pause := func(d time.Duration, replicas ...*replica) {
		for _, r := range replicas {
			r.process.Pause()
		}
		seen := c.world.RunUntil(d, accused)
		for _, r := range replicas {
			r.process.Resume()
		}
		if seen || c.world.RunUntil(1130*time.Millisecond, accused) {
			t.Fatalf("a pause of %v: %v, %v", d, f1.status(), primary.status())
		}
	}
	for range 10 {
		pause(990*time.Millisecond, primary)
		pause(10*time.Second, primary, f1, f2)
		pause(10*time.Second, f1)
	}
}

func TestPrimaryIsCutOffOnlyIfFollowersCannotReachIt(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	f1.set("fetch", "no")
	f2.set("source", "none")
	if c.world.RunUntil(10*time.Second, func() bool { return primary.status().CutOff }) {
		t.Fatal("followers that were switched off made it cut off")
	}
	c.isolate(primary)
	c.within(1460*time.Millisecond, "cut off", func() bool { return primary.status().CutOff })
	c.lose = nil
	c.within(1200*time.Millisecond, "reached again", func() bool { return !primary.status().CutOff })
}

func TestFollowerLearnsOfANewerRecordFromItsOldPrimary(t *testing.T) {
	c, old, next, left := serving(t)
	c.changeTerm(2, next, old)
	c.within(time.Second, "adopted", func() bool { return left.status().Record.Term == 2 })
	c.world.Run(time.Second)
	if s := left.status(); s.Streaming || s.Token.Term != 1 || s.Contact != api.Contact_CONTACT_OK {
		t.Fatal(s)
	}
}

func TestMemberThatMissedARecordHearsOfItFromTheNewPrimary(t *testing.T) {
	c, old, next, left := serving(t)
	c.must(left.fence(2))
	c.commit(2, next, old)
	old.process.Stop()
	next.mend()
	c.within(4*time.Second, "adopted", func() bool { return left.status().Record.Term == 2 })
}

func TestObserverWhosePrimaryIsGoneAsksTheCohort(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c", "d")
	old, next, f, observer := c.replicas[0], c.replicas[1], c.replicas[2], c.replicas[3]
	c.replicas = c.replicas[:3]
	c.changeTerm(1, c.replicas...)
	observer.mend()
	old.process.Stop()
	c.changeTerm(2, next, f)
	c.within(3*time.Second, "adopted", func() bool { return observer.status().Record.Term == 2 })
}

func TestNewReplicaThatRestartsDuringBootstrapHasLostNothing(t *testing.T) {
	c := newCohort(t, 1, "a", "b")
	c.commit(1, c.replicas...)
	for _, r := range c.replicas {
		if r.reboot(); r.status().LostData {
			t.Error(r.status())
		}
	}
}

func TestEngineIsToldOfEachNewRunOfAFollower(t *testing.T) {
	c, primary, f1, _ := serving(t)
	primary.mustWrite("a")
	c.within(time.Second, "it follows", f1.healthy)
	before := primary.greeted
	if primary.mustWrite("b"); primary.greeted != before {
		t.Error("an ordinary fetch was taken for a start")
	}
	f1.restart()
	f1.mend()
	c.within(10*time.Second, "the engine is told", func() bool { return primary.greeted > before })
}
