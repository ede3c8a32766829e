package repair

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// errEveryone restarts a term change that finds the global store reopened.
var errEveryone = errors.New("the global store was reopened")

// termChange is one run of rule 5, under one reservation.
type termChange struct {
	*Tools
	wish  Wish
	watch *stopwatch
	// seen holds step 0's answers. Their boot ids are the ones in every token.
	seen  Answers
	lock  store.Reservation
	token *api.Token
	ended bool
	// shunned is the old primary's answer to the fence, while that is not counted.
	shunned *api.Status
	// pass counts the times that step 3 has begun. A copy ends with its pass.
	pass int
}

// stepDeadline bounds the fence, the recheck and the announcement. It grows with
// each term that has been abandoned, since the replicas may just be very slow.
func (c *termChange) stepDeadline() time.Duration {
	return timing.Backoff(c.Timing.Change(), Abandoned(c.wish.Record, c.seen.Promised())/2, c.Timing.Repair) + c.wish.Allowance
}

// Abandoned counts the terms up to one that is promised which have no record.
func Abandoned(record *api.Record, promised uint64) int {
	since := max(record.GetTerm(), shard.EpochStart(shard.Epoch(promised)))
	return int(max(promised, since) - since)
}

// grace is how long a step that has enough answers waits for those that the plan wants.
func (c *termChange) grace() time.Duration { return c.Timing.Stagger() }

// ChangeTerm is the one shard-wide operation. seen is step 0: the replicas'
// answers, asked just now. It returns the record that it committed.
func (t *Tools) ChangeTerm(entry *api.Repair, wish Wish, seen Answers) (*api.Record, error) {
	c := &termChange{Tools: t, wish: wish, watch: t.stopwatch(entry), seen: maps.Clone(seen)}
	entry.OldPrimary = wish.Record.GetPrimary()
	if blocked := c.askEveryone(c.Timing.Answer()); blocked != nil {
		return nil, blocked
	}
	record, err := c.run(entry)
	if errors.Is(err, errEveryone) {
		// Boot ids must be seen before the lock is taken, so it is taken again.
		return t.ChangeTerm(entry, wish, seen)
	}
	return record, err
}

// Blocker says what a term change would wait for, or returns nil. It changes
// nothing. After a reopening it asks more replicas, for as long as the timeout.
func (t *Tools) Blocker(wish Wish, seen Answers, timeout time.Duration) *Blocked {
	c := &termChange{Tools: t, wish: wish, seen: seen}
	unlisted := c.askEveryone(timeout)
	_, blocked := c.wish.Plan(c.seen)
	if blocked != nil && unlisted != nil {
		blocked.Why, blocked.Awaited = blocked.Why+"; "+unlisted.Why, append(blocked.Awaited, unlisted.Awaited...)
	}
	return cmp.Or(blocked, unlisted)
}

// askEveryone widens step 0 to all of the shard's replicas, if rule 6 applies.
func (c *termChange) askEveryone(timeout time.Duration) *Blocked {
	if shard.Epoch(c.wish.Record.GetTerm()) >= c.Global.Epoch() {
		return nil
	}
	registered, err := c.Global.Registered(c.wish.Shard)
	var unlisted *Blocked
	if err != nil {
		unlisted = &Blocked{Why: fmt.Sprintf("%v, so every cell's store must list the shard's replicas: %v", errEveryone, err)}
		if some, ok := errors.AsType[*store.Unlisted](err); ok {
			if unlisted.Awaited = slices.DeleteFunc(slices.Clone(some.Cells), c.wish.Waiver.waives); len(unlisted.Awaited) == 0 {
				unlisted = nil
			}
		}
	}
	c.wish.everyone = Union(c.wish.Involved(), Members(registered))
	round := c.Ask(c.wish.Shard, c.wish.everyone, timeout)
	round.Await(timeout, func() bool { _, blocked := c.wish.Plan(round.Answers); return blocked == nil })
	round.Linger(c.grace())
	c.seen = maps.Clone(round.Answers)
	return unlisted
}

func (c *termChange) run(entry *api.Repair) (*api.Record, error) {
	planned, err := c.check()
	if err != nil {
		return nil, err
	}
	keep := c.keeps(planned)
	asked := c.Sched.Now()
	c.lock, err = c.Global.Reserve(store.Claim{Shard: c.wish.Shard, Record: c.wish.Record, Promised: max(c.seen.Promised(), c.wish.Promised), Elective: c.wish.Elective, Seize: c.wish.Seize})
	if err != nil {
		return nil, err
	}
	defer c.lock.Release()
	defer func() { c.ended = true }()
	if c.lock.Reopened() && c.wish.everyone == nil {
		return nil, errEveryone
	}
	if c.wish.StillWanted != nil && c.Sched.Now().Sub(asked) > c.grace() && !c.wish.StillWanted() {
		return nil, ErrOvertaken
	}
	c.token = &api.Token{Term: c.lock.Term(), Holder: c.lock.Holder()}
	entry.Lock, entry.Token = "global", c.token
	c.watch.lap("lock")

	if c.wish.Elective {
		if err := c.catchUp(planned); err != nil {
			return nil, err
		}
	}
	fenced, err := c.fence(planned, keep)
	if err != nil {
		return nil, err
	}
	next, synced, err := c.sync(fenced)
	if err != nil {
		return nil, err
	}
	if synced, err = c.recheck(next, fenced, synced); err != nil {
		return nil, err
	}
	if err := c.commit(next, synced); err != nil {
		return nil, err
	}
	entry.Replica = next.GetPrimary()
	return next, c.announce(next)
}

// check is step 0's test, that the rest can succeed.
func (c *termChange) check() (*api.Record, error) {
	if err := c.superseded(c.seen); err != nil {
		return nil, err
	}
	planned, blocked := c.wish.Plan(c.seen)
	if blocked != nil {
		return nil, blocked
	}
	return planned, nil
}

func (c *termChange) superseded(answers Answers) error {
	newest := answers.Newest(c.wish.Record)
	if newest == c.wish.Record {
		return nil
	}
	c.Directory.Learn(newest)
	return store.ErrSuperseded
}

func (c *termChange) change(m *api.Member, record *api.Record) *api.Change {
	return &api.Change{
		Target: shard.Identity(c.Fleet, c.wish.Shard, m),
		Token:  c.token,
		BootId: c.seen[m.GetId()].GetBootId(),
		Record: record,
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
func (c *termChange) slowestOfNewCohort(planned *api.Record) (allowance time.Duration) {
	for _, m := range planned.GetCohort() {
		if c.wish.Team != nil {
			allowance = max(allowance, c.Timing.Answer()+c.Timing.ForDisk(time.Duration(c.seen[m.GetId()].GetVitals().GetSyncMicros())*time.Microsecond))
		}
	}
	return allowance
}

// keeps reports whether the primary's database can go on running through the change.
// It can't give a whole copy meanwhile, and a replica of version 0.1 can't read the entry that it then writes.
func (c *termChange) keeps(planned *api.Record) bool {
	old := c.wish.Record.GetPrimary()
	continues := func(id string) bool {
		a := c.seen[id]
		return a != nil && sound(a) && !a.GetNeedsReseed() && position(a) != shard.Position{}
	}
	return planned.GetPrimary() == old && !c.wish.Avoid && c.seen[old].GetLeading() && c.complete(planned, continues) && c.allUpgraded(planned)
}

// allUpgraded reports whether every replica that is to follow is known to be newer than 0.1. A silent one runs what its host does.
func (c *termChange) allUpgraded(planned *api.Record) bool {
	replicas := planned.GetCohort()
	for _, f := range c.seen[planned.GetPrimary()].GetFollowers() {
		replicas = Union(replicas, []*api.Member{f.GetMember()})
	}
	return !slices.ContainsFunc(replicas, func(m *api.Member) bool {
		if answer := c.seen[m.GetId()]; answer != nil {
			return answer.GetBuild() == ""
		}
		host, _ := c.Global.Host(m.GetCell(), m.GetHost()) // one that can't be read may be 0.1
		return host.GetBuild() == ""
	})
}

// fence is step 2. It returns the answers that count; later ones join them.
func (c *termChange) fence(planned *api.Record, keep bool) (Answers, error) {
	defer c.watch.lap("fence")
	// A primary is deposed while it lives when its followers can't reach it. Its
	// log may be the longest, but they could not copy it, so if the others are
	// enough its answer is treated as lost.
	old, shun := c.wish.Record.GetPrimary(), false
	if planned.GetPrimary() != old && !c.wish.Elective && (c.wish.Depose || c.wish.Avoid || c.wish.severed(c.seen, old, planned.GetPrimary())) {
		others := c.seen.without(old).Fenceable()
		if !c.wish.severed(c.seen, old, planned.GetPrimary()) {
			// One that can't reach the old primary, while the new one can, may be cut off itself.
			maps.DeleteFunc(others, func(id string, _ *api.Status) bool { return c.wish.severed(c.seen, old, id) })
		}
		_, blocked := c.wish.Plan(others)
		shun = blocked == nil && (c.wish.Depose || c.wish.allowsAtOnce(others))
	}
	stays := c.wish.Elective && planned.GetPrimary() == old
	round := c.round(c.seen.of(c.wish.Involved()), func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.FenceRequest{Change: c.change(m, c.wish.Record), Keep: keep && m.GetId() == old})
		switch id := m.GetId(); {
		case err != nil:
			return nil, err
		case c.wish.Waiver.waives(id):
		case shun && id == old:
			c.shunned = status
		default:
			if stays && id == old && status.GetDisk() == api.Disk_DISK_STALLED {
				status.Disk = api.Disk_DISK_OK // it has just made the token durable, so its disk is only slow
			}
			return status, nil
		}
		return nil, errors.New("fenced, but not counted")
	})

	// From here the shard takes no writes, so any record is better than none.
	exact := c.wish
	c.wish.Insist, c.wish.Elective, c.wish.Evacuate, c.wish.Prefer = false, false, false, planned.GetPrimary()
	c.wish.Depose, c.wish.Among, c.wish.Severed = c.wish.Depose && !exact.Elective, nil, false
	fallback := c.wish
	if c.wish.Record != nil && c.wish.Waiver == nil {
		fallback.Team = nil
	}
	allows := func(w *Wish) bool { _, blocked := w.Plan(round.Answers); return blocked == nil }
	enough := round.Await(c.stepDeadline(), func() bool { return allows(&c.wish) || allows(&fallback) })
	if enough {
		// A planned change takes the old primary's whole log with it.
		patience := c.slowestOfNewCohort(planned)
		if exact.Elective {
			patience = max(patience, c.Timing.Answer()+c.wish.Allowance)
		}
		round.Await(c.grace()+patience, func() bool {
			next, _ := c.wish.Plan(round.Answers)
			heard := round.Answers.has(old) || round.Errors[old] != nil
			return exact.allowsAtOnce(round.Answers) && next.GetPrimary() == planned.GetPrimary() && (!exact.Elective || heard)
		})
	}
	if err := c.superseded(round.Answers); err != nil {
		return nil, err
	}
	if !enough {
		return nil, c.failure("fence", round)
	}
	if !allows(&c.wish) {
		c.wish = fallback
	}
	return round.Answers, nil
}

// complete reports whether a set holds all that step 3 must reach: a write
// quorum of the next record, and every replica that joins.
func (c *termChange) complete(next *api.Record, in func(id string) bool) bool {
	return shard.HasQuorum(next, in) && !slices.ContainsFunc(next.GetCohort(), func(m *api.Member) bool { return c.wish.joins(m) && !in(m.GetId()) })
}

// recheck is step 4. A replica that fails it stops counting, and the change goes
// on only if the rest would have been enough for steps 2 and 3.
func (c *termChange) recheck(next *api.Record, fenced, synced Answers) (Answers, error) {
	defer c.watch.lap("recheck")
	// A replica that the others have heard to be further on has been reverted, and answers under a new boot id (rule 3).
	heard := map[string][]*api.Mark{}
	for _, m := range fenced.of(c.wish.Involved()) {
		for _, mark := range fenced[m.GetId()].GetHeard() {
			heard[mark.GetReplica()] = append(heard[mark.GetReplica()], mark)
		}
	}
	round := c.round(fenced.of(c.wish.Involved()), func(m *api.Member) (*api.Status, error) {
		status, err := c.send(m, &api.StatusRequest{Target: shard.Identity(c.Fleet, c.wish.Shard, m), Heard: heard[m.GetId()]})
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
	if !round.Await(c.stepDeadline(), func() bool { return c.wish.covered(round.Answers) && c.complete(next, stillSynced) }) {
		return nil, c.failure("recheck", round)
	}
	kept := maps.Clone(synced)
	maps.DeleteFunc(kept, func(id string, _ *api.Status) bool { return !stillSynced(id) })
	return kept, nil
}

// commit is step 5.
func (c *termChange) commit(next *api.Record, synced Answers) error {
	defer c.watch.lap("commit")
	next.Term, next.CommittedUnixMs = c.token.GetTerm(), c.Sched.Wall().UnixMilli()
	for _, m := range synced.of(next.GetCohort()) {
		next.Synced = append(next.Synced, &api.Boot{Replica: m.GetId(), BootId: c.seen[m.GetId()].GetBootId()})
	}
	for _, m := range c.wish.Involved() {
		if c.wish.Waiver.waives(m.GetId()) && !slices.Contains(next.Waived, m.GetId()) {
			next.Waived = append(next.Waived, m.GetId())
		}
	}
	next.Waived = slices.DeleteFunc(next.Waived, func(id string) bool { return shard.Member(next, id) != nil || id == c.wish.team().Replaced })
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
	round := c.round(c.seen.of(c.wish.Involved()), tell)
	id := next.GetPrimary()
	round.Await(c.stepDeadline(), func() bool { return round.Answers.has(id) || round.Errors[id] != nil })
	if !round.Answers.has(id) {
		return fmt.Errorf("term %s is committed, but %s has not taken the announcement, which is left to its cell: %w",
			shard.FormatTerm(next.GetTerm()), id, errors.Join(round.Errors[id], transport.ErrSilent))
	}
	// A follower that asked the primary before its promotion has parked, and its cell may be unable to attach it.
	parked := slices.DeleteFunc(round.Answers.of(c.wish.Involved()), func(m *api.Member) bool { return round.Answers[m.GetId()].GetUnconfirmed() == "" })
	c.round(parked, tell).Linger(c.grace())
	return nil
}
