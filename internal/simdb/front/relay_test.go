package front

import (
	"net"
	"testing"
	"time"

	"cellmend/internal/command"
)

// timed is a Relay that keeps the time from which its latest run counted.
type timed struct {
	echo
	outcome command.Outcome
	since   time.Time
}

func (r *timed) Arrived(at time.Time) { r.since = at }

func (r *timed) Do(_ []command.Request, replies []command.Reply, _ *Room) {
	for i := range replies {
		replies[i].Outcome = r.outcome
	}
}

func TestABulkLoadsTimeRunsFromItsLatestProgressWhileItsClientStays(t *testing.T) {
	for name, c := range map[string]struct {
		requests         int
		outcome          command.Outcome
		hangsUp, renewed bool
	}{
		"a bulk load":      {bulkRequests, command.Done, false, true},
		"a short pipeline": {bulkRequests - 1, command.Done, false, false},
		"a failure":        {bulkRequests, command.Unknown, false, false},
		"a client gone":    {bulkRequests, command.Done, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			client := dial(t, listener.Addr().String(), nil)
			conn, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			relay, arrived := &timed{outcome: c.outcome}, time.Now().Add(-time.Hour)
			s := &session{backend: relay, socket: newSocket(conn, conn, nil), clock: clock{arrived: arrived}}
			s.do(make([]command.Request, c.requests), make([]command.Reply, c.requests), nil)
			if c.hangsUp {
				client.Close()
				_, _ = conn.Read(make([]byte, 1)) // it returns once that is known here
			}
			s.do(make([]command.Request, 1), make([]command.Reply, 1), nil)
			if relay.since.After(arrived) != c.renewed {
				t.Errorf("the next command's time runs from %v after its arrival", relay.since.Sub(arrived))
			}
		})
	}
}
