package postgres

import (
	"testing"
	"time"
)

func TestAFormerPrimarysServerWaitsAMomentAndThenStartsUnasked(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	a.run(insert("kept"))
	stop()
	a.stop()
	began := time.Now()
	a.start()
	eventually(t, "its server has started", func() (started bool) {
		a.engine.get(func() { started = a.engine.server.process != nil })
		return started
	})
	if waited := time.Since(began); waited < fatePatience {
		t.Errorf("its server started after only %v", waited)
	}
	a.onceOpen("its server answers", func() bool { return checkedReplica{a.engine}.Snapshot().Up })
}
