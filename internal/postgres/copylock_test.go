package postgres

import "testing"

func TestAStandbyGivesACopyWhileReplayHasLockedItsCatalog(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	job, admin := a.connect(), a.connect()
	query(t, job, "begin; lock pg_class")
	query(t, admin, "checkpoint") // that flushes the lock's record
	end, err := a.engine.commits.Drain(t.Context())
	must(t, err)
	eventually(t, "the standby has replayed the lock", func() bool { return rebuiltReplica{b.engine}.Snapshot().Server.Reported >= end })
	stop()
	must(t, b.tryCopy())
}
