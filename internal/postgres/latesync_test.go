package postgres

import "testing"

func TestServerThatCrashedMakesNoRestartpointUntilTheFileSystemIsSynced(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.hasReplayed(a)
	b.checkpoint()
	var before uint64
	b.restart(a, func(string) { before = b.engine.home.LateSyncs() })
	const redo = "select redo_lsn from pg_control_checkpoint()"
	began := b.apart(redo)
	a.run(insert("later"), "checkpoint")
	b.hasReplayed(a)
	if b.checkpoint(); b.apart(redo) == began {
		t.Fatal("it made no restartpoint")
	}
	if b.engine.home.LateSyncs() == before {
		t.Error("its replay would now begin after writes that may not be on disk")
	}
}
