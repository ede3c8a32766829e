package port

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/arrival"
	"cellmend/internal/sched"
)

// watchedMeter also returns what waits until the meter has given a verdict.
func watchedMeter(t *testing.T, verdict arrival.Verdict) (meter *arrival.Meter, await func()) {
	given := make(chan struct{}, 1)
	meter = new(arrival.Meter)
	meter.Changed = func() {
		if meter.Verdict() == verdict {
			sched.Nudge(given)
		}
	}
	return meter, func() {
		select {
		case <-given:
		case <-time.After(time.Minute):
			t.Errorf("the verdict never was that %s", verdict.Why())
		}
	}
}

func TestAPortIsShutIfEveryStepOfItsLoginsIsSlow(t *testing.T) {
	t.Parallel()
	meter, awaitVerdict := watchedMeter(t, arrival.Shut)
	_, addr := serveAs(t, func(server net.Listener) *Port {
		f := New(echo{listener: server}, nil)
		f.arrivals = meter
		return f
	}, func(conn net.Conn) {
		backend, ask := pgproto3.NewBackend(conn, conn), new(pgproto3.AuthenticationCleartextPassword)
		_, err := backend.ReceiveStartupMessage()
		for _, answer := range []pgproto3.BackendMessage{ask, ask, ask, &pgproto3.ReadyForQuery{TxStatus: 'I'}} {
			if err == nil && sched.Rest(t.Context(), 800*time.Millisecond) {
				backend.Send(answer)
				_ = backend.Flush()
				_, err = backend.Receive()
			}
		}
	})
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	clients.Go(func() {
		for sched.Rest(ctx, 300*time.Millisecond) {
			clients.Go(func() {
				if conn, err := pgconn.Connect(ctx, "postgres://user:word@"+addr+"?sslmode=disable"); err == nil {
					_ = conn.Close(ctx)
				}
			})
		}
	})
	awaitVerdict()
	stop()
	clients.Wait()
}
