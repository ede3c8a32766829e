package repair

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

func position(a *api.Status) shard.Position { return shard.PositionOf(a.GetPosition()) }

// onlySetNotToApply reports whether a follower gets the log, and stands still for a setting that its cell or an operator will put right.
func onlySetNotToApply(a *api.Status) bool { return a.GetStreaming() && !a.GetSettings().GetApply() }

// catchUp is the slow preparation of an elective change: it waits until step 3
// and the new primary would have next to nothing left to do. It returns the latest answers.
func (c *termChange) catchUp(planned *api.Record) (Answers, error) {
	defer c.watch.lap("catch-up")
	old, answers := c.plan.Record.GetPrimary(), c.seen
	mark, marked := position(answers[old]).Index, c.Sched.Now()
	// Only a run that step 0 saw can be fenced.
	fenceable := func(id string) bool {
		return c.seen.has(id) && (!answers.has(id) || answers[id].GetBootId() == c.seen[id].GetBootId())
	}
	reached := func(id string) bool {
		a := answers[id]
		if a == nil || !fenceable(id) {
			return false
		}
		applied := id != planned.GetPrimary() || a.GetAppliedIndex() >= mark // only the next primary must have
		return id == old || ready(a) && position(a).Index >= mark && applied
	}
	// The wait goes on for as long as the target gains on the primary.
	closest, gained, hopeful := uint64(math.MaxUint64), c.Sched.Now(), c.Sched.Now()
	for start, heard := c.Sched.Now(), c.Sched.Now(); !answers.has(old) || !c.plan.complete(planned, reached); {
		if answers.has(old) && c.plan.complete(planned, answers.has) {
			heard = c.Sched.Now()
		}
		waited := c.Sched.Now().Sub(start)
		if end, target := position(answers[old]).Index, answers[planned.GetPrimary()]; end > 0 && target != nil {
			if gap := end - min(end, target.GetAppliedIndex()); gap < closest {
				closest, gained = gap, c.Sched.Now()
			}
		}
		// What the change depends on must pass every test at once: different members may each fail one.
		// Nor can the next primary apply what the present one does not commit, and the cure for that may need this lock.
		if answers[old].GetFlow() != api.Flow_FLOW_STALLED && c.plan.complete(planned, func(id string) bool {
			return fenceable(id) && (c.plan.catchesUp(answers, id) || onlySetNotToApply(answers[id]))
		}) {
			hopeful = c.Sched.Now()
		}
		switch {
		case !c.lock.Held():
			return nil, ErrLeaseLost
		case c.Sched.Now().Sub(gained) > c.Timing.Relapse():
			return nil, fmt.Errorf("%s and its write quorum did not catch up, and came no closer for %v; nothing was changed", planned.GetPrimary(), c.Timing.Relapse())
		case answers.has(old) && !answers[old].GetLeading() || answers.Promised() > c.seen.Promised():
			return nil, errors.New("the primary changed while the target caught up")
		case c.Sched.Now().Sub(heard) > c.Timing.Change():
			return nil, errors.New("a replica that the change depends on has stopped answering; nothing was changed")
		case !c.plan.complete(planned, func(id string) bool { return id == old || answers[id].GetToken().GetTerm() <= c.plan.Record.GetTerm() }):
			return nil, errors.New("a replica that the change depends on is in an abandoned term, where it can't catch up; nothing was changed")
		case !c.plan.complete(planned, fenceable):
			return nil, errors.New("a replica that the change depends on restarted; nothing was changed")
		case c.Sched.Now().Sub(hopeful) > c.Timing.Change()+c.Allowance:
			if answers[old].GetFlow() == api.Flow_FLOW_STALLED {
				return nil, errors.New("the primary's commits have stalled, so no other replica can catch up; nothing was changed")
			}
			return nil, errors.New("a replica that the change depends on does not follow the primary; nothing was changed")
		case c.Sched.Now().Sub(marked) > c.Timing.Turn+max(c.Allowance, c.slowestOfNewCohort(planned)) && answers.has(old):
			mark, marked = position(answers[old]).Index, c.Sched.Now()
		}
		c.Sched.Sleep(min(waited/4+time.Millisecond, c.Timing.Turn/2))
		round := c.Ask(c.plan.Shard, c.plan.Involved(), c.Timing.Answer())
		answers = round.Answers
		round.Await(c.Timing.Answer(), func() bool { return answers.has(old) && c.plan.complete(planned, answers.has) })
		// The quickest to answer may not be those that can catch up.
		round.Await(waited/4+time.Millisecond, func() bool { return c.plan.complete(planned, reached) })
	}
	return answers, nil
}

// sync is step 3. It returns the next record, and the replicas that hold the
// whole log. A replica that fails is dropped from fenced, as if it had never
// answered, and the step starts again if the rest are enough.
func (c *termChange) sync(fenced Answers) (*api.Record, Answers, error) {
	defer c.watch.lap("sync")
	for failure := error(nil); ; {
		c.pass++
		next, blocked := c.plan.Next(fenced)
		if blocked != nil {
			if c.countShunned(fenced) {
				continue
			}
			return nil, nil, cmp.Or(failure, error(blocked))
		}
		source := c.source(fenced, next)
		if position(fenced[source.GetId()]) == (shard.Position{}) {
			if err := c.seed(fenced, source); err != nil {
				return nil, nil, err
			}
		}
		until := position(fenced[source.GetId()])
		if leader := shard.Primary(next); fenced[leader.GetId()].GetDamage() != "" && !c.plan.hasDonor(fenced) {
			if err := c.acceptDamage(fenced, leader, source); err != nil {
				return nil, nil, err
			}
			continue
		}
		if a := fenced[source.GetId()]; !ready(a) || !intact(a) && !c.plan.allowsAtOnce(fenced) {
			if failure = c.passOn(fenced, source); failure != nil {
				delete(fenced, source.GetId())
			}
			continue
		}
		round := c.round(fenced.of(next.GetCohort()), func(m *api.Member) (*api.Status, error) {
			repaired := m.GetId() == next.GetPrimary() && fenced[m.GetId()].GetDamage() != ""
			// A joiner that has the log already still needs the request, to drop the mark that it got for being empty.
			a := fenced[m.GetId()]
			marked := a.GetLostData() && c.plan.Record != nil && c.plan.joins(m)
			if position(a) == until && ready(a) && !repaired && !marked {
				return a, nil
			}
			return c.copy(m, c.sources(fenced, source, m), until, remedy{replace: repaired})
		})
		hopeless := func() bool {
			return !c.plan.complete(next, func(id string) bool { return fenced.has(id) && round.Errors[id] == nil })
		}
		spared, err := c.awaitCopies(round, fenced, next, until, func() bool { return c.plan.complete(next, round.Answers.has) || hopeless() })
		if err = cmp.Or(err, c.superseded(fenced)); err != nil {
			return nil, nil, err
		}
		switch {
		case spared || until.Before(position(fenced[c.source(fenced, next).GetId()])):
			// A later answer is better, or higher.
		case c.plan.complete(next, round.Answers.has):
			return next, maps.Clone(round.Answers), nil
		default:
			failure = c.failure("copy from "+source.GetId(), round)
			c.dropSuspect(fenced, source, round)
		}
	}
}

// passOn gives the log of an unready or damaged source to a replica that can then give whole copies.
func (c *termChange) passOn(fenced Answers, source *api.Member) error {
	until := position(fenced[source.GetId()])
	heirs := slices.DeleteFunc(fenced.of(c.plan.Involved()), func(m *api.Member) bool { return !sound(fenced[m.GetId()]) || !intact(fenced[m.GetId()]) })
	round := c.round(heirs, func(m *api.Member) (*api.Status, error) { return c.copy(m, []*api.Member{source}, until, remedy{}) })
	if !round.Await(sched.Forever, func() bool { return len(round.Answers) > 0 }) {
		return c.failure("copy from "+source.GetId(), round)
	}
	for id := range round.Answers {
		fenced[id] = fenced[id].CloneVT() // the cover is judged on the rest of its answer to the fence
		fenced[id].Position = until.Proto()
	}
	return nil
}

// acceptDamage has the next primary take its files for sound, which a waiver allows, and gives it the whole log.
func (c *termChange) acceptDamage(fenced Answers, leader, source *api.Member) error {
	id, until := leader.GetId(), position(fenced[source.GetId()])
	if _, err := c.copy(leader, []*api.Member{source}, until, remedy{accept: true}); err != nil {
		return fmt.Errorf("accepting the damaged files of %s: %w", id, err)
	}
	fenced[id] = fenced[id].CloneVT()
	fenced[id].Position, fenced[id].Damage = until.Proto(), ""
	return nil
}

// dropSuspect gives up on a failed copy's targets if those that hold the log are enough. Otherwise it
// gives up on the source if the cover holds without it, since nothing more may then need copying.
func (c *termChange) dropSuspect(fenced Answers, source *api.Member, round *Round) {
	if c.plan.allows(round.Answers) && len(round.Errors) > 0 {
		maps.DeleteFunc(fenced, func(id string, _ *api.Status) bool { return round.Errors[id] != nil })
		return
	}
	if c.plan.allows(fenced.without(source.GetId())) || len(round.Errors) == 0 {
		delete(fenced, source.GetId())
		return
	}
	maps.DeleteFunc(fenced, func(id string, _ *api.Status) bool { return round.Errors[id] != nil })
}

// source is the replica with the highest position: the next primary, if it ties.
func (c *termChange) source(fenced Answers, next *api.Record) *api.Member {
	return slices.MinFunc(fenced.of(c.plan.Involved()), func(x, y *api.Member) int {
		return cmp.Or(
			position(fenced[y.GetId()]).Compare(position(fenced[x.GetId()])),
			shard.Prefer(founds(fenced[x.GetId()]), founds(fenced[y.GetId()])),
			shard.Prefer(sound(fenced[x.GetId()]), sound(fenced[y.GetId()])),
			shard.Prefer(intact(fenced[x.GetId()]), intact(fenced[y.GetId()])),
			shard.Prefer(x.GetId() == next.GetPrimary(), y.GetId() == next.GetPrimary()),
		)
	})
}

// sources lists the source, and then the others with the same log, which a target may reach if it can't reach that one.
// A whole copy may rightly be slow to begin, so it has only the first.
func (c *termChange) sources(fenced Answers, source, target *api.Member) []*api.Member {
	to := fenced[target.GetId()]
	needsCopy := !sound(to) || !intact(to) || to.GetNeedsReseed() || position(to) == shard.Position{}
	others := slices.DeleteFunc(fenced.of(c.plan.Involved()), func(m *api.Member) bool {
		a := fenced[m.GetId()]
		return needsCopy || !sound(a) || position(a) != position(fenced[source.GetId()])
	})
	return Union([]*api.Member{source}, others)
}

// seed has a new shard's primary write the first entry. Later, empty logs mean
// that the data is lost, and a shard is never taken for a new one.
func (c *termChange) seed(fenced Answers, m *api.Member) error {
	if c.plan.Record != nil {
		return errors.New("every replica that answers has an empty log")
	}
	status, err := c.copy(m, nil, shard.Position{Index: 1}, remedy{})
	if err == nil {
		fenced[m.GetId()] = status
	}
	return err
}

// remedy is what a copy does about its target's damaged files. A follower keeps them, since only its log counts.
type remedy struct{ replace, accept bool }

// copy brings one replica's log to a position, for as long as it makes progress. It turns to
// the next source if one gives nothing, before other agents would take the term for abandoned.
func (c *termChange) copy(m *api.Member, sources []*api.Member, until shard.Position, files remedy) (*api.Status, error) {
	for turn, pass, start := 0, c.pass, c.Sched.Now(); !c.ended && pass == c.pass; {
		request := &api.SyncRequest{Change: c.change(m, c.plan.Record), WaitMs: uint32(c.Timing.Answer().Milliseconds() / 2)}
		request.ReplaceDamage, request.AcceptDamage = files.replace, files.accept
		if len(sources) > 0 {
			source := sources[turn%len(sources)]
			request.Source, request.SourceBootId, request.Until = source, c.seen[source.GetId()].GetBootId(), until.Proto()
		} else {
			request.FirstVerifier = c.Directory.Spec(c.plan.Shard).GetFirstVerifier()
		}
		// A replica answers on time however long the copy takes, so silence need not be waited out.
		status, err := c.sendWithin(c.stepDeadline()/4+c.Allowance, m, request)
		switch idle := time.Duration(status.GetOpenIdleMs())*time.Millisecond - c.Allowance; {
		case api.Refused(err, api.Code_CODE_SHORTER_COPY) && c.pass > 1 && c.Sched.Now().Sub(start) < c.Timing.Abandoned():
			c.Sched.Sleep(c.Timing.Turn) // an earlier pass's longer copy gives way once it has stood still
		case err != nil:
			return nil, err
		case position(status) == until && ready(status) && (intact(status) || !files.replace),
			len(sources) == 0 && until.Before(position(status)):
			return status, nil
		case idle > c.copyStalled():
			return nil, fmt.Errorf("the copy stalled at %v", position(status))
		case idle > c.Timing.Answer()-c.Timing.Turn:
			turn++
		}
	}
	return nil, errors.New("the term change went on without the copy")
}

// copyStalled is how long a copy may move no byte. A new shard's database has to start before it can give the first.
func (c *termChange) copyStalled() time.Duration {
	if c.plan.Record == nil {
		return c.Timing.BootstrapStalled() + c.slack()
	}
	return c.Timing.CopyStalled() + c.slack()
}
