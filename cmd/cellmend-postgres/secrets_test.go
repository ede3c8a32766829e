package main

import (
	"testing"

	"cellmend/internal/config"
	"cellmend/internal/lab"
)

func TestShardsThatOneHostMadeShareNoSalt(t *testing.T) {
	t.Parallel()
	d := startFleetAs(t, func(topology lab.Topology) {
		topology.Cells[0].Hosts, topology.Groups[0].PreferCells = 1, []config.Word{"a"}
	}).startGateway(t)
	const query = "select rolpassword from pg_authid where rolname = 'postgres'"
	if first := d.psql(t, "s0001", query); first == d.psql(t, "s0002", query) {
		t.Errorf("both superusers have the verifier %s", first)
	}
}
