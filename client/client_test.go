package client

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// scripted returns a client with no routes, and the directory of its fleet's certificates.
func scripted(t *testing.T) (*Client, string) {
	dir := t.TempDir()
	authority := must(pki.OpenAuthority(dir, "test"))
	for name, role := range map[string]transport.Role{"host": transport.RoleHost, pki.Client: transport.RoleClient} {
		if err := authority.Issue(pki.Subject{Peer: transport.Peer{Name: name, Role: role}}); err != nil {
			t.Fatal(err)
		}
	}
	c := must(newClient(Options{Fleet: "test", Certs: dir, Password: "secret", Plaintext: true, Agents: []Agent{{Name: "none"}}}))
	t.Cleanup(c.Close)
	return c, dir
}

// primary serves a database port that gives each request the reply of answer. It
// returns the address, and the count of connections.
func primary(t *testing.T, answer func(command.Request) command.Reply) (string, *atomic.Int64) {
	listener, conns := must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Int64)
	t.Cleanup(func() { listener.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		for in := command.NewReader(conn); in.Fill() == nil; {
			for words, _ := in.Command(); words != nil; words, _ = in.Command() {
				reply, op := command.Reply{Outcome: command.Done}, command.IncrBy
				if requests, err := command.ParseRequests(nil, words); err == nil {
					reply, op = answer(requests[0]), requests[0].Op
				}
				_, _ = conn.Write(command.AppendReply(nil, op, &reply))
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conns.Add(1)
			go serve(conn)
		}
	}()
	return listener.Addr().String(), conns
}

// recordOf names the first member as primary.
func recordOf(term uint64, cohort ...*api.Member) *api.Record {
	return &api.Record{Shard: "s", Term: term, Primary: cohort[0].GetId(), Cohort: cohort}
}

func (c *Client) tell(record *api.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.named("s").learn(record)
}

func (c *Client) runAll(calls ...*Call) {
	var running sync.WaitGroup
	running.Add(len(calls))
	for _, call := range calls {
		call.Key, call.Done = []byte("{@s}k"), func(*Call) { running.Done() }
		c.Start(call)
	}
	running.Wait()
}

func TestADeclinedWriteFailsAloneAndKeepsTheConnection(t *testing.T) {
	c, _ := scripted(t)
	var last atomic.Uint64
	addr, conns := primary(t, func(r command.Request) command.Reply {
		switch {
		case r.Op == command.Set:
			time.Sleep(20 * time.Millisecond) // for the rest to be sent behind it
			return command.Reply{Outcome: command.Declined, Reason: "full"}
		case r.Op == command.Get:
			return command.Reply{Outcome: command.Done, Found: last.Load() == 0}
		case r.ID.Pending > 0 && r.ID.Seq != last.Load()+1:
			return command.Reply{Outcome: command.Retry, Reason: "an earlier write has not been applied"}
		}
		last.Store(r.ID.Seq)
		return command.Reply{Outcome: command.Done, Int: 1}
	})
	c.tell(recordOf(1, &api.Member{Id: "a", DbAddr: addr}))
	sets, dels, get := []*Call{{Op: Set}, {Op: Set}}, []*Call{{Op: Del}, {Op: Del}}, &Call{Op: Get}
	c.runAll(sets[0], dels[0], get, sets[1], dels[1])
	for i := range sets {
		if !errors.Is(sets[i].Err, ErrRefused) || !errors.Is(sets[i].Err, ErrOverloaded) || dels[i].Int != 1 {
			t.Errorf("the declined write gave %v, and the one behind it %v", sets[i].Err, dels[i].Err)
		}
	}
	if get.Found || get.Err != nil || conns.Load() != 1 {
		t.Errorf("the read found a deleted key (%v, %v), or it took %d connections", get.Found, get.Err, conns.Load())
	}
}

func TestADeclinedRepeatIsNotCalledRefused(t *testing.T) {
	c, _ := scripted(t)
	var attempts atomic.Int64
	addr, _ := primary(t, func(command.Request) command.Reply {
		if attempts.Add(1) == 1 {
			return command.Reply{Outcome: command.Unknown}
		}
		return command.Reply{Outcome: command.Declined, Reason: "full"}
	})
	c.tell(recordOf(1, &api.Member{Id: "a", DbAddr: addr}))
	if err := c.Set(t.Context(), "{@s}k", "v"); !errors.Is(err, ErrUnknown) || !errors.Is(err, ErrOverloaded) {
		t.Errorf("got %v", err)
	}
}

// follower serves a replica's API with a script, and returns its address.
func (c *Client) follower(t *testing.T, dir string, locate func(*sched.Real, *api.LocateRequest) *api.Location) string {
	server, turns, mux := must(mtls.Listen("127.0.0.1:0", must(pki.Load(dir, "test", "host")))), sched.NewReal(), new(transport.Mux)
	t.Cleanup(server.Close)
	r := c.named("s")
	transport.Handle(mux, func(_ transport.Peer, request *api.LocateRequest) (*api.Location, error) {
		// A script reads what its test set up before the route had a record. The race
		// detector can't see that order through a socket, and can through the route's lock.
		r.mu.Lock()
		if r.record == nil {
			t.Error("a replica was asked before the client knew of it")
		}
		r.mu.Unlock()
		return locate(turns, request), nil
	}, transport.RoleClient)
	server.Add("b", turns, mux)
	return server.Addr()
}

func done(command.Request) command.Reply { return command.Reply{Outcome: command.Done} }

func silentPrimary(t *testing.T) *api.Member {
	addr, _ := primary(t, func(command.Request) command.Reply {
		<-t.Context().Done()
		return command.Reply{}
	})
	return &api.Member{Id: "a", DbAddr: addr}
}

func TestASilentPrimaryIsLeftAsSoonAsAFollowerKnowsTheNext(t *testing.T) {
	for _, failover := range []time.Duration{200 * time.Millisecond, time.Second} {
		// A busy machine can only add to the time, so the best of a few counts.
		quickest := time.Hour
		for try := 0; try < 4 && quickest > 50*time.Millisecond; try++ {
			c, dir := scripted(t)
			old, next, changed := silentPrimary(t), &api.Member{Id: "b", Host: "host"}, time.Now().Add(failover)
			next.DbAddr, _ = primary(t, done)
			next.Addr = c.follower(t, dir, func(turns *sched.Real, request *api.LocateRequest) *api.Location {
				if request.GetSilentMs() < uint32(failover.Milliseconds()/4) {
					t.Errorf("the follower was told of a silence of %d ms", request.GetSilentMs())
				}
				turns.Sleep(time.Until(changed))
				return &api.Location{Record: recordOf(2, next, old)}
			})
			old.Addr = next.GetAddr()
			c.named("s").take(&api.Route{Record: recordOf(1, old, next), FailoverAfterMs: uint32(failover.Milliseconds())})
			if err := c.Set(t.Context(), "{@s}k", "v"); err != nil {
				t.Fatal(err)
			}
			quickest = min(quickest, time.Since(changed))
		}
		if quickest > 50*time.Millisecond {
			t.Errorf("the client added %v to a failover of %v", quickest, failover)
		}
	}
}

func TestAPrimaryThatIsOnlySlowStartsNoSearch(t *testing.T) {
	c, dir := scripted(t)
	var asked atomic.Int64
	slow := &api.Member{Id: "a", Host: "host"}
	slow.DbAddr, _ = primary(t, func(r command.Request) command.Reply {
		time.Sleep(150 * time.Millisecond)
		return done(r)
	})
	slow.Addr = c.follower(t, dir, func(_ *sched.Real, request *api.LocateRequest) *api.Location {
		// On a busy machine the primary may be slower than was meant.
		if request.GetSilentMs() < 400 {
			asked.Add(1)
		}
		return new(api.Location)
	})
	c.tell(recordOf(1, slow, &api.Member{Id: "b", Host: "host", Addr: slow.GetAddr()}))
	c.runAll(&Call{Op: Del})
	if asked.Load() > 0 {
		t.Errorf("the follower was asked %d times", asked.Load())
	}
}

func TestTheNextPrimaryIsConnectedToBeforeItsRecordComes(t *testing.T) {
	c, dir := scripted(t)
	old, next := silentPrimary(t), &api.Member{Id: "b", Host: "host"}
	var writes atomic.Int64
	addr, conns := primary(t, func(r command.Request) command.Reply {
		writes.Add(1)
		return done(r)
	})
	next.DbAddr = addr
	next.Addr = c.follower(t, dir, func(turns *sched.Real, request *api.LocateRequest) *api.Location {
		if request.GetWantsSuccessor() {
			return &api.Location{Successor: true}
		}
		for end := time.Now().Add(time.Second); conns.Load() == 0 && time.Now().Before(end); {
			turns.Sleep(time.Millisecond)
		}
		if conns.Load() != 1 || writes.Load() != 0 {
			t.Errorf("before the record there were %d connections and %d writes", conns.Load(), writes.Load())
		}
		return &api.Location{Record: recordOf(2, next, old)}
	})
	old.Addr = next.GetAddr()
	c.named("s").take(&api.Route{Record: recordOf(1, old, next), FailoverAfterMs: 200})
	if err := c.Set(t.Context(), "{@s}k", "v"); err != nil || conns.Load() != 1 {
		t.Errorf("got %v, on %d connections", err, conns.Load())
	}
}
