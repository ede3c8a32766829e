package upstream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/sched"
)

const (
	bound = 5 * time.Second
	// The words with which a replica answers a connection.
	welcome, notYet, full = "y", "n", "f"
)

// conduct is how a replica treats a new connection.
type conduct struct {
	// unreachable leaves the dial unanswered, and refusal fails it.
	unreachable bool
	refusal     error
	// It says its word after the delay, and then hangs up.
	delay time.Duration
	word  string
}

var (
	live   = conduct{word: welcome}
	paused = conduct{delay: 1000 * time.Hour}
)

// fleet is a shard of the replicas a, b and c on a simulated clock, and a gateway in b's cell. At first a is the primary.
type fleet struct {
	*Finder
	t     *testing.T
	at    atomic.Pointer[client.Location]
	dials atomic.Int64
	// accused counts the searches that called the primary silent.
	accused  atomic.Int64
	conducts sync.Map
}

func simulate(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t}
		f.Finder = NewFinder(Options{Router: f, Dialer: f, Cell: "b", Wait: 30 * time.Second, NextAfter: DoubtAfter, MaxSilence: bound})
		f.promote("a")
		test(t, f)
	})
}

func (f *fleet) promote(id string) {
	record := &api.Record{Primary: id}
	for _, name := range []string{"a", "b", "c"} {
		record.Cohort = append(record.Cohort, &api.Member{Id: name, Cell: name, DbAddr: name})
	}
	if old := f.at.Swap(&client.Location{Record: record, Superseded: make(chan struct{})}); old != nil {
		close(old.Superseded)
	}
}

func (f *fleet) set(replica string, c conduct) { f.conducts.Store(replica, c) }

func (f *fleet) Locate(context.Context, string) (*client.Location, error) { return f.at.Load(), nil }

func (f *fleet) Search(_ *client.Location, silentSince time.Time) func() {
	if !silentSince.IsZero() {
		f.accused.Add(1)
	}
	return func() {}
}

func (f *fleet) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	f.dials.Add(1)
	stored, _ := f.conducts.LoadOrStore(addr, live)
	c, _ := stored.(conduct)
	if c.unreachable {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if c.refusal != nil {
		return nil, c.refusal
	}
	near, far := net.Pipe()
	open, hangUp := context.WithCancel(f.t.Context())
	go func() {
		defer hangUp()
		_, _ = io.Copy(io.Discard, far) // it only waits for the end
	}()
	go func() {
		defer far.Close()
		if c.delay == 0 || sched.Rest(open, c.delay) {
			_, _ = io.Copy(far, bytes.NewBufferString(c.word)) // the gateway may have left
		}
	}()
	return near, nil
}

func readWord(_ *api.Member, conn net.Conn) (string, error) {
	word, err := io.ReadAll(conn)
	switch string(word) {
	case welcome:
		return welcome, nil
	case full:
		return "", FullError("it is full")
	}
	return "", errors.Join(errors.New("not yet"), err)
}

func (f *fleet) connect(route Route, login string) (Place, error) {
	_, place, err := Connect(f.t.Context(), f.Finder, Request[string]{Route: route, Login: login, Open: readWord})
	return place, err
}

// watched opens a session, and returns where its Watch's result goes.
func (f *fleet) watched(route Route) <-chan error {
	place, err := f.connect(route, "")
	if err != nil {
		f.t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- f.Watch(f.t.Context(), place) }()
	synctest.Wait()
	return ended
}

// crowd begins to connect many sessions to the primary. It returns what waits for them, and counts those that failed.
func (f *fleet) crowd(sessions int, login string) (wait func() (failed int64)) {
	var connecting sync.WaitGroup
	var failed atomic.Int64
	for range sessions {
		connecting.Go(func() {
			if _, err := f.connect(Route{}, login); err != nil {
				failed.Add(1)
			}
		})
	}
	return func() int64 {
		connecting.Wait()
		return failed.Load()
	}
}
