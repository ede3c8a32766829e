package pool

import "time"

// Some drivers, such as asyncpg, prepare a statement with a Flush and no Sync, and may then be idle for ever. Nothing has run by then,
// so the port can send the Sync itself, and take the backend back.

// restAfter is long enough for a driver that binds at once to keep its backend.
const restAfter = 100 * time.Millisecond

// rests reports whether the client has the answers to all that it has sent, and has only prepared statements since its last transaction.
func (s *Session) rests() bool {
	l := s.loan
	return l.phase == serving && l.asked && !l.worked && !l.pinned() && l.pipeline.CaughtUp() && !l.pipeline.Heedless() &&
		len(s.input) == 0 && s.passing == 0
}

// watchRest follows some answers. It frees the backend of a client that rests, unless that soon sends more.
func (s *Session) watchRest() {
	if !s.rests() {
		return
	}
	l, taken := s.loan, s.loan.pipeline.Taken()
	time.AfterFunc(restAfter, func() {
		s.client.Pump.Step(func() error {
			if s.loan != l || l.pipeline.Taken() != taken || !s.rests() {
				return nil
			}
			l.enter(syncing)
			l.abridged, l.unnamed = true, nil
			l.send(ownEnd, nil, 'S')
			return s.advance()
		})
	})
}
