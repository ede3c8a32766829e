package sim

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// acceptLoss follows the runbook: it asks which replicas the shard waits for,
// makes sure that none of them leads, and waives them.
func (a *agentNode) acceptLoss() { a.acceptLossAfter(0) }

func (a *agentNode) acceptLossAfter(thought time.Duration) {
	a.command(func(ag *agent.Agent) (*api.Repair, error) {
		seen, err := ag.Inspect(firstShard)
		if err != nil {
			return nil, err
		}
		if len(seen.GetAwaited()) == 0 {
			return ag.Failover(firstShard, operatorName, nil)
		}
		sh := a.fleet.shard(firstShard)
		sh.judge.notef("the operator waives %v for term %s", seen.GetAwaited(), shard.FormatTerm(seen.GetRecord().GetTerm()))
		sh.judge.show(ag, showing{cause: shard.WaivedCause, waiver: shard.WaiverOf(seen)})
		if thought > 0 {
			ag.Sched.Sleep(thought)
		}
		sh.stopLeaders(seen.GetAwaited())
		return ag.Failover(firstShard, operatorName, repair.NewWaiver(shard.WaiverOf(seen)))
	})
}

// stopLeaders keeps an operator's word that some replicas take no more writes.
func (sh *simShard) stopLeaders(ids []string) {
	sh.world.After(0, func() {
		for _, id := range ids {
			// One that has not been promoted yet may still be.
			if r := sh.replica(id); r == sh.primary() || r.running() && r.guard != nil && r.engine.leading {
				r.stop()
			}
		}
	})
}

// rescuable reports whether a member is left whose log a waiver could go on from.
func (sh *simShard) rescuable() bool {
	return slices.ContainsFunc(sh.known().GetCohort(), func(m *api.Member) bool {
		s := sh.replica(m.GetId()).status()
		return s != nil && !s.GetLostData()
	})
}

// rescue is what the runbook has an operator do for a shard with no safe choice left.
func (sh *simShard) rescue() {
	for _, r := range sh.replicas {
		if r.dead() {
			r.machine.cell.agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Replace(r.id(), operatorName) })
		}
	}
	oneOf(sh.world.Rand(), sh.agents...).acceptLoss()
}

// waiver is a commit that may have lost acknowledged entries.
type waiver struct {
	term uint64
	// kept has, for each earlier term, the highest index that it must not lose.
	kept map[uint64]uint64
	// shown is where the log ended that the operator was told would be kept, and lossless that nothing at all would be lost.
	shown    shard.Position
	lossless bool
}

// waived notes what a waiver does not excuse: whatever is on the disk of a
// replica that it does not name, and that a write quorum could have included.
func (j *judge) waived(old, record *api.Record) {
	j.reached(LossAccepted)
	j.excuseAllBut(old, record, func(id string) bool {
		return (id == old.GetPrimary() || j.eligible(old, shard.Member(old, id))) && !slices.Contains(record.GetWaived(), id)
	})
}

// excuseAllBut lets a record lack any acknowledged entry but those on the disks of some replicas, and those that its operator was shown.
func (j *judge) excuseAllBut(old, record *api.Record, keeps func(id string) bool) {
	w := waiver{term: record.GetTerm(), kept: map[uint64]uint64{}}
	w.shown, w.lossless = j.consentTo(old, record)
	for at, index := range j.onDisk {
		if keeps(at.replica) && !j.shard.replica(at.replica).everLost {
			w.kept[at.term] = max(w.kept[at.term], index)
		}
	}
	j.excuse(w)
}

func (j *judge) excuse(w waiver) {
	j.waivers = append(j.waivers, w)
	j.shard.load.newCounter()
}

// owed cuts an acknowledged position down to what a later term must hold of it.
// Its index is 0 if that is nothing.
func (j *judge) owed(p shard.Position, term uint64) shard.Position {
	for _, w := range j.waivers {
		switch {
		case p.Term >= w.term || w.term > term || w.lossless || p.Term < w.shown.Term:
		case p.Term == w.shown.Term:
			p.Index = min(p.Index, max(w.kept[p.Term], w.shown.Index))
		default:
			p.Index = min(p.Index, w.kept[p.Term])
		}
	}
	return p
}
