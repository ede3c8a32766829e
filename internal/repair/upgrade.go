package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// A major upgrade is an ordinary elective term change up to step 4, so the log that it converts has every acknowledged write.
// From there it goes on as a restore does, with the converted data. docs/protocol.md has the argument, under rule 9.

// The primary gets closeLimit to complete its archive, and is asked every closePoll.
const closeLimit, closePoll = 10 * time.Second, 10 * time.Millisecond

// upgrade is one run of that.
type upgrade struct {
	*restore
	request *api.UpgradeRequest
	// over says that no more answers of the conversion are wanted.
	over bool
}

// Upgrade has a shard's members convert the copies that they have staged, and serve those. If too few can, it goes on with its old data.
func (t *Tools) Upgrade(entry *api.Repair, p Planner, try Attempt, request *api.UpgradeRequest) error {
	plan := p.begin(command(shard.UpgradeCause, fault.Renew), true, p.presentTeam())
	plan.Grace = time.Duration(request.GetGraceMs()) * time.Millisecond
	plan.Options = slices.DeleteFunc(plan.Options, func(o Option) bool { return o.WholeCopy })
	u := &upgrade{restore: &restore{termChange: t.newTermChange(entry, plan, try, p.Answers)}, request: request}
	if err := u.checkStaged(); err != nil {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: %v. Nothing was changed", err)
	}
	if err := u.reserve(); err != nil {
		return err
	}
	defer u.lock.Release()
	defer func() { u.ended = true }()
	return u.run(entry)
}

// checkStaged is step 0.
func (u *upgrade) checkStaged() error {
	if blocked := u.askEveryone(u.Timing.Answer()); blocked != nil {
		return blocked
	}
	if err := u.keepConfirmation(); err != nil {
		return err
	}
	planned, err := u.check()
	if err != nil {
		return err
	}
	if id := planned.GetPrimary(); !u.seen[id].GetServing() {
		return fmt.Errorf("%s takes no writes", id)
	}
	said := u.askPreparations(u.seen.of(planned.GetCohort()), &api.RestoreStepRequest{Id: u.request.GetId(), Version: u.request.GetVersion()})
	staged := func(id string) bool {
		return said[id].GetVersion() != 0 && said[id].GetWork() == nil && said[id].GetFailure() == ""
	}
	if !u.plan.complete(planned, staged) {
		return errors.New("too few members have a copy staged")
	}
	return nil
}

func (u *upgrade) run(entry *api.Repair) error {
	planned, _, err := u.prepare(entry, 0)
	if err != nil {
		return err
	}
	// The primary stays, but its sessions end as if it moved.
	if err = u.endTransactions(entry, planned); err == nil {
		err = u.closePrimary()
	}
	if err != nil {
		u.release()
		return err
	}
	fenced, err := u.fence(planned, false)
	if err != nil {
		return err
	}
	u.awaitLatecomers(planned, fenced)
	next, synced, err := u.sync(fenced)
	if err != nil {
		return err
	}
	// The new log will outrank every other, so the cover must be certain before any member takes it, and not only before the commit.
	if synced, err = u.recheck(next, fenced, synced); err != nil {
		return err
	}

	unconverted := u.convert(next, fenced, position(synced[next.GetPrimary()]))
	if unconverted == nil {
		// From here on the term belongs to the new log, since a member may have taken that even if it does not say so.
		return u.putInPlace(entry, fenced)
	}
	next.Cause = shard.UpgradeGivenUpCause
	if synced, err = u.recheck(next, fenced, synced); err == nil {
		err = u.conclude(entry, next, synced)
	}
	return errors.Join(fmt.Errorf("the shard keeps its old version: %w", unconverted), err)
}

// awaitLatecomers waits a little for the members that the fence went on without, since one that is left out takes a whole copy.
// The fence's round still adds their answers.
func (u *upgrade) awaitLatecomers(planned *api.Record, fenced Answers) {
	late := func(id string) bool { return !fenced.has(id) }
	for began := u.Sched.Now(); shard.Count(u.seen.of(planned.GetCohort()), late) > 0 && u.Sched.Now().Sub(began) < u.Timing.Answer()/2; {
		u.Sched.Sleep(time.Millisecond)
	}
}

// closePrimary has the primary look once more for what can't be carried over, and complete the archive. Its clients stay held meanwhile.
func (u *upgrade) closePrimary() error {
	defer u.watch.lap("archive")
	primary := shard.Primary(u.plan.Record)
	target := shard.Identity(u.Fleet, u.plan.Shard, primary)
	step := &api.RestoreStepRequest{Target: target, Step: api.RestoreStep_RESTORE_STEP_CLOSE, Id: u.request.GetId(), Version: u.request.GetVersion()}
	hold := &api.QuiesceRequest{Target: target, Term: u.token.GetTerm(), GraceMs: uint32(cmp.Or(u.plan.Grace, u.Timing.Grace()).Milliseconds())}
	for began := u.Sched.Now(); u.Sched.Now().Sub(began) < closeLimit; u.Sched.Sleep(closePoll) {
		said := new(api.Preparation)
		err := u.callUnder(u.lock, Endpoint(primary), step, said, u.stepDeadline())
		if err == nil && said.GetFailure() != "" {
			err = errors.New(said.GetFailure())
		}
		if err == nil {
			err = u.callUnder(u.lock, Endpoint(primary), hold, new(api.Transactions), u.stepDeadline())
		}
		if err != nil {
			return fmt.Errorf("the shard keeps its old version: on %s, %w", primary.GetId(), err)
		} else if said.GetWork() == nil {
			return nil
		}
	}
	return fmt.Errorf("the shard keeps its old version: its archive did not take the last WAL within %v", closeLimit)
}

// convert returns once a write quorum has the same upgraded data ready. It waits a little for the other members, to spare them a whole copy.
func (u *upgrade) convert(next *api.Record, fenced Answers, until shard.Position) error {
	defer u.watch.lap("convert")
	defer func() { u.over = true }()
	// Only the old primary knows all that is not in the log, such as a slot that has just been made.
	source := shard.Primary(next)
	if source.GetId() != u.plan.Record.GetPrimary() {
		return errors.New("its primary failed after the fence")
	}
	said := map[string]*api.Preparation{}
	round := u.round(fenced.of(next.GetCohort()), func(m *api.Member) (status *api.Status, err error) {
		if status = fenced[m.GetId()]; position(status) != until {
			status, err = u.copy(m, []*api.Member{source}, until, remedy{})
		}
		if err == nil {
			said[m.GetId()], err = u.convertAt(m, source, until)
		}
		if err == nil {
			u.Sched.Go(func() { u.keepAsking(m, source, until) })
		}
		return status, err
	})
	hopeless := func() bool {
		return !u.plan.complete(next, func(id string) bool { return fenced.has(id) && round.Errors[id] == nil })
	}
	limit := time.Duration(u.request.GetLimitMs()) * time.Millisecond
	if !round.Await(limit, func() bool { return u.plan.complete(next, round.Answers.has) || hopeless() }) {
		return fmt.Errorf("the conversion took over %v", limit)
	}
	if err := round.Errors[source.GetId()]; err != nil {
		return fmt.Errorf("on %s, %w", source.GetId(), err)
	}
	round.Linger(u.stepDeadline())
	made := said[source.GetId()]
	u.order, u.ready = &api.InstallRequest{Prepared: made.GetPrepared(), Lineage: made.GetLineage()}, map[string]bool{}
	for _, m := range next.GetCohort() {
		u.ready[m.GetId()] = made.GetPrepared().Same(said[m.GetId()].GetPrepared())
	}
	if !u.plan.complete(next, u.isReady) {
		return u.failure("conversion", round)
	}
	return nil
}

// keepAsking repeats the request to a member that has finished. While the others are waited for, that may be the only sign of the term's progress.
func (u *upgrade) keepAsking(m, source *api.Member, until shard.Position) {
	for u.Sched.Sleep(u.Timing.Answer() / 4); !u.over; u.Sched.Sleep(u.Timing.Answer() / 4) {
		if _, err := u.convertAt(m, source, until); err != nil {
			return
		}
	}
}

// convertAt asks one member until it has ended. Each request also shows other agents that the term has not been abandoned.
func (u *upgrade) convertAt(m, source *api.Member, until shard.Position) (*api.Preparation, error) {
	request := &api.ConvertRequest{
		Change: u.change(m, u.plan.Record), Id: u.request.GetId(), Until: until.Proto(), Source: source,
		WaitMs: uint32(u.Timing.Answer().Milliseconds() / 4),
	}
	for heard := u.Sched.Now(); !u.over; u.Sched.Sleep(time.Millisecond) {
		said := new(api.Preparation)
		switch err := u.callUnder(u.lock, Endpoint(m), request, said, u.Timing.Answer()); {
		case errors.Is(err, transport.ErrSilent) && u.Sched.Now().Sub(heard) < u.stepDeadline():
		case err != nil:
			return nil, err
		case said.GetWork() != nil:
			heard = u.Sched.Now()
		case said.GetPrepared() != nil:
			return said, nil
		default:
			return nil, errors.New(cmp.Or(said.GetFailure(), "its staged copy has gone"))
		}
	}
	return nil, errors.New("the upgrade went on without it")
}
