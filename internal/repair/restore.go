package repair

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// A restore is a term change whose step 3 gives the members a new log in place of the highest one. That log is of the reserved term, and
// so is higher than any of the old history. Later term changes, followers and reseeds therefore need to know nothing of restores.
// docs/protocol.md has the argument, under rule 8.

// restore is one run of that.
type restore struct {
	*termChange
	// order is what each member is sent, but for its token. ready says which of them have prepared that data.
	order *api.InstallRequest
	ready map[string]bool
	// registered lists the shard's replicas, members or not, but for any in the unlisted cells.
	registered []*api.Member
	unlisted   []string
	// clocks says how far each member's database is ahead of this agent's clock.
	clocks map[string]time.Duration
}

// restore plans one. If members are lost it is a waiver too: those that answer neither now nor when the operator looked leave, and their replacements join.
func (p Planner) restore(order *api.RestoreRequest) *Plan {
	team, answers := p.presentTeam(), Answers(p.Answers)
	var waiver *Waiver
	if order.GetLost() {
		waiver = &Waiver{Term: p.Record.GetTerm()}
		for _, m := range team.Cohort {
			named := order.GetShown() == nil || slices.Contains(order.GetShown().GetReplicas(), m.GetId())
			if named && !answers.has(m.GetId()) {
				waiver.Replicas = append(waiver.Replicas, m.GetId())
			}
		}
		team.Cohort = Union(Without(team.Cohort, waiver.Replicas...), p.preparedReplacements(waiver))
	}
	plan := p.begin(command(shard.RestoreCause, fault.Elect), false, team)
	plan.Waiver, plan.Options = waiver, slices.DeleteFunc(plan.Options, func(o Option) bool { return o.WholeCopy })
	return plan
}

// preparedReplacements picks one for each waived member, which may have several. One that an interrupted restore has given the data comes first.
func (p Planner) preparedReplacements(waiver *Waiver) []*api.Member {
	status := func(reg *api.Registration) *api.Status { return p.Answers[reg.GetMember().GetId()] }
	ready := slices.DeleteFunc(slices.Clone(p.Registered), func(reg *api.Registration) bool {
		return !waiver.waives(reg.GetReplaces()) || !status(reg).GetBackups().GetPrepared() || shard.Former(p.Record, reg.GetMember().GetId(), p.Registered)
	})
	slices.SortStableFunc(ready, func(a, b *api.Registration) int {
		return cmp.Or(cmp.Compare(a.GetReplaces(), b.GetReplaces()), position(status(b)).Compare(position(status(a))))
	})
	return Members(slices.CompactFunc(ready, func(a, b *api.Registration) bool { return a.GetReplaces() == b.GetReplaces() }))
}

// Restore puts the data that a shard's members have prepared in the place of the shard's. The stores of the unlisted cells did not list its replicas.
func (t *Tools) Restore(entry *api.Repair, p Planner, try Attempt, order *api.RestoreRequest, unlisted ...string) error {
	r := &restore{termChange: t.newTermChange(entry, p.restore(order), try, p.Answers), registered: Members(p.Registered), unlisted: unlisted}
	// A waived member keeps its place unless a replacement takes that. It is then retired if it returns, with its data.
	for _, reg := range p.Registered {
		if m := reg.GetMember(); r.plan.joins(m) && len(Without(r.plan.Involved(), m.GetId())) < len(r.plan.Involved()) {
			r.placeless = append(r.placeless, reg.GetReplaces())
		}
	}
	if err := r.checkPrepared(order); err != nil {
		return refuseRestore(err)
	}
	answers := maps.Clone(p.Answers)
	maps.Copy(answers, r.seen)
	if err := r.checkConsent(order, answers); err != nil {
		return refuseRestore(err)
	}
	if err := r.reserve(); err != nil {
		return err
	}
	defer r.lock.Release()
	defer func() { r.ended = true }()
	if r.reopenedSince() {
		return errEveryone
	}
	r.token = &api.Token{Term: r.lock.Term(), Holder: r.lock.Holder()}
	entry.Lock, entry.Token = "global", r.token
	r.watch.lap("lock")
	fenced, err := r.fenceAll()
	if err != nil {
		return err
	}
	// The shard may have taken writes since step 0. It then keeps them, and the next term change lifts the fence.
	maps.Copy(answers, fenced)
	if err := r.checkConsent(order, answers); err != nil {
		return refuseRestore(err)
	}
	return r.putInPlace(entry, fenced)
}

func refuseRestore(why error) error {
	return api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: %v. Nothing was changed", why)
}

// checkConsent fails if the restore would give up more than the operator agreed to. The answers are every replica's, member or not.
func (r *restore) checkConsent(order *api.RestoreRequest, answers Answers) error {
	record := r.plan.Record
	var waived []string
	if order.GetLost() {
		waived = r.plan.Waiver.Replicas
	}
	givenUp := slices.Concat(waived, order.GetShown().GetReplicas())
	tookPart := slices.ContainsFunc(record.GetSynced(), func(b *api.Boot) bool { return slices.Contains(waived, b.GetReplica()) })
	switch shown := order.GetShown(); {
	case shown != nil && shown.GetTerm() != record.GetTerm() && tookPart:
		return errors.New("a member that was taken for lost has since taken part in a new term")
	case order.GetPoint().Latest():
		return cmp.Or(shard.CheckNoneHasMore(answers, r.order.GetPrepared()), shard.CheckAllSeen(record, r.registered, r.unlisted, answers, givenUp))
	case slices.Contains(waived, record.GetPrimary()):
		return shard.CheckPrimaryGone(record, answers)
	}
	return nil
}

// checkPrepared is step 0. Of the members that are ready, the one with the highest log knows most of the old history, so its lineage is used.
func (r *restore) checkPrepared(order *api.RestoreRequest) error {
	if blocked := r.askEveryone(r.Timing.Answer()); blocked != nil {
		return blocked
	}
	if err := r.keepConfirmation(); err != nil {
		return err
	}
	r.seen = r.seen.Fenceable()
	members := r.seen.of(r.plan.Involved())
	slices.SortStableFunc(members, func(x, y *api.Member) int { return position(r.seen[y.GetId()]).Compare(position(r.seen[x.GetId()])) })
	if i := slices.IndexFunc(members, func(m *api.Member) bool { return r.seen[m.GetId()].GetBackups() == nil }); i >= 0 {
		return fmt.Errorf("the program of %s knows no restores", members[i].GetId())
	}
	if len(members) > 0 {
		// A replacement with no data has not heard of the last restore, which the operator may know from an observer.
		highest := r.seen[members[0].GetId()]
		if last := highest.GetBackups().GetRestored().GetTerm(); last != order.GetLastRestore() && (last != 0 || position(highest).Term != 0) {
			return errors.New("the shard has been restored meanwhile")
		}
	}
	preparations := r.askPreparations(members, &api.RestoreStepRequest{Point: order.GetPoint()})
	for _, m := range members {
		said := preparations[m.GetId()]
		otherData := order.GetData() != nil && !order.GetData().Same(said.GetPrepared())
		if otherData || said.GetPrepared().GetPoint().GetUnixMicros() != order.GetPoint().GetUnixMicros() {
			continue
		}
		r.order, r.ready = &api.InstallRequest{Prepared: said.GetPrepared()}, map[string]bool{}
		for _, other := range members {
			r.ready[other.GetId()] = said.GetPrepared().Same(preparations[other.GetId()].GetPrepared())
		}
		best := bestInformed(m, members, r.seen, preparations)
		r.order.Lineage = best.GetLineage()
		if next, blocked := r.plan.Next(r.asRestored(r.seen)); blocked == nil && r.plan.complete(next, r.isReady) {
			if order.GetLoginsCompared() && !best.GetLoginsCompared() {
				return errors.New("no member could compare its roles with the restored ones just now, so a revoked login might work again: run it again")
			}
			return r.superseded(r.seen)
		}
	}
	return fmt.Errorf("too few replicas answer, or have the restored data ready: %w", r.plan.blocked(r.asRestored(r.seen)))
}

// bestInformed prefers to the highest member's report that of one in the same term which has compared its logins. A member whose replay is held up can't do that.
func bestInformed(highest *api.Member, members []*api.Member, seen Answers, preparations map[string]*api.Preparation) *api.Preparation {
	own := preparations[highest.GetId()]
	for _, m := range members {
		said := preparations[m.GetId()]
		if said.GetLoginsCompared() && said.GetPrepared().Same(own.GetPrepared()) && position(seen[m.GetId()]).Term == position(seen[highest.GetId()]).Term {
			return said
		}
	}
	return own
}

func (r *restore) isReady(id string) bool { return r.ready[id] }

func (r *restore) askPreparations(members []*api.Member, about *api.RestoreStepRequest) map[string]*api.Preparation {
	preparations := map[string]*api.Preparation{}
	r.clocks = map[string]time.Duration{}
	r.round(members, func(m *api.Member) (*api.Status, error) {
		said, question := new(api.Preparation), about.CloneVT()
		question.Target = shard.Identity(r.Fleet, r.plan.Shard, m)
		err := r.Net.Call(Endpoint(m), question, said, r.stepDeadline())
		if err == nil {
			preparations[m.GetId()] = said
		}
		if now := said.GetNowUnixMicros(); now != 0 {
			r.clocks[m.GetId()] = time.UnixMicro(now).Sub(r.Sched.Wall())
		}
		return r.seen[m.GetId()], err
	}).Linger(r.stepDeadline())
	return maps.Clone(preparations)
}

// asRestored gives answers as the plan is to judge them. No old write is sought, so any fenced member covers its write quorums,
// whatever it has forgotten. And only the restored data counts, whatever is wrong with the old.
func (r *restore) asRestored(answers Answers) Answers {
	judged := Answers{}
	for _, m := range answers.of(r.plan.Involved()) {
		a := answers[m.GetId()].CloneVT()
		a.Proven, a.LostData, a.Disk, a.Unready, a.Damage = true, false, api.Disk_DISK_OK, "", ""
		if r.ready[m.GetId()] {
			a.Position = &api.Position{Term: r.token.GetTerm(), Index: r.order.GetPrepared().GetIndex()}
		} else {
			a.Unready = "it lacks the restored data"
			a.Damage = a.Unready
		}
		judged[m.GetId()] = a
	}
	return judged
}

// putInPlace takes steps 3 to 6.
func (r *restore) putInPlace(entry *api.Repair, fenced Answers) error {
	installed, err := r.install(fenced)
	if err != nil {
		return err
	}
	fenced = r.asRestored(fenced)
	next, blocked := r.plan.Next(fenced)
	if blocked != nil {
		return blocked
	}
	if installed, err = r.recheck(next, fenced, installed); err != nil {
		return err
	}
	return r.conclude(entry, next, installed)
}

// conclude takes steps 5 and 6.
func (r *restore) conclude(entry *api.Repair, next *api.Record, synced Answers) error {
	r.outlastLease()
	if err := r.commit(next, synced); err != nil {
		return err
	}
	entry.Replica = next.GetPrimary()
	defer r.notePause(entry)
	return r.announce(next)
}

func (r *restore) fenceAll() (Answers, error) {
	defer r.watch.lap("fence")
	r.pause.stop(r.watch.last)
	members := r.seen.of(r.plan.Involved())
	round := r.round(members, func(m *api.Member) (*api.Status, error) {
		status, err := r.send(m, &api.FenceRequest{Change: r.change(m, r.plan.Record), Peers: members})
		if err == nil {
			r.lease.hear(r.Sched.Now(), status, m.GetId() == r.plan.Record.GetPrimary())
		}
		return status, err
	})
	round.Linger(r.stepDeadline())
	r.plan.fenced = true
	if !r.plan.allows(r.asRestored(round.Answers)) {
		return nil, r.failure("fence", round)
	}
	return maps.Clone(round.Answers), r.superseded(round.Answers)
}

// install returns the members that have the restored log, which are then the only ones that count as ready.
func (r *restore) install(fenced Answers) (Answers, error) {
	defer r.watch.lap("install")
	r.order.AtUnixMicros = r.shardsTime().UnixMicro()
	members := slices.DeleteFunc(fenced.of(r.plan.Involved()), func(m *api.Member) bool { return !r.ready[m.GetId()] })
	round := r.round(members, func(m *api.Member) (*api.Status, error) {
		request := r.order.CloneVT()
		request.Change = r.change(m, r.plan.Record)
		return r.send(m, request)
	})
	round.Linger(r.stepDeadline())
	for _, m := range members {
		r.ready[m.GetId()] = round.Answers.has(m.GetId())
	}
	if !r.plan.allows(r.asRestored(fenced)) {
		return nil, r.failure("restore", round)
	}
	return maps.Clone(round.Answers), nil
}

// shardsTime goes by the clock that gave the old history's commits their times. That is the primary's, for which the other members' median stands in.
func (r *restore) shardsTime() time.Time {
	ahead, known := r.clocks[r.plan.Record.GetPrimary()]
	if others := slices.Sorted(maps.Values(r.clocks)); !known && len(others) > 0 {
		ahead = others[len(others)/2]
	}
	return r.Sched.Wall().Add(ahead)
}
