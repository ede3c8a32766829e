package repair

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// founder names the replica that has an adopted primary's data, while no other may lead. Its slots, settings and access rules
// are not in the log, and reach the others only once it has led. An operator's waiver gives them up.
func (p *Plan) founder(answers Answers) string {
	answering := answers.of(p.Involved())
	if p.Waiver != nil || slices.ContainsFunc(answering, func(m *api.Member) bool { return answers[m.GetId()].GetHasClientData() }) {
		return ""
	}
	if i := slices.IndexFunc(answering, func(m *api.Member) bool { return answers[m.GetId()].GetFounder() }); i >= 0 && p.Record == nil {
		return answering[i].GetId()
	}
	return p.Record.GetFounder()
}

// awaitsFounder says that only the founder stands in the way of a record, or returns nil.
func (p *Plan) awaitsFounder(answers Answers) *Blocked {
	id := p.founder(answers)
	if id == "" {
		return nil
	}
	why := id + " must lead first, since only it has the adopted primary's slots, settings and access rules"
	switch {
	case !answers.has(id) || !answers[id].GetFounder() || answers[id].GetDamage() != "":
		return &Blocked{Why: why, Awaited: []string{id}}
	case !slices.ContainsFunc(p.Options, func(o Option) bool { return o.Primary == id }):
		return &Blocked{Why: why + ": keep it out of never-promote until the shard runs, and then switch over"}
	}
	return nil
}

// keepAdoptions keeps a shard from starting empty while its adopted data may be on a replica that its first cohort leaves out.
func (c *termChange) keepAdoptions(timeout time.Duration) *Blocked {
	if c.plan.Record != nil || c.plan.founder(c.seen) != "" {
		return nil
	}
	if blocked := c.askOutsiders(timeout); blocked != nil {
		return blocked
	}
	return c.askHostsOfOthers(timeout)
}

// askOutsiders waits for each member that has become an observer, since nobody has agreed to give its data up.
func (c *termChange) askOutsiders(timeout time.Duration) *Blocked {
	outsiders := c.Directory.Spec(c.plan.Shard).GetOutsiders()
	if len(outsiders) == 0 {
		return nil
	}
	round := c.Ask(c.plan.Shard, outsiders, timeout)
	round.Linger(timeout)
	for _, m := range outsiders {
		switch id := m.GetId(); {
		case !round.Answers.has(id):
			why := "a former member may have adopted data: if it has none, apply a fleet file that has no place for it, with --retire"
			return &Blocked{Why: why, Awaited: []string{id}}
		case round.Answers[id].GetFounder() || round.Answers[id].GetDataBytes() > 0:
			return &Blocked{Why: id + " has adopted data, but is no longer a member: apply a fleet file that keeps it one until the shard runs"}
		}
	}
	return nil
}

// askHostsOfOthers looks for an adoption on every replica outside the first cohort. `adopt` can't tell that its replica has been retired or
// replaced. The hosts are asked since those replicas may not run yet.
func (c *termChange) askHostsOfOthers(timeout time.Duration) *Blocked {
	spec := c.Directory.Spec(c.plan.Shard)
	if c.Adopts == nil || !c.Adopts(spec.GetEngine()) || len(c.plan.Options) == 0 {
		return nil
	}
	// The spec names every replica that has been a member, and `adopt` accepts no other. So a cell's store may be down.
	others := Union(spec.GetCohort(), spec.GetOutsiders(), spec.GetDropped())
	for _, m := range c.plan.Options[0].Team.Cohort {
		others = Without(others, m.GetId())
	}
	var first *Blocked
	sched.Each(c.Sched, others, func(m *api.Member) {
		host, process, err := c.FindHost(m.GetHost()), new(api.Process), transport.ErrDown
		if host == nil {
			host, _ = c.Global.Host(m.GetCell(), m.GetHost()) // it may have joined another cell since this agent started
		}
		if host != nil {
			request := &api.ProcessRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, m), WantsAdoption: true}
			err = c.Net.Call(HostEndpoint(host), request, process, timeout)
		}
		if why := AdoptionAtRisk(spec, m, process, err); why != "" {
			first = cmp.Or(first, &Blocked{Why: "it would start without " + m.GetId() + ", which has been retired or replaced: " + why})
		}
	})
	return first
}

// AdoptionAtRisk says why a new shard must not start without one of its past or present members, and what to do. It returns nothing
// if it may. The process and the error are what the member's host answered when it was asked for an adoption.
func AdoptionAtRisk(spec *api.Spec, m *api.Member, process *api.Process, err error) string {
	id := m.GetId()
	var doubt string
	switch {
	case err == nil && process.GetAdoption() != "":
		return fmt.Sprintf("%s is adopting data: keep it a member until the shard runs, or adopt into a new shard. "+
			"To give the adoption up, stop `adopt`, and move %s away on %s", id, process.GetAdoption(), m.GetHost())
	case spec.GetNoAdoption(), slices.Contains(spec.GetGivenUp(), id),
		api.Refused(err, api.Code_CODE_NOT_FOUND), api.Refused(err, api.Code_CODE_WRONG_IDENTITY):
		return ""
	case err != nil:
		doubt = m.GetHost() + " does not answer"
	case process.Adoption == nil:
		doubt = m.GetHost() + " runs a release that can't tell"
	case process.GetPromise().GetToken().GetTerm() > 0:
		// A replica moves adopted data to its usual place just before the shard's first record is written.
		doubt = "it has taken part in an attempt to start the shard"
	default:
		return ""
	}
	return fmt.Sprintf("%s may have adopted data, and %s. If it has none that you need, run `cellmend apply` with `--give-up %[1]s`", id, doubt)
}
