package client

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// silentFleet is many shards whose primaries are all silent, with one follower that can take over each.
type silentFleet struct {
	t         *testing.T
	certs     *pkitest.Fleet
	old, next *api.Member
	// searches counts the questions that the follower has had.
	searches atomic.Int64
}

const silentShards = 100

func (f *silentFleet) serve(certificate, name string, role transport.Role, register func(*transport.Mux, *sched.Real)) string {
	mux, turns := new(transport.Mux), sched.NewReal()
	register(mux, turns)
	server := must(mtls.Listen("127.0.0.1:0", f.certs.Issue(certificate, role, "a")))
	server.Add(name, turns, mux)
	f.t.Cleanup(func() { turns.Stop(); server.Close() })
	return server.Addr()
}

func (f *silentFleet) route(shard string, term uint64, cohort ...*api.Member) *api.Route {
	record := recordOf(term, cohort...)
	record.Shard = shard
	return &api.Route{Shard: shard, Record: record}
}

// newSilentFleet has the follower tell of its promotion in the shards for which knows is true.
func newSilentFleet(t *testing.T, knows func(shard string) bool) *silentFleet {
	f := &silentFleet{t: t, certs: pkitest.New(t, "test"), old: silentPrimary(t), next: &api.Member{Id: "b", Host: "host"}}
	f.certs.Issue("client", transport.RoleClient, "")
	f.next.DbAddr, _ = primary(t, done)
	promoted := f.next.CloneVT()
	f.next.Addr = f.serve("host", "b", transport.RoleHost, func(mux *transport.Mux, turns *sched.Real) {
		transport.Handle(mux, func(_ transport.Peer, request *api.LocateRequest) (*api.Location, error) {
			f.searches.Add(1)
			if shard := request.GetTarget().GetShard(); knows(shard) {
				return &api.Location{Record: f.route(shard, 2, promoted).GetRecord()}, nil
			}
			turns.Sleep(time.Duration(request.GetWaitMs()) * time.Millisecond)
			return new(api.Location), nil
		}, transport.RoleClient)
	})
	f.old.Addr = f.next.GetAddr()
	return f
}

// agent fails a shard over as soon as it has a complaint of it.
func (f *silentFleet) agent() Agent {
	return Agent{"agent", f.serve("agent", "agent", transport.RoleAgent, func(mux *transport.Mux, turns *sched.Real) {
		var changes []*api.Route
		var changed sched.Signal
		transport.Handle(mux, func(_ transport.Peer, request *api.ComplaintRequest) (*api.Empty, error) {
			for _, c := range request.GetComplaints() {
				if c.GetSilentMs() >= 400 && c.GetTerm() == 1 {
					changes = append(changes, f.route(c.GetShard(), 2, f.next))
				}
			}
			changed.Broadcast()
			return new(api.Empty), nil
		}, transport.RoleClient)
		transport.Handle(mux, func(_ transport.Peer, request *api.RouteChangesRequest) (*api.RouteChanges, error) {
			told := int(request.GetAfter().GetSeq())
			sched.Until(turns, &changed, 100*time.Millisecond, func() bool { return len(changes) > told })
			return &api.RouteChanges{Routes: changes[told:], Cursor: &api.Cursor{Seq: uint64(len(changes))}}, nil
		}, transport.RoleClient)
	})}
}

// frozenAgent takes connections, and says nothing.
func (f *silentFleet) frozenAgent() Agent {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	f.t.Cleanup(func() { listener.Close() })
	return Agent{"frozen", listener.Addr().String()}
}

// writeToAll sends each shard a write, and returns once so many have been acknowledged.
func (f *silentFleet) writeToAll(want int, agents ...Agent) {
	c := must(newClient(Options{Fleet: "test", Certs: f.certs.Dir, Password: "secret", Plaintext: true, Agents: agents, Timeout: time.Minute}))
	defer c.Close()
	c.noteTold()
	listed := c.told.Load()
	c.running.Go(func() { c.follow(c.ctx, func(string, error) {}) })
	// A complaint that has to wait for a handshake may be dropped. Only the first agent is frozen.
	for len(agents) > 1 && c.told.Load() == listed {
		time.Sleep(time.Millisecond)
	}
	ended := make(chan error, silentShards)
	for i := range silentShards {
		shard := fmt.Sprintf("s%02d", i)
		c.mu.Lock()
		c.named(shard).take(f.route(shard, 1, f.old, f.next))
		c.mu.Unlock()
		c.Start(&Call{Op: Del, Key: []byte("{@" + shard + "}k"), Done: func(call *Call) { ended <- call.Err }})
	}
	for range want {
		if err := <-ended; err != nil {
			f.t.Fatal(err)
		}
	}
}

func TestManySilencesGoThroughAnAgentThoughAnotherIsFrozen(t *testing.T) {
	t.Parallel()
	for _, frozenBeforeLogin := range []bool{false, true} {
		f, began := newSilentFleet(t, func(string) bool { return false }), time.Now()
		if frozenBeforeLogin {
			f.old.DbAddr = f.frozenAgent().Addr
		}
		// The follower alone hears of the first few, and does nothing about them.
		f.writeToAll(silentShards-mostSilentSearches, f.frozenAgent(), f.agent())
		if rounds := int64(time.Since(began)/locateWait) + 1; f.searches.Load() > silentShards/2*rounds {
			t.Errorf("the follower was asked %d times in %v", f.searches.Load(), time.Since(began))
		}
	}
}

func TestWithNoAgentShardsThatStayDownKeepNoOtherFromBeingFound(t *testing.T) {
	t.Parallel()
	const down = 2 * mostSilentSearches
	f := newSilentFleet(t, func(shard string) bool { return shard >= fmt.Sprintf("s%02d", down) })
	f.writeToAll(silentShards-down, f.frozenAgent())
}

// A change may come between an agent's last answer and its failure. If the whole cohort went with that agent, nobody else tells of it.
func TestAWatchWhoseAgentFailsAsksTheNextForEverything(t *testing.T) {
	t.Parallel()
	f := newSilentFleet(t, func(string) bool { return false })
	fromNow := make(chan bool, 1)
	failing := Agent{"failing", f.serve("failing", "failing", transport.RoleAgent, func(*transport.Mux, *sched.Real) {})}
	next := Agent{"next", f.serve("next", "next", transport.RoleAgent, func(mux *transport.Mux, _ *sched.Real) {
		transport.Handle(mux, func(_ transport.Peer, request *api.RouteChangesRequest) (*api.RouteChanges, error) {
			select {
			case fromNow <- request.GetFromNow():
			default:
			}
			return new(api.RouteChanges), nil
		}, transport.RoleClient)
	})}
	c := must(newClient(Options{Fleet: "test", Certs: f.certs.Dir, Password: "secret", Plaintext: true, Agents: []Agent{failing, next}}))
	defer c.Close()
	c.noteTold()
	c.running.Go(func() { c.watch(c.ctx, []Agent{failing, next}, followPause, func(string, error) {}) })
	if <-fromNow {
		t.Error("it asked only for what is to come")
	}
}
