package sim

import (
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// order is a hold or a drain that the operator has given.
type order struct {
	hold *api.Hold
	// command makes each command about it wait for the one before.
	command *sched.Limiter
	// bound holds the runs of agents that said they obey it, and stored the cells
	// whose store has it. A run that starts there inherits it, unless the store
	// loses it before that run has listed it.
	bound, inherited map[*sched.Process]bool
	stored           map[*cell]bool
	// untold holds reach the agents only through the stores. Binds has when each cell would then count as reached.
	untold bool
	binds  map[*cell]time.Time
	// ends is when the operator began to lift it, or it runs out. It is zero until that is known.
	ends time.Time
	// standing drains outlast the other faults.
	standing bool
}

func (f *fleet) newOrder(hold *api.Hold) *order {
	o := &order{
		hold: hold, command: sched.NewLimiter(f.operator, 1),
		bound: map[*sched.Process]bool{}, inherited: map[*sched.Process]bool{}, stored: map[*cell]bool{}, binds: map[*cell]time.Time{},
	}
	if until := hold.GetUntilUnixMs(); until != 0 {
		o.ends = time.UnixMilli(until)
	}
	f.orders = append(f.orders, o)
	return o
}

// lostIn notes that a cell's store has gone back.
func (o *order) lostIn(c *cell) {
	o.stored[c] = false
	for _, a := range c.agents {
		if a.agent == nil || !a.agent.Ready() {
			delete(o.inherited, a.process)
		}
	}
}

func (o *order) drains() bool { return o.hold.GetKind() == api.HoldKind_HOLD_KIND_PRIMARIES }

func (o *order) inForce(at time.Time) bool { return o.ends.IsZero() || at.Before(o.ends) }

// covers takes the member that a repair is about, which is nil at bootstrap.
func (o *order) covers(sh *simShard, m *api.Member) bool {
	return slices.Contains([]string{"fleet", sh.name, m.GetCell(), m.GetHost(), m.GetId()}, o.hold.GetScope())
}

// giveOrder holds or drains something, once in a run, and returns what lifts that.
func (s strike) giveOrder() (undo func()) {
	m := s.r.member()
	hold := &api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: nth([]string{m.GetId(), m.GetHost(), m.GetCell(), firstShard, "fleet"}, s.Variant)}
	switch {
	case s.Action == Drain:
		hold.Kind, hold.Scope = api.HoldKind_HOLD_KIND_PRIMARIES, nth([]string{m.GetHost(), m.GetCell()}, s.Variant)
	case s.Pick%3 == 0:
		hold.UntilUnixMs = s.world.Now().Add(s.For).UnixMilli()
	}
	if slices.ContainsFunc(s.orders, func(o *order) bool { return o.hold.GetKind() == hold.GetKind() && o.hold.GetScope() == hold.GetScope() }) {
		return nil
	}
	o := s.newOrder(hold)
	o.untold = !o.drains() && s.Variant%2 == 1
	s.spread(o, false)
	if o.standing = s.Action == Drain && s.Pick%2 == 0; o.standing {
		return nil
	}
	return func() {
		s.noteWithheld()
		if hold.GetUntilUnixMs() == 0 {
			s.spread(o, true)
		}
	}
}

// spread writes a new version of an order to the stores, and tells the agents.
// A release is given again until every store has it.
func (f *fleet) spread(o *order, release bool) {
	hold := o.hold.CloneVT()
	hold.Released = release
	if o.hold = hold; release && o.inForce(f.world.Now()) {
		o.ends = f.world.Now()
	}
	f.operator.Go(func() {
		o.command.Acquire(sched.Forever)
		defer o.command.Release()
		for ; o.hold == hold; f.operator.Sleep(time.Second) {
			restores, given := f.cellRestores, hold.CloneVT()
			missed, _ := f.admin().PutHold(given) // if it fails, every store is missed
			for _, c := range f.cells {
				o.stored[c] = !slices.Contains(missed, c.name) && restores == f.cellRestores
				o.binds[c] = f.world.Now().Add(timing.Default().Store().HoldBinds())
			}
			for _, a := range f.agents {
				if release || !o.untold {
					a.obey(o, given)
				}
			}
			if len(missed) == 0 || !release && !f.calmed {
				return
			}
		}
	})
}

func (a *agentNode) obey(o *order, hold *api.Hold) {
	p := a.process
	p.Go(func() {
		asked := a.fleet.world.Now()
		a.agent.Obey(hold)
		if f := a.fleet; o.inForce(f.world.Now()) {
			if o.bound[p] = true; f.world.Now() != asked {
				f.verdict.reached(HoldWaited)
			}
		}
	})
}

// orderAgain is an operator who looks at `status` once the faults have ended,
// since a restore may have lost an order or brought one back.
func (sh *simShard) orderAgain() {
	for _, o := range sh.orders {
		// A hold that has run out is left to do so, unless some clock disagrees.
		if until := o.hold.GetUntilUnixMs(); until == 0 || until > sh.world.Now().UnixMilli() || sh.clockStepped {
			sh.spread(o, !o.standing)
		}
	}
	if sh.spec.GetRevision() > sh.spec.GetGeneration() {
		sh.setMode(api.Mode_MODE_EVERYTHING)
	}
}

func (sh *simShard) setMode(mode api.Mode) {
	spec := sh.spec.CloneVT()
	spec.Revision, spec.Mode = spec.Revision+1, mode
	sh.applySpec(spec)
}

// noteMode keeps the time since which the agent has known the shard's mode.
func (a *agentNode) noteMode(mode api.Mode) {
	if mode != a.mode {
		a.mode, a.modeSince = mode, a.fleet.world.Now()
	}
}

// noteMembers keeps the time since which the agent has known each replica to be a member.
// One that was waived is none, so an `apply` that lists it orders it to join again.
func (a *agentNode) noteMembers(record *api.Record) {
	for _, id := range record.GetWaived() {
		delete(a.joined, id)
	}
	for _, member := range record.GetCohort() {
		if _, known := a.joined[member.GetId()]; !known {
			a.joined[member.GetId()] = a.fleet.world.Now()
		}
	}
}

// permitted checks an automatic repair against holds and the mode, just as the agent's part in it ends.
func (j *judge) permitted(a *agentNode, entry *api.Repair) {
	f, wide := j.shard.fleet, entry.GetLock() == "global"
	started, subject := f.world.Now().Add(-time.Duration(entry.GetMicros())*time.Microsecond), f.replica(entry.GetReplica())
	if wide {
		subject = f.replica(entry.GetOldPrimary())
	}
	var member *api.Member
	if subject != nil {
		member = subject.member()
	}
	for _, o := range f.orders {
		trusted := o.hold.GetUntilUnixMs() == 0 || !f.clockStepped
		outlasted := !wide && o.stored[a.cell] && started.After(o.binds[a.cell]) && entry.GetError() != repair.ErrLeaseLost.Error()
		told := o.bound[a.process] || o.inherited[a.process] || outlasted || a.hostWouldTell(o, entry, subject)
		if !o.drains() && told && trusted && o.covers(j.shard, member) && o.inForce(started) {
			j.fail(Orders, "%s repaired %s %s under the hold on %s", a.name, entry.GetFault(), member.GetId(), o.hold.GetScope())
		}
	}
	ordered := slices.Contains([]string{"never-started", "no-primary", "spec-changed", "primary-drained"}, entry.GetFault()) || j.followsFromOrder(a, entry, started)
	forbidden := a.mode == api.Mode_MODE_OBSERVE_ONLY || a.mode == api.Mode_MODE_REPLICAS_ONLY && wide
	// Micros is rounded down, so the repair may have begun a microsecond earlier.
	if forbidden && j.shard.name == firstShard && !ordered && started.After(a.modeSince.Add(time.Microsecond)) {
		j.fail(Orders, "%s repaired %s %s in %v", a.name, entry.GetFault(), member.GetId(), a.mode)
	}
	if entry.GetFault() == "primary-drained" && entry.GetError() == "" {
		j.reached(DrainMoved)
	}
}

// followsFromOrder reports whether a repair is a later step of a `replace` or an `apply`: it
// readies a replica that was asked for, gives that its place, or retires the one that lost it.
func (j *judge) followsFromOrder(a *agentNode, entry *api.Repair, started time.Time) bool {
	sh, id := j.shard, entry.GetReplica()
	requested := func(test func(*api.Registration) bool) bool {
		return slices.ContainsFunc(sh.replicas, func(r *replica) bool { return r.registration.GetRequested() && test(r.registration) })
	}
	inSpec := slices.ContainsFunc(sh.spec.GetCohort(), func(m *api.Member) bool { return m.GetId() == id })
	switch entry.GetFault() {
	case "swap-ready":
		return requested(func(reg *api.Registration) bool { return strings.Contains(entry.GetDetail(), reg.GetMember().GetId()) })
	case "surplus":
		return sh.spec.GetGeneration() > 1 && !inSpec || requested(func(reg *api.Registration) bool { return reg.GetReplaces() == id })
	}
	if entry.GetLock() != "cell" {
		return false
	}
	// Once the agent has heard that it has joined, it is a member like any other. Before bootstrap, every replica is to join.
	heard, joined := a.joined[id]
	joins := !joined || !started.After(heard.Add(time.Microsecond))
	r := sh.replica(id)
	followed, ever := j.firstFollowed[id]
	firstAttachment := !r.provenNow() || ever && started.Before(followed) || slices.Contains([]string{"unproven", "behind-term", "unannounced"}, entry.GetFault())
	return joins && (inSpec || r.registration.GetRequested() || r.registration.GetObserver() && firstAttachment)
}

// noteWithheld counts the faults that an order leaves unrepaired, before it is lifted.
func (f *fleet) noteWithheld() {
	for _, fault := range f.faults() {
		if state, withheld := map[api.Wait]State{api.Wait_WAIT_HELD: Held, api.Wait_WAIT_MODE: Observed}[fault.GetWait()]; withheld {
			f.verdict.reached(state)
		}
	}
}

// drainsTakeEffect checks that the standing drains move the primary, and lifts them.
func (sh *simShard) drainsTakeEffect() {
	drains := slices.DeleteFunc(slices.Clone(sh.orders), func(o *order) bool { return !o.standing })
	drained := func(m *api.Member) bool {
		return slices.ContainsFunc(drains, func(o *order) bool { return o.covers(sh, m) })
	}
	sh.await(Orders, recoverWithin, func() string {
		record := sh.known()
		// A drain rightly keeps a lost machine from being replaced, and a new cohort from leading.
		if record.GetGeneration() != sh.spec.GetGeneration() || sh.anyDestroyed() || !drained(sh.replica(record.GetPrimary()).member()) {
			return ""
		}
		var could []string
		for _, m := range record.GetCohort() {
			next := &api.Record{Primary: m.GetId(), Cohort: record.GetCohort(), Policy: record.GetPolicy()}
			if !drained(m) && sh.judge.hasQuorum(next, func(string) bool { return true }) {
				could = append(could, m.GetId())
			}
		}
		if len(could) == 0 {
			return ""
		}
		return record.GetPrimary() + " is drained and still the primary, though " + strings.Join(could, " or ") + " could lead"
	})
	for _, o := range drains {
		sh.spread(o, true)
	}
}
