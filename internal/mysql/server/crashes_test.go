package server

import (
	"errors"
	"testing"
)

func TestACrashIsDamageOnlyAfterAWrongIndex(t *testing.T) {
	const (
		missed  = "2027-01-09T16:36:47Z 25 [Warning] [MY-012864] [InnoDB] Record in index `k` of table `d`.`a` was not found on rollback, trying to insert\n"
		crashed = "2027-01-09T16:36:47Z 22 [ERROR] [MY-013183] [InnoDB] Assertion failure: row0ins.cc:269:!cursor->index->is_committed()\n"
	)
	for log, want := range map[string]bool{missed: false, crashed: false, missed + crashed: true} {
		var said words
		if _, err := said.Write([]byte(log)); err != nil || errors.Is(said.damaged(), ErrDamaged) != want {
			t.Errorf("after %q, the damage is %v: %v", log, said.damaged(), err)
		}
	}
}
