package agent

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// Register serves clients' requests for routes, and other agents' for its presence.
func (a *Agent) Register(mux *transport.Mux) {
	transport.Handle(mux, a.routes, transport.RoleClient, transport.RoleViewer, transport.RoleOperator, transport.RoleAgent)
	transport.Handle(mux, a.serveComplaints, transport.RoleClient)
	transport.Handle(mux, a.serveTransactions, transport.RoleOperator)
	transport.Handle(mux, a.servePresence, transport.RoleAgent)
	a.verdicts.Register(mux)
	a.eras.Register(mux)
}

func (a *Agent) ofFleet(fleet string) error {
	if fleet != a.Fleet {
		return api.Refuse(api.Code_CODE_WRONG_IDENTITY, "this agent is of fleet %q, not %q", a.Fleet, fleet)
	}
	return nil
}

func (a *Agent) routes(_ transport.Peer, request *api.RoutesRequest) (*api.PackedRoutes, error) {
	if err := a.ofFleet(request.GetFleet()); err != nil {
		return nil, err
	}
	if !a.Ready() {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s has not listed its cell's store yet", a.self.GetName())
	}
	if name := request.GetShard(); name != "" {
		if err := a.known(name); err != nil {
			return nil, err
		}
		return &api.PackedRoutes{Routes: []*api.PackedRoute{a.Directory.Shard(name).Route()}, Stale: !a.Global.Prompt()}, nil
	}
	routes, fleet := &api.PackedRoutes{Stale: !a.Global.Prompt()}, a.Directory.Fleet()
	a.Sched.Outside(func() {
		if request.GetPaged() {
			fleet = store.Page(fleet, request.GetAfter(), &routes.More)
		}
		for s := range fleet {
			routes.Routes = append(routes.Routes, s.Route())
		}
	})
	return routes, nil
}

// Survey returns this agent's view of one shard, or of all that it watches if
// name is empty. It lists a replica's fault only once it is this agent's turn.
func (a *Agent) Survey(name string) *api.Survey {
	survey := &api.Survey{Agent: a.self, GlobalStore: a.Global.Health(), CellStore: a.Cell.Health()}
	names, now := []string{name}, a.Sched.Now()
	if name == "" {
		names, survey.Machines = slices.Sorted(maps.Keys(a.shards)), a.verdicts.Own()
	}
	add := func(f *api.Fault) {
		if f != nil {
			survey.Faults = append(survey.Faults, f)
		}
	}
	survey.Faults = a.ignoredReplicas(name)
	for _, name := range names {
		s := a.shards[name]
		if s == nil {
			continue
		}
		if f := s.episode.report(a, name, ""); f != nil {
			f.EvidenceAgeMs = uint32(max(min(now.Sub(s.inspected), time.Hour).Milliseconds(), 1))
			add(f)
		}
		for _, r := range s.replicas {
			sighting := &api.Sighting{Shard: name, Member: r.member(), Status: r.status, Second: len(s.before) > 0, WriteRate: r.writeRate()}
			sighting.Millicores, sighting.Pinned = a.verdicts.Millicores(r.member()), r.registration.GetPinned()
			sighting.Outgrown = a.verdicts.Outgrown(r.member())
			if r.status != nil {
				sighting.AgeMs, sighting.LagMs = uint32(now.Sub(r.heard).Milliseconds()), uint32(r.lag.at(r.heard).Milliseconds())
			}
			if r.unreachable != nil {
				observed := r.observed()
				sighting.Unreachable, sighting.Wanted = r.unreachable.Error(), observed.Wanted() && !observed.Replaced
			}
			survey.Replicas = append(survey.Replicas, sighting)
			add(r.shortageReport())
			if r.episode != nil && (len(s.before) == 0 || !r.episode.turnCame.IsZero() || now.Sub(r.episode.since) >= a.Timing.SlowTurn()) {
				add(withCopy(r.episode.report(a, name, r.member().GetId()), r.status))
				if f := r.episode.finding; f != nil && f.Behind != nil {
					add(r.episode.describe(a, f.Behind, name, r.member().GetId()))
				}
			}
		}
	}
	return survey
}

// ignoredReplicas reports the registrations that the directory does not believe, of one shard or of all. The cell's first agent for a shard does so.
func (a *Agent) ignoredReplicas(only string) (faults []*api.Fault) {
	for _, ignored := range a.Directory.Ignored() {
		name, member := ignored.Replica.GetShard(), ignored.Replica.GetMember()
		if only != "" && only != name || firstOf(name, a.cellAgents())[0] != a.self {
			continue
		}
		faults = append(faults, &api.Fault{
			Name: fault.NotPlaced, Scope: api.Scope_SCOPE_REPORT, Shard: name, Replica: member.GetId(),
			Evidence:    member.GetHost() + " has registered it, with no placement that can be trusted",
			SinceUnixMs: ignored.Since.UnixMilli(), Wait: api.Wait_WAIT_OPERATOR, WaitsFor: "`cellmend apply`",
			Agent: a.self.GetName(), Cell: a.self.GetCell(),
		})
	}
	return faults
}
