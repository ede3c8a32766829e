package agent

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// maxReseeds bounds an agent's reseeds, apart from its quick repairs. Each host bounds those of its own machine.
const maxReseeds = 16

func (r *repairer) reseed(try *attempt, target repair.Target) (*pause, error) {
	a, entry, status := r.shard.agent, try.entry, r.status
	failed := max(r.episode.reseeds, r.retries[entry.GetFault()].reseeds)
	if wait := r.awaitOtherReseeds(target); wait != nil {
		return wait, nil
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
	var source *api.Member
	source, target.SoundReplicas = a.ReseedSource(target, own, failed)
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

// queuedCopy is what is known of a reseed that waits for others.
type queuedCopy struct {
	// soundReplicas is how many its shard had when they were last counted.
	soundReplicas uint32
	counted       time.Time
}

// awaitOtherReseeds returns nil once the agent and the host have room for this one. The shards with the fewest sound replicas go first.
func (r *repairer) awaitOtherReseeds(target repair.Target) *pause {
	a := r.shard.agent
	now := a.Sched.Now()
	maps.DeleteFunc(a.queuedCopies, func(_ *repairer, q queuedCopy) bool { return now.Sub(q.counted) > 2*a.Timing.Watch() })
	own, counted := a.queuedCopies[r]
	places := maxReseeds - len(a.reseeding)
	for other, q := range a.queuedCopies {
		if other.ticket.Left() && q.soundReplicas > 0 && q.soundReplicas < own.soundReplicas {
			places--
		}
	}
	if r.ticket.Left() && places > 0 {
		r.ticket = a.copies.Take(a.hostsOf(r.member()), &r.changed)
	}
	// Large copies can keep their places for hours, and each repair must start in time.
	waited := now.Sub(r.ready)
	if crowded := r.ticket.Waiting() || places <= 0; !crowded || waited >= a.Timing.ReseedQueue()+a.delay.ChangeSlack() {
		delete(a.queuedCopies, r)
		return nil
	}
	if waited >= a.Timing.Turn && (!counted || now.Sub(own.counted) >= a.Timing.Watch()) {
		own = queuedCopy{a.SoundReplicas(target), a.Sched.Now()}
		a.queuedCopies[r] = own
	}
	if !r.ticket.Left() {
		r.ticket.SoundReplicas = own.soundReplicas
	}
	return &pause{api.Wait_WAIT_TURN, "other reseeds to finish", a.Timing.Turn}
}

// copyHeadway is how far the whole copies of one episode have got.
type copyHeadway struct {
	// done is the latest report, and furthest the most that any copy has done.
	done, furthest uint64
	// advanced is when one was last seen to get on in a way that may yet end the episode.
	advanced time.Time
}

// hearCopy notes the progress of a copy. One that has been resumed first goes over what it has, which counts
// too, unless so many have failed that they may all be failing at the same place.
func (e *episode) hearCopy(p *api.CopyProgress, now time.Time) {
	h, done := &e.copied, p.GetDoneBytes()
	if done > timing.CheapCopy && (done > h.furthest || done > h.done && !e.stuck()) {
		h.advanced, h.furthest = now, max(h.furthest, done)
	}
	h.done = done
}

// excuseCopy takes back the attempt of a large copy that was interrupted after it had got further than any before. The next goes
// on from there, so it is no reason to back off, to give the replica up, or to turn to a worse source.
// Nor are the receiver's own first few restarts a reason to leave a source, whose blocks are those that it has.
func (r *repairer) excuseCopy(c *wholeCopy, receiverStopped bool) {
	e, retry := r.episode, cmp.Or(r.retries[c.attempt.entry.GetFault()], &retryState{entry: new(fault.Entry)})
	gotFurther := e.copied.furthest > c.furthestBefore+timing.CheapCopy
	if gotFurther || receiverStopped && retry.attempts < freeAttempts {
		e.reseeds, retry.reseeds = max(e.reseeds-1, 0), max(retry.reseeds-1, 0)
	}
	if gotFurther {
		if e.attempts = max(e.attempts-1, 0); retry.entry.Ladder == nil {
			retry.attempts = max(retry.attempts-1, 0)
		}
	}
}

// withCopy adds to a replica's fault, which may be nil, the progress of the copy that it takes.
func withCopy(f *api.Fault, status *api.Status) *api.Fault {
	if f != nil {
		f.Copy = status.GetCopy()
	}
	return f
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
	// furthestBefore is how far the episode's earlier copies got.
	furthestBefore uint64
}

// followCopy ends the attempt that began a reseed, once its outcome is known.
func (r *repairer) followCopy(observed *fault.Replica, finding *fault.Finding) {
	if r.episode != nil {
		r.episode.hearCopy(r.status.GetCopy(), r.shard.agent.Sched.Now())
	}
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
	if r.copying, r.episode.lastError = nil, err; err != nil {
		r.excuseCopy(c, r.stopped() || r.status.GetBootId() != c.boot)
	}
}
