package console

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/sched"
)

// outages times the shards that `status` calls down, among those that this agent watches. A fault's
// age is not enough: it starts again with each term, and one cell may have no evidence of any fault.
type outages map[string]downtime

type downtime struct {
	// length adds up the times between looks that found the shard down.
	length time.Duration
	cause  string
	// unsure means that the latest look saw too little. That neither ends an outage nor shows one.
	unsure bool
}

func (o outages) certain() map[string]Outage {
	down := map[string]Outage{}
	for name, d := range o {
		if !d.unsure {
			down[name] = Outage{d.length, d.cause}
		}
	}
	return down
}

// addOpenings goes by the history's clock for the shards whose new primaries have yet to take writes. The agents
// of such a primary's cell may have seen only the end of the outage.
func addOpenings(down map[string]Outage, sightings []*api.Sighting) {
	for _, s := range sightings {
		if status := s.GetStatus(); answers(s) && status.GetLeading() && status.GetUnopenedMicros() > 0 {
			paused := time.Duration(status.GetUnopenedMicros())*time.Microsecond + time.Duration(s.GetAgeMs())*time.Millisecond
			o := down[s.GetShard()]
			down[s.GetShard()] = Outage{max(o.Length, paused), cmp.Or(o.Cause, "its new primary has yet to take writes")}
		}
	}
}

// keepOutages asks the other agents only while some shard has been in doubt twice in a row, which most repairs don't outlast.
func (c *Console) keepOutages() {
	var doubted map[string]bool
	for last, took := c.Sched.Now(), time.Duration(0); ; {
		c.Sched.Sleep(sched.Jitter(c.Sched, outageInterval) + min(restFactor*took, touchInterval))
		before, began, next := doubted, c.Sched.Now(), outages{}
		survey, lasting := c.surveyPresent(), false
		c.Sched.Outside(func() {
			doubted = inDoubt(survey)
			for name := range doubted {
				lasting = lasting || before[name]
			}
		})
		if took = 0; lasting {
			heard := c.gather("", false)
			gathered := c.Sched.Now()
			v, earlier := c.viewOf(heard, ""), c.outages
			c.Sched.Outside(func() { next = earlier.after(v, doubted, began.Sub(last)) })
			took = c.Sched.Now().Sub(gathered)
		}
		c.outages, last = next, began
	}
}

// inDoubt names the shards of which this agent's own replicas say anything but that all is well.
func inDoubt(survey *api.Survey) map[string]bool {
	names := map[string]bool{}
	for _, s := range survey.GetReplicas() {
		if !answers(s) || glance(s).GetStatus() != nil {
			names[s.GetShard()] = true
		}
	}
	for _, f := range survey.GetFaults() {
		names[f.GetShard()] = true
	}
	return names
}

// after returns the outages as of a new look, which comes some time after the last.
func (o outages) after(v *view, doubted map[string]bool, elapsed time.Duration) outages {
	next := outages{}
	for _, s := range v.shards {
		if !doubted[s.name] {
			continue
		}
		switch was, known := o[s.name]; v.line(s).GetHealth() {
		case api.Health_HEALTH_DOWN:
			if known {
				was.length += elapsed
			}
			next[s.name] = downtime{length: was.length, cause: cmp.Or(s.outage(), "no replica is known to work")}
		case api.Health_HEALTH_UNKNOWN:
			if known {
				next[s.name] = downtime{length: was.length, unsure: true}
			}
		default:
		}
	}
	return next
}

// noteSilence gives a shard a fault of its own if no member answers its cell's agents. None of them can see that alone.
func (s *shardView) noteSilence() {
	answers := func(m *api.Member) bool { r := s.replica(m.GetId()); return !r.fresh || r.heard() }
	wide := func(open *api.OpenFault) bool { return open.GetFault().GetReplica() == "" }
	if len(s.record.GetCohort()) == 0 || len(s.faults) == 0 || slices.ContainsFunc(s.record.GetCohort(), answers) || slices.ContainsFunc(s.faults, wide) {
		return
	}
	last := slices.MaxFunc(s.faults, func(a, b *api.OpenFault) int {
		return cmp.Compare(a.GetFault().GetSinceUnixMs(), b.GetFault().GetSinceUnixMs())
	}).GetFault()
	s.faults = append(s.faults, &api.OpenFault{Fault: &api.Fault{
		Name: fault.MembersSilent, Scope: api.Scope_SCOPE_REPORT, Shard: s.name, Evidence: "no member of its cohort answers",
		SinceUnixMs: last.GetSinceUnixMs(), Wait: api.Wait_WAIT_REPLICAS, WaitsFor: "its members to answer", Agent: last.GetAgent(), Cell: last.GetCell(),
	}})
}
