package postgres

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/guard"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// maxHorizons bounds the horizons that wait for replay. Dropping one only makes a standby seem staler.
const maxHorizons = 1024

// staleness is how old a standby's rows may be. It asks one question, whatever holds the standby
// up: when did the primary last have nothing committed that the server has not replayed?
type staleness struct {
	// currentAt answers that, and is zero while there is no such time.
	currentAt time.Time
	// ahead are the primary's horizons that replay has not reached, oldest first.
	ahead []guard.Horizon
}

func (s *staleness) note(horizon guard.Horizon, replayed wal.LSN) {
	switch last := len(s.ahead) - 1; {
	case horizon.At.IsZero():
	case last >= 0 && (s.ahead[last].Commit == horizon.Commit || len(s.ahead) == maxHorizons):
		s.ahead[last] = horizon
	default:
		s.ahead = append(s.ahead, horizon)
	}
	s.ahead = slices.DeleteFunc(s.ahead, func(h guard.Horizon) bool {
		reached := wal.LSN(h.Commit) <= replayed
		if reached {
			s.currentAt = h.At
		}
		return reached
	})
}

// noteHorizon needs the turn.
func (e *Engine) noteHorizon() {
	horizon := e.gate.Horizon()
	e.get(func() { e.server.staleness.note(horizon, e.server.replayed) })
}

func (p port) Current(within time.Duration) error {
	var at time.Time
	p.e.get(func() { at = p.e.server.staleness.currentAt })
	switch age := sched.Passed(at, time.Now()); {
	case at.IsZero():
		return errors.New("this standby has not yet been seen to have its primary's rows")
	case age > within:
		return fmt.Errorf("this standby's rows may be %v old, and the gateway's --max-staleness is %v", age.Round(time.Second/10), within)
	}
	return nil
}
