package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

const (
	// repairWithin is P1's limit.
	repairWithin = 30 * time.Second
	// recoverWithin is how long a shard has to be whole again once nothing fails.
	recoverWithin = 90 * time.Second
	lookEvery     = 100 * time.Millisecond
)

// await runs until wrong returns "", and otherwise fails with its last answer.
func (f *fleet) await(check Check, limit time.Duration, wrong func() string) bool {
	for start := f.world.Elapsed(); f.verdict.result.Violation == nil; f.run(lookEvery) {
		what := wrong()
		if what == "" {
			return true
		}
		if f.world.Elapsed()-start >= limit {
			f.describe()
			f.verdict.fail(check, "after %v, %s", limit, what)
		}
	}
	return false
}

// run advances the world, and stops early at a violation.
func (f *fleet) run(d time.Duration) {
	var steps int
	var instant time.Duration
	f.world.RunUntil(d, func() bool {
		if now := f.world.Elapsed(); now != instant {
			instant, steps = now, 0
			for _, sh := range f.shards {
				sh.noteInformed()
			}
		}
		if steps++; steps > 100_000 {
			f.verdict.fail(Recovery, "something spins without letting time pass")
		}
		return f.verdict.result.Violation != nil
	})
}

// describe adds the state of every replica and agent to the trace.
func (f *fleet) describe() {
	for _, r := range f.everyPresent() {
		if s := r.status(); s != nil {
			f.verdict.notef("%s: token %s, record %s, at %v, proven=%v lost=%v leading=%v streaming=%v reseed=%v %v %v {%v} %s", r.id(),
				shard.FormatToken(s.GetToken()), shard.FormatTerm(s.GetRecord().GetTerm()), shard.PositionOf(s.GetPosition()), s.GetProven(), s.GetLostData(),
				s.GetLeading(), s.GetStreaming(), s.GetNeedsReseed(), s.GetDisk(), s.GetContact(), s.GetSettings(), s.GetUnconfirmed())
			f.verdict.notef("  %v {%v} %s", s.GetFlow(), s.GetVitals(), cmp.Or(s.GetPrimaryTrouble(), s.GetPrimaryPort()))
		}
	}
	for _, fault := range f.faults() {
		f.verdict.notef("%s sees %s %s: %s; waits for %s", fault.GetAgent(), fault.GetName(), fault.GetReplica(), fault.GetEvidence(), fault.GetWaitsFor())
	}
}

func (f *fleet) everyPresent() (all []*replica) {
	for _, sh := range f.shards {
		all = append(all, sh.present()...)
	}
	return all
}

// faults lists what the running agents report.
func (f *fleet) faults() (open []*api.Fault) {
	for _, a := range f.agents {
		if a.agent != nil && !a.process.Stopped() {
			open = append(open, a.agent.Survey("").GetFaults()...)
		}
	}
	return open
}

func (r *replica) provenNow() bool { return r.status().GetProven() }

func rightFlags(s *api.Settings) bool { return s.GetFetch() && s.GetApply() && s.GetAck() }

// notFollowing says how a replica falls short of a healthy follower of the record.
func notFollowing(r *replica, record *api.Record) string {
	switch s := r.status(); {
	case s == nil:
		return r.id() + " is not running"
	case !rightFlags(s.GetSettings()) || !s.GetSettings().GetReadOnly():
		return r.id() + " has a wrong setting"
	case !s.GetStreaming() || s.GetToken().GetTerm() != record.GetTerm():
		return fmt.Sprintf("%s does not follow %s in term %s", r.id(), record.GetPrimary(), shard.FormatTerm(record.GetTerm()))
	case !s.GetProven():
		return r.id() + " is unproven"
	}
	return ""
}

// confirmable reports whether every member would say yes to the record.
func (sh *simShard) confirmable(record *api.Record) bool {
	lost := 0
	for _, m := range record.GetCohort() {
		s := sh.replica(m.GetId()).status()
		if s == nil || s.GetToken().GetTerm() > record.GetTerm() || m.GetId() == record.GetPrimary() && !s.GetLeading() {
			return false
		}
		if s.GetLostData() {
			lost++
		}
	}
	return record != nil && lost <= int(record.GetPolicy().GetK())
}

// noteInformed marks the cells that a record has reached, by any path.
func (sh *simShard) noteInformed() {
	for _, a := range sh.agents {
		sh.informed[a.cell] = sh.informed[a.cell] || a.agent != nil && a.agent.Directory.Record(sh.name) != nil
	}
	for _, r := range sh.replicas {
		c := r.machine.cell
		sh.informed[c] = sh.informed[c] || r.status().GetRecord() != nil
	}
}

// unrepaired names a replica-scoped fault that P1 covers. A replica must follow
// if a primary could be confirmed, and must otherwise run with right settings.
func (sh *simShard) unrepaired() string {
	record := sh.known()
	// Nobody can follow a primary whose log has dropped what they have. That takes a term change.
	confirmable := sh.confirmable(record) && sh.replica(record.GetPrimary()).engine.logWhole()
	for _, r := range sh.present() {
		s := r.status()
		switch {
		case !sh.informed[r.machine.cell] && (r.running() || r.process == nil):
			// The global store failed during bootstrap, before the cell had any record.
			// All that it can do is restart what had been running.
		case sh.name == firstShard && slices.ContainsFunc(r.machine.cell.agents, func(a *agentNode) bool { return a.mode == api.Mode_MODE_OBSERVE_ONLY }):
			// A new mode has to come through the global store.
		case record != nil && shard.Member(record, r.id()) == nil && !r.registration.GetObserver():
			// It is on its way into the cohort or out of it, which takes a term change.
		case s == nil:
			return r.id() + " is not running"
		case record == nil || r.id() == record.GetPrimary() || r == sh.primary() && sh.judge.result.Reached[StoreWentBack]:
		case confirmable && s.GetToken().GetTerm() <= record.GetTerm():
			if wrong := notFollowing(r, record); wrong != "" {
				return wrong
			}
		case !rightFlags(s.GetSettings()):
			return r.id() + " has a wrong setting"
		default:
			if s.GetUnconfirmed() != "" {
				sh.judge.reached(Parked)
			}
		}
	}
	return ""
}

// mirrored reports whether any agent's directory has something.
func (f *fleet) mirrored(has func(store.Directory) bool) bool {
	return slices.ContainsFunc(f.agents, func(a *agentNode) bool { return a.agent != nil && has(a.agent.Directory) })
}

// stranded reports whether a destroyed machine leaves no safe term change, so
// that the shard is right to wait for an operator.
func (sh *simShard) stranded() bool {
	record := sh.known()
	if !slices.ContainsFunc(sh.replicas, (*replica).dead) {
		return false
	}
	if record == nil {
		// Bootstrap needs every replica, unless some store still has a record.
		return sh.judge.result.Reached[StoreWentBack] && !sh.mirrored(func(d store.Directory) bool { return d.Record(sh.name) != nil })
	}
	doubtful := 0
	for _, r := range sh.present() {
		if r.status() == nil {
			return false
		}
		if !r.provenNow() {
			doubtful++
		}
	}
	// After a reopening, a term change needs a proven answer from all but one.
	reopened := shard.Epoch(record.GetTerm()) < sh.epoch
	standing := func(id string) shard.Standing { return shard.StandingOf(sh.replica(id).status()) }
	return !shard.Covered(record, standing) || reopened && doubtful > 0 || sh.shape.ExternalStore && !shard.RuleOutLaterTerms(record, standing)
}

// unhealthy says how the shard falls short of whole.
func (sh *simShard) unhealthy() string {
	record := sh.known()
	if record == nil {
		return "the shard has no record"
	}
	primary := sh.replica(record.GetPrimary())
	switch s := primary.status(); {
	case !s.GetServing():
		return fmt.Sprintf("%s does not serve in term %s", primary.id(), shard.FormatTerm(record.GetTerm()))
	case !rightFlags(s.GetSettings()) || s.GetSettings().GetReadOnly() || s.GetSettings().GetSource() != "":
		return "the primary has a wrong setting"
	case record.GetGeneration() < sh.spec.GetGeneration() && !sh.judge.result.Reached[StoreWentBack]:
		return "the record does not carry out the spec"
	}
	for _, m := range record.GetCohort() {
		if r := sh.replica(m.GetId()); r.dead() || r.retired {
			return r.id() + " is gone, and still in the cohort"
		}
	}
	for _, r := range sh.present() {
		if r == primary {
			continue
		}
		if wrong := notFollowing(r, record); wrong != "" {
			return wrong
		}
	}
	return ""
}

// recovers checks that the shard becomes whole, takes a write, and has every
// acknowledged write on every replica.
func (sh *simShard) recovers() {
	// After every store was emptied, an agent can have a spec only from its hosts, and gives that to no store.
	specLost := sh.everyStoreEmptied || !sh.mirrored(func(d store.Directory) bool { return d.Spec(sh.name) != nil })
	if sh.known() == nil && sh.judge.result.Reached[StoreWentBack] && specLost {
		// The store may have lost the new shard's only spec, so `apply` has not
		// finished. Its operator reopens the store, and runs it again.
		sh.operator.Go(func() {
			for _, err := sh.admin().Reopen(""); err != nil; _, err = sh.admin().Reopen("") {
				sh.operator.Sleep(time.Second)
			}
			for sh.admin().Initialise() != nil || sh.admin().PutSpecs([]*api.Spec{sh.spec}) != nil {
				sh.operator.Sleep(time.Second)
			}
		})
	}
	var probe *increment
	var stuck time.Duration
	sh.await(Recovery, recoverWithin, func() string {
		if wrong := sh.unhealthy(); wrong != "" {
			if stuck += lookEvery; !sh.stranded() {
				stuck = 0
			} else if stuck > 10*time.Second {
				sh.judge.reached(Stranded)
				if !sh.rescuable() {
					return ""
				}
				stuck -= 2 * time.Second
				sh.rescue()
			}
			return wrong
		}
		sh.load.every = 0
		if probe == nil || probe.counter != sh.load.counter {
			probe = sh.load.newIncrement()
		}
		if probe.result == 0 {
			sh.load.write(sh.replica(sh.known().GetPrimary()), probe, 0)
			return "the primary takes no write"
		}
		return sh.readBack()
	})
}

func (sh *simShard) readBack() string {
	var differing []string
	applied, digest := sh.replica(sh.known().GetPrimary()).digest()
	for _, r := range sh.present() {
		text, _ := r.engine.LocalGet(sh.load.key)
		value, _ := command.ParseInt(text)
		held := r.engine.State().Applied
		switch index, sum := r.digest(); {
		case index != applied || held != applied:
			differing = append(differing, r.id())
		case sum != digest || value < sh.load.highest:
			sh.judge.fail(P5, "%s has the counter at %d and digest %x; clients were told %d, and the primary has digest %x", r.id(), value, sum, sh.load.highest, digest)
		}
	}
	if len(differing) > 0 {
		return strings.Join(differing, " and ") + " did not apply the last write"
	}
	return ""
}

func (r *replica) digest() (applied, sum uint64) {
	db := r.engine.DB
	r.machine.fleet.world.Do(r.process, func() { applied, sum = db.Digest() })
	return applied, sum
}
