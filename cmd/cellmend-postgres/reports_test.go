package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab"
)

func reportsSection(delay string) string {
	return `reports: {bi: {placement: {a: 1}, settings: {work_mem: 77MB, max_standby_streaming_delay: -1}}, ` +
		`undo: {placement: {b: 1}, delay: ` + delay + `}}`
}

// awaitValue waits until a new session gets an answer.
func (d door) awaitValue(t *testing.T, database, query, want string) {
	t.Helper()
	eventually(t, func() error {
		said, _ := d.program(t, "psql", "-XAtqc", query, d.conninfo(database)).CombinedOutput()
		if strings.TrimSpace(string(said)) != want {
			return fmt.Errorf("on %s, %s gave %s, want %s", database, query, said, want)
		}
		return nil
	})
}

// awaitDelayed returns the name of the first shard's delayed replica, once it has just one, which follows and is not the old one.
func (d door) awaitDelayed(t *testing.T, old string) (id string) {
	t.Helper()
	eventually(t, func() error {
		said, _ := d.Command(t.Context(), "status", "s0001").CombinedOutput()
		found := regexp.MustCompile(`(?m)^ *(s0001-\S+_undo) .* following, for reports, as s0001_undo, delayed by 1h0m0s \(.*waits\) *$`).FindSubmatch(said)
		if found == nil || old != "" && strings.Contains(string(said), old) {
			return fmt.Errorf("the status is %s", said)
		}
		id = string(found[1])
		return nil
	})
	return id
}

// TestReplicasForReports follows the manual on real processes. The delay is an hour until the end, so no step races with it.
func TestReplicasForReports(t *testing.T) {
	t.Parallel()
	const rows = "select string_agg(v, '' order by v) from paid"
	d := startFleetAs(t, func(topology lab.Topology) { topology.Cells[1].Hosts = 3 }).startGateway(t)
	d.psql(t, "s0001", "create database shop")
	d.psql(t, "s0001.shop", `create table paid as select 'a' as v; grant select on paid to public;
		create role steady login password 'same'; create role rotated login password 'old';
		create role dropped login password 'old'; create role barred login password 'old'`)
	said, _ := d.apply(t, 2, "reports: {bi: {placement: {a: 1}, settings: {work_mem: lots}}}")
	expectWords(t, said, "report bi", "work_mem")
	expectWords(t, d.mustApply(t, 2, reportsSection("1h")), "report undo, delay: (none) -> 1h0m0s")
	d.awaitValue(t, "s0001_undo.shop", rows, "a")
	delayed := d.awaitDelayed(t, "")

	d.psql(t, "s0001.shop", "insert into paid values ('b')")
	d.awaitValue(t, "s0001_bi.shop", rows, "ab")
	d.awaitValue(t, "s0001_bi", "show work_mem", "77MB")
	expectValue(t, d.connect(t, "shop", "cellmend.shard=s0001_undo"), rows, "a")
	if got := d.psql(t, "shop", rows, "sslmode=verify-full", "host=s0001-undo.db.example", "hostaddr=127.0.0.1"); got != "a" {
		t.Errorf("by the host's name, the delayed replica has %s", got)
	}
	_, err := d.dial(t.Context(), "127.0.0.1", "s0001_other.shop")
	expectCode(t, err, "3D000")

	// Its catalog has none of these changes.
	d.psql(t, "s0001", `alter role rotated password 'new'; drop role dropped;
		revoke connect on database shop from public; grant connect on database shop to steady, rotated`)
	expectAsOnPrimary := func() {
		t.Helper()
		expectValue(t, d.connect(t, "s0001_undo.shop", "user=steady", "password=same"), rows, "a")
		for _, user := range []string{"rotated", "dropped", "barred"} {
			eventually(t, func() error {
				conn, err := d.dial(t.Context(), "127.0.0.1", "s0001_undo.shop", "user="+user, "password=old")
				if err == nil {
					return fmt.Errorf("%s got in (%w)", user, conn.Close(t.Context()))
				}
				expectCode(t, err, "28000")
				return nil
			})
		}
	}
	expectAsOnPrimary()

	d.psql(t, "s0001.shop", "truncate paid; insert into paid values ('c')")
	d.awaitHealth(t)
	for _, fault := range []struct {
		action lab.Action
		target string
	}{{lab.Kill, "s0001/primary"}, {lab.Kill, delayed}} {
		t.Run(string(fault.action)+" of "+fault.target, func(t *testing.T) { d.inject(t, fault.action, fault.target) })
		expectAsOnPrimary()
	}

	// A replacement is of the same kind, and its delay begins with its copy.
	output(t, d.Command(t.Context(), "replace", delayed))
	d.awaitDelayed(t, delayed)
	d.psql(t, "s0001.shop", "insert into paid values ('d')")
	d.awaitHealth(t)
	d.switchOver(t)
	d.awaitValue(t, "s0001_bi.shop", rows, "cd")
	d.awaitValue(t, "s0001_undo.shop", rows, "c")

	// It replays through the new timeline once that is due.
	d.mustApply(t, 2, reportsSection("2s"))
	began := time.Now()
	d.psql(t, "s0001.shop", "insert into paid values ('e')")
	if d.awaitValue(t, "s0001_undo.shop", rows, "cde"); time.Since(began) < 2*time.Second {
		t.Errorf("a row showed after %v", time.Since(began))
	}

	said, _ = d.apply(t, 2, "")
	expectWords(t, said, "--retire")
	if said, err := d.apply(t, 2, "", "--retire", "cohort-of-3"); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	eventually(t, func() error {
		if said := output(t, d.Command(t.Context(), "status", "s0001")); strings.Contains(said, "for reports") {
			return fmt.Errorf("the status is %s", said)
		}
		return nil
	})
}
