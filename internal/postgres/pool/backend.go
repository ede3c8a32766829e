package pool

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
)

// openTimeout bounds the login of a backend.
const openTimeout = 30 * time.Second

// backend is one of the server's processes, logged in. It belongs to its pool while it is idle, and otherwise to one session.
type backend struct {
	kind   *kind
	socket *proxy.Socket
	pid    uint32
	// cancel is the packet that cancels its statement.
	cancel []byte
	// firstName and firstRole are the application_name and the role that it began with.
	firstName, firstRole string
	// counted says that it takes up a place in its pool, which a pinned one does not. The pools' lock guards it, and idleSince.
	counted   bool
	idleSince time.Time

	// turn is that of the last transaction here, or 0 if there has been none. See Session.turn.
	turn uint64
	// settings and custom are those of the session that had it last, and reported is what it has said in ParameterStatus messages.
	settings, reported []setting
	custom             []string
	// statements has the identities of its prepared statements. A mere placeholder has the zero value.
	statements map[string][sha256.Size]byte
	// varied says that those may have been parsed under other settings.
	varied bool
	// doubted says that only a survey, or a reading of the database's code, shows it to be clean. drew says that it may have a currval.
	doubted, drew bool
	// planned says that functions may have kept plans, whose literals were read under the settings of that time.
	planned bool
	// folded says that a plan may have the value of one of its session's settings.
	folded bool
	// became says that its last session may have run under another role than that in settings.
	became bool
	// resolved says that it has compiled functions that suit only the search path and the role in settings.
	resolved bool
	// copiedBy is the code under which it first took a variable's type from a column, or nil. Those types are right as of the count copiedAt.
	copiedBy *code
	copiedAt uint64
	// rights is the count of Pools.DoubtRights from before all its plans, and changes that of the Changes which were shown then.
	rights, changes uint64
	// spoiled says that it can serve only the session that had it last, and that only until the session has had another.
	spoiled bool

	// These buffers serve each session in turn.
	toServer, toClient, gathered []byte
}

// fits reports whether a session can have the backend. Nothing makes a backend forget that a custom setting exists.
func (b *backend) fits(w *waiter) bool {
	return b.kind == w.kind && !b.spoiled && (!b.resolved || searchPath(b.settings) == searchPath(w.settings)) &&
		!slices.ContainsFunc(b.custom, func(name string) bool { return !slices.Contains(w.custom, name) })
}

// searchPath stands for the schemas that are searched under some settings. One of those may be named after the role.
func searchPath(settings []setting) (path struct {
	schemas, role string
	given         bool
}) {
	path.schemas, path.given = valueOf(settings, "search_path")
	path.role, _ = valueOf(settings, "role")
	return path
}

// Refusal is the server's own answer to a login that it does not take.
type Refusal struct{ Said pgproto3.ErrorResponse }

func (r *Refusal) Error() string { return r.Said.Message }

// Farewell is the last message to a session that gets no backend.
func Farewell(why error) []byte {
	if refusal, ok := errors.AsType[*Refusal](why); ok {
		said := refusal.Said
		said.Severity, said.SeverityUnlocalized = "FATAL", "FATAL"
		message, _ := said.Encode(nil) // it has come in a message
		return message
	}
	return pgwire.Refusal(why)
}

// open logs a backend in. With a reader, it also runs that one's query there.
func open(ctx context.Context, k *kind, login Login, reader *codeReader, query string) (_ *backend, err error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	conn, err := login.Server.Dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("the database server is not running: %w", err)
	}
	b := &backend{kind: k, socket: proxy.NewSocket(conn), statements: map[string][sha256.Size]byte{}}
	defer func() {
		if err != nil {
			_ = b.socket.Close() // the first error says more
		}
	}()
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	defer stop()
	if _, err := conn.Write(login.Packet); err != nil {
		return nil, err
	}
	if err := login.Key.LogIn(conn); err != nil {
		return nil, err
	}
	server := pgproto3.NewFrontend(conn, conn)
	if err := b.awaitReady(server, nil); err != nil {
		return nil, err
	}
	b.firstName, _ = valueOf(b.reported, applicationName)
	// A backend keeps the role and the defaults that it began with, so those must still be the ones that its sessions logged in with.
	if err := login.Server.CheckUnchanged(ctx); err != nil {
		return nil, err
	}
	if err := b.query(server, "show role", func(values [][]byte) { b.firstRole = string(values[0]) }); err != nil {
		return nil, err
	}
	if reader != nil {
		err = b.query(server, query, func(values [][]byte) { reader.row(string(values[0]), string(values[1]), string(values[2])) })
		if _, refused := errors.AsType[*Refusal](err); refused {
			reader.pending, err = true, nil // its sessions try again, and are pinned if they fail too
		}
	}
	return b, errors.Join(err, b.socket.Detach())
}

func (b *backend) query(server *pgproto3.Frontend, sql string, row func([][]byte)) error {
	if server.Send(&pgproto3.Query{String: sql}); server.Flush() != nil {
		return errors.New("a new backend has ended")
	}
	return b.awaitReady(server, row)
}

func (b *backend) awaitReady(server *pgproto3.Frontend, row func([][]byte)) (refusal error) {
	for {
		message, err := server.Receive()
		if err != nil {
			return cmp.Or(refusal, err)
		}
		switch m := message.(type) {
		case *pgproto3.ParameterStatus:
			b.reported = with(b.reported, m.Name, m.Value)
		case *pgproto3.BackendKeyData:
			b.pid = m.ProcessID
			b.cancel, _ = (&pgproto3.CancelRequest{ProcessID: m.ProcessID, SecretKey: m.SecretKey}).Encode(nil) // it is short
		case *pgproto3.DataRow:
			row(m.Values)
		case *pgproto3.ErrorResponse:
			refusal = &Refusal{*m}
		case *pgproto3.ReadyForQuery:
			return refusal
		}
	}
}
