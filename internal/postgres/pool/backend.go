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
	"cellmend/internal/postgres/relogin"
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
	firstName string
	firstRole role
	// places is how many connections its server had for ordinary roles.
	places int
	// counted says that it takes up a place in its pool, which a pinned one does not. The pools' lock guards it, and idleSince.
	counted   bool
	idleSince time.Time
	// gone is closed once it has been closed, and its process has ended.
	gone chan struct{}

	// turn is that of the last transaction here, or 0 if there has been none. See Session.turn.
	turn uint64
	// key is the state.key of its first session, and since is the count of Changes that it showed then. Neither ever changes.
	key   string
	since uint64
	// shared says that it has changed hands, and serializable that its default isolation may be that.
	shared, serializable bool
	// custom has the names of its custom settings, and reported is what it has said in ParameterStatus messages.
	custom   []string
	reported []setting
	// statements has the identities of its prepared statements. A mere placeholder has the zero value.
	statements map[string][sha256.Size]byte
	// spoiled says that it can serve only the session that had it last, and that only until the session has had another.
	spoiled bool

	// These buffers serve each session in turn.
	toServer, toClient, gathered []byte
}

// role is a value of that setting, and the OID that it stands for.
type role struct{ name, id string }

// fits reports whether the backend can change hands to a session. Nothing makes a backend forget that a custom setting exists.
func (b *backend) fits(w *waiter) bool {
	return b.kind == w.kind && !b.spent() && (b.turn == 0 || w.mayFollow(b.key, b.custom))
}

// mayFollow reports whether a waiter may have a backend after a session with some key and custom settings.
func (w *waiter) mayFollow(key string, custom []string) bool {
	return !w.needsUnused && key == w.key && !slices.ContainsFunc(custom, func(name string) bool { return !slices.Contains(w.custom, name) })
}

// awaits reports whether a session can go on where it left off, with no reset.
func (b *backend) awaits(w *waiter) bool {
	return b.turn == w.turn && w.turn != 0 && b.kind == w.kind && (!b.shared || !b.predates(b.kind.pool.code.Load()))
}

// spent reports whether the backend can never change hands again.
func (b *backend) spent() bool { return b.spoiled || b.predates(b.kind.pool.code.Load()) }

// predates reports whether the backend may have compiled a function before some DDL that a code shows.
func (b *backend) predates(c *code) bool { return b.turn != 0 && c != nil && b.since < c.lasting }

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
	b := &backend{kind: k, socket: proxy.NewSocket(conn), statements: map[string][sha256.Size]byte{}, gone: make(chan struct{})}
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
		// A server with no connection left at all says so before it asks for a password.
		if declined, ok := errors.AsType[*relogin.Declined](err); ok && declined.Said.Code == pgwire.TooManyConnections {
			return nil, &Refusal{declined.Said}
		}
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
	if err := b.query(server, firstQuery, b.takeFirstRow); err != nil {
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

const firstQuery = ownTransaction + `set local statement_timeout = 0; select pg_catalog.current_setting('role'), ` + roleID + `,
	pg_catalog.current_setting('max_connections'), pg_catalog.current_setting('superuser_reserved_connections'),
	pg_catalog.current_setting('reserved_connections', true), pg_catalog.current_setting('default_transaction_isolation')`

func (b *backend) takeFirstRow(values [][]byte) {
	b.firstRole = role{string(values[0]), string(values[1])}
	b.serializable = string(values[5]) == "serializable"
	b.places = int(number(string(values[2]))) - int(number(string(values[3]))) - int(number(string(values[4])))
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
