package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

func TestRoutesComeFromAnAgentInTouchOrAreCalledStale(t *testing.T) {
	fleet := pkitest.New(t, "test")
	fleet.Issue("client", transport.RoleClient, "")
	agent := func(name string, term uint64, stale bool) Agent {
		mux, turns := new(transport.Mux), sched.NewReal()
		transport.Handle(mux, func(_ transport.Peer, request *api.RoutesRequest) (*api.Routes, error) {
			if request.GetShard() == noSuchShard {
				return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "no such shard")
			}
			return &api.Routes{Routes: []*api.Route{{Shard: "s", Record: recordOf(term, &api.Member{Id: name})}}, Stale: stale}, nil
		}, transport.RoleClient)
		server := must(mtls.Listen("127.0.0.1:0", fleet.Issue(name, transport.RoleAgent, "a")))
		server.Add(name, turns, mux)
		t.Cleanup(func() { server.Close(); turns.Stop() })
		return Agent{Name: name, Addr: server.Addr()}
	}
	cutOff, inTouch := agent("cut-off", 1, true), agent("in-touch", 2, false)
	for term, agents := range map[uint64][]Agent{1: {cutOff}, 2: {cutOff, inTouch}} {
		var told []uint64
		router := must(NewRouter(Options{Fleet: "test", Certs: fleet.Dir, Agents: agents}, func(r *api.Record) { told = append(told, r.GetTerm()) }))
		router.finder.agent.Store(0)
		routes := must(router.List(t.Context()))
		if routes[0].GetRecord().GetTerm() != term || router.Stale() != (term == 1) || len(told) != 1 {
			t.Errorf("of %v: got %v, stale %v, and was told of the terms %v", agents, routes, router.Stale(), told)
		}
		router.Close()
	}
}

func TestEveryPageOfTheRoutesIsRead(t *testing.T) {
	fleet := pkitest.New(t, "test")
	fleet.Issue("client", transport.RoleClient, "")
	mux, turns := new(transport.Mux), sched.NewReal()
	transport.Handle(mux, func(_ transport.Peer, request *api.RoutesRequest) (*api.Routes, error) {
		if request.GetShard() == noSuchShard || !request.GetPaged() {
			return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "no such shard")
		}
		next := request.GetAfter() + "s"
		return &api.Routes{Routes: []*api.Route{{Shard: next}}, More: len(next) < 3}, nil
	}, transport.RoleClient)
	server := must(mtls.Listen("127.0.0.1:0", fleet.Issue("agent", transport.RoleAgent, "a")))
	server.Add("agent", turns, mux)
	defer func() { server.Close(); turns.Stop() }()
	router := must(NewRouter(Options{Fleet: "test", Certs: fleet.Dir, Agents: []Agent{{Name: "agent", Addr: server.Addr()}}}, nil))
	defer router.Close()
	if routes := must(router.List(t.Context())); len(routes) != 3 {
		t.Errorf("got %v", routes)
	}
}

// awaitSuperseded has a Router follow some agents, and fails unless it hears that the first term of a shard in use is over.
func (f *silentFleet) awaitSuperseded(agents []Agent, lost func(agent string, err error)) {
	router := must(NewRouter(Options{Fleet: "test", Certs: f.certs.Dir, Agents: agents}, nil))
	defer router.Close()
	router.learn(f.route("s", 1, f.old, f.next).GetRecord())
	at := must(router.Locate(f.t.Context(), "s"))
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithTimeout(f.t.Context(), time.Minute)
	defer stop()
	following.Go(func() { router.Follow(ctx, lost) })
	select {
	case <-at.Superseded:
	case <-ctx.Done():
		f.t.Error("it never heard of the next term")
	}
}

func TestARouterHearsFromAnyAgentWithoutFirstGivingUpOnAnother(t *testing.T) {
	t.Parallel()
	f := newSilentFleet(t, func(string) bool { return false })
	agent := func(name string, news ...*api.Route) Agent {
		return Agent{name, f.serve(name, name, transport.RoleAgent, func(mux *transport.Mux, _ *sched.Real) {
			transport.Handle(mux, func(transport.Peer, *api.RouteChangesRequest) (*api.RouteChanges, error) {
				return &api.RouteChanges{Routes: news}, nil
			}, transport.RoleClient)
		})}
	}
	// Until its call times out, an agent that hangs looks just like one that has no news.
	agents := []Agent{agent("a1"), agent("a2"), agent("b1"), agent("b2"), agent("c1"), agent("c2", f.route("s", 2, f.next))}
	f.awaitSuperseded(agents, func(string, error) {})
}

func TestARouterThatHearsFromNoAgentAsksTheReplicasOfShardsInUse(t *testing.T) {
	t.Parallel()
	f := newSilentFleet(t, func(string) bool { return true })
	f.awaitSuperseded([]Agent{f.frozenAgent()}, func(string, error) {})
}

func TestARouterThatHearsOnlyFromAnAgentThatIsCutOffAsksTheReplicas(t *testing.T) {
	t.Parallel()
	f := newSilentFleet(t, func(string) bool { return true })
	cutOff := Agent{"cut-off", f.serve("cut-off", "cut-off", transport.RoleAgent, func(mux *transport.Mux, _ *sched.Real) {
		transport.Handle(mux, func(transport.Peer, *api.RouteChangesRequest) (*api.RouteChanges, error) {
			return &api.RouteChanges{Stale: true}, nil
		}, transport.RoleClient)
	})}
	f.awaitSuperseded([]Agent{cutOff}, func(string, error) {})
}
