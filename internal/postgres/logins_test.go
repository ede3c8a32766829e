package postgres

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
)

func (n *node) awaitShutOut(words string) {
	n.t.Helper()
	eventually(n.t, "its report has: "+words, func() bool { return strings.Contains(n.state().Why(engine.ShutOut), words) })
}

func (n *node) awaitLetIn() {
	n.t.Helper()
	eventually(n.t, "it is reported as open", func() bool { return n.state().Why(engine.ShutOut) == "" })
}

func TestAPrimaryIsNotReportedOpenWhileItsLoginsGetNowhere(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	release := b.engine.access.Hold()
	defer release()
	replacePrimary(a, b, stop)
	b.awaitShutOut("just been promoted")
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
