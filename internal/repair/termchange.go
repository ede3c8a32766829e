package repair

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Attempt holds what one try at a term change needs from its agent, beside the plan.
type Attempt struct {
	// Seize takes the lock from a holder that is not advancing.
	Seize bool
	// Promised is a term that a replica which does not answer is known to have promised.
	Promised uint64
	// Allowance is added to each step's deadline, for slow disks.
	Allowance time.Duration
	// StillWanted, if set, looks at the shard again if the lock was long in coming, before anything is fenced.
	StillWanted func() bool
	// Marks, if set, returns how far agents have heard the replicas to have got. It may wait for them.
	Marks func() []*api.Mark
	// HeadStart, if set, has asked for the lock already.
	HeadStart *HeadStart
	// Forbidden, if set, reports whether a hold or a mode has come to light since the attempt began. It must not yield.
	Forbidden func() bool
	// Waits is what the shard has waited for until now.
	Waits Waits

	// began is when the change was first tried. After a reopening, seconds may pass before it asks for its lock.
	began time.Time
}

func (a Attempt) forbidden() bool { return a.Forbidden != nil && a.Forbidden() }

// termChange is one run of rule 5, under one reservation.
type termChange struct {
	*Tools
	Attempt
	reopening
	plan  Plan
	watch *stopwatch
	// seen holds step 0's answers. Their boot ids are the ones in every token.
	seen  Answers
	lock  store.Reservation
	token *api.Token
	ended bool
	// shunned is the old primary's answer to the fence, while that is not counted.
	shunned *api.Status
	pause   pauseClock
	lease   oldLease
	// pass counts the times that step 3 has begun. A copy ends with its pass.
	pass int
}

// stepDeadline bounds the fence, the recheck and the announcement. It grows with
// each term that has been abandoned, since the replicas may just be very slow.
func (c *termChange) stepDeadline() time.Duration {
	return timing.Backoff(c.Timing.Change(), Abandoned(c.plan.Record, c.seen.Promised())/2, c.Timing.Repair) + c.Allowance
}

// Abandoned counts the terms up to one that is promised which have no record.
func Abandoned(record *api.Record, promised uint64) int {
	since := max(record.GetTerm(), shard.EpochStart(shard.Epoch(promised)))
	return int(max(promised, since) - since)
}

// grace is how long a step that has enough answers waits for those that the plan wants.
func (c *termChange) grace() time.Duration { return c.Timing.Stagger() }

// ChangeTerm is the one shard-wide operation, and carries out a plan. seen is step 0: the replicas'
// answers, asked just now. It returns the record that it committed.
func (t *Tools) ChangeTerm(entry *api.Repair, plan *Plan, try Attempt, seen Answers) (*api.Record, error) {
	c := t.newTermChange(entry, plan, try, maps.Clone(seen))
	if c.awaitReseeds() && try.StillWanted != nil && !try.StillWanted() {
		return nil, ErrOvertaken
	}
	if blocked := cmp.Or(c.keepFormerOut(), c.askEveryone(c.Timing.Answer()), c.keepAdoptions(c.Timing.Answer())); blocked != nil {
		return nil, blocked
	}
	if err := c.keepConfirmation(); err != nil {
		return nil, err
	}
	record, err := c.run(entry)
	if errors.Is(err, errEveryone) {
		// Boot ids must be seen before the lock is taken, so it is taken again.
		return t.ChangeTerm(entry, plan, c.Attempt, seen)
	}
	return record, err
}

func (t *Tools) newTermChange(entry *api.Repair, plan *Plan, try Attempt, seen Answers) *termChange {
	try.began = cmp.Or(try.began, t.Sched.Now())
	c := &termChange{Tools: t, Attempt: try, plan: *plan, watch: &stopwatch{t.Sched, entry, try.began}, seen: seen}
	entry.OldPrimary = plan.Record.GetPrimary()
	c.pause.begin(try.began, plan.Record, seen)
	return c
}

// Blocker says what a term change would wait for, or returns nil. It changes
// nothing. After a reopening it asks more replicas, for as long as the timeout.
func (t *Tools) Blocker(plan *Plan, seen Answers, timeout time.Duration) *Blocked {
	c := &termChange{Tools: t, plan: *plan, seen: seen}
	unlisted := c.askEveryone(timeout)
	_, blocked := c.plan.Next(c.seen)
	if blocked != nil && unlisted != nil {
		blocked.Why, blocked.Awaited = blocked.Why+"; "+unlisted.Why, append(blocked.Awaited, unlisted.Awaited...)
	}
	return cmp.Or(blocked, unlisted, c.keepFormerOut(), c.keepAdoptions(timeout))
}

// run takes the six steps of rule 5 in docs/protocol.md, after the checks that are its step 0.
func (c *termChange) run(entry *api.Repair) (*api.Record, error) {
	if err := c.checkAhead(); err != nil {
		return nil, err
	}

	// 1. Take the shard's lock, and reserve a term.
	if err := c.reserve(); err != nil {
		return nil, err
	}
	defer c.lock.Release()
	defer func() { c.ended = true }()
	planned, keep, err := c.prepare(entry, c.Sched.Now().Sub(c.began))
	if err != nil {
		return nil, err
	}

	// 2. Fence enough replicas that the old term can acknowledge nothing more.
	fenced, err := c.fence(planned, keep)
	if err != nil {
		return nil, err
	}

	// 3. Copy the highest log to the new primary and its write quorum.
	next, synced, err := c.sync(fenced)
	if err != nil {
		return nil, err
	}
	c.explainChoice(entry, next, fenced)

	// 4. Check that those replicas have neither restarted nor been taken by a later term.
	if synced, err = c.recheck(next, fenced, synced); err != nil {
		return nil, err
	}

	// 5. Commit the new record, once the old primary can answer no more reads.
	c.outlastLease()
	if err := c.commit(next, synced); err != nil {
		return nil, err
	}
	entry.Replica = next.GetPrimary()

	// 6. Announce it.
	err = c.announce(next)
	c.notePause(entry)
	return next, err
}

// checkAhead is step 0. It takes no lock for a change that could not succeed, or that the primary's engine objects to.
func (c *termChange) checkAhead() error {
	planned, err := c.check()
	if err != nil {
		return err
	}
	return c.objection(planned)
}

// reserve is step 1.
func (c *termChange) reserve() (err error) {
	promised := max(c.seen.Promised(), c.Promised)
	if c.lock, c.seen, err = c.HeadStart.take(&c.plan, c.seen, promised); c.lock == nil && err == nil {
		c.lock, err = c.Global.Reserve(store.Claim{
			Shard: c.plan.Shard, Record: c.plan.Record, Promised: promised, Elective: c.plan.Elective, Seize: c.Seize,
			Scopes: scopesOf(c.plan.Shard, shard.Primary(c.plan.Record)),
		})
	}
	return err
}

// prepare ends step 1. It is the last moment at which the change can be dropped unnoticed, so it repeats the checks that the
// wait for the lock, or for an elective change's target, may have outdated. It returns the record that is aimed at, and whether
// the primary's database is to keep running through the fence.
func (c *termChange) prepare(entry *api.Repair, waited time.Duration) (planned *api.Record, keep bool, err error) {
	if planned, err = c.check(); err != nil { // the lock may serve for fewer answers
		return nil, false, err
	}
	if c.reopenedSince() {
		return nil, false, errEveryone
	}
	unwanted := waited > c.grace() && c.StillWanted != nil && !c.StillWanted()
	// Taking the lock has brought the newest spec.
	distrusted := c.plan.trusts && !c.Directory.Spec(c.plan.Shard).GetTrustReboots()
	if unwanted || distrusted || c.forbidden() {
		return nil, false, ErrOvertaken
	}
	c.token = &api.Token{Term: c.lock.Term(), Holder: c.lock.Holder()}
	entry.Lock, entry.Token = "global", c.token
	c.watch.lap("lock")

	latest := c.seen
	if c.plan.Elective {
		if latest, err = c.catchUp(planned); err != nil {
			return nil, false, err
		}
		if err := c.objection(planned); err != nil {
			return nil, false, err
		}
		if err := c.quiesce(entry, planned); err != nil {
			c.release()
			return nil, false, err
		}
		// Only a commit undoes a fence, so a primary that is fenced now would serve nobody until the store is back.
		if err := c.lock.Confirm(); err != nil {
			c.release()
			return nil, false, fmt.Errorf("the global store or the lock was lost before the fence, so nothing was changed: %w", err)
		}
	}
	if c.forbidden() {
		return nil, false, ErrOvertaken
	}
	return planned, c.keeps(planned, latest), nil
}

// explainChoice adds to the history why this primary was chosen, if that is not plain.
func (c *termChange) explainChoice(entry *api.Repair, next *api.Record, fenced Answers) {
	o := c.plan.pick(fenced)
	if o == nil || c.plan.Record == nil {
		return
	}
	if ids := c.plan.vouched.Replicas(); len(ids) > 0 && c.plan.Waiver == nil {
		entry.Detail = strings.TrimPrefix(entry.Detail+"; on the operator's word that the disks of "+strings.Join(ids, ", ")+" were not put back", "; ")
	}
	if o.Primary == next.GetPrimary() && o.Reason() != "" {
		entry.Detail = strings.TrimPrefix(entry.Detail+"; "+o.Reason(), "; ")
	}
}

// check returns the record that the replicas which answer would be enough for.
func (c *termChange) check() (*api.Record, error) {
	if err := c.superseded(c.seen); err != nil {
		return nil, err
	}
	planned, blocked := c.plan.Next(c.seen)
	if blocked != nil {
		return nil, blocked
	}
	return planned, nil
}

func (c *termChange) superseded(answers Answers) error {
	newest := answers.Newest(c.plan.Record)
	if newest == c.plan.Record {
		return nil
	}
	c.Directory.Learn(newest)
	return store.ErrSuperseded
}

func (c *termChange) change(m *api.Member, record *api.Record) *api.Change {
	return &api.Change{
		Target: shard.Identity(c.Fleet, c.plan.Shard, m),
		Token:  c.token,
		BootId: c.seen[m.GetId()].GetBootId(),
		Record: record,

		Declaration: c.Directory.Spec(c.plan.Shard).DeclarationFor(m.GetId()),
	}
}

// send repeats a request until it is answered or refused, or its step is over.
func (c *termChange) send(m *api.Member, request transport.Message) (*api.Status, error) {
	return c.sendWithin(c.stepDeadline(), m, request)
}

func (c *termChange) sendWithin(deadline time.Duration, m *api.Member, request transport.Message) (*api.Status, error) {
	for start := c.Sched.Now(); ; c.Sched.Sleep(10 * time.Millisecond) {
		status := new(api.Status)
		err := c.callUnder(c.lock, Endpoint(m), request, status, c.Timing.Answer())
		if !errors.Is(err, transport.ErrSilent) || c.ended || c.Sched.Now().Sub(start) > deadline {
			return status, err
		}
	}
}

// failure explains a step that did not get its answers.
func (c *termChange) failure(step string, round *Round) error {
	errs := []error{fmt.Errorf("too few replicas completed the %s", step)}
	for _, id := range slices.Sorted(maps.Keys(round.Errors)) {
		errs = append(errs, fmt.Errorf("%s: %w", id, round.Errors[id]))
	}
	return errors.Join(errs...)
}
