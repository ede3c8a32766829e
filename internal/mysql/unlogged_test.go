package mysql

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

func TestAChangeThatFollowersWouldMissIsRefused(t *testing.T) {
	p := newPair(t).burningNumbers()
	must(t, p.primary.send(screened, `create table parts (id int primary key)
		partition by range (id) (partition a values less than (5), partition b values less than maxvalue);
		create table u (id int primary key); insert into u values (20); alter table parts exchange partition a with table u without validation`))
	for statement, remedy := range map[string]string{
		"repair local table parts":                                "leave out LOCAL",
		"alter table parts repair partition no_write_to_binlog a": "leave out LOCAL",
		"alter table u import tablespace":                         "load the rows",
		"alter table parts import partition a, b tablespace":      "load the rows",
	} {
		for way, commands := range ways([]string{statement}) {
			if err := p.primary.send(commands...); server.Refusal(err) != 1592 || !strings.Contains(err.Error(), remedy) {
				t.Fatalf("%s, %s, ended with %v", statement, way, err)
			}
		}
	}
	must(t, p.primary.send("alter table parts repair partition a", "alter table u add import int, add repair int"))
	p.expectAlike()
	p.follower.expect("select id from d.parts partition (b)", "20")
}

func TestRootCannotTurnTheBinlogOffUnderTheGuardsLogin(t *testing.T) {
	program, err := exec.LookPath("mysql")
	if err != nil {
		t.Skip(err)
	}
	p := newPair(t)
	asRoot := func(statements string) string {
		// The whole path of the socket may be too long, so the file's is given again from its own directory.
		file, err := os.ReadFile(p.primary.home.Path(home.Run, "guard.cnf"))
		must(t, err)
		socket := filepath.Base(strings.Split(string(file), `"`)[1])
		cmd := exec.CommandContext(t.Context(), program, "--defaults-file=guard.cnf", "--socket="+socket, "--compression-algorithms=zlib,uncompressed", "-e", statements)
		cmd.Dir = p.primary.home.Path(home.Run)
		said, _ := cmd.CombinedOutput()
		return string(said)
	}
	for _, off := range []string{"set sql_log_bin = 0", "SET @@SESSION.SQL_LOG_BIN= 0", "set @a = 1, sql_log_bin := 1 - 1", "prepare s from 'set sql_log_bin = 0'; execute s"} {
		if said := asRoot(off + "; insert into d.t values (2, 2)"); !strings.Contains(said, "ERROR 1592") {
			t.Fatalf("%s was answered with %q", off, said)
		}
	}
	if said := asRoot("set sql_log_bin = 1; do @@sql_log_bin; set global max_error_count = 9; insert into d.t values (3, 3)"); said != "" {
		t.Fatal(said)
	}
	p.expectAlike()
	p.follower.expect(rows, "1 3")
}
