package agent

import (
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
)

// witnesses is what the rest of a new cohort has said of the term that would take a replica in. The stores
// and the replica's own machine may all have gone back to before that term, and then only the others know of it.
type witnesses struct {
	// asking is set while questions are open, and heard is when the last of them ended, or zero.
	asking bool
	heard  time.Time
	// promised is the highest term that any has promised, and silent counts those that gave no answer.
	promised uint64
	silent   int
}

// askWitnesses returns what the witnesses have said in this episode, and asks them again if that is due. It does not yield.
func (r *repairer) askWitnesses() witnesses {
	a, w := r.shard.agent, &r.episode.witnesses
	if w.asking || a.Sched.Now().Sub(w.heard) < a.Timing.Pause {
		return *w
	}
	w.asking = true
	cohort := joining(r.shard.record(), r.shard.spec())
	if cohort == nil {
		cohort = r.shard.record().GetCohort()
	}
	a.Sched.Go(func() {
		var next witnesses
		for _, m := range repair.Without(cohort, r.member().GetId()) {
			promise := r.shard.promiseOf(m)
			if promise == nil {
				next.silent++
			}
			a.Directory.Learn(promise.GetRecord())
			next.promised = max(next.promised, promise.GetToken().GetTerm())
		}
		next.heard = a.Sched.Now()
		*w = next
		r.changed.Broadcast()
	})
	return *w
}

// promiseOf asks a member of any cell for its token and its record, or else the member's host. It returns nil if neither answers.
func (s *shardWatch) promiseOf(m *api.Member) *api.Promise {
	a := s.agent
	round := a.AskWith(glance(), s.name, []*api.Member{m}, a.Timing.FirstAnswer())
	round.Linger(a.Timing.FirstAnswer())
	if status := round.Answers[m.GetId()]; status != nil {
		return &api.Promise{Token: status.GetToken(), Record: status.GetRecord()}
	}
	host := a.findHost(m.GetHost())
	if host == nil {
		return nil
	}
	process, _ := a.askProcess(repair.HostEndpoint(host), s.name, m, a.Timing.FirstAnswer()) // an error is a silence
	return process.GetPromise()
}
