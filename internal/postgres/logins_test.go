package postgres

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/api"
	"cellmend/internal/arrival"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/logins"
	"cellmend/internal/postgres/port"
)

func (n *node) awaitShutOut(words string) {
	n.t.Helper()
	eventually(n.t, "its report has: "+words, func() bool { return strings.Contains(n.state().Why(engine.ShutOut), words) })
}

func (n *node) awaitLetIn() {
	n.t.Helper()
	eventually(n.t, "it is reported as open", n.reportedOpen)
}

func (n *node) reportedOpen() bool {
	state := n.state()
	return state.Why(engine.ShutOut) == "" && state.Opened == state.End.Term
}

func TestAPrimaryIsNotReportedOpenWhileItsLoginsGetNowhere(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	release := b.engine.access.Hold()
	defer release()
	replacePrimary(a, b, stop)
	b.staysUnopened()
	release()
	b.awaitLetIn()

	release = b.engine.access.Hold()
	defer release()
	loggedIn := make(chan error, 1)
	go func() { _, err := b.client("postgres"); loggedIn <- err }()
	b.awaitShutOut("logins wait")
	release()
	must(t, <-loggedIn)
	b.awaitLetIn()
}

func TestAStandbyHoldsLoginsOnlyWhileAFailoverMayBeUnderWay(t *testing.T) {
	t.Parallel()
	_, b, _ := newPair(t)
	b.shows("")
	b.halted.Store(1)
	began := time.Now()
	_, err := b.client("postgres")
	if took := time.Since(began); err != nil || took < termChangePatience {
		t.Errorf("a login took %v, and gave %v", took, err)
	}
	if betweenPrimaries(&api.Status{HaltedMicros: uint64(time.Minute.Microseconds()), PrimaryDoubted: true}) || betweenPrimaries(nil) {
		t.Error("logins would be held in a long outage, or on a primary")
	}
}

func TestAPrimarysHoldOnASearchingCallerCountsAgainstItsPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, meter := &Engine{logins: newLoginSteps(nil)}, new(arrival.Meter)
		e.leading = true
		conn, _ := net.Pipe()
		client := port.Client{Addr: conn.RemoteAddr()}
		caller := callerOf(client, true)
		for range 2 {
			e.logins.searches.Begin(caller) // its pool
		}
		time.Sleep(time.Minute)
		for range 2 {
			_, end := e.logins.searches.Begin(caller)
			e.logins.searches.NoteStart(time.Second)
			end(logins.Search)
		}
		client.Arrived = meter.Arrive(conn)
		time.AfterFunc(time.Second, client.Arrived.GiveUp)
		timedPort{portReplica{e: e}}.slowSearch(context.Background(), caller, client, new(searchGate))
		if meter.Verdict() != arrival.Late {
			t.Errorf("the verdict is %d", meter.Verdict())
		}
	})
}

func TestANewPrimaryAwaitsItsFirstClientButNoStranger(t *testing.T) {
	for name, test := range map[string]struct {
		afterASecond func(*loginSteps)
		takes        time.Duration
	}{
		"it gets in": {func(s *loginSteps) { s.counting(func(port.Login) func() { return nil })(port.Login{}) }, time.Second},
		"it leaves":  {func(s *loginSteps) { s.clients.Add(-1) }, time.Second},
		"it lingers": {func(*loginSteps) {}, firstLoginPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newLoginSteps(nil), time.Now()
			s.clients.Add(1)
			time.AfterFunc(time.Second, func() { test.afterASecond(s) })
			if s.awaitFirst(t.Context(), 0); time.Since(began).Round(time.Second) != test.takes {
				t.Errorf("%s: the wait took %v", name, time.Since(began))
			}
		})
	}
}
