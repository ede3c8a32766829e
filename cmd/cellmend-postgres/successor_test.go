package main

import (
	"net"
	"testing"

	"github.com/jackc/pgx/v5"

	"cellmend/internal/shard"
)

func TestOneStandbyStaysCurrentThoughEachHasAReport(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	d.psql(t, "s0001", "create database shop")
	d.psql(t, "s0001.shop", "create table reported(); create table recent(n int)")
	d.awaitServers(t, "s0001")
	var readers []*pgx.Conn
	for _, m := range shard.Eligible(d.record(t, "s0001")) {
		host, port, _ := net.SplitHostPort(m.GetDbAddr())
		eventually(t, func() error {
			return d.program(t, "psql", "-Xc", "select from recent", d.conninfo("shop", "host="+host, "port="+port)).Run()
		})
		_, err := d.direct(t, m).Exec(t.Context(), "begin; select from reported")
		must(t, err)
		readers = append(readers, d.direct(t, m))
	}
	d.psql(t, "s0001.shop", "truncate reported")
	d.psql(t, "s0001.shop", "insert into recent values (1)")
	// Its server would give up on a report only after 30 s, and would count that as a conflict.
	var conflicts int
	eventually(t, func() (err error) {
		for _, reader := range readers {
			const query = "select conflicts from recent, pg_stat_database where datname = 'shop'"
			if err = reader.QueryRow(t.Context(), query).Scan(&conflicts); err == nil {
				return reader.QueryRow(t.Context(), "select conflicts from pg_sleep(2), pg_stat_database where datname = 'shop'").Scan(&conflicts)
			}
		}
		return err
	})
	if conflicts != 0 {
		t.Error("the standby caught up only when its server ended the report")
	}
}
