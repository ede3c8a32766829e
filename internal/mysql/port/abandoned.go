package port

import (
	"context"
	"slices"
	"time"

	"cellmend/internal/sched"
)

// endAbandoned kills the server's session if that still works for a client who has gone, and returns once it has ended.
// A command that is not safe to kill runs to its end. Until then it takes a client's place. The pump must have finished.
//
// The server would not notice by itself. Retries would use up its connections, and each would take effect long after its client
// gave up. To end only the present statement would not do: the server forgets that order between two statements, and a
// procedure can handle it. No other client is harmed, since the server gives each session a new id.
func (s *session) endAbandoned(ctx context.Context) {
	if s.tracker == nil || s.tracker.Idle() || s.parted {
		return
	}
	const longestRest = 250 * time.Millisecond
	// A Service that has ended still kills once, since its server may go on in another role.
	service := s.service
	settled := !s.screen.MayBeKilled() || service.kill(ctx, s.id)
	for since, rest := time.Now(), time.Millisecond; sched.Rest(ctx, rest) && service.ctx.Err() == nil; rest = min(2*rest, longestRest) {
		if !service.mayHave(ctx, s.id, since) {
			return
		}
		since, settled = time.Now(), settled || service.kill(ctx, s.id)
	}
}

// mayHave goes by a list of the server's sessions that is no older than some time.
func (s *Service) mayHave(ctx context.Context, id uint32, since time.Time) bool {
	s.asking.Lock()
	defer s.asking.Unlock()
	if now := time.Now(); s.listed.Before(since) {
		sessions, err := s.backend.Sessions(ctx)
		if err != nil {
			return true
		}
		s.sessions, s.listed = sessions, now
	}
	return slices.Contains(s.sessions, id)
}

func (s *Service) kill(ctx context.Context, id uint32) (killed bool) {
	s.asking.Lock()
	defer s.asking.Unlock()
	return s.backend.Kill(ctx, id) == nil
}

// readAhead keeps reading a client whose commands must wait, up to a bound, since only a read shows that it has left.
func (s *session) readAhead(waiting []byte) {
	const most = 64 << 10
	s.pump.PauseRequests(len(waiting) > most)
}
