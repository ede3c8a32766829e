package guard_test

import (
	"testing"
	"time"

	"cellmend/internal/transport"
)

func TestAMendConfirmsWhileItsTokenIsSynced(t *testing.T) {
	c, _, f, _ := serving(t)
	f.set("fetch", "no")
	c.delay = func(transport.Packet) time.Duration { return 10 * time.Millisecond }
	f.data.SyncTime = 20 * time.Millisecond
	start := c.world.Elapsed()
	f.mend()
	// The request and its answer take 20 ms, and the sync and the confirmation 20 each.
	if took := c.world.Elapsed() - start; !f.healthy() || took > 50*time.Millisecond {
		t.Errorf("after %v: %v", took, f.status())
	}
}

func TestAConfirmationIsNotActedOnBeforeTheTokenIsDurable(t *testing.T) {
	c, _, f, _ := serving(t)
	f.set("fetch", "no")
	f.data.SyncTime = 500 * time.Millisecond
	f.sendLater(f.mendRequest(c.record))
	c.never(time.Second, "it was changed early", func() bool {
		s := f.status() // which shows a token only once it is durable
		return s.Token.Seq == 0 && (s.Streaming || s.Settings.Fetch)
	})
	c.within(0, "following", f.healthy)
}

// The cohort says yes at once, and has another primary by the time that the sync ends.
func TestAConfirmationThatGrewOldBesideASlowSyncIsMadeAgain(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c", "a")
	next, other, f := c.replicas[1], c.replicas[2], c.replicas[3]
	c.changeTerm(1, c.replicas...)
	c.world.Run(time.Second)
	f.set("source", "none")
	f.data.SyncTime = 3 * time.Second
	f.sendLater(f.mendRequest(c.record))
	c.world.Run(100 * time.Millisecond)
	c.lose = func(p transport.Packet) bool {
		return p.Caller.Role == transport.RoleHost && (p.Caller.Cell == "a") != (p.Server.Name[0] == 'a')
	}
	c.changeTerm(2, next, other)
	c.never(8*time.Second, "it was pointed at the old primary", func() bool { return f.status().Settings.Source != "" })
}

func TestAProvenFollowerAsksOnlyThePrimary(t *testing.T) {
	c, _, f, other := serving(t)
	c.world.Run(time.Second)
	f.set("fetch", "no")
	c.lose = func(p transport.Packet) bool {
		if p.Caller.Name == f.member.Host && p.Server.Name == other.member.Id {
			t.Errorf("it sent the other follower %v", p.Request)
		}
		return false
	}
	if f.mend(); !f.healthy() {
		t.Error(f.status())
	}
}
