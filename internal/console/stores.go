package console

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/sched"
)

// finding is what a store's member has answered.
type finding struct {
	up bool
	// cutFrom names the members that have no link to it.
	cutFrom []string
	// storeSince is when this agent had last found the whole store to come up or go down, as it asked. A no is out of date once that has changed.
	storeSince int64
}

func (f finding) equal(other finding) bool {
	return f.up == other.up && slices.Equal(f.cutFrom, other.cutFrom)
}

// findings are by the members' addresses.
type findings map[string]finding

func (f findings) addTo(digest *api.Digest) {
	digest.StoreMembers = map[string]bool{}
	for _, addr := range slices.Sorted(maps.Keys(f)) {
		digest.StoreMembers[addr] = f[addr].up
		for _, other := range f[addr].cutFrom {
			digest.StoreCuts = append(digest.StoreCuts, &api.StoreCut{Addr: addr, Other: other})
		}
	}
}

// storeMembers is what this agent has found of the members of the two stores that it uses.
type storeMembers struct {
	*Options
	// found has the latest answers, and asked is when the latest were asked for.
	found   findings
	asked   time.Time
	pending map[string]bool
	changed sched.Signal
}

// ask returns what is known of the members after a short wait. It asks
// them only when a report does, so that an idle fleet's stores stay idle.
func (m *storeMembers) ask() findings {
	now := m.Sched.Now()
	if m.ProbeMember == nil {
		return nil
	}
	age := now.Sub(m.asked)
	due := age >= membersLife
	if due {
		if m.asked = now; age > sightingLife() {
			clear(m.found)
		}
	}
	for _, name := range []string{GlobalStore, m.Self.GetCell()} {
		for _, member := range membersOf(m.Config, name) {
			found, known := m.found[member.Addr]
			overtaken := known && !found.up && found.storeSince != m.storeSince(name)
			if overtaken {
				delete(m.found, member.Addr)
			}
			if due || overtaken {
				m.probe(name, member.Addr)
			}
		}
	}
	sched.Until(m.Sched, &m.changed, m.asked.Add(patience/2).Sub(now), func() bool { return len(m.pending) == 0 })
	return maps.Clone(m.found)
}

func (m *storeMembers) storeSince(store string) int64 {
	if store == GlobalStore {
		return m.Global.Health().GetSinceUnixMs()
	}
	return m.Cell.Health().GetSinceUnixMs()
}

func (m *storeMembers) probe(store, addr string) {
	if m.pending[addr] {
		return
	}
	// A member that has frozen answers nothing, so an earlier yes must not stand in for it.
	if m.pending[addr] = true; m.found[addr].up {
		delete(m.found, addr)
	}
	since := m.storeSince(store)
	m.Sched.Go(func() {
		cutFrom, err := m.ProbeMember(store, addr)
		m.found[addr] = finding{up: err == nil, cutFrom: cutFrom, storeSince: since}
		delete(m.pending, addr)
		m.changed.Broadcast()
	})
}

// await adds to a view the slow answers, or failures, of the members that this agent has asked.
func (m *storeMembers) await(v *view) {
	sched.Until(m.Sched, &m.changed, membersTimeout, func() bool { return len(m.pending) == 0 })
	v.lateMembers = maps.Clone(m.found)
}

// membersOf lists a store's members, unless cellmend does not run it.
func membersOf(cfg *config.Config, store string) []config.StoreMember {
	if cell, err := cfg.Cell(store); err == nil {
		return cell.Store.Members
	}
	return cfg.Global.Members
}

// member reports whether any agent found a store's member up, and whether any found out at all.
// The no of an agent that finds the whole store down says nothing of one member.
func (v *view) member(store string, m config.StoreMember) (up, known bool) {
	late, known := v.lateMembers[m.Addr]
	up = late.up
	for _, agent := range v.agents {
		if found, asked := agent.said.GetStoreMembers()[m.Addr]; asked && agent.fresh() && (found || agent.storeHealth(store).GetUp()) {
			up, known = up || found, true
		}
	}
	return up, known
}

// cut reports whether a member has said that another has no link to it.
func (v *view) cut(m, from config.StoreMember) bool {
	cut := slices.Contains(v.lateMembers[m.Addr].cutFrom, from.Name)
	for _, agent := range v.agents {
		cut = cut || agent.fresh() && slices.ContainsFunc(agent.said.GetStoreCuts(), func(c *api.StoreCut) bool { return c.GetAddr() == m.Addr && c.GetOther() == from.Name })
	}
	return cut
}

// linked returns the most of these members that one of them could lead, itself included.
func (v *view) linked(members []config.StoreMember) (most int) {
	for _, leader := range members {
		n := 0
		for _, m := range members {
			if !v.cut(leader, m) && !v.cut(m, leader) {
				n++
			}
		}
		most = max(most, n)
	}
	return most
}

func (v *view) storeLines(cfg *config.Config) []*api.StoreLine {
	var lines []*api.StoreLine
	for _, name := range append([]string{GlobalStore}, v.cellNames()...) {
		line, members := v.storeLine(name), membersOf(cfg, name)
		line.Members = uint32(len(members))
		for _, m := range members {
			// With no quorum no member has a leader, so a dead one can't be told from the rest.
			switch up, known := v.member(name, m); {
			case up || !reached(line):
			case known:
				line.MembersDown = append(line.MembersDown, m.Name)
			default:
				line.MembersUnknown = append(line.MembersUnknown, m.Name)
			}
		}
		// An agent takes a moment to find that a store has stopped or is back, and the members' answers then contradict it.
		if len(members) > 0 && len(members)-len(line.GetMembersDown()) <= len(members)/2 {
			line.Reach, line.Problem = api.Reach_REACH_UNKNOWN, "agents last found it up, but too few of its members answer"
		}
		lines = append(lines, line)
	}
	return lines
}

// storeHealth is what the agent says of the global store, or of its own cell's for any other name.
func (t *agentReport) storeHealth(store string) *api.StoreHealth {
	if store == GlobalStore {
		return t.said.GetGlobalStore()
	}
	return t.said.GetCellStore()
}

// reached reports whether any agent finds the store up.
func reached(s *api.StoreLine) bool {
	return s.GetReach() == api.Reach_REACH_UP || s.GetReach() == api.Reach_REACH_PARTIAL
}

// storeLine judges a store by the agents that answered and that use it.
func (v *view) storeLine(name string) *api.StoreLine {
	uses := func(cell string) bool { return name == GlobalStore || name == cell }
	line := &api.StoreLine{Name: name, UnheardCells: slices.DeleteFunc(v.unreachedCells(), func(cell string) bool { return !uses(cell) })}
	up := false
	for _, agent := range v.agents {
		switch health := agent.storeHealth(name); {
		case health == nil || health.GetUntried() || !agent.fresh() || !uses(agent.cell):
		case health.GetUp():
			up = true
		default:
			if line.DownFor == nil || health.GetSinceUnixMs() < line.GetSinceUnixMs() {
				line.Problem, line.SinceUnixMs = health.GetProblem(), health.GetSinceUnixMs()
			}
			line.DownFor = append(line.DownFor, agent.agent)
		}
	}
	switch down := line.DownFor != nil; {
	case up && down:
		line.Reach = api.Reach_REACH_PARTIAL
	case up:
		line.Reach = api.Reach_REACH_UP
	case down:
		line.Reach = api.Reach_REACH_DOWN
	}
	return line
}
