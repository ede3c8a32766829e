package guard_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// snapshot returns a function that takes the machine back to this instant, with
// its witness and the boot id in its memory.
func (r *replica) snapshot() (revert func()) {
	data, host, witness, bootID := r.data.Clone(), r.host.Clone(), r.witness.Clone(), r.status().BootId
	return func() {
		r.process.Stop()
		r.data.Replace(data)
		r.host.Replace(host)
		r.witness.Replace(witness)
		r.bootID = bootID
		r.restart()
		if s := r.status(); s.BootId != bootID || !s.Proven {
			r.c.Fatalf("the revert is plain to see: %v", s)
		}
	}
}

func (r *replica) startedOver(bootID uint64) bool {
	s := r.status()
	return s.BootId != bootID && s.LostData && !s.Proven
}

func TestARevertedFollowerIsToldByItsPrimaryBeforeItCounts(t *testing.T) {
	c, primary, f, _ := serving(t)
	revert, bootID := f.snapshot(), f.status().BootId
	primary.mustWrite("second")
	c.world.Run(time.Second)
	revert()
	f.sendLater(f.mendRequest(c.record))
	c.within(10*time.Millisecond, "noticed", func() bool { return f.startedOver(bootID) })
	f.mend()
	c.within(time.Second, "proven again", func() bool { return f.healthy() && f.has("second") })
}

func TestARevertOutlivesThePrimaryInTheOtherFollowers(t *testing.T) {
	c, primary, f, other := serving(t)
	revert, bootID := f.snapshot(), f.status().BootId
	primary.mustWrite("second")
	c.world.Run(time.Second)
	primary.process.Stop()
	revert()
	c.must(f.fence(2))
	c.must(other.fence(2))
	c.must(f.send(&api.StatusRequest{Target: f.identity, Heard: other.status().Heard}))
	if !f.startedOver(bootID) {
		t.Fatal(f.status(), other.status())
	}
}

func TestAnAgentShowsARevertAndAViewerCannot(t *testing.T) {
	for name, evidence := range map[string]func(*api.Status) *api.StatusRequest{
		"version": func(s *api.Status) *api.StatusRequest {
			return &api.StatusRequest{Target: s.Identity, BootId: s.BootId, Version: s.Version}
		},
		"token": func(s *api.Status) *api.StatusRequest {
			return &api.StatusRequest{Target: s.Identity, Heard: []*api.Mark{{Replica: s.Identity.Replica, BootId: s.BootId, Token: s.Token}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, f, _ := serving(t)
			revert := f.snapshot()
			c.must(f.fence(2))
			later := f.status()
			revert()
			c.must(f.callAs(transport.Peer{Role: transport.RoleViewer}, evidence(later), new(api.Status)))
			if f.startedOver(later.BootId) {
				t.Fatal("a viewer ended a run")
			}
			c.must(f.send(evidence(later)))
			if !f.startedOver(later.BootId) {
				t.Fatal(f.status())
			}
		})
	}
}

func TestAPrimaryThatForgotAnAnswerCountsNoAcknowledgementOfIt(t *testing.T) {
	c, primary, f, _ := serving(t)
	var latest *api.FetchRequest
	c.lose = func(p transport.Packet) bool {
		if request, ok := p.Request.(*api.FetchRequest); ok && request.From.Id == f.member.Id {
			latest = request.CloneVT()
		}
		return false
	}
	c.world.Run(time.Second)
	c.isolate(primary)
	primary.write("written again at the same position")
	// This is the fetch of a follower that took another entry there before the revert.
	latest.Position, latest.Stamp.Nonce = primary.status().Position, latest.Stamp.Nonce+1
	c.lose = nil
	bootID := primary.status().BootId
	c.must(primary.callAs(transport.Peer{Role: transport.RoleHost}, latest, new(api.Batch)))
	if s := primary.status(); !primary.startedOver(bootID) || s.Leading || !s.NeedsReseed || primary.has("written again at the same position") {
		t.Fatal(s)
	}
}

func TestLateAndRepeatedMessagesShowNoRevert(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	c.net.Route = func(transport.Packet) []time.Duration {
		return []time.Duration{200 * time.Microsecond, time.Duration(c.world.Rand().Int64N(int64(3 * time.Second)))}
	}
	lost := func() bool { return primary.status().LostData || f1.status().LostData || f2.status().LostData }
	primary.load(5 * time.Millisecond)
	c.never(5*time.Second, "a false alarm", lost)
	// The old primary's tail is cut, so its position falls.
	c.must(f1.fence(2))
	c.must(f2.fence(2))
	c.world.Run(time.Second)
	c.changeTerm(2, f1, f2)
	primary.mend()
	c.never(5*time.Second, "a false alarm", lost)
}
