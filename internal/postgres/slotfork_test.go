package postgres

import "testing"

func TestSlotsAreInvalidOnceAcknowledgedWritesMayHaveBeenGivenUp(t *testing.T) {
	t.Parallel()
	const status = "select string_agg(slot_name || ' ' || wal_status, ', ' order by slot_name) from pg_replication_slots where slot_type = 'logical'"
	a, b, stop := newPairWithSlot(t)
	a.run(insert("one"))
	stop()
	a.lossyTerm.Store(2)
	b.lossyTerm.Store(2)
	// The lossy term itself never opens.
	stop = switchTo(t, a, b, 3)
	if got := b.run(status); got != "changes lost" {
		t.Errorf("after the loss the slots are %q", got)
	}
	b.run("select pg_create_logical_replication_slot('later', 'pgoutput')", insert("two"))
	stop()
	switchTo(t, b, a, 4)
	if got := a.run(status); got != "changes lost, later reserved" {
		t.Errorf("after the next move the slots are %q", got)
	}
}
