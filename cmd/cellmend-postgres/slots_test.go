package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/internal/lab"
)

// testLogicalSlot has a consumer stream every change while the primary is moved in each way.
func (d door) testLogicalSlot(t *testing.T) {
	switchover := func(args ...string) {
		output(t, d.Command(t.Context(), append([]string{"switchover", "s0001"}, args...)...))
		d.awaitHealth(t)
	}
	// Only the first primary gets the setting in time, since a server restarts when it ceases to lead.
	defer d.configure(t, "wal_level = logical")()
	first := d.record(t, "s0001").GetPrimary()
	switchover()
	switchover("--to", first)
	d.psql(t, "s0001.shop", "create table events(n int)")
	d.psql(t, "s0001.shop", "select pg_create_logical_replication_slot('cdc', 'test_decoding')")
	// It starts from the slot's own position each time, and so shows what the slot has.
	var changes []func() string
	consume := func() {
		changes = append(changes, background(t, d.program(t, "pg_recvlogical", "-d", d.conninfo("s0001.shop"), "-S", "cdc", "--start", "--no-loop", "-f", "-", "-F", "1", "-s", "1")))
	}

	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	acknowledged := make(chan int, 1<<16)
	writing.Go(func() {
		defer close(acknowledged)
		for n := 0; ctx.Err() == nil; {
			conn, err := d.dial(ctx, "127.0.0.1", "s0001.shop")
			for ; err == nil; time.Sleep(10 * time.Millisecond) {
				n++
				if _, err = conn.Exec(ctx, "insert into events values ($1)", n); err == nil {
					acknowledged <- n
				} else {
					_ = conn.Close(t.Context())
				}
			}
		}
	})
	expect := func(n int) {
		t.Helper()
		awaitText(t, func() (all string) {
			for _, read := range changes {
				all += read()
			}
			return all
		}, fmt.Sprintf("n[integer]:%d\n", n))
	}
	awaitLaterTerm := func(term uint64) {
		eventually(t, func() error {
			if d.record(t, "s0001").GetTerm() == term {
				return fmt.Errorf("the term is still %d", term)
			}
			return nil
		})
	}
	var term uint64
	for _, move := range []func(){
		func() { switchover() },
		func() { d.inject(t, lab.Kill, "s0001/primary") },
		// Crowded processors stretch the wait for a silent primary, so the simulation is what times it.
		func() { undo := d.inject(t, lab.Freeze, "s0001/primary"); awaitLaterTerm(term); undo() },
	} {
		consume()
		for range len(acknowledged) + 120 { // long enough for the consumer to acknowledge some
			expect(<-acknowledged)
		}
		term = d.record(t, "s0001").GetTerm()
		move()
		awaitLaterTerm(term)
		d.awaitHealth(t)
	}
	consume()
	stop()
	for n := range acknowledged {
		expect(n)
	}
	eventually(t, func() error {
		const drop = "select pg_terminate_backend(active_pid) from pg_replication_slots where slot_name = 'cdc'; select pg_drop_replication_slot('cdc')"
		return d.program(t, "psql", "-Xc", drop, d.conninfo("s0001.shop")).Run()
	})
	if faults := output(t, d.Command(t.Context(), "faults")); strings.Contains(faults, "slot") {
		t.Error(faults)
	}
}
