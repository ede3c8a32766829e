package mysql

import (
	"testing"

	"cellmend/internal/mysql/mysqltest"
)

func TestStatementsOnRoutinesAndAccountsLeaveTheSameRightsEverywhere(t *testing.T) {
	p := newPair(t)
	admin, end := p.primary.session()
	defer end()
	runIn(t, admin, "use d", "create user dev, owner; create role deployer; grant all on d.* to deployer; grant deployer to dev",
		"create definer = owner procedure owned() do 1", "create procedure dropped() do 1; grant execute on procedure dropped to dev", "call dropped")
	dev := mysqltest.Connect(t, "dev", "", p.primary.addr, "")
	defer dev.Close()
	must(t, dev.Do(t.Context(), "set role deployer; create procedure d.deployed() do 1"))

	must(t, p.primary.send("drop procedure dropped"))
	expectRefusal(t, admin, "grant execute on procedure dropped to owner", 1305)
	expectRefusal(t, admin, "prepare s from 'grant execute on procedure d.dropped to owner'; execute s", 1305)
	for _, how := range []string{"by ''", `with caching_sha2_password by ""`, "with caching_sha2_password as ''"} {
		expectRefusal(t, admin, "alter user owner identified "+how, 1592)
	}
	runIn(t, admin, "grant alter routine on procedure `OWNED` to dev")
	p.settle()
	for _, query := range []string{"show grants for dev", "show grants for owner", "select user, password_expired from mysql.user order by 1"} {
		p.follower.expect(query, p.primary.ask(query))
	}
}
