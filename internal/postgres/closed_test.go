package postgres

import (
	"strings"
	"testing"
)

func TestStandbyThatALongTransactionKeepsClosedSaysSoAndGivesACopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run(insert("kept"))
	query(t, a.connect(), "begin;"+strings.Repeat("savepoint s; insert into t values ('open'); release s;", 100))
	a.run("checkpoint")
	b.hasReplayed(a)
	b.inside("checkpoint")
	b.restart(a, func(string) {})
	a.run(insert("later"))
	eventually(t, "it says why it takes no clients", func() bool { return b.alerts("subtransactions") })
	stop()
	a.stop()
	c := b.newNode()
	c.copyFrom(b)
	b.lead(2)
	stop = replicate(b, c)
	c.shows("kept later")
	eventually(t, "the alert ends", func() bool { return !b.alerts("subtransactions") })
	stop()
	switchTo(t, b, c, 3)
	c.run(insert("more"))
	b.shows("kept later more")
}
