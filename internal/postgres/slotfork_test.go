package postgres

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/adopt"
)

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

func TestSlotsAreInvalidOnceAReleaseHasGivenUpAWholeWriteQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	passesOn(a, b)
	stop()
	for _, n := range []*node{b, a} {
		n.stop()
		p := newPlain(t)
		r := newRelease(t, n.dir, p.data)
		r.Record = &api.Record{Cohort: []*api.Member{{Id: r.Replica}, {Id: "x"}, {Id: "y"}}}
		r.Promotion = &adopt.Promotion{Against: []string{"x=lost", "y=lost"}, AcceptDataLoss: true}
		if released, err := r.Run(t.Context()); err != nil || !released.SlotsGivenUp {
			t.Fatalf("released %+v, %v", released, err)
		}
		p.start()
		if got := query(t, p.connect(), "select wal_status from pg_replication_slots where slot_name = 'changes'"); got != "lost" {
			t.Errorf("the slot is %q", got)
		}
	}
}
