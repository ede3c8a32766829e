package postgres

import (
	"testing"
	"time"
)

// staysUnopened watches a primary whose term has a write quorum for longer than it takes to open.
func (n *node) staysUnopened() {
	n.t.Helper()
	eventually(n.t, "its term has a write quorum", n.engine.commits.Serving)
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(10 * time.Millisecond) {
		if n.reportedOpen() {
			n.t.Fatal("it is reported as open, though no client can write")
		}
	}
}

func TestAPrimaryIsNotReportedOpenUntilAWriteHasCommitted(t *testing.T) {
	t.Parallel()
	a := startNode(t, t.TempDir(), hostCreds(t))
	b := a.newNode()
	must(t, a.do(func() error { return a.engine.Seed(1) }))
	b.copyFrom(a)
	release := a.engine.access.Hold()
	defer release()
	a.lead(1)
	stop := replicate(a, b)
	eventually(t, "its term has a write quorum", a.engine.commits.Serving)
	stop()
	release()
	a.staysUnopened()
	replicate(a, b)
	a.awaitLetIn()
}
