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
	if age := now.Sub(m.asked); age >= membersLife {
		if m.asked = now; age > sightingLife() {
			clear(m.found)
		}
		for _, name := range []string{GlobalStore, m.Self.GetCell()} {
			for _, member := range membersOf(m.Config, name) {
				m.probe(name, member.Addr)
			}
		}
	}
	sched.Until(m.Sched, &m.changed, m.asked.Add(patience/2).Sub(now), func() bool { return len(m.pending) == 0 })
	return maps.Clone(m.found)
}

func (m *storeMembers) probe(store, addr string) {
	if m.pending[addr] {
		return
	}
	// A member that has frozen answers nothing, so an earlier yes must not stand in for it.
	if m.pending[addr] = true; m.found[addr].up {
		delete(m.found, addr)
	}
	m.Sched.Go(func() {
		cutFrom, err := m.ProbeMember(store, addr)
		m.found[addr] = finding{up: err == nil, cutFrom: cutFrom}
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
func (v *view) member(m config.StoreMember) (up, known bool) {
	late, known := v.lateMembers[m.Addr]
	up = late.up
	for _, agent := range v.agents {
		if found, asked := agent.said.GetStoreMembers()[m.Addr]; asked && agent.fresh() {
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
			switch up, known := v.member(m); {
			case up || !reached(line):
			case known:
				line.MembersDown = append(line.MembersDown, m.Name)
			default:
				line.MembersUnknown = append(line.MembersUnknown, m.Name)
			}
		}
		lines = append(lines, line)
	}
	return lines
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
		health := agent.said.GetCellStore()
		if name == GlobalStore {
			health = agent.said.GetGlobalStore()
		}
		switch {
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
