package postgres

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
)

// prepareUnder prepares a restore on a replica that has that record.
func (n *node) prepareUnder(record *api.Record, micros int64) *api.Preparation {
	n.t.Helper()
	n.record.Store(record.CloneVT())
	return n.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, micros)
}

func TestATimeInAnOutageIsRefusedThoughOnlyTheRecordShowsThatWritesWereGivenUp(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	kept := a.commitTime("kept")
	b.hasReplayed(a)
	stop()
	between, from := time.Now().UnixMicro(), &api.Position{Term: 1, Index: uint64(b.engine.look().end)}
	failOver(a, b, 2)
	b.archiveRow(repository, "after")
	promoted := &api.Record{Term: 3, Forks: []*api.Fork{{Term: 2, From: from}}}
	if said := b.prepareUnder(promoted, between); !strings.Contains(said.GetFailure(), "may have had writes then that it gave up") {
		t.Fatalf("after a promotion, the restore gave %v", said)
	}
	from.Index += 1 << 20
	if said := b.prepareUnder(promoted, between); said.GetPrepared().GetLastCommitUnixMicros() < kept {
		t.Errorf("after a failover, and a promotion long after that, the restore gave %v", said)
	}
}

func TestAnEmptyReplicaRestoresNothingThatAWaiverGaveUp(t *testing.T) {
	t.Parallel()
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{})
	behind, empty := b.newNode(), b.newNode()
	behind.copyFrom(b)
	from := uint64(behind.engine.look().end)
	waived := &api.Record{Term: 2, Breaks: []*api.Break{{Term: 2, Low: from, High: from, UnixMs: time.Now().UnixMilli()}}}
	_, lost := a.archiveRow(repository, "lost")
	file, after := waive(a, behind, repository)
	if said := empty.prepareUnder(waived, 0); said.GetPrepared().GetLastCommitUnixMicros() < after {
		t.Fatalf("with both sides archived, the restore gave %v", said)
	}
	must(t, behind.do(behind.engine.Yield))
	must(t, os.RemoveAll(filepath.Dir(file)))
	for _, point := range []int64{0, lost} {
		if said := empty.prepareUnder(waived, point); !strings.Contains(said.GetFailure(), "only writes that the shard has given up") {
			t.Errorf("with only the lost side archived, a restore to %d gave %v", point, said)
		}
	}
}

func TestTheEndOfTheArchiveIsPreparedAgainOnlyIfItHasMoved(t *testing.T) {
	t.Parallel()
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{})
	b.prepareUnder(nil, 0)
	_, later := a.archiveRow(repository, "later")
	if said := b.prepareUnder(nil, 0); said.GetPrepared().GetLastCommitUnixMicros() < later {
		t.Fatalf("after the archive grew, the restore gave %v", said)
	}
	eventually(t, "the prepared data is kept", func() bool {
		before := b.engine.backups.preparer.Result()
		return b.prepareUnder(nil, 0).GetPrepared() != nil && b.engine.backups.preparer.Result() == before
	})
}
