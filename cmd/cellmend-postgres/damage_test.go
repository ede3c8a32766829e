package main

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/internal/lab"
	"cellmend/internal/repair"
)

func TestStandbyOnAnOldDiskIsReseededByAnAgent(t *testing.T) {
	f := startFleet(t)
	conn := f.startGateway(t).connect(t, "s0001")
	f.awaitHealth(t)
	record := f.record(t, "s0001")
	followers := repair.Without(record.GetCohort(), record.GetPrimary())
	old := followers[0].GetId()
	f.inject(t, lab.DiskImage, old)
	// With the other follower down, the commit shows that this one has gone past its image.
	undo := f.inject(t, lab.KeepDown, followers[1].GetId())
	_, err := conn.Exec(t.Context(), "create table since ()")
	must(t, err)
	undo()
	f.inject(t, lab.DiskRollback, old)
	eventually(t, func() error {
		if history := output(t, f.Command(t.Context(), "history", "s0001")); !strings.Contains(history, "its disk has gone backward") {
			return fmt.Errorf("the history is:\n%s", history)
		}
		return nil
	})
	f.awaitHealth(t)
}
