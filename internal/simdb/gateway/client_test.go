package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

func TestTheClientCountsExactlyThroughFailoversWithNoAgent(t *testing.T) {
	f := newFleet(t, 2, simdb.Options{SegmentBytes: 32 << 10, SnapshotBytes: 32 << 10, CacheBytes: 1 << 10})
	c := f.client()
	f.agent.Close()
	f.during(4, func(worker int, progress func() bool) {
		key, calls := fmt.Appendf(nil, "{@s%d}%d", worker%2, worker), make([]client.Call, 400)
		for sum := int64(0); progress(); {
			var running sync.WaitGroup
			running.Add(len(calls))
			for i := range calls {
				calls[i] = client.Call{Op: client.IncrBy, Key: key, Delta: 1, Done: func(*client.Call) { running.Done() }}
				c.Start(&calls[i])
			}
			running.Wait()
			for _, call := range calls {
				if sum++; call.Err != nil || call.Int != sum {
					t.Errorf("increment %d gave %d, %v", sum, call.Int, call.Err)
					return
				}
			}
		}
	})
}

func TestKeysGoToTheirShards(t *testing.T) {
	f := newFleet(t, 3, simdb.Options{})
	c, ctx, used := f.client(), t.Context(), map[string]bool{}
	for i := range 30 {
		tag := fmt.Sprint(i)
		home := must(c.ShardOf(tag))
		if used[home] = true; must(c.ShardOf("x{"+tag+"}y{z}")) != home {
			t.Errorf("the tag %s is not placed as the key is", tag)
		}
	}
	if len(used) != 3 || !slices.Equal(c.Shards(), []string{"s0", "s1", "s2"}) {
		t.Errorf("keys went to %v of %v", used, c.Shards())
	}
	largest := strings.Repeat("v", client.MaxValue)
	if err := c.Set(ctx, "{@s2}k", largest); err != nil {
		t.Fatal(err)
	}
	if value, found, err := c.Get(ctx, "{@s2}k"); value != largest || !found || err != nil {
		t.Errorf("read %d bytes, %v, %v", len(value), found, err)
	}
	if keys := redisAt(t, shard.Primary(f.shards[2].record).GetDbAddr()).Info(ctx).Val(); !strings.Contains(keys, "keys:1\r\n") {
		t.Errorf("the named shard says %q", keys)
	}
	_, notInteger := c.IncrBy(ctx, "{@s2}k", 1)
	for _, err := range []error{notInteger, c.Set(ctx, "k", largest+"v"), c.Set(ctx, "{@s9}k", "v"), c.Set(ctx, "{@}k", "v")} {
		if !errors.Is(err, client.ErrRefused) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a bad request gave %v", err)
		}
	}
	if !must(c.Del(ctx, "{@s2}k")) || must(c.Del(ctx, "{@s2}k")) || len(c.Shards()) != 3 {
		t.Error("the key was not deleted once, or a shard was made up")
	}
}

func TestAnErrorSaysWhetherTheWriteMayHaveApplied(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{})
	c, s, ctx := f.client(), f.shards[0], t.Context()
	must(c.IncrBy(ctx, "n", 1))
	// giveUp starts a write, and cancels it once the replicas have got that far.
	giveUp := func(delta int64, wait func()) error {
		ctx, cancel := context.WithCancel(ctx)
		result := make(chan error)
		go func() {
			_, err := c.IncrBy(ctx, "n", delta)
			result <- err
		}()
		wait()
		cancel()
		return <-result
	}

	s.stop(s.members[1])
	s.stop(s.members[2])
	before := s.await(s.members[0], func(*api.Status) bool { return true }).GetPosition()
	err := giveUp(10, func() {
		s.await(s.members[0], func(now *api.Status) bool { return !now.GetPosition().EqualVT(before) })
	})
	if !errors.Is(err, client.ErrUnknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("a write with no quorum gave %v", err)
	}

	s.stop(s.members[0])
	c = f.client()
	if err := giveUp(100, func() { time.Sleep(20 * time.Millisecond) }); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a write with no primary gave %v", err)
	}
	expired := make(chan error)
	c.Start(&client.Call{Op: client.IncrBy, Key: []byte("n"), Delta: 100, Deadline: time.Now(), Done: func(call *client.Call) { expired <- call.Err }})
	if err := <-expired; !errors.Is(err, client.ErrRefused) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a write past its deadline gave %v", err)
	}

	for _, m := range s.members {
		s.start(m)
	}
	s.changeTerm(s.members[1])
	if sum := must(c.IncrBy(ctx, "n", 1000)); sum != 1011 {
		t.Errorf("the sum is %d", sum)
	}
	c.Close()
	if err := c.Set(ctx, "k", "v"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a closed client gave %v", err)
	}
}

func TestAClientWhoseSessionWasDroppedGoesOn(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{Sessions: 1})
	clients := []*client.Client{f.client(), f.client()}
	for i := range int64(6) {
		if sum, err := clients[i%2].IncrBy(t.Context(), "n", 1); sum != i+1 || err != nil {
			t.Fatalf("increment %d gave %d, %v", i+1, sum, err)
		}
	}
}

func TestTheClientLeavesAPrimaryThatStopsAnswering(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{Timeout: time.Hour})
	c, s := f.client(), f.shards[0]
	must(c.IncrBy(t.Context(), "n", 1))
	// The old primary is left running, and hears nothing of the new term.
	delete(s.stops, s.members[0].GetId())
	s.changeTerm(s.members[1])
	if sum, err := c.IncrBy(t.Context(), "n", 1); sum != 2 || err != nil {
		t.Errorf("got %d, %v", sum, err)
	}
}

func TestAReadWaitsForTheWriteBeforeItOnAReadOnlyPrimary(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{})
	c, primary := f.client(), redisAt(t, f.shards[0].members[0].GetDbAddr())
	must(c.IncrBy(t.Context(), "n", 1))
	must(primary.ConfigSet(t.Context(), "read-only", "yes").Result())
	var running sync.WaitGroup
	running.Add(2)
	write := client.Call{Op: client.IncrBy, Key: []byte("n"), Delta: 1, Done: func(*client.Call) { running.Done() }}
	read := client.Call{Op: client.Get, Key: write.Key, Done: write.Done}
	c.Start(&write)
	c.Start(&read)
	time.Sleep(50 * time.Millisecond) // for the write to be refused a few times
	must(primary.ConfigSet(t.Context(), "read-only", "no").Result())
	if running.Wait(); write.Int != 2 || read.Result != "2" {
		t.Errorf("the write gave %d (%v), and the read %q (%v)", write.Int, write.Err, read.Result, read.Err)
	}
}

func TestSlowAgentsAreNotAllAskedForEveryRoute(t *testing.T) {
	f := newFleet(t, 1, simdb.Options{})
	options := f.options()
	options.Agents = nil
	var listings atomic.Int64
	for _, name := range []string{"one", "two", "three"} {
		mux, turns := new(transport.Mux), sched.NewReal()
		t.Cleanup(turns.Stop)
		transport.Handle(mux, func(_ transport.Peer, request *api.RoutesRequest) (*api.Routes, error) {
			if request.GetShard() == "" {
				listings.Add(1)
			}
			turns.Sleep(700 * time.Millisecond)
			return &api.Routes{Routes: f.routes}, nil
		}, transport.RoleClient)
		must(0, must(pki.OpenAuthority(f.dir, fleetName)).Issue(pki.Subject{Peer: transport.Peer{Name: name, Role: transport.RoleAgent}}))
		agent := must(mtls.Listen(f.ip+":0", must(pki.Load(f.dir, fleetName, name))))
		t.Cleanup(agent.Close)
		agent.Add(name, turns, mux)
		options.Agents = append(options.Agents, client.Agent{Name: name, Addr: agent.Addr()})
	}
	c := must(client.New(t.Context(), options))
	defer c.Close()
	if listings.Load() != 1 || !slices.Equal(c.Shards(), []string{"s0"}) {
		t.Errorf("%d listings gave %v", listings.Load(), c.Shards())
	}
}
