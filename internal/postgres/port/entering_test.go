package port

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/door"
	"cellmend/internal/postgres/pgwire"
)

// noPool has a port give its server one request at a time, as any port with an Usher does.
type noPool struct{ Usher }

func (noPool) Account(context.Context, Client) (*Account, error) { return nil, nil }

func TestARequestThatTheDoorRefusesNeverReachesTheServer(t *testing.T) {
	t.Parallel()
	var crowded atomic.Bool
	var queries atomic.Int64
	d := door.New(1, func(bool) bool { return crowded.Load() })
	meter, awaitVerdict := watchedMeter(t, arrival.Overloaded)
	_, addr := serveAs(t, func(server net.Listener) *Port {
		f := New(echo{listener: server}, nil)
		f.Door, f.arrivals, f.Usher = d, meter, noPool{}
		return f
	}, func(conn net.Conn) {
		backend := pgproto3.NewBackend(conn, conn)
		message, err := backend.ReceiveStartupMessage()
		for backend.Send(new(pgproto3.AuthenticationOk)); err == nil; message, err = backend.Receive() {
			if _, is := message.(*pgproto3.Query); is {
				queries.Add(1)
			}
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush()
		}
	})
	ask := func(application, query string) error {
		conn, err := pgconn.Connect(t.Context(), "postgres://user@"+addr+"?sslmode=disable&application_name="+application)
		if err != nil {
			return err
		}
		defer conn.Close(t.Context())
		return conn.Exec(t.Context(), query).Close()
	}

	// At the pace of the few that are answered, the rest of these would take far too long.
	crowd := make([]door.Visitor, 20000)
	for i := range crowd {
		d.Enter(&crowd[i], true)
	}
	for i := range 100 {
		time.Sleep(time.Millisecond)
		d.Leave(&crowd[i], true)
	}
	crowded.Store(true)
	must(t, ask("psql", "select 1"))
	var asking sync.WaitGroup
	for query, severity := range map[string]string{"select 1": "ERROR", "Begin": "FATAL"} {
		asking.Go(func() {
			refused, is := errors.AsType[*pgconn.PgError](ask("shop", query))
			if !is || refused.Code != pgwire.TooManyConnections || refused.Severity != severity || queries.Load() != 1 {
				t.Errorf("%q was told %v, and the server has had %d queries", query, refused, queries.Load())
			}
		})
	}
	asking.Go(func() {
		conn, err := pgconn.Connect(t.Context(), "postgres://user@"+addr+"?sslmode=disable")
		if err == nil {
			defer conn.Close(t.Context())
			conn.Frontend().Send(&pgproto3.Query{String: "set role other"})
			err = conn.Exec(t.Context(), "delete from t").Close()
		}
		if refused, is := errors.AsType[*pgconn.PgError](err); !is || refused.Severity != "FATAL" {
			t.Errorf("a request with another behind it was told %v", err)
		}
	})
	asking.Wait()
	awaitVerdict()
	defer asking.Wait()
	asking.Go(func() {
		time.Sleep(door.LongestWait / 20) // the next one most likely waits by then
		crowded.Store(false)
		d.Leave(&crowd[len(crowd)-1], true)
	})
	must(t, ask("shop", "select 1"))
}
