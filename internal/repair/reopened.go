package repair

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// A global store that was reopened may have forgotten a record, whose cohort could be any of the shard's
// replicas. So the next term change needs nearly all of them, unless it knows better (docs/protocol.md, rule 6).

// errEveryone restarts a term change that finds the global store reopened.
var errEveryone = errors.New("the global store was reopened")

// reopening is what a term change has found out for rule 6.
type reopening struct {
	// newestIn is the epoch in which the plan's record is known to be the newest, or 0.
	newestIn uint64
	// unnoted is set until the global store has been told that the record is the newest in that epoch.
	unnoted bool
	// placeless lists the replicas that are asked for this rule alone, and are not observers.
	placeless []string
}

// word is an operator's, that no disk was put back. It holds for those of the global store's members too.
type word uint8

const (
	noWord word = iota
	commandsWord
	specsWord
)

// takeWord reports whether there is such a word, and has the plan rest on it.
func (p *Plan) takeWord() bool {
	p.trusts = p.trusts || p.word == specsWord
	return p.word != noWord
}

// ruleOutLaterTerms is the test that an unwitnessed store calls for. A waiver gives up whatever the silent have.
func (p *Plan) ruleOutLaterTerms(answers Answers) bool {
	return !p.unwitnessed || p.Waiver != nil ||
		shard.RuleOutLaterTerms(p.Record, func(id string) shard.Standing { return shard.StandingOf(answers[id]) })
}

// askAgain is step 0 once more. The quickest answers may not be those that the plan was made for, so each that came before is waited for.
func (c *termChange) askAgain(replicas []*api.Member, timeout time.Duration) {
	round := c.Ask(c.plan.Shard, replicas, timeout)
	awaited := func(id string) bool { return c.seen.has(id) && !round.Answers.has(id) && round.Errors[id] == nil }
	round.Await(timeout, func() bool { return c.plan.allows(round.Answers.Fenceable()) && shard.Count(replicas, awaited) == 0 })
	round.Linger(c.grace())
	c.seen = maps.Clone(round.Answers)
}

// askEveryone widens step 0 to all of the shard's replicas, if rule 6 applies.
func (c *termChange) askEveryone(timeout time.Duration) *Blocked {
	record, epoch := c.plan.Record, c.Global.Epoch()
	doubts := c.Global.Doubts(record.GetTerm())
	c.plan.unwitnessed = doubts.Unwitnessed && !c.plan.takeWord()
	if !shard.ReopenedSince(record.GetTerm(), epoch) {
		if !c.plan.ruleOutLaterTerms(c.seen.Fenceable()) {
			c.askAgain(c.plan.Involved(), timeout)
		}
		return nil
	}
	// A promotion gives up any record that the store has forgotten.
	if c.plan.promotes() || record != nil && doubts.Precaution && c.plan.takeWord() {
		c.newestIn = epoch
		return nil
	}
	registered, err := c.Global.Registered(c.plan.Shard)
	var unlisted *Blocked
	if err != nil {
		unlisted = &Blocked{Why: fmt.Sprintf("%v, so every cell's store must list the shard's replicas: %v", errEveryone, err)}
		if some, ok := errors.AsType[*store.Unlisted](err); ok {
			if unlisted.Awaited = slices.DeleteFunc(slices.Clone(some.Cells), c.plan.Waiver.waives); len(unlisted.Awaited) == 0 {
				unlisted = nil
			}
		}
	}
	for _, reg := range registered {
		if !shard.Observer(record, reg) && c.plan.joins(reg.GetMember()) {
			c.placeless = append(c.placeless, reg.GetMember().GetId())
		}
	}
	c.plan.everyone = Union(c.plan.Involved(), withoutFormer(record, Members(registered), registered))
	c.askAgain(c.plan.everyone, timeout)
	// Every cell's store must otherwise answer in any case, since a restored store may have a rival. A doubted one is the same store as before.
	if record != nil && (err == nil && !c.plan.heardEveryone(c.seen.Fenceable()) || err != nil && doubts.Precaution) {
		if c.unnoted = c.seen.confirm(record); c.unnoted || c.Global.Vouched(record, epoch) {
			c.plan.everyone, c.newestIn, unlisted = nil, epoch, nil
		}
	}
	return unlisted
}

// withoutFormer leaves out the replicas that can be in no later record.
func withoutFormer(record *api.Record, replicas []*api.Member, registered []*api.Registration) []*api.Member {
	return slices.DeleteFunc(slices.Clone(replicas), func(m *api.Member) bool { return shard.Former(record, m.GetId(), registered) })
}

// keepFormerOut refuses a plan that would take a former member back, unless its cell's store shows a new placement.
// Rule 6 does not wait for former members, so a record that the global store then forgot must not rest on one.
func (c *termChange) keepFormerOut() *Blocked {
	listed := func(m *api.Member) bool { return shard.Former(c.plan.Record, m.GetId(), nil) }
	if len(c.plan.Options) == 0 || c.plan.promotes() || !slices.ContainsFunc(c.plan.Options[0].Team.Cohort, listed) {
		return nil
	}
	registered, _ := c.Global.Registered(c.plan.Shard) // a store that is down shows no new placement
	for _, m := range c.plan.Options[0].Team.Cohort {
		if id := m.GetId(); shard.Former(c.plan.Record, id, registered) {
			return &Blocked{Why: id + " has left the cohort, and returns only once its cell's store shows that it has been placed again"}
		}
	}
	return nil
}

// confirm reports whether a primary that still leads and a whole write quorum are proven, and have promised
// no later term. Any later record would have fenced one of them before it was committed, as in rule 2.
func (a Answers) confirm(record *api.Record) bool {
	return a[record.GetPrimary()].GetLeading() &&
		shard.HasQuorum(record, func(id string) bool { return a[id].GetProven() && a[id].GetToken().GetTerm() == record.GetTerm() })
}

// keepConfirmation stores what a confirmation showed. The fence erases the evidence, and this attempt may fail after that.
func (c *termChange) keepConfirmation() error {
	if !c.unnoted {
		return nil
	}
	return c.Global.Vouch(c.plan.Record, c.newestIn)
}

// reopenedSince reports whether the lock shows a reopening that step 0 did not allow for.
func (c *termChange) reopenedSince() bool {
	return c.lock.Reopened() && c.plan.everyone == nil && shard.Epoch(c.lock.Term()) != c.newestIn
}

// heardEveryone is rule 6's test: all have answered, or all but one are known to have forgotten nothing.
func (p *Plan) heardEveryone(answers Answers) bool {
	n := len(p.everyone)
	trusted := func(id string) bool {
		return p.Waiver.waives(id) || answers[id].GetProven() || answers[id].GetUnbroken()
	}
	return shard.Count(p.everyone, func(id string) bool { return p.Waiver.standing(p.Record, answers, id) != shard.Silent }) == n ||
		shard.Count(p.everyone, trusted) >= n-1
}
