package guard_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// far gives each pair of replicas a link with a round trip, whose bulk lane carries so many bytes a second on all its streams together.
// A share of the large answers lose a packet, and come a round trip later.
func (c *cohort) far(roundTrip time.Duration, rate int, lossy float64) {
	free := map[[2]string]time.Duration{}
	c.delay = func(p transport.Packet) time.Duration {
		if p.Caller.Role != transport.RoleHost {
			return 0
		}
		if !p.Back || !p.Server.Lane.IsBulk() {
			return roundTrip / 2
		}
		wire, now := [2]string{p.Caller.Name, p.Server.Name}, c.world.Elapsed()
		free[wire] = max(free[wire], now) + time.Duration(len(p.Answer))*time.Second/time.Duration(rate)
		if c.world.Rand().Float64() < lossy {
			now -= roundTrip
		}
		return free[wire] - now + roundTrip/2
	}
}

// pour writes so many bytes to a few keys, and then the key "poured". It waits for none of that.
func (r *replica) pour(total, each int) {
	value := bytes.Repeat([]byte{'x'}, each)
	for i := range total / each {
		r.process.Go(func() { r.db.Do(command.Request{Op: command.Set, Key: fmt.Append(nil, "bulk", i%3), Value: value}) })
	}
	r.process.Go(func() { r.db.Do(command.Request{Op: command.Set, Key: []byte("poured"), Value: value[:1]}) })
}

// underWay follows the fetches of a follower that have not been answered, and returns the most bytes that they have asked for together.
func (c *cohort) underWay(f *replica) (now func() int, mostBytes *int) {
	fetches, asked, mostBytes := 0, 0, new(int)
	c.lose = func(p transport.Packet) bool {
		if request, ok := p.Request.(*api.FetchRequest); ok && request.From.Id == f.member.Id && request.Continues != 0 {
			sign := map[bool]int{false: 1, true: -1}[p.Back]
			fetches, asked = fetches+sign, asked+sign*int(request.Want.MaxBytes)
			*mostBytes = max(*mostBytes, asked)
		}
		return false
	}
	return func() int { return fetches }, mostBytes
}

// roomy is serving, with engines that keep a long log.
func roomy(t *testing.T) (c *cohort, primary, f *replica) {
	c = newCohort(t, 1, "a", "b")
	c.roomy = true
	for _, r := range c.replicas {
		r.restart()
	}
	c.changeTerm(1, c.replicas...)
	c.replicas[0].mustWrite("first")
	return c, c.replicas[0], c.replicas[1]
}

func TestAFarFollowerStreamsAtTheSpeedOfItsLink(t *testing.T) {
	const total, rate = 48 << 20, 32 << 20
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 140 * time.Millisecond} {
		c, primary, f := roomy(t)
		c.far(roundTrip, rate, 0.3)
		c.world.Run(5 * time.Second)
		fetches, mostBytes := c.underWay(f)
		primary.pour(total, 256<<10)
		received := func(bytes uint64) time.Duration {
			c.within(10*time.Second, "received", func() bool { return c.looksBroken() || f.status().Vitals.ReceivedBytes >= bytes })
			return c.world.Elapsed()
		}
		// The first quarter opens the window.
		if took, needed := -received(total/4)+received(total), total*3/4*time.Second/rate; took > needed*5/4 || c.looksBroken() {
			t.Errorf("at %v, what needs %v of the link took %v: %v", roundTrip, needed, took, f.status())
		}
		c.within(2*time.Second, "applied", func() bool { return f.has("poured") })
		if c.world.Run(3 * time.Second); fetches() != 0 || *mostBytes > 32<<20 {
			t.Errorf("an idle follower has a pipeline of %d fetches, and %d bytes were asked for at once", fetches(), *mostBytes)
		}
	}
}

func TestAFarQuorumCostsABusyPrimaryLittleOverOneRoundTrip(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	c, primary, _ := roomy(t)
	c.far(roundTrip, 1<<30, 0)
	c.world.Run(5 * time.Second)
	var waited, writes time.Duration
	for i := range 600 {
		primary.process.Go(func() {
			began := c.world.Elapsed()
			primary.db.Do(command.Request{Op: command.Set, Key: fmt.Append(nil, i), Value: []byte("v")})
			waited, writes = waited+c.world.Elapsed()-began, writes+1
		})
		c.world.Run(3 * time.Millisecond)
	}
	if mean := waited / writes; mean > roundTrip*6/5 {
		t.Errorf("a write took %v", mean)
	}
}

func TestAPipelineOutlastsLostRepeatedAndOvertakenMessages(t *testing.T) {
	c, primary, f := roomy(t)
	random, piped := c.world.Rand(), 0
	c.net.Route = func(p transport.Packet) []time.Duration {
		delays := []time.Duration{time.Duration(10+random.IntN(20)) * time.Millisecond, time.Duration(10+random.IntN(200)) * time.Millisecond}
		if request, ok := p.Request.(*api.FetchRequest); !ok || request.Continues == 0 {
			return delays[:1]
		}
		if piped++; random.IntN(30) > 0 {
			return delays[:1]
		}
		return delays[:2*random.IntN(2)]
	}
	for range 4 {
		primary.pour(2<<20, 1<<20) // these go in parts
		primary.pour(2<<20, 10<<10)
		c.world.Run(time.Second)
		c.within(time.Minute, "caught up", func() bool { return f.position() == primary.position() })
	}
	if piped < 20 || !primary.status().Serving || !f.healthy() {
		t.Fatal(piped, primary.status(), f.status())
	}
}

func TestAPipelineTakesNothingThatFollowsAnAnswerWhichItNeverHad(t *testing.T) {
	c, primary, f := roomy(t)
	c.far(60*time.Millisecond, 1<<30, 0)
	c.world.Run(5 * time.Second)
	// A primary that was reverted in between gives the next number, after another answer than the one that the follower took.
	forged := map[uint64]bool{}
	c.lose = func(p transport.Packet) bool {
		request, ok := p.Request.(*api.FetchRequest)
		if ok && !p.Back && forged[request.Stamp.Number] {
			t.Errorf("the follower took answer %d", request.Stamp.Number)
		}
		if batch := new(api.Batch); ok && request.Continues != 0 && len(p.Answer) > 0 {
			c.must(batch.UnmarshalVT(p.Answer))
			forged[batch.Stamp.Number] = true
			batch.Follows++
			_, err := batch.MarshalToSizedBufferVT(p.Answer)
			c.must(err)
		}
		return false
	}
	primary.pour(4<<20, 64<<10)
	if c.within(10*time.Second, "applied", func() bool { return f.has("poured") }); len(forged) == 0 {
		t.Fatal("there was no pipeline")
	}
}

func TestALoadedPrimaryTellsSlowLinksFromFullOnes(t *testing.T) {
	for _, full := range []bool{false, true} {
		c, primary, _ := roomy(t)
		c.world.Run(2 * time.Second)
		primary.ailment = func(state *engine.State) { state.BulkLoad = true }
		c.far(300*time.Millisecond, 1<<30, 0)
		if free := time.Duration(0); full {
			// All that the primary sends waits in one queue, and its probes are no load by themselves.
			c.delay = func(p transport.Packet) time.Duration {
				if p.Caller.Role != transport.RoleHost || p.Back != (p.Server.Name == primary.member.Id) {
					return 0
				}
				free = max(free, c.world.Elapsed()) + time.Duration(len(p.Answer))*time.Second/(256<<10)
				return free - c.world.Elapsed()
			}
		}
		var quiet, loaded uint32
		for range 60 {
			primary.pour(80<<10, 8<<10)
			c.world.Run(250 * time.Millisecond)
			vitals := primary.status().Vitals
			for _, link := range vitals.Links {
				quiet, loaded = max(quiet, vitals.QuietRoundTripMicros), max(loaded, link.RoundTripMicros)
			}
		}
		if loaded < 150_000 || full != (quiet == 0) || quiet > 310_000 {
			t.Errorf("full=%v: its links took %d µs under the load, and it blames them for %d", full, loaded, quiet)
		}
	}
}

func TestAPipelineThatShrinksStillAcknowledgesAtOnce(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	c, primary, f := roomy(t)
	c.far(roundTrip, 1<<30, 0)
	c.world.Run(5 * time.Second)
	_, piped := c.underWay(f)
	for i := range 200 {
		began := c.world.Elapsed()
		if i%3 == 0 && !primary.reads() || i%3 > 0 && !primary.write("key") {
			t.Fatal(primary.status())
		}
		if took := c.world.Elapsed() - began; took > 3*roundTrip {
			t.Fatalf("request %d took %v", i, took)
		}
		c.world.Run(time.Duration(i%5/4) * 4 * roundTrip)
	}
	if *piped == 0 {
		t.Error("there was no pipeline")
	}
}
