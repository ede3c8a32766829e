package agent

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// surveysAtOnce bounds the shards that one survey asks about together.
const surveysAtOnce = 128

// Sites is an agent's commands for the loss of a region (docs/regions.md).
type Sites struct{ agent *Agent }

// Sites returns those commands.
func (a *Agent) Sites() Sites { return Sites{a} }

// list has a line for each shard of a group, or of the fleet, that has had a primary and has not been removed.
func (s Sites) list(group string) (lines []*api.SiteShard, err error) {
	for known := range s.agent.Directory.Fleet() {
		record := known.Record()
		own := cmp.Or(known.Spec().GetGroup(), record.GetOrigin().GetGroup())
		if record != nil && !shard.Removed(record) && (group == "" || group == own) {
			line := &api.SiteShard{Shard: known.Name, Group: own, Primary: record.GetPrimary()}
			if record.GetSite() != nil {
				line.State = api.SiteState_SITE_STATE_PROMOTED
			}
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 && group != "" {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "there is no group %.80q; `cellmend status` lists them", group)
	}
	return lines, nil
}

// Promoted lists the shards of a group, or of the fleet, that are at a promoted site.
func (s Sites) Promoted(group string) (*api.SiteSurvey, error) {
	lines, err := s.list(group)
	lines = slices.DeleteFunc(lines, func(line *api.SiteShard) bool { return line.GetState() != api.SiteState_SITE_STATE_PROMOTED })
	return &api.SiteSurvey{Shards: lines}, err
}

// Survey says what a promotion would do to each shard. It changes nothing, and needs no global store.
func (s Sites) Survey(request *api.SiteRequest) (*api.SiteSurvey, error) {
	lines, err := s.list(request.GetGroup())
	v := &siteSurvey{agent: s.agent, site: request.GetSite(), lost: request.GetLost(), answers: map[string]bool{}}
	for batch := range slices.Chunk(lines, surveysAtOnce) {
		sched.Each(s.agent.Sched, batch, v.judge)
	}
	return &api.SiteSurvey{Shards: lines}, err
}

// siteSurvey is one look at what is left of some shards.
type siteSurvey struct {
	agent      *Agent
	site, lost *api.Region
	// answers says, of each host that has been asked, whether any of its replicas answered. A lost one is waited for only once.
	answers map[string]bool
}

func (v *siteSurvey) isLost(m *api.Member) bool { return shard.In(v.lost, m) }

func (v *siteSurvey) inspect(name string) *inspection {
	a := v.agent
	registered, _ := a.Global.RegisteredOutside(name, v.lost.GetCells()) // a store that is down lists none
	seen := a.inspector.prepare(name, repair.Members(registered))
	asked := slices.DeleteFunc(slices.Clone(seen.asked), func(m *api.Member) bool {
		answers, tried := v.answers[m.GetHost()]
		return v.isLost(m) && tried && !answers
	})
	round := a.Ask(name, asked, a.Timing.FirstAnswer())
	round.Linger(a.Timing.Answer())
	round.Await(a.Timing.FirstAnswer(), func() bool {
		return !slices.ContainsFunc(asked, func(m *api.Member) bool {
			return !v.isLost(m) && round.Answers[m.GetId()] == nil && round.Errors[m.GetId()] == nil
		})
	})
	for _, m := range asked {
		v.answers[m.GetHost()] = v.answers[m.GetHost()] || round.Answers[m.GetId()] != nil
	}
	return a.inspector.conclude(seen, round)
}

func (v *siteSurvey) judge(line *api.SiteShard) {
	a, seen := v.agent, v.inspect(line.GetShard())
	record := seen.Record
	exposed := shard.ReopenedSince(record.GetTerm(), a.Global.Epoch()) || !a.Global.Health().GetUp()
	line.Primary, line.State = record.GetPrimary(), api.SiteState_SITE_STATE_UNHARMED
	switch prospect := repair.Prospects(record, seen.Spec, nil, v.isLost); {
	case record.GetSite().GetRegion().GetName() == v.site.GetName():
		if line.State = api.SiteState_SITE_STATE_PROMOTED; seen.unfinishedPromotion() {
			line.Reason = "its promotion was cut short, and " + seen.Outage()
		}
		return
	case prospect == repair.GoesOn:
		line.Reason = "it has a write quorum without " + v.lost.GetName()
		return
	case prospect == repair.FailsOver && !exposed && a.planner(seen).Elect().Obstacle(seen.Answers) == nil:
		line.Reason = "it fails over by itself"
		return
	}
	shown := &api.Inspection{Record: record}
	for _, m := range seen.asked {
		shown.Replicas = append(shown.Replicas, &api.Sighting{Member: m, Status: seen.Answers[m.GetId()]})
	}
	line.State, line.Waiver = api.SiteState_SITE_STATE_PROMOTABLE, shard.WaiverOf(shown)
	plan, err := planPromotion(a.planner(seen), v.site, line.GetWaiver(), seen)
	if err != nil {
		line.State, line.Reason = api.SiteState_SITE_STATE_STRANDED, err.Error()
		return
	}
	// A waiver lets a replica lead that no other term change would, so the operator must see that too.
	next, _ := plan.Next(seen.Answers)
	if primary := seen.Answers[next.GetPrimary()]; cmp.Or(primary.GetDamage(), primary.GetMisordered()) != "" {
		line.Reason = next.GetPrimary() + " would lead though " + cmp.Or(primary.GetDamage(), primary.GetMisordered())
	}
	longest := shard.LongestLog(shown.GetReplicas()).GetStatus()
	line.LagBytes, line.BehindMicros = longest.GetVitals().GetLagBytes(), longest.GetVitals().GetCompleteMicros()
	line.Lossless = repair.Answers(seen.Answers).HoldEveryWrite(record, exposed)
}

func planPromotion(p repair.Planner, site *api.Region, shown *api.Waiver, seen *inspection) (*repair.Plan, error) {
	plan, err := p.Promote(site, repair.NewWaiver(shown), seen.asked)
	if err != nil {
		return nil, err
	}
	if blocked := plan.Obstacle(seen.Answers); blocked != nil {
		return nil, blocked
	}
	return plan, nil
}

// Promote makes a site's replicas a shard's cohort. It asks only the replicas that a survey has shown to the operator.
// With no waiver, it only finishes a promotion that has been committed.
func (s Sites) Promote(request *api.PromoteRequest, by string) (*api.Repair, error) {
	a, name, shown := s.agent, request.GetShard(), request.GetWaiver()
	if shown == nil && a.Directory.Record(name).GetSite() != nil {
		return s.finish(name, by)
	}
	if shown == nil || request.GetEra() <= shard.Era(shard.Epoch(shown.GetTerm())) {
		return nil, api.Refuse(api.Code_CODE_INVALID, "a promotion needs a waiver, and an era that was begun after the record which that names")
	}
	if !a.Global.AwaitEra(request.GetEra()) {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "this agent's global store is down, or is not in era %d; nothing was changed", request.GetEra())
	}
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	seen, round := a.inspector.prepare(name, shown.GetShown()), a.Ask(name, shown.GetShown(), a.Timing.FirstAnswer())
	round.Linger(a.Timing.FirstAnswer())
	if term := a.inspector.conclude(seen, round).Record.GetTerm(); term != shown.GetTerm() {
		return nil, api.Refuse(api.Code_CODE_INVALID, "it was at term %s, and is at term %s now", shard.FormatTerm(shown.GetTerm()), shard.FormatTerm(term))
	}
	if request.GetLossless() && !repair.Answers(seen.Answers).HoldEveryWrite(seen.Record, false) {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "it was shown as losing nothing, but a replica that answered then does not now")
	}
	plan, err := planPromotion(a.planner(seen), request.GetSite(), shown, seen)
	if err != nil {
		return nil, err
	}
	plan.Waiver.Lossless = request.GetLossless()
	entry := &api.Repair{Fault: plan.Cause, Scope: api.Scope_SCOPE_SHARD, Shard: name, By: by}
	entry.Detail = fmt.Sprintf("attested that %.63s is stopped or closed to clients, and gave up what follows %s",
		request.GetLost().GetName(), plan.Waiver.Keep)
	return entry, a.ledger.record(entry, func() error {
		// The lost region's agents are not asked for their marks, and any lock may be one of theirs, or of a command that was killed.
		_, err := a.ChangeTerm(entry, plan, repair.Attempt{Seize: true, Allowance: seen.DiskAllowance()}, seen.Answers)
		return err
	})
}

// unfinishedPromotion reports whether a promotion's record has no primary and write quorum at work, and a hold or the mode keeps the agents from seeing to that.
func (seen *inspection) unfinishedPromotion() bool {
	cause := seen.Record.GetCause()
	restrained := len(seen.Held) > 0 || seen.Spec.GetMode() != api.Mode_MODE_EVERYTHING
	opened := seen.Answers[seen.Record.GetPrimary()].GetServing() || seen.Followed()
	return (cause == shard.PromotedCause || cause == repair.FinishedCause) && restrained && !opened
}

// finish makes the term change that the agents may not. It waives nothing, so it needs no consent.
func (s Sites) finish(name, by string) (*api.Repair, error) {
	a := s.agent
	if err := a.mayChangeTerm(name); err != nil {
		return nil, err
	}
	seen := a.inspector.inspectAll(name, a.Timing.Answer())
	entry := &api.Repair{Fault: repair.FinishedCause, Scope: api.Scope_SCOPE_SHARD, Shard: name, By: by}
	if !seen.unfinishedPromotion() {
		entry.Replica = seen.Record.GetPrimary()
		return entry, nil
	}
	attempt := a.attempt(seen)
	attempt.Seize = true // the lock may be that of a command that was killed
	return entry, a.ledger.record(entry, func() error {
		_, err := a.ChangeTerm(entry, a.planner(seen).FinishPromotion(), attempt, seen.Answers)
		return err
	})
}

// MoveBack gives a promoted shard its own cohort again, once that has caught up. No write is lost.
func (s Sites) MoveBack(name, by string) (*api.Repair, error) {
	a := s.agent
	if !a.electiveChanges.Acquire(a.Timing.Repair) {
		return nil, api.Refuse(api.Code_CODE_BUSY, "other planned moves are under way")
	}
	defer a.electiveChanges.Release()
	seen, plan, err := s.planMoveBack(name)
	if err != nil {
		return nil, err
	}
	return a.command(seen, plan, by)
}

// CheckMoveBack says why a shard could not move back now, or returns nil. It changes nothing.
func (s Sites) CheckMoveBack(name string) error {
	_, _, err := s.planMoveBack(name)
	return err
}

func (s Sites) planMoveBack(name string) (*inspection, *repair.Plan, error) {
	a := s.agent
	if err := a.mayChangeTerm(name); err != nil {
		return nil, nil, err
	}
	registered, _ := a.Global.Registered(name) // of a cell whose store is down, only the old members are known
	seen := a.inspector.inspectAll(name, a.Timing.Answer(), repair.Union(repair.Members(registered), a.Directory.Record(name).GetSite().GetHome())...)
	seen.Registered = registered
	switch {
	case seen.Record.GetSite() == nil:
		return nil, nil, api.Refuse(api.Code_CODE_INVALID, "%s is not at a promoted site", name)
	case !seen.Serving():
		return nil, nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "it takes no writes at its site; see `cellmend explain %s`", name)
	}
	plan, err := a.planner(seen).MoveBack()
	return seen, plan, err
}
