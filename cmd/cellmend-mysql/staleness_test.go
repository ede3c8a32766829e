package main

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

func TestAFollowerShowsNothingStaleByDefault(t *testing.T) {
	f := startFleet(t)
	f.ask("create database d; create table d.t (id int primary key); select 1")
	addr := strings.Trim(strings.Fields(f.output(f.Command(t.Context(), "routes")))[3], ",")
	follower := mysqltest.Connect(t, server.AdminUser, f.Password(), addr, "tls=fleet")
	await(t, "the follower has the table", func() bool { return follower.Do(t.Context(), "table d.t") == nil })
	locker, err := follower.Conn(t.Context())
	must(t, err)
	_, err = locker.ExecContext(t.Context(), "lock tables d.t read")
	must(t, err)
	f.ask("insert ignore into d.t values (1); select 1")
	await(t, "it refuses", func() bool {
		return strings.Contains(fmt.Sprint(follower.Do(t.Context(), "select 1")), "--max-staleness is 5s")
	})
	_, _ = locker.ExecContext(t.Context(), "unlock tables") // Its answer is refused too.
	await(t, "it serves again", func() bool { rows, _ := follower.Ask(t.Context(), "table d.t"); return rows == "1" })
}
