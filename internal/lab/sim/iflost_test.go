package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/console"
	"cellmend/internal/engine"
	"cellmend/internal/repair"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// rehearsal is a fleet whose agents serve reports, so that what they say of a loss can be tried.
type rehearsal struct {
	story
	config   *config.Config
	consoles map[*agentNode]*console.Console
	// globalCells is where the global store's members run, and deadMembers the addresses of those that don't.
	globalCells string
	deadMembers []string
}

func (r *rehearsal) startConsoles() {
	r.config, r.consoles = &config.Config{Fleet: fleetName}, map[*agentNode]*console.Console{}
	for i, name := range r.globalCells {
		r.config.Global.Members = append(r.config.Global.Members, config.StoreMember{Cell: string(name), Addr: fmt.Sprintf("global%d:1", i)})
	}
	for _, c := range r.cells {
		own := config.Cell{Name: c.name}
		for _, a := range c.agents {
			own.Agents = append(own.Agents, config.Agent{Name: a.name, Addr: a.name + ":2"})
		}
		for _, m := range r.machines {
			if m.cell == c {
				own.Hosts = append(own.Hosts, config.Host{Name: m.name, Addr: m.name + ":1"})
			}
		}
		r.config.Cells = append(r.config.Cells, own)
	}
	for _, a := range r.agents {
		r.world.Do(a.process, func() {
			r.consoles[a] = console.New(console.Options{
				Sched: a.process, Net: a.agent.Net, Config: r.config, Self: &api.Agent{Name: a.name, Cell: a.cell.name}, Agent: a.agent,
				Directory: a.agent.Directory, Cell: a.agent.Cell, Global: a.agent.Global, Stores: store.NewAdmin(a.process, fleetName, r.global.client(a.process, a.name), r.cellStores(a.process, a.name)), Log: slog.New(slog.DiscardHandler),
				ProbeMember: func(_, addr string) ([]string, error) {
					if slices.Contains(r.deadMembers, addr) {
						return nil, transport.ErrDown
					}
					return nil, nil
				},
			})
			mux := new(transport.Mux)
			r.consoles[a].Register(mux)
			r.net.Listen(transport.Endpoint{Name: a.name, Addr: a.name + ":2"}, a.process, mux)
		})
	}
}

func (r *rehearsal) order(kind api.HoldKind, scope string) {
	r.spread(r.newOrder(&api.Hold{Kind: kind, Scope: scope}), false)
	r.run(time.Second)
}

func (r *rehearsal) hold(scope string) { r.order(api.HoldKind_HOLD_KIND_REPAIRS, scope) }

func (r *rehearsal) stopAgents(in func(cell string) bool) {
	for _, a := range r.agents {
		if in(a.cell.name) {
			a.process.Stop()
		}
	}
}

// foretell asks the first agent that runs what would become of the shard.
func (r *rehearsal) foretell(place string) (prospect repair.Prospect, loss *api.Loss) {
	a := r.agents[slices.IndexFunc(r.agents, func(a *agentNode) bool { return !a.process.Stopped() })]
	r.world.Do(a.process, func() {
		var err error
		if loss, err = r.consoles[a].IfLost(&api.LossRequest{Scope: place}); err != nil {
			r.t.Error(err)
		}
	})
	switch {
	case len(loss.GetUnknown()) > 0:
		return "unknown", loss
	case len(loss.GetStop()) > 0:
		return repair.Stops, loss
	case len(loss.GetFailOver()) > 0:
		return repair.FailsOver, loss
	default:
		return repair.GoesOn, loss
	}
}

// checkHealth requires that no agent calls the shard down if it takes writes, or serving if it takes none.
func (r *rehearsal) checkHealth(writes bool, context string) {
	for _, a := range r.agents {
		if a.process.Stopped() {
			continue
		}
		r.world.Do(a.process, func() {
			overview, err := r.consoles[a].Overview(&api.OverviewRequest{})
			if counts := overview.GetCounts(); err != nil || writes && counts.GetDown() > 0 || !writes && counts.GetHealthy()+counts.GetDegraded() > 0 {
				r.t.Errorf("%s: taking writes is %v, and %s reports %v (%v)", context, writes, a.name, counts, err)
			}
		})
	}
}

// lose switches a cell or a host off, and returns what became of the shard.
func (r *rehearsal) lose(place string) repair.Prospect {
	term := r.term()
	for _, m := range r.machines {
		if m.name == place || m.cell.name == place {
			m.powerOff()
		}
	}
	r.stopAgents(func(cell string) bool { return cell == place })
	for _, c := range r.cells {
		if c.name == place {
			c.store.SetCondition(store.Silent)
		}
	}
	left := slices.DeleteFunc(slices.Clone(r.config.Global.Members), func(m config.StoreMember) bool {
		return m.Cell == place || slices.Contains(r.deadMembers, m.Addr)
	})
	if len(left) <= len(r.config.Global.Members)/2 {
		r.global.SetCondition(store.Silent)
	}
	writes := func() bool { return r.primary().status() != nil && r.write(r.primary(), 500*time.Millisecond) }
	if writes() && r.term() == term {
		return repair.GoesOn
	}
	r.run(7 * time.Second) // a failover is over by then, and no replacement has begun
	if writes() {
		return repair.FailsOver
	}
	return repair.Stops
}

func TestIfLostForetellsWhatLosingACellOrAHostDoes(t *testing.T) {
	held := func(id string, harm func(*rehearsal)) func(*rehearsal) {
		return func(r *rehearsal) { r.hold(id); harm(r) }
	}
	// A reopening exposes a shard for as long as its term can't be renewed, as under a hold.
	exposed := func(r *rehearsal) {
		r.hold(firstShard)
		r.hit(GlobalRestore, "a1", 0)
		r.run(5 * time.Second)
	}
	states := []struct {
		name  string
		enter func(*rehearsal)
	}{
		{"healthy", func(*rehearsal) {}},
		{"a follower is dead", held("b1", func(r *rehearsal) { r.hit(Kill, "b1", 0) })},
		{"a follower is frozen", held("b1", func(r *rehearsal) { r.hit(Pause, "b1", 0) })},
		{"a follower does not acknowledge", held("b1", func(r *rehearsal) { r.hit(Misconfigure, "b1", ackOff) })},
		{"a follower does not fetch", held("b1", func(r *rehearsal) { r.hit(Misconfigure, "b1", fetchOff) })},
		{"a follower does not apply", held("b1", func(r *rehearsal) { r.hit(Misconfigure, "b1", applyOff) })},
		{"a follower is unproven", held("b1", func(r *rehearsal) { r.replica("b1").reboot() })},
		{"a follower lost its disk", held("b1", func(r *rehearsal) { r.hit(EmptyDisk, "b1", 0) })},
		{"a follower's disk is full", func(r *rehearsal) { r.hit(FillDisk, "b1", 0); r.write(r.primary(), time.Second) }},
		{"a follower's disk is stalled", func(r *rehearsal) { r.hit(StallDisk, "b1", 0); r.write(r.primary(), time.Second) }},
		{"a follower is unready", func(r *rehearsal) {
			r.replica("b1").ailment = func(s *engine.State) { s.Report(engine.Unready, "it does not start") }
		}},
		{"a follower is backlogged", func(r *rehearsal) { r.replica("b1").ailment = func(s *engine.State) { s.Backlogged = true } }},
		{"the fleet is held", func(r *rehearsal) { r.hold("fleet") }},
		{"the primary's cell is held", func(r *rehearsal) { r.hold("a") }},
		{"a follower's cell is held", func(r *rehearsal) { r.hold("b") }},
		{"a follower's cell is drained", func(r *rehearsal) { r.order(api.HoldKind_HOLD_KIND_PRIMARIES, "b") }},
		{"only replicas are repaired", func(r *rehearsal) { r.setMode(api.Mode_MODE_REPLICAS_ONLY) }},
		{"nothing is repaired", func(r *rehearsal) { r.setMode(api.Mode_MODE_OBSERVE_ONLY) }},
		{"no follower may lead", func(r *rehearsal) {
			spec := r.spec.CloneVT()
			spec.Revision, spec.NeverPromote = spec.GetRevision()+1, []string{"b", "c", "d"}
			r.applySpec(spec)
		}},
		{"the global store is down", func(r *rehearsal) { r.global.SetCondition(store.Silent) }},
		{"the global store has lost a member", func(r *rehearsal) { r.deadMembers = []string{"global1:1"} }},
		{"one cell has the global store's quorum", func(r *rehearsal) { r.config.Global.Members[1].Cell = "a" }},
		{"a cell's store is down", func(r *rehearsal) { r.cells[1].store.SetCondition(store.Silent) }},
		{"only the primary's cell has agents", func(r *rehearsal) { r.stopAgents(func(cell string) bool { return cell != "a" }) }},
		{"only a follower's cell has agents", func(r *rehearsal) { r.stopAgents(func(cell string) bool { return cell != "b" }) }},
		{"only the primary's cell reaches the global store", func(r *rehearsal) {
			for _, a := range r.agents {
				r.global.Partition(a.name, a.cell.name != "a")
			}
		}},
		{"a follower's cell is lost already", func(r *rehearsal) { r.deadMembers = []string{"global1:1"}; r.lose("b") }},
		{"the global store was restored", func(r *rehearsal) { r.hit(GlobalRestore, "a1", 0); r.run(10 * time.Second) }},
		{"exposed, and held", exposed},
		{"exposed, with a cell's store down", func(r *rehearsal) {
			r.cells[1].store.SetCondition(store.Silent)
			r.hit(GlobalRestore, "a1", 0)
		}},
	}
	shapes := []Shape{spread("abc"), {Cohort: "aabc", Observers: "d", K: 1, Agents: 2}, {Cohort: "abcd", K: 2, Agents: 1}, {Cohort: "abbc", K: 1, Agents: 1, Durability: api.Durability_DURABILITY_ANY}, {Cohort: "aabc", K: 2, Agents: 1}, {Cohort: "aabcc", K: 2, Agents: 1}}
	if testing.Short() {
		shapes = shapes[:1]
	}
	outcomes := map[repair.Prospect]int{}
	for _, shape := range shapes {
		for _, state := range states {
			for _, place := range []string{"a", "a-host1", "c", "c-host1"} {
				passes(t, play(1, shape, false, func(sh *simShard) {
					r := &rehearsal{story: story{sh, t}, globalCells: "abc"}
					sh.run(bootstrapped)
					r.mustWrite()
					sh.keepImages = true
					sh.takeImages()
					r.startConsoles()
					state.enter(r)
					sh.run(6 * time.Second)
					foretold, loss := r.foretell(place)
					outcome := r.lose(place)
					r.checkHealth(outcome != repair.Stops, fmt.Sprintf("%v; %s; without %s", shape, state.name, place))
					// Nobody can tell whether a copy will cure an unready replica, or how long a backlog will take.
					if foretold == "unknown" {
						foretold = map[string]repair.Prospect{"a follower is unready": repair.Stops, "a follower is backlogged": repair.GoesOn}[state.name]
					}
					if outcomes[outcome]++; outcome != foretold {
						t.Errorf("%v; %s; without %s the shard %s, and the report was that it %s: %v", shape, state.name, place, outcome, foretold, loss)
					}
				}))
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("the states gave only %v", outcomes)
	}
}
