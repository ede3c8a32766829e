package gateway

import (
	"context"
	"time"

	"cellmend/internal/postgres/sessionstate"
)

// expressionsPatience bounds a wait for another session's reading. A port gives a gateway two seconds to hold a session.
const expressionsPatience = 1500 * time.Millisecond

// Expressions implements mover.
func (s *session) Expressions() sessionstate.Expressions {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	return s.shelf.expressions[markKey{s.to.shard, s.login}]
}

// ClaimExpressions implements mover.
func (s *session) ClaimExpressions(reading context.Context) (other <-chan struct{}) {
	return s.shelf.claim(reading, markKey{s.to.shard, "\x00expressions " + s.login})
}

// ShareExpressions implements mover.
func (s *session) ShareExpressions(read sessionstate.Expressions) {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	if s.shelf.expressions == nil || len(s.shelf.expressions) >= maxMarked {
		s.shelf.expressions = map[markKey]sessionstate.Expressions{}
	}
	s.shelf.expressions[markKey{s.to.shard, s.login}] = read
}

// takeReady takes the end of one round of a survey. If the next would read what another session is reading, it waits for that, once.
// A planned move surveys all sessions together.
func (s *movingSession) takeReady() error {
	survey := s.survey
	if read, whole := survey.HasRead(); whole {
		s.mover.ShareExpressions(read)
	}
	if s.endReading != nil {
		s.endReading()
		s.endReading = nil
	}
	if !survey.Lacks(s.mover.Expressions()) {
		return s.takeFinding('Z', nil)
	}
	reading, end := context.WithTimeout(s.pump.Context(), expressionsPatience)
	other := s.mover.ClaimExpressions(reading)
	if s.endReading = end; other == nil {
		return s.takeFinding('Z', nil)
	}
	s.pump.Go(func() {
		select {
		case <-other:
		case <-reading.Done():
		}
		s.pump.Step(func() error {
			if s.survey != survey || s.closing {
				return nil
			}
			survey.Lacks(s.mover.Expressions())
			return s.takeFinding('Z', nil)
		})
	})
	return nil
}
