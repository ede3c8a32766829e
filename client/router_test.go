package client

import (
	"testing"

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
