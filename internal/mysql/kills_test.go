package mysql

import (
	"strings"
	"testing"

	"cellmend/internal/mysql/server"
)

func TestAKillNeverMeetsAStatementOnAccounts(t *testing.T) {
	p := newPair(t)
	holder, end := p.primary.session()
	defer end()
	runIn(t, holder, "do get_lock('held', 0)")
	// waiting returns the id of a session that waits for that lock, amid a command.
	waiting := func(rest string) (id string, done <-chan error) {
		done = p.primary.begin("do get_lock('held', -1); " + rest)
		await(t, "it waits", func() bool {
			id = p.primary.ask("select id from information_schema.processlist where state = 'User lock'")
			return id != ""
		})
		return id, done
	}
	id, done := waiting("do 0")
	p.primary.write("kill " + id)
	if err := <-done; err == nil {
		t.Error("a command on no account has outlasted its KILL")
	}
	await(t, "it has gone", func() bool {
		return p.primary.ask("select id from information_schema.processlist where id = "+id) == ""
	})

	id, done = waiting("create user made")
	var kills []<-chan error
	for _, kill := range []string{"kill " + id, "kill query 0 + " + id, "prepare s from 'kill " + id + "'; execute s"} {
		kills = append(kills, p.primary.begin(kill))
	}
	for _, kill := range kills {
		if err := <-kill; server.Refusal(err) != 1592 || !strings.Contains(err.Error(), "accounts") {
			t.Errorf("a KILL ended with %v", err)
		}
	}
	runIn(t, holder, "do release_lock('held')")
	must(t, <-done)
	p.expectAlike()
}
