package guard_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// thin gives each replica's answers a link of so many bytes a second. Answers
// in one lane queue behind each other.
func (c *cohort) thin(rate int) {
	type wire struct {
		caller string
		server transport.Endpoint
	}
	free := map[wire]time.Duration{}
	c.delay = func(p transport.Packet) time.Duration {
		w, now := wire{p.Caller.Name, p.Server.By(p.Server.Lane.Stream(0))}, c.world.Elapsed()
		if !p.Back {
			return 0
		}
		free[w] = max(free[w], now) + time.Duration(len(p.Answer))*time.Second/time.Duration(rate)
		return free[w] - now
	}
}

const largeValue = 1 << 20

// writeLarge does not wait for the write to commit.
func (r *replica) writeLarge(key string) {
	r.process.Go(func() {
		r.db.Do(command.Request{Op: command.Set, Key: []byte(key), Value: bytes.Repeat([]byte{'x'}, largeValue)})
	})
	r.c.world.Run(time.Millisecond)
}

func (c *cohort) looksBroken() bool {
	for _, r := range c.replicas {
		if s := r.status(); s.CutOff || s.Contact == api.Contact_CONTACT_SILENT || s.Flow == api.Flow_FLOW_STALLED {
			return true
		}
	}
	return false
}

func TestALargeEntryCrossesAThinLinkAndNoOneLooksDead(t *testing.T) {
	for _, rate := range []int{1 << 20, 100 << 10, 20 << 10} {
		c, primary, f1, f2 := serving(t)
		c.thin(rate)
		primary.writeLarge("large")
		needed := largeValue * time.Second / time.Duration(rate)
		c.within(needed*11/10+4*time.Second, "committed", func() bool {
			if c.looksBroken() && (rate > 50<<10 || c.world.Elapsed() > 6*time.Second) {
				t.Fatalf("at %d bytes a second: %v, %v", rate, primary.status(), f1.status())
			}
			return primary.has("large") && f1.has("large") && f2.has("large")
		})
	}
}

func TestAnOutageThrowsAwayNothingThatWasTransferred(t *testing.T) {
	c, primary, f, other := serving(t)
	c.thin(100 << 10)
	primary.writeLarge("large")
	c.world.Run(5 * time.Second)
	if !f.status().Backlogged {
		t.Error("a follower with seconds still to fetch is not backlogged")
	}
	c.isolate(primary)
	c.within(2*time.Second, "silent", func() bool { return f.status().Contact == api.Contact_CONTACT_SILENT })
	c.lose = nil
	// It goes on in a term change, too.
	c.must(primary.fence(2))
	c.must(f.fence(2))
	c.must(f.sync(2, primary))
	if idle := f.status().OpenIdleMs; idle > 500 {
		t.Errorf("a pull that moves has been idle for %d ms", idle)
	}
	c.changeTerm(2, primary, f)
	c.within(time.Second, "applied", func() bool { return f.has("large") })
	if s := f.status(); s.Vitals.ReceivedBytes > largeValue+1000 || s.Backlogged || other.has("large") {
		t.Error(s)
	}
}

func TestLossOfLargeMessagesIsAStallAndNotSilence(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.lose = func(p transport.Packet) bool { return len(p.Answer) > 1400 }
	primary.writeLarge("large")
	c.within(3500*time.Millisecond, "stalled", func() bool {
		return primary.status().Flow == api.Flow_FLOW_STALLED && f.status().Flow == api.Flow_FLOW_STALLED
	})
	c.never(time.Minute, "it looked well, or dead", func() bool {
		p, s := primary.status(), f.status()
		return p.Flow != api.Flow_FLOW_STALLED || s.Flow != api.Flow_FLOW_STALLED || p.CutOff || s.Contact != api.Contact_CONTACT_OK
	})
	c.lose = nil
	c.within(9*time.Second, "committed", func() bool { return primary.has("large") })
}

func TestAReseedCrossesAThinLink(t *testing.T) {
	c, primary, f, _ := serving(t)
	primary.writeNoise("large")
	c.world.Run(5 * time.Second)
	c.thin(20 << 10)
	f.reseed(primary)
	c.within(70*time.Second, "reseeded", func() bool { return f.healthy() && f.has("large") })
}

func TestABadSourceFailsQuicklyAndSaysWhy(t *testing.T) {
	for want, spoil := range map[string]func(primary, source *replica){
		"no answer": func(_, source *replica) { source.process.Pause() },
		"refused":   func(_, source *replica) { source.process.Stop() },
		"no such file": func(_, source *replica) {
			source.ailment = func(s *engine.State) { s.Report(engine.Unusable, "no such file") }
			source.c.world.Do(source.process, source.guard.Changed)
		},
		"below the asker's": func(primary, source *replica) { source.set("fetch", "no"); primary.mustWrite("more") },
	} {
		t.Run(want, func(t *testing.T) {
			c, primary, f, source := serving(t)
			spoil(primary, source)
			before := f.status().Vitals.ReceivedBytes
			f.reseed(source)
			c.within(2*time.Second, "failed", func() bool { return strings.Contains(f.status().ReseedError, want) })
			if s := f.status(); s.Vitals.ReceivedBytes != before {
				t.Errorf("it was sent a copy: %v", s)
			}
		})
	}
}

func TestAStuckCopyGivesWayToAShorterOne(t *testing.T) {
	c, primary, behind, ahead := serving(t)
	behind.set("fetch", "no")
	primary.mustWrite("second")
	c.isolate(primary)
	primary.write("only on the primary")
	for _, r := range c.replicas {
		c.must(r.fence(2))
	}
	c.must(behind.sync(2, primary))
	c.must(behind.sync(2, ahead))
	if behind.position() != ahead.position() {
		t.Fatal(behind.status())
	}
}

func TestAFenceEndsAStallThatWasThePrimarysFault(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.lose = func(p transport.Packet) bool { return len(p.Answer) > 1400 }
	primary.writeLarge("large")
	c.within(3500*time.Millisecond, "stalled", f.flows(api.Flow_FLOW_STALLED))
	if c.must(f.fence(2)); f.status().Flow != api.Flow_FLOW_OK {
		t.Error(f.status())
	}
}

func TestAnAskerThatTakesNoPartsIsSentWholeEntries(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.isolate(primary)
	before := primary.status().Position
	primary.writeLarge("large")
	c.lose = nil
	batch := new(api.Batch)
	request := &api.FetchRequest{Target: primary.identity, From: f.member, Term: 1, Position: before}
	c.must(primary.callAs(transport.Peer{Role: transport.RoleHost}, request, batch))
	if batch.Part != nil || len(batch.Chunk.GetData()) < largeValue {
		t.Errorf("it was sent %d bytes, as part %v", len(batch.Chunk.GetData()), batch.Part)
	}
}
