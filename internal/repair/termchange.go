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

// Attempt is what one try at a plan needs to know besides.
type Attempt struct {
	// Seize takes the lock from a holder that is not advancing.
	Seize bool
	// Promised is a term that a replica which does not answer is known to have promised.
	Promised uint64
	// Allowance is added to each step's deadline, for slow disks.
	Allowance time.Duration
	// StillWanted, if set, looks at the shard again after a slow lock, before anything is fenced.
	StillWanted func() bool
	// Marks, if set, returns how far agents have heard the replicas to have got. It may wait for them.
	Marks func() []*api.Mark
	// HeadStart, if set, has asked for the lock already.
	HeadStart *HeadStart
	// Forbidden, if set, reports whether a hold or a mode has come to light since the attempt began. It must not yield.
	Forbidden func() bool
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
	c := &termChange{Tools: t, Attempt: try, plan: *plan, watch: t.stopwatch(entry), seen: maps.Clone(seen)}
	entry.OldPrimary = plan.Record.GetPrimary()
	c.pause.begin(t.Sched.Now(), plan.Record, seen)
	if c.awaitReseeds() && try.StillWanted != nil && !try.StillWanted() {
		return nil, ErrOvertaken
	}
	if blocked := c.askEveryone(c.Timing.Answer()); blocked != nil {
		return nil, blocked
	}
	if err := c.keepConfirmation(); err != nil {
		return nil, err
	}
	record, err := c.run(entry)
	if errors.Is(err, errEveryone) {
		// Boot ids must be seen before the lock is taken, so it is taken again.
		return t.ChangeTerm(entry, plan, try, seen)
	}
	return record, err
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
	return cmp.Or(blocked, unlisted)
}

func (c *termChange) run(entry *api.Repair) (*api.Record, error) {
	if planned, err := c.check(); err != nil {
		return nil, err
	} else if err := c.checkUnshared(planned); err != nil {
		return nil, err
	}
	asked := c.Sched.Now()
	if err := c.reserve(); err != nil {
		return nil, err
	}
	defer c.lock.Release()
	planned, err := c.check() // the lock may serve for fewer answers
	if err != nil {
		return nil, err
	}
	defer func() { c.ended = true }()
	if c.reopenedSince() {
		return nil, errEveryone
	}
	if c.StillWanted != nil && c.Sched.Now().Sub(asked) > c.grace() && !c.StillWanted() || c.forbidden() {
		return nil, ErrOvertaken
	}
	c.token = &api.Token{Term: c.lock.Term(), Holder: c.lock.Holder()}
	entry.Lock, entry.Token = "global", c.token
	c.watch.lap("lock")

	latest := c.seen
	if c.plan.Elective {
		if latest, err = c.catchUp(planned); err != nil {
			return nil, err
		}
		// The wait may have been long.
		if err := c.checkUnshared(planned); err != nil {
			return nil, err
		}
	}
	if c.forbidden() { // catching up may have taken long
		return nil, ErrOvertaken
	}
	c.pause.fence(c.Sched.Now())
	looks := c.needsLastLook(planned)
	fenced, err := c.fence(planned, looks || c.keeps(planned, latest))
	if err != nil {
		return nil, err
	}
	var kept error
	if looks {
		kept = c.lastLook(fenced)
	}
	c.pause.see(c.Sched.Now(), c.plan.Record, fenced)
	next, synced, err := c.sync(fenced)
	if err != nil {
		return nil, err
	}
	if o := c.plan.pick(fenced); o != nil && o.Primary == next.GetPrimary() && c.plan.Record != nil && o.Reason() != "" {
		entry.Detail = strings.TrimPrefix(entry.Detail+"; "+o.Reason(), "; ")
	}
	if synced, err = c.recheck(next, fenced, synced); err != nil {
		return nil, err
	}
	c.outlastLease()
	if err := c.commit(next, synced); err != nil {
		return nil, err
	}
	entry.Replica = next.GetPrimary()
	defer func() { c.pause.end(c.Sched.Now(), entry) }()
	return next, cmp.Or(c.announce(next), kept)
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

// check is step 0's test, that the rest can succeed.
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

// slowestOfNewCohort is how much longer the members of a new cohort may take to answer a fence, for their distance and their disks.
func (c *termChange) slowestOfNewCohort(planned *api.Record) time.Duration {
	if planned.GetGeneration() == c.plan.Record.GetGeneration() && slices.EqualFunc(planned.GetCohort(), c.plan.Record.GetCohort(), (*api.Member).EqualVT) {
		return 0
	}
	return c.slowestOf(planned)
}

func (c *termChange) slowestOf(planned *api.Record) (allowance time.Duration) {
	for _, m := range planned.GetCohort() {
		allowance = max(allowance, c.Timing.Answer()+c.Timing.ForDisk(time.Duration(c.seen[m.GetId()].GetVitals().GetSyncMicros())*time.Microsecond))
	}
	return allowance
}

// fence is step 2. It returns the answers that count; later ones join them.
func (c *termChange) fence(planned *api.Record, keep bool) (Answers, error) {
	defer c.watch.lap("fence")
	old, wanted := c.plan.Record.GetPrimary(), c.plan.pick(c.seen)
	shun, stays := c.plan.shuns(c.seen, planned.GetPrimary()), c.plan.Elective && planned.GetPrimary() == old
	round := c.round(c.seen.of(c.plan.Involved()), func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.FenceRequest{Change: c.change(m, c.plan.Record), Keep: keep && m.GetId() == old, Successor: m.GetId() == planned.GetPrimary()})
		if err != nil {
			return nil, err
		}
		c.lease.hear(c.Sched.Now(), status, m.GetId() == old)
		switch id := m.GetId(); {
		case shun && id == old:
			c.shunned = status
		default:
			if stays && id == old && status.GetDisk() == api.Disk_DISK_STALLED {
				status.Disk = api.Disk_DISK_OK // it has just made the token durable, so its disk is only slow
			}
			c.plan.Waiver.hear(status)
			return status, nil
		}
		return nil, errors.New("fenced, but not counted")
	})

	c.plan.fenced = true
	began := c.Sched.Now()
	// Under a waiver no answer can stand in for another, so each is waited for.
	open := func(id string) bool { return !round.Answers.has(id) && round.Errors[id] == nil }
	round.Await(c.stepDeadline(), func() bool {
		return c.plan.allows(round.Answers) && (c.plan.Waiver == nil || shard.Count(c.seen.Fenceable().of(c.plan.Involved()), open) == 0)
	})
	enough := c.plan.allows(round.Answers)
	if enough {
		// A planned change takes the old primary's whole log with it.
		patience := c.slowestOfNewCohort(planned)
		if c.plan.Elective {
			patience = max(patience, c.Timing.Answer()+c.Allowance)
		}
		round.Await(c.grace()+patience, func() bool {
			o, heard := c.plan.pick(round.Answers), round.Answers.has(old) || round.Errors[old] != nil
			return o != nil && o.Primary == wanted.Primary && o.Team == wanted.Team && !o.WholeCopy && (!c.plan.Elective || heard)
		})
		if !c.plan.Elective && !wanted.Fallback {
			// A record that was worth no fence would leave the fault as it is.
			round.Await(c.slowestOf(planned), func() bool { o := c.plan.pick(round.Answers); return o != nil && !o.Fallback })
		}
		if (keep || planned.GetPrimary() == old) && c.seen[old].GetLeading() {
			c.awaitKept(round, began)
		}
	}
	if err := c.superseded(round.Answers); err != nil {
		return nil, err
	}
	if !c.plan.Waiver.keptBy(round.Answers) {
		return nil, errors.Join(c.failure("fence", round), c.plan.Waiver.shortfall(round.Answers, c.seen))
	}
	if !enough {
		return nil, c.failure("fence", round)
	}
	return round.Answers, nil
}

// awaitKept waits for the fence of a primary that may stay, for as long as it answers questions and its disk is only slow.
func (c *termChange) awaitKept(fence *Round, began time.Time) {
	old := shard.Primary(c.plan.Record)
	heard := func() bool { return fence.Answers.has(old.GetId()) || fence.Errors[old.GetId()] != nil }
	for !heard() && c.Sched.Now().Sub(began) < c.stepDeadline() {
		question := c.Ask(c.plan.Shard, []*api.Member{old}, c.Timing.RoundTrip)
		if question.Linger(c.Timing.RoundTrip); !question.Answers.Fenceable().has(old.GetId()) {
			return
		}
		fence.Await(c.grace(), heard)
	}
}

// recheck is step 4. A replica that fails it stops counting, and the change goes
// on only if the rest would have been enough for steps 2 and 3.
func (c *termChange) recheck(next *api.Record, fenced, synced Answers) (Answers, error) {
	defer c.watch.lap("recheck")
	// A replica that the others have heard to be further on has been reverted, and answers under a new boot id (rule 3).
	heard := map[string][]*api.Mark{}
	if c.Marks != nil {
		for _, mark := range c.Marks() {
			heard[mark.GetReplica()] = append(heard[mark.GetReplica()], mark)
		}
	}
	for _, m := range fenced.of(c.plan.Involved()) {
		for _, mark := range fenced[m.GetId()].GetHeard() {
			heard[mark.GetReplica()] = append(heard[mark.GetReplica()], mark)
		}
	}
	round := c.round(fenced.of(c.plan.Involved()), func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.StatusRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, m), Heard: heard[m.GetId()]})
		before := fenced[m.GetId()]
		switch {
		case err != nil:
			return nil, err
		case status.GetBootId() != before.GetBootId():
			return nil, errors.New("it restarted after the fence")
		case status.GetToken().GetTerm() != c.token.GetTerm():
			return nil, fmt.Errorf("it is promised to %s", shard.FormatToken(status.GetToken()))
		case synced.has(m.GetId()) && position(status) != position(synced[m.GetId()]):
			return nil, fmt.Errorf("its log moved to %v after the sync", position(status))
		}
		return before, nil // the cover is judged on what it said at the fence
	})
	stillSynced := func(id string) bool { return synced.has(id) && round.Answers.has(id) }
	if !round.Await(c.stepDeadline(), func() bool { return c.plan.covered(round.Answers) && c.plan.complete(next, stillSynced) }) {
		return nil, c.failure("recheck", round)
	}
	kept := maps.Clone(synced)
	maps.DeleteFunc(kept, func(id string, _ *api.Status) bool { return !stillSynced(id) })
	return kept, nil
}

// commit is step 5.
func (c *termChange) commit(next *api.Record, synced Answers) error {
	defer c.watch.lap("commit")
	if !c.plan.Waiver.keptBy(synced) { // a very late answer to the fence had more
		return c.plan.Waiver.shortfall(synced, c.seen)
	}
	next.Term, next.CommittedUnixMs = c.token.GetTerm(), c.Sched.Wall().UnixMilli()
	shard.Inherit(next, c.Directory.Spec(c.plan.Shard), c.plan.Record == nil, c.seen[next.GetPrimary()].GetBootId())
	for _, m := range synced.of(next.GetCohort()) {
		next.Synced = append(next.Synced, &api.Boot{Replica: m.GetId(), BootId: c.seen[m.GetId()].GetBootId()})
	}
	for _, m := range c.plan.Involved() {
		// A replica that is listed keeps a place in the cohort, so one that had none is left to be retired.
		if id := m.GetId(); c.plan.Waiver.expels(id) && !slices.Contains(next.Waived, id) && !slices.Contains(c.placeless, id) {
			next.Waived = append(next.Waived, id)
		}
	}
	next.Waived = slices.DeleteFunc(next.Waived, func(id string) bool { return shard.Member(next, id) != nil })
	if !c.lock.Held() {
		return ErrLeaseLost
	}
	if err := c.lock.Commit(next); err != nil {
		return err
	}
	c.Directory.Learn(next)
	return nil
}

// announce is step 6. It waits only for the primary: cell agents finish the rest.
func (c *termChange) announce(next *api.Record) error {
	defer c.watch.lap("announce")
	tell := func(m *api.Member) (*api.Status, error) {
		return c.send(m, &api.MendRequest{Change: c.change(m, next)})
	}
	round := c.round(c.seen.of(c.plan.Involved()), tell)
	id := next.GetPrimary()
	round.Await(c.stepDeadline(), func() bool { return round.Answers.has(id) || round.Errors[id] != nil })
	var patience time.Duration
	if api.Refused(round.Errors[id], api.Code_CODE_STALE_TOKEN) {
		patience = c.stepDeadline() // its cell has taken the announcement over, and may only just have begun
	}
	if !round.Answers.has(id) && !c.awaitPromotion(shard.Member(next, id), patience) {
		return fmt.Errorf("term %s is committed, but %s has not taken the announcement, which is left to its cell: %w",
			shard.FormatTerm(next.GetTerm()), id, errors.Join(round.Errors[id], transport.ErrSilent))
	}
	// A follower that asked the primary before its promotion has parked, and its cell may be unable to attach it.
	parked := slices.DeleteFunc(round.Answers.of(c.plan.Involved()), func(m *api.Member) bool { return round.Answers[m.GetId()].GetUnconfirmed() == "" })
	c.round(parked, tell).Linger(c.grace())
	return nil
}

// awaitPromotion watches a new primary for a time, and for as long as its database gets on with a recovery. It reports
// whether that then leads. It only asks, since the replica's own cell may have taken the announcement over.
func (c *termChange) awaitPromotion(primary *api.Member, patience time.Duration) bool {
	recovered, deadline := c.seen[primary.GetId()].GetRecovered(), c.Sched.Now().Add(patience)
	for ; ; c.Sched.Sleep(c.grace() / 10) {
		status, err := c.sendWithin(0, primary, &api.StatusRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, primary)})
		switch now := c.Sched.Now(); {
		case err != nil || status.GetToken().GetTerm() != c.token.GetTerm():
			return false
		case status.GetLeading() && !status.GetChanging(): // it says that it leads from the start of its promotion
			return true
		case status.GetRecovered() != recovered:
			recovered, deadline = status.GetRecovered(), now.Add(c.stepDeadline())
		case !now.Before(deadline):
			return false
		}
	}
}
