package postgres

import (
	"strconv"
	"strings"
	"testing"

	"cellmend/internal/engine"
)

func (n *node) setLimits() {
	for _, setting := range []string{"max_connections = 130", "max_locks_per_transaction = 70", "max_prepared_transactions = 5"} {
		n.run("alter system set " + setting)
	}
}

// leadAnew restarts a primary's server, which then has the new limits, as one that a roll has restarted does.
func (n *node) leadAnew(term uint64) {
	must(n.t, n.do(n.engine.Yield))
	n.lead(term)
}

func (n *node) expectRaisedLimitsAndNoCrash() {
	n.t.Helper()
	const limits = "select concat_ws(' ', current_setting('max_connections'), current_setting('max_locks_per_transaction'), current_setting('max_prepared_transactions'))"
	if got := n.inside(limits); got != "130 70 5" {
		n.t.Errorf("its limits are %s", got)
	}
	if stopped := n.state().Why(engine.Stopped); stopped != "" || strings.Contains(n.serverLog.String(), "insufficient parameter settings") {
		n.t.Errorf("its server met WAL that it could not replay: %s", stopped)
	}
}

func TestAStandbyRestartsByItselfBeforeItReplaysHigherLimits(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	a.setLimits()
	stop()
	a.leadAnew(2)
	replicate(a, b)
	a.run(insert("raised"))
	b.shows("raised")
	b.expectRaisedLimitsAndNoCrash()
}

func TestAStandbyThatHasYetToReplayHigherLimitsIsPromoted(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	a.setLimits()
	stop()
	a.leadAnew(2)
	// The standby gets the new term's log, but no word that it is committed, so only its promotion replays that.
	eventually(t, "the standby has the new limits in its log", func() bool {
		must(t, b.pull(a))
		written := a.inside("select pg_current_wal_flush_lsn() - '0/0'")
		return b.state().End.Term == 2 && written == strconv.FormatUint(b.state().End.Index, 10)
	})
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	b.lead(3)
	replicate(b, a)
	b.run(insert("promoted"))
	b.expectRaisedLimitsAndNoCrash()
}
