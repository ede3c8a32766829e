package postgres

import (
	"testing"
	"time"
)

// depose leaves a primary as a pause with stopped clocks would: it has its lease, and no follower confirms or acknowledges anything.
func (n *node) depose(stopReplicating func()) {
	query(n.t, n.connect(), "select 1") // so that no draw lacks a write quorum
	stopReplicating()
	n.deposed.Store(true)
}

func TestPrimaryAnswersNoRequestOnItsLeaseAlone(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	reader := a.connect()
	a.depose(stop)
	deleter := a.connect() // a login reads nothing
	read, deleted := begin(t, reader, "select count(*) from t"), begin(t, deleter, "delete from t")
	select {
	case <-read:
		t.Fatal("a read was answered with no confirmation")
	case <-deleted:
		t.Fatal("a DELETE that found nothing was answered with no confirmation")
	case <-time.After(quiet):
	}
	a.deposed.Store(false)
	if rows, outcome := <-read, <-deleted; rows != "0" || outcome != "" {
		t.Errorf("once the term was confirmed, they gave %q and %q", rows, outcome)
	}
}

func (g openGate) ReadsOnLease() bool { return false }
