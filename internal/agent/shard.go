package agent

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// A suspected shard is inspected again at intervals that grow between these.
	firstInspection, lastInspection = 3 * time.Millisecond, 500 * time.Millisecond
	// blockedInspection is the interval while nothing could be done anyway.
	blockedInspection = 10 * time.Second
	// downBackoff caps the pause between attempts for a shard with no primary.
	downBackoff = time.Second
	// Term changes away from a primary that still answers, and those that clear up
	// after a failed one, form a streak if they come within streakWindow of each
	// other. From cooldownAfter on, each change that can wait does, twice as long as the last.
	streakWindow  = time.Minute
	cooldownAfter = 3
)

// shardWatch is a shard's replicas in this cell, and its worker.
type shardWatch struct {
	agent *Agent
	name  string
	// rank is this agent's among those of its cell.
	rank     int
	replicas []*replicaWatch

	// term is the newest record's, and learned when this agent first saw it.
	term      uint64
	learned   time.Time
	suspicion fault.Suspicion
	// stirred is when a replica's evidence about the primary last changed.
	stirred, inspected time.Time
	// backlogDelay is its place among those that waited for the global store.
	backlogDelay time.Duration
	givenUp      uint64
	// episode is set while a worker runs.
	episode *episode
	changed sched.Signal
}

func (s *shardWatch) record() *api.Record { return s.agent.Directory.Record(s.name) }

func (s *shardWatch) spec() *api.Spec { return s.agent.Directory.Spec(s.name) }

func (s *shardWatch) replica(id string) *replicaWatch {
	if s == nil {
		return nil
	}
	for _, r := range s.replicas {
		if r.member().GetId() == id {
			return r
		}
	}
	return nil
}

// judge classifies the shard's replicas again, and starts or wakes the workers
// that have something to do. It does not yield.
func (s *shardWatch) judge() {
	a, record, spec := s.agent, s.record(), s.spec()
	drained, suspicion := a.unwanted(record, spec), fault.Calm
	for _, r := range s.replicas {
		if observed := r.judge(); record != nil || spec != nil {
			suspicion = max(suspicion, fault.Suspect(observed, spec, drained))
		}
	}
	if s.episode != nil && (record.GetTerm() != s.term || s.suspicion == fault.Planned && suspicion > fault.Planned) {
		*s.episode = *newEpisode(a.Sched) // whatever is suspected now is a new matter
	}
	if record.GetTerm() != s.term {
		s.term, s.learned = record.GetTerm(), a.Sched.Now()
	}
	s.suspicion = suspicion
	if s.episode != nil {
		s.changed.Broadcast()
	} else if suspicion != fault.Calm {
		s.episode = newEpisode(a.Sched)
		a.Sched.Go(s.work)
	}
}

// work inspects the shard, and changes its term if need be, until nothing is suspected.
func (s *shardWatch) work() {
	place := seat{limiter: s.agent.urgentChanges}
	defer place.leave()
	for s.suspicion != fault.Calm {
		wait := s.step(&place)
		if wait == nil {
			continue
		}
		place.leave()
		if s.episode.pause = *wait; wait.length > 0 && s.suspicion != fault.Calm {
			s.agent.Sched.Wait(&s.changed, wait.length)
		}
	}
	s.episode = nil
}

// step judges the shard once, and acts if it may. It returns nil if it had to
// queue for its place, which it then holds.
func (s *shardWatch) step(place *seat) *pause {
	a, e := s.agent, s.episode
	if p := until(s.turnAt(e.since, s.suspicion), a.Sched.Now(), api.Wait_WAIT_TURN, "the agent that goes first"); p != nil {
		return p
	}
	now, wasUp := a.Sched.Now(), a.globalUp
	if e.pause.wait == api.Wait_WAIT_GLOBAL_STORE && !wasUp && s.stirred.Before(s.inspected) {
		if p := until(s.inspected.Add(blockedInspection), now, e.pause.wait, e.pause.reason); p != nil {
			return p
		}
	}
	age := min(now.Sub(e.since), now.Sub(s.stirred))
	s.inspected = now
	seen := a.inspect(s.name, min(max(age, shortestInspection), answerWithin), true)
	now, again := a.Sched.Now(), min(max(age/10, firstInspection), lastInspection)
	e.see(seen.finding, now)
	switch {
	case seen.finding == nil || seen.Record != s.record():
		return &pause{length: again}
	case a.globalUp && !wasUp:
		return &pause{} // the store came back meanwhile, so turns start again
	}
	wish := a.wish(seen)
	wait := s.obstacle(seen, &wish, now)
	if wait == nil {
		if wish.Elective {
			place.leave()
		} else if !place.takeAtOnce(e) {
			return nil
		}
		e.pause = pause{}
		wait = s.changeTerm(seen, wish)
	}
	if wait.wait == api.Wait_WAIT_REPLICAS {
		wait.length = again
	}
	return wait
}

// obstacle returns why the term may not be changed now, or nil.
func (s *shardWatch) obstacle(seen *inspection, wish *repair.Wish, now time.Time) *pause {
	e, finding := s.episode, seen.finding
	if _, blocked := wish.Plan(seen.Answers); blocked != nil {
		return &pause{wait: api.Wait_WAIT_REPLICAS, reason: blocked.Error()}
	}
	if p := cmp.Or(e.ripening(now), s.mayRepair(finding, shard.Primary(seen.Record))); p != nil {
		return p
	}
	if health := s.agent.Global.Health(); !health.GetUp() {
		return &pause{api.Wait_WAIT_GLOBAL_STORE, "the global store: " + health.GetProblem(), blockedInspection}
	}
	if over := int(seen.Record.GetStreak()) - cooldownAfter; over >= 0 && !finding.Down {
		cooldown := min(time.Second<<min(over, 4), maxBackoff)
		if p := until(s.learned.Add(cooldown), now, api.Wait_WAIT_BACKOFF, "a cooldown, after several term changes in a row"); p != nil {
			return p
		}
	}
	return e.backingOff(now)
}

// changeTerm makes one attempt.
func (s *shardWatch) changeTerm(seen *inspection, wish repair.Wish) *pause {
	a, finding := s.agent, seen.finding
	backoff, elective := downBackoff, seat{limiter: a.electiveChanges}
	if wish.Elective {
		// It does not queue, since this worker must stay free for a failover.
		if backoff, elective.held = maxBackoff, a.electiveChanges.Acquire(0); !elective.held {
			retry := min(a.Sched.Now().Sub(s.episode.since)/4+10*time.Millisecond, time.Second)
			return &pause{api.Wait_WAIT_TURN, "other term changes to finish", sched.Jitter(a.Sched, retry)}
		}
	}
	entry := &api.Repair{Fault: finding.Name, Scope: finding.Scope, Shard: s.name, Detail: finding.Evidence}
	done, wait := false, &pause{length: lockRetry}
	// A hold that arrives before the coroutine starts must wait for it too.
	try := a.begin(entry, shard.Primary(seen.Record))
	a.Sched.Go(func() {
		defer elective.leave()
		_, err := a.ChangeTerm(entry, wish, seen.Answers)
		try.end(err)
		s.givenUp = max(s.givenUp, entry.GetToken().GetTerm()) // if it was committed, it is not open
		if done = true; s.episode != nil && s.record() == seen.Record {
			wait = s.episode.tried(a.Sched, entry, err, backoff)
		}
		s.changed.Broadcast()
	})
	// An elective change may wait long for its target, and must not keep this
	// agent from a failover, which seizes its lock.
	suspicion := s.suspicion
	sched.Until(a.Sched, &s.changed, sched.Forever, func() bool {
		return done || wish.Elective && suspicion != fault.Shared && s.suspicion == fault.Shared
	})
	return wait
}
