package agent

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// maxReseeds bounds an agent's reseeds, apart from its quick repairs. Each host bounds those of its own machine.
const maxReseeds = 16

func (r *repairer) reseed(try *attempt, target repair.Target) (*pause, error) {
	a, entry, status := r.shard.agent, try.entry, r.status
	failed := max(r.episode.reseeds, r.retries[entry.GetFault()].reseeds)
	if r.ticket.Left() && len(a.reseeding) < maxReseeds {
		r.ticket = a.copies.Take(a.hostsOf(r.member()), &r.changed)
	}
	// Large copies can keep their places for hours, and each repair must start in time.
	crowded := r.ticket.Waiting() || len(a.reseeding) >= maxReseeds
	if crowded && a.Sched.Now().Sub(r.ready) < a.Timing.ReseedQueue()+a.delay.changeSlack() {
		return &pause{api.Wait_WAIT_TURN, "other reseeds to finish", a.Timing.Turn}, nil
	}
	a.reseeding[r.replicaWatch] = true
	defer func() {
		if !r.status.GetReseeding() {
			delete(a.reseeding, r.replicaWatch)
		}
	}()
	// A cohort that never has a follower to spare would otherwise be left with none that can lead.
	hopeless := status.GetDamage() != "" && len(shard.Eligible(target.Record)) <= shard.K(target.Record)
	if status.GetStreaming() && fault.Acknowledges(status) && !hopeless && !r.spared(target.Record) {
		return &pause{api.Wait_WAIT_REPLICAS, "other followers to form a write quorum without it", a.Timing.Pause}, nil
	}
	own := shard.PositionOf(status.GetPosition())
	source := a.ReseedSource(target, own, failed)
	betweenCopies := r.episode.reseeds > 0 && r.episode.attempts%2 == 1
	if (source == nil || betweenCopies) && !setToFollow(status.GetSettings()) {
		return nil, r.mend(try, target, nil) // settings wait neither for a peer nor for a copy that keeps failing
	}
	if source == nil {
		return &pause{api.Wait_WAIT_REPLICAS, "a proven peer to copy from", 5 * a.Timing.Turn}, nil
	}
	if r.status.GetBootId() != status.GetBootId() {
		return &pause{}, nil
	}
	entry.Detail += "; copying from " + source.GetId()
	copyFrom := func() error { return r.mend(try, target, source) }
	if own == (shard.Position{}) && status.GetDataBytes() == 0 {
		return nil, copyFrom() // there is nothing to discard
	}
	return r.withinBudget(fault.Reseed, entry, copyFrom)
}

// setToFollow reports whether a replica's settings are those of a follower.
func setToFollow(s *api.Settings) bool {
	replicates := s.GetFetch() && s.GetApply() && s.GetAck()
	return replicates && s.GetReadOnly() && len(s.GetDrifted()) == 0
}

// spared asks the cohort whether it can do without the replica.
func (r *repairer) spared(record *api.Record) bool {
	a := r.shard.agent
	round := a.AskWith(glance(), r.shard.name, repair.Without(record.GetCohort(), r.member().GetId()), a.Timing.Answer())
	round.Answers[r.member().GetId()] = r.status
	return round.Await(a.Timing.Answer(), func() bool { return (&fault.Shard{Record: record, Answers: round.Answers}).Spares(r.member().GetId()) })
}

// wholeCopy is a reseed that its replica has begun. The replica answers at once,
// and goes on alone under a new boot id, so the outcome comes in a later status.
type wholeCopy struct {
	attempt          *attempt
	bootBefore, boot uint64
	began            time.Time
}

// followCopy ends the attempt that began a reseed, once its outcome is known.
func (r *repairer) followCopy(observed *fault.Replica, finding *fault.Finding) {
	c := r.copying
	if c == nil {
		return
	}
	var err error
	switch boot := r.status.GetBootId(); {
	case boot == c.boot && !r.status.GetReseeding():
		if failure := r.status.GetReseedError(); failure != "" {
			err = errors.New(failure)
		}
	case boot != c.boot && boot != c.bootBefore: // an answer from before may come late
		err = errors.New("it began a new run during the copy")
	case r.stopped():
		err = errors.New("it exited during the copy")
	case observed.HostGone:
		err = errors.New("its host was lost during the copy")
	case finding == nil:
		err = errors.New("this agent stopped watching it during the copy")
	default:
		return
	}
	entry := c.attempt.entry
	entry.Steps = append(entry.Steps, &api.Step{Name: "copy", Micros: r.shard.agent.Sched.Now().Sub(c.began).Microseconds()})
	c.attempt.end(err)
	r.copying, r.episode.lastError = nil, err
}
