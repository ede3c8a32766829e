package main

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/internal/shard"
)

func TestNoPlannedMoveLeavesUnloggedTablesOrSettingsBehindUnlessTheyAreGivenUp(t *testing.T) {
	f := startFleet(t)
	d := f.startGateway(t)
	f.awaitHealth(t)
	first := shard.Primary(f.record(t, "s0001"))
	says := func(want string, command ...string) {
		t.Helper()
		eventually(t, func() error {
			said, _ := f.Command(t.Context(), command...).CombinedOutput()
			if now := f.record(t, "s0001").GetPrimary(); now != first.GetId() {
				t.Fatalf("the primary moved to %s: %s", now, said)
			}
			if !strings.Contains(string(said), want) {
				return fmt.Errorf("%v said: %s", command, said)
			}
			return nil
		})
	}
	d.psql(t, "s0001", "alter system set lock_timeout = '7s'")
	d.psql(t, "s0001", "alter system set work_mem = '5MB'")
	d.psql(t, "s0001", "alter system set archive_timeout = '1min'") // of no account to replicas that do not archive
	says("has set lock_timeout, work_mem there", "switchover", "s0001")
	// The same value is enough however it is written, and another is not.
	d.configure(t, "Lock_Timeout 7s # by hand")
	d.configure(t, "work_mem = '6MB'")
	d.psql(t, "s0001", "alter system set work_mem = '5MB'")
	says("has set work_mem there", "switchover", "s0001")
	d.psql(t, "s0001", "alter role all set cellmend.expendable = 'work_mem'")

	d.psql(t, "s0001", "create database shop")
	d.psql(t, "s0001.shop", "create unlogged table staging as select 1")
	const refusal = "would empty the unlogged public.staging in the database shop"
	says(refusal, "switchover", "s0001")
	background(t, f.Command(t.Context(), "drain", first.GetHost()))
	says(refusal, "faults")
	if rows := d.psql(t, "s0001.shop", "insert into staging values (2); select count(*) from staging"); rows != "2" {
		t.Fatalf("it has %s rows", rows)
	}

	// The drain may end this session before it answers.
	_ = d.program(t, "psql", "-Xc", "alter database shop set cellmend.expendable = 'unlogged'", d.conninfo("s0001")).Run()
	eventually(t, func() error {
		if f.record(t, "s0001").GetPrimary() == first.GetId() {
			return fmt.Errorf("the drain has not moved %s", first.GetId())
		}
		return nil
	})
}
