package agent

import (
	"cmp"
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/store"
)

// A shard's episode keeps account of where its time goes, so that the history can say why a failover was late.

// noteWait puts the time since the last note down to a cause.
func (e *episode) noteWait(now time.Time, cause string) {
	e.waits, e.noted = e.waitsUntil(now, cause), now
}

func (e *episode) waitsUntil(now time.Time, cause string) repair.Waits {
	return e.waits.Add(cause, now.Sub(cmp.Or(e.noted, e.since)))
}

// cause names what the episode's pause waits for.
func (e *episode) cause() string {
	switch wait := e.pause.wait; {
	case wait == api.Wait_WAIT_GLOBAL_STORE:
		return repair.StepGlobalStore
	case wait == api.Wait_WAIT_HELD:
		return repair.StepHold
	case wait == api.Wait_WAIT_MODE:
		return repair.StepMode
	case wait == api.Wait_WAIT_REPLICAS:
		return repair.StepAnswers
	case wait == api.Wait_WAIT_OPERATOR:
		return repair.StepOperator
	case !e.locked.IsZero():
		return repair.StepLock
	case wait == api.Wait_WAIT_TURN:
		return repair.StepTurn
	case wait == api.Wait_WAIT_BACKOFF:
		return repair.StepBackoff
	case e.changing:
		return repair.StepAttempts
	default:
		return repair.StepDetection
	}
}

// causeOfFailure names the time that an attempt took which left the shard in its term.
func causeOfFailure(entry *api.Repair, err error) string {
	switch _, blocked := errors.AsType[*repair.Blocked](err); {
	case entry.GetLock() != "" || errors.Is(err, repair.ErrOvertaken) || errors.Is(err, store.ErrSuperseded):
		return repair.StepAttempts
	case blocked:
		return repair.StepAnswers
	case errors.Is(err, store.ErrLocked):
		return repair.StepLock
	default:
		return repair.StepGlobalStore
	}
}

// waits is what this agent has seen the shard wait for until now. The shard may be nil.
func (s *shardWatch) waits() repair.Waits {
	if s == nil || s.episode == nil {
		return nil
	}
	return s.episode.waitsUntil(s.agent.Sched.Now(), s.episode.cause())
}
