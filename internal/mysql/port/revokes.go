package port

import (
	"bytes"

	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/wire"
)

// MySQL lets no account revoke a privilege on all databases unless it has that on each of them, and the administrator may not write to
// the schema mysql. The server tests that last, after it has found that the client may revoke from those accounts. So the guard runs a
// REVOKE that has failed for only that reason. It can only take privileges away, and only from accounts that the client could drop.

// revokeForAdmin takes the answer to a command. It reports whether that is such a failure, and is being dealt with.
// The failure is held meanwhile, so the client's next command and a planned move both wait.
func (s *session) revokeForAdmin(running string, p []byte) bool {
	const errPartialRevoke = 3879
	if len(p) <= wire.HeaderBytes || !wire.IsFailure(p[wire.HeaderBytes:], errPartialRevoke) || len(s.held) > 0 || !s.tracker.Idle() ||
		!bytes.HasSuffix(p, []byte("`"+server.AdminUser+"`@`%` to database 'mysql'.")) || !screen.IsGlobalRevoke(running) {
		return false
	}
	s.held, s.logging = append(s.held, p...), true
	s.pump.Go(func() {
		err := s.service.backend.Revoke(running)
		s.pump.Step(func() error {
			s.held, s.logging = s.held[:0], false
			if number := server.Refusal(err); number != 0 {
				s.screen.Answered()
				return s.refuse(err, wire.Failure(number, "HY000", "cellmend: "+err.Error()))
			} else if err != nil {
				return err
			}
			// The server's answer to this is an OK with the session's own status.
			return s.pass(s.tracker.Query("do 0"))
		})
	})
	return true
}
