package repair

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Plan lists the records that a term change may commit, best first. The term change
// takes the first that its answers allow, and decides nothing else about the next record.
type Plan struct {
	// seen has the answers that it was made from, which say where each replica listens.
	seen  Answers
	Shard string
	// Record is the newest known, and nil at bootstrap.
	Record  *api.Record
	Options []Option
	// Cause goes into the new record, and so does Streak.
	Cause  string
	Streak uint32
	// Elective is set if the shard takes writes as it is, so that nothing is fenced until the next record's members have caught up.
	Elective bool
	// Suspect is set if the present primary may be the cause. Its database is not kept running, and its log is done without if it can be.
	Suspect bool
	Waiver  *Waiver
	// vouched are the runs that count as proven on an operator's word. It has none unless the answers need that.
	vouched shard.Vouched
	// trusts is set if that word is the spec's, which may be withdrawn.
	trusts bool
	// word is whose word there is that no disk was put back, whether or not the answers need it.
	word word
	// unwitnessed is set if the global store may have forgotten a record with no sign, so that the answers must rule one out.
	unwitnessed bool

	// fenced is set once the shard takes no writes for the sake of this plan, which admits its fallbacks.
	fenced bool
	// Grace, if set, is how long an elective change gives each open transaction.
	Grace time.Duration
	// ordered is set if an operator asked for the change, and no fault of the primary's calls for it.
	ordered bool
	// evacuates is set if that is a drain.
	evacuates bool
	// anyOrder is set only to find out whether a replica's order of keys is what stands in the way.
	anyOrder bool
	// refusal says why a member was ruled out, in case no other will do.
	refusal *Blocked
	// everyone lists all of the shard's replicas, once rule 6 asks for their answers.
	everyone []*api.Member
	heirs    []*api.Heir
}

// Option is one next record: a primary, and a team that may differ from the present one in any number of members.
type Option struct {
	Primary string
	Team    *Team
	// Drawback is the worst that is known of that primary, if anything is.
	Drawback string
	// Fallback marks a record that is worth no fence. Once the shard is fenced, any record is better than none.
	Fallback bool
	// WholeCopy lets the write quorum count on damaged and unready replicas, which step 3 must give a whole copy.
	WholeCopy bool
	// Apart lists the members that don't count toward its write quorum, since its primary and they can't reach each other.
	Apart []string
	// linkRisk is 1 if its write quorum needs a member that may be cut off, and 2 if it needs members known to be out of reach.
	linkRisk int
	// unfitness weighs its primary's drawbacks, apart from those that only cost time.
	unfitness uint
}

// record has as much of the next record as its write quorums depend on.
func (o *Option) record() *api.Record {
	return &api.Record{Primary: o.Primary, Cohort: o.Team.Cohort, Policy: o.Team.Policy}
}

// Reason says why the option is in its plan, or returns "" if it is simply the best member under the present team.
func (o *Option) Reason() string {
	var parts []string
	for _, part := range []struct {
		applies bool
		text    string
	}{
		{o.Fallback, "the planned record failed after the fence"},
		{o.Team.Reason != "", o.Team.Reason},
		{o.Drawback != "", o.Primary + " leads though " + o.Drawback},
		{o.WholeCopy, "its write quorum needs a whole copy"},
	} {
		if part.applies {
			parts = append(parts, part.text)
		}
	}
	return strings.Join(parts, "; ")
}

// Team is the part of a record that says who its members are.
type Team struct {
	Cohort     []*api.Member
	Policy     *api.Policy
	Generation uint64
	Waived     []string
	Site       *api.Site
	// Reason is empty for the present team.
	Reason string
}

// Blocked means that the answers are not enough for a term change.
type Blocked struct {
	Why string
	// Awaited names the replicas whose answers are missing or can't be trusted.
	Awaited []string
	// Loses is set if an operator's move waits for what it would leave behind, which no plan can know.
	Loses bool
}

func (b *Blocked) Error() string {
	if len(b.Awaited) == 0 {
		return b.Why
	}
	return fmt.Sprintf("%s; waiting for %s", b.Why, strings.Join(b.Awaited, ", "))
}

// Involved lists the replicas that the term change fences.
func (p *Plan) Involved() []*api.Member {
	var wanted []*api.Member
	if len(p.Options) > 0 {
		wanted = p.Options[0].Team.Cohort // any later team is the present one
	}
	if p.Waiver != nil {
		wanted = Union(wanted, p.Waiver.answering)
	}
	return p.seen.Located(Union(p.Record.GetCohort(), wanted, p.everyone))
}

func (p *Plan) joins(m *api.Member) bool { return shard.Member(p.Record, m.GetId()) == nil }

// covered is step 2's test, with rules 5 and 6 for bootstrap and a reopened store.
func (p *Plan) covered(answers Answers) bool {
	standing := func(id string) shard.Standing {
		own := p.Waiver.standing(p.Record, answers, id)
		if p.Waiver != nil {
			return own
		}
		return p.vouched.Raise(own, answers[id])
	}
	if p.Record == nil {
		involved := p.Involved()
		return shard.Count(involved, func(id string) bool { return answers.has(id) && !answers[id].GetHasClientData() }) == len(involved)
	}
	return p.heardEveryone(answers) && p.ruleOutLaterTerms(answers) && shard.Covered(p.Record, standing) && p.Waiver.keptBy(answers)
}

// complete reports whether a set holds all that step 3 must reach: a write
// quorum of the next record, and every replica that joins.
func (p *Plan) complete(next *api.Record, in func(id string) bool) bool {
	return shard.HasQuorum(next, in) && p.allJoiners(next.GetCohort(), in)
}

func (p *Plan) allJoiners(cohort []*api.Member, in func(id string) bool) bool {
	return !slices.ContainsFunc(cohort, func(m *api.Member) bool { return p.joins(m) && !in(m.GetId()) })
}

// pick returns the first option that the answers allow, or nil.
func (p *Plan) pick(answers Answers) *Option {
	if !p.covered(answers) {
		return nil
	}
	founder := p.founder(answers)
	for i := range p.Options {
		o := &p.Options[i]
		if founder != "" && founder != o.Primary {
			continue
		}
		if (o.Fallback && !p.fenced) || !p.mayLead(answers, o) || o.Team.unawareOfRegions(answers) != nil {
			continue
		}
		counts := func(id string) bool { return p.wouldCount(answers, o, id) }
		if shard.HasQuorum(o.record(), counts) && p.allJoiners(o.Team.Cohort, answers.has) {
			return o
		}
	}
	return nil
}

// mayLead reports whether an option's primary has, or could be given, files that are fit to lead.
func (p *Plan) mayLead(answers Answers, o *Option) bool {
	a, waived := answers[o.Primary], p.Waiver != nil
	switch {
	case a.GetMisordered() != "" && !waived && !p.anyOrder:
		return false
	case waived && position(a) == shard.Position{} && !p.hasDonor(answers):
		// An empty replica could get its files only from a damaged one, which gives no copy until it has led.
		return false
	}
	// Damaged files lead only once they have been replaced, or under a waiver if no replica has better.
	return a.GetDamage() == "" || o.WholeCopy && (waived || p.hasDonor(answers))
}

// wouldCount reports whether a member would count toward an option's write quorum, if need be after a whole copy.
func (p *Plan) wouldCount(answers Answers, o *Option, id string) bool {
	a := answers[id]
	if a == nil || slices.Contains(o.Apart, id) {
		return false
	}
	takesCopy := o.WholeCopy && (a.GetDisk() == api.Disk_DISK_OK || a.GetDisk() == api.Disk_DISK_DAMAGED)
	return sound(a) || takesCopy && (ready(a) || p.hasDonor(answers))
}

// hasDonor reports whether some replica could give a whole copy.
func (p *Plan) hasDonor(answers Answers) bool {
	return p.Record == nil || slices.ContainsFunc(answers.of(p.Involved()), func(m *api.Member) bool {
		return intact(answers[m.GetId()]) && position(answers[m.GetId()]) != shard.Position{}
	})
}

// allows reports whether the answers allow any record.
func (p *Plan) allows(answers Answers) bool { return p.pick(answers) != nil }

// allowsAtOnce reports whether they allow one that waits for no whole copy.
func (p *Plan) allowsAtOnce(answers Answers) bool {
	o := p.pick(answers)
	return o != nil && !o.WholeCopy
}

// Next returns the record that the answers allow, without its term and its synced runs, or says why there is none.
// It starts as a copy of the old one, so that fields which a later version added are kept.
func (p *Plan) Next(answers Answers) (*api.Record, *Blocked) {
	o := p.pick(answers)
	if o == nil {
		return nil, p.blocked(answers)
	}
	next := cmp.Or(p.Record.CloneVT(), &api.Record{})
	next.Shard, next.Primary, next.Cause, next.Streak = p.Shard, o.Primary, p.Cause, p.Streak
	next.Cohort, next.Policy, next.Generation, next.Waived = o.Team.Cohort, o.Team.Policy, o.Team.Generation, slices.Clone(o.Team.Waived)
	next.Term, next.CommittedUnixMs, next.Synced, next.Heirs = 0, 0, nil, p.heirsIn(next)
	next.Site, next.Founder = o.Team.Site, p.founder(answers)
	return next, nil
}

func (p *Plan) blocked(answers Answers) *Blocked {
	awaiting := func(why string, trusted func(*api.Status) bool) *Blocked {
		b := &Blocked{Why: why}
		for _, m := range p.Involved() {
			if id := m.GetId(); !p.Waiver.expels(id) && (!answers.has(id) || !p.Waiver.waives(id) && !trusted(answers[id])) {
				b.Awaited = append(b.Awaited, id)
			}
		}
		return b
	}
	switch covered := p.covered(answers); {
	case !covered && p.Record == nil:
		return awaiting("bootstrap needs every replica to answer, with no client data", func(a *api.Status) bool { return !a.GetHasClientData() })
	case !p.Waiver.keptBy(answers):
		return p.Waiver.shortfall(answers, answers)
	case !covered:
		// An operator waives those that are awaited, and a replica that answers is worth
		// keeping, even empty. So it is named only if waiving the silent would not do.
		silenceAlone := shard.Covered(p.Record, func(id string) shard.Standing {
			return cmp.Or(shard.StandingAmong(p.Record, answers, id), shard.Unproven)
		})
		why := "the replicas that answer may not hold every acknowledged write"
		if !p.heardEveryone(answers) {
			why += ", since the global store was reopened, and a record that it has forgotten could name any of the shard's replicas"
		} else if !p.ruleOutLaterTerms(answers) {
			why += ", since the others could have begun a later term, which an external global store may have forgotten"
		}
		return awaiting(why, func(a *api.Status) bool { return silenceAlone || !a.GetLostData() })
	case len(p.Options) > 0 && !p.allJoiners(p.Options[0].Team.Cohort, answers.has):
		return awaiting("a replica that is to join does not answer", sound)
	case len(p.Options) > 0 && p.Options[0].Team.unawareOfRegions(answers) != nil:
		return &Blocked{Why: p.Options[0].Team.unawareOfRegions(answers).GetId() + " runs a release that knows no regions: run `cellmend roll`"}
	}
	if blocked := p.awaitsFounder(answers); blocked != nil {
		return blocked
	}
	lenient := *p
	lenient.anyOrder = true
	if o := lenient.pick(answers); o != nil {
		why := fmt.Sprintf("%s can't lead, since %s", o.Primary, answers[o.Primary].GetMisordered())
		if answers[p.Record.GetPrimary()].GetLeading() {
			return &Blocked{Why: why}
		}
		// A waiver must name someone, and a replica that answers only if none is silent.
		silent := slices.ContainsFunc(p.Involved(), func(m *api.Member) bool { return !answers.has(m.GetId()) })
		return awaiting(why, func(a *api.Status) bool { return silent || a.GetMisordered() == "" })
	}
	if !p.hasDonor(answers) && slices.ContainsFunc(answers.of(p.Involved()), func(m *api.Member) bool { return answers[m.GetId()].GetDamage() != "" }) {
		return awaiting("no replica that answers has files that are fit to lead", intact)
	}
	return cmp.Or(p.refusal, awaiting("no replica that may lead would have a write quorum", sound))
}

// canWait reports whether a move may be refused for what it would lose. A drain's is not elective in a moment when no
// follower streams. A change of cohort may then be what brings a write quorum back.
func (p *Plan) canWait(answers Answers) bool {
	return p.Elective || p.evacuates && answers[p.Record.GetPrimary()].GetLeading()
}

// catchesUp reports whether a replica is the present primary, or is getting its log.
func (p *Plan) catchesUp(answers Answers, id string) bool {
	a := answers[id]
	getsLog := a.GetStreaming() && a.GetFlow() != api.Flow_FLOW_STALLED
	getsCopy := a.GetReseeding() || !ready(a)
	return a != nil && (id == p.Record.GetPrimary() || getsLog || getsCopy)
}

// Obstacle says why a term change would get nowhere on step 0's answers, or returns nil. An
// elective one keeps the lock while its members catch up, so it does not begin until they can.
func (p *Plan) Obstacle(answers Answers) *Blocked {
	next, blocked := p.Next(answers.Fenceable())
	catchesUp := func(id string) bool { return p.catchesUp(answers, id) }
	if blocked != nil || !p.Elective || p.complete(next, catchesUp) {
		return blocked
	}
	blocked = &Blocked{Why: "a replica that the change depends on does not follow the primary"}
	for _, m := range next.GetCohort() {
		if !catchesUp(m.GetId()) {
			blocked.Awaited = append(blocked.Awaited, m.GetId())
		}
	}
	return blocked
}

// Suffice reports whether the answers allow a record that is as good as any, so that no slower answer need be waited for.
func (p *Plan) Suffice(answers Answers) bool {
	o := p.pick(answers)
	// The log of a primary that its successor can't reach can't be copied, so the others must be enough.
	if o != nil && severed(p.Record, answers, p.Record.GetPrimary(), o.Primary) {
		answers = answers.without(p.Record.GetPrimary())
		o = p.pick(answers)
	}
	if o == nil || o.WholeCopy || o.Team.Reason != "" && p.Record != nil || len(p.vouched) > 0 {
		return false
	}
	if p.mayYetStay(o, answers) {
		return false
	}
	return shard.HasQuorum(o.record(), func(id string) bool {
		return answers.has(id) && sound(answers[id]) && !severed(p.Record, answers, id, o.Primary)
	})
}

// shuns reports whether the old primary's answer to the fence is to be treated as lost. A primary is deposed while it lives
// when its followers can't reach it. Its log may be the longest, but they could not copy it, so the others must be enough.
func (p *Plan) shuns(seen Answers, successor string) bool {
	old := p.Record.GetPrimary()
	apart, deposed := severed(p.Record, seen, old, successor), !slices.ContainsFunc(p.Options, func(o Option) bool { return o.Primary == old })
	if distrusted := apart || deposed || p.Suspect; successor == old || p.Elective || p.Waiver != nil || !distrusted {
		return false
	}
	others := seen.without(old).Fenceable()
	if !apart {
		// One that can't reach the old primary, while the new one can, may be cut off itself.
		maps.DeleteFunc(others, func(id string, a *api.Status) bool {
			// So may one that fails to get the log that the new one is getting.
			starved := a.GetFlow() == api.Flow_FLOW_STALLED && seen[successor].GetFlow() == api.Flow_FLOW_OK && position(a).Before(position(seen[successor]))
			return severed(p.Record, seen, old, id) || starved && !deposed
		})
	}
	return deposed && p.allows(others) || p.allowsAtOnce(others)
}

// severed reports whether one of two members is the record's primary, still in the run that led, and the other can't reach it.
func severed(record *api.Record, answers Answers, a, b string) bool {
	old := record.GetPrimary()
	if b == old {
		a, b = b, a
	}
	contact := answers[b].GetContact()
	unreached := contact == api.Contact_CONTACT_SILENT || contact == api.Contact_CONTACT_DOWN
	return a == old && b != old && unreached && shard.Synced(record, old, answers[old].GetBootId())
}

func ready(a *api.Status) bool { return a.GetUnready() == "" }

// intact reports whether a replica's files may be copied, or lead.
func intact(a *api.Status) bool { return ready(a) && a.GetDamage() == "" }

func sound(a *api.Status) bool { return a.GetDisk() == api.Disk_DISK_OK && ready(a) }

// founds reports whether a replica has data from elsewhere, for a new shard to start from.
func founds(a *api.Status) bool { return position(a) == shard.Position{} && a.GetDataBytes() > 0 }
