package port

import (
	"bytes"
	"context"
	"errors"

	"github.com/go-sql-driver/mysql"

	"cellmend/internal/mysql/exchange"
	"cellmend/internal/mysql/wire"
)

// The server takes every client for a local one, so the port keeps remote clients from accounts for localhost.

var errLocalAccount = errors.New("the account is only for localhost")

func denial(why error) []byte {
	const accessDenied = 1045
	return wire.Failure(accessDenied, "28000", "cellmend: access denied: "+why.Error())
}

// nameIn returns the user's name with which some bytes begin.
func nameIn(p []byte) string {
	name, _, _ := bytes.Cut(p, []byte{0})
	return string(name)
}

func (s *Service) checkName(ctx context.Context, user string) error {
	s.asking.Lock()
	defer s.asking.Unlock()
	local, err := s.backend.HasLocalAccount(ctx, user)
	if local {
		return errLocalAccount
	}
	return err
}

// checkHost turns the server's welcome of a remote client into a refusal, unless its account is for any host.
func (l *login) checkHost(ctx context.Context, welcome []byte) ([]byte, error) {
	const wrongValue, passwordExpired = 1231, 1820
	// A question in the client's own session would count against its MAX_QUERIES_PER_HOUR, so it is left for a name that is in doubt.
	doubt := l.service.checkName(ctx, l.user)
	if doubt == nil {
		return welcome, nil
	}
	// This changes nothing, and its answer is one message either way.
	const check = "set sql_warnings = if(substring_index(current_user(), '@', -1) in ('%', ''), @@sql_warnings, 2)"
	if err := l.server.Begin(exchange.NewTracker(l.chosen).Query(check)[wire.HeaderBytes:]); err != nil {
		return nil, err
	}
	said, err := l.server.Read()
	switch refusal, refused := errors.AsType[*mysql.MySQLError](wire.ErrorIn(said)); {
	case !refused:
		return welcome, err
	case refusal.Number == wrongValue:
		return denial(errLocalAccount), nil
	case refusal.Number == passwordExpired:
		// The session runs nothing until it has a new password, so only its name can be judged.
		return denial(doubt), nil
	}
	return said, nil
}

// judgeNewUser holds a remote client's ComChangeUser back until it is known to lead to no account for localhost.
// A refusal ends the session, as the server's own does.
func (s *session) judgeNewUser(command []byte) {
	user := nameIn(command[1:])
	s.holdFor(func() error { return s.service.checkName(s.pump.Context(), user) }, func(refusal error) error {
		if refusal == nil {
			return nil
		}
		return errors.Join(refusal, s.refuse(refusal, denial(refusal)))
	})
}
