package port

import (
	"encoding/binary"
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Login is how one client's attempt to log in ended.
type Login struct {
	Client Client
	// PID is the server's process for the session. It is 0 if there is a Refusal, which may be the port's or the server's.
	PID     uint32
	Refusal error
}

// LoginWatcher is told of each login, and returns what to call when its session has ended. It must not wait.
type LoginWatcher func(Login) (ended func())

// loginReader follows a server's first answers, up to the one that names the session's process or refuses it.
type loginReader struct {
	client Client
	// unread is the start of a message. Those of a login are small.
	unread []byte
}

// read takes the next bytes, and returns the login once it has ended.
func (r *loginReader) read(answer []byte) (login Login, ended bool) {
	const header = 5
	for r.unread = append(r.unread, answer...); len(r.unread) >= header; {
		kind, end := r.unread[0], 1+max(int(binary.BigEndian.Uint32(r.unread[1:])), header-1)
		if len(r.unread) < end {
			break
		}
		body := r.unread[header:end]
		var refusal pgproto3.ErrorResponse
		switch r.unread = r.unread[end:]; {
		case kind == 'K' && len(body) >= 4:
			return Login{Client: r.client, PID: binary.BigEndian.Uint32(body)}, true
		case kind == 'E' && refusal.Decode(body) == nil:
			return Login{Client: r.client, Refusal: errors.New(refusal.Message)}, true
		}
	}
	return Login{}, false
}
