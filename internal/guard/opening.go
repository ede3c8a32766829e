package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

// opening is this run's knowledge of the time between a term's announcement and its first write. An engine may spend
// minutes there on its backlog, and the agent or the primary may fail meanwhile. It only feeds the history, and no decision.
type opening struct {
	// pausedSince is when the shard stopped taking writes, by the announcement of the term announced.
	announced   uint64
	pausedSince time.Time
	// led is the last term in which this run took writes as primary. It first did so took after it was given the record.
	led  uint64
	took time.Duration
}

// hearPause takes an order that was accepted, which may be an announcement.
func (r *reporter) hearPause(request *api.MendRequest, asked time.Time) {
	term := request.GetChange().GetRecord().GetTerm()
	if paused := request.GetPausedMicros(); paused > 0 && term > r.opening.announced {
		r.opening.announced, r.opening.pausedSince = term, asked.Add(-time.Duration(paused)*time.Microsecond)
	}
}

// noteOpening takes the status that is being published.
func (r *reporter) noteOpening(status *api.Status) {
	if term := status.GetRecord().GetTerm(); r.opening.led != term && fault.TakesWrites(status) {
		r.opening.led, r.opening.took = term, r.Sched.Now().Sub(r.promise.RecordSince())
	}
}

func (r *reporter) describeOpening(status *api.Status) {
	switch term := status.GetRecord().GetTerm(); term {
	case 0, r.follower.OpenTerm():
	case r.opening.led:
		status.OpeningMicros = uint64(max(r.opening.took.Microseconds(), 1))
	case r.opening.announced:
		status.Unopened, status.UnopenedMicros = true, uint64(r.Sched.Now().Sub(r.opening.pausedSince).Microseconds())
	default:
		status.Unopened = true
	}
}
