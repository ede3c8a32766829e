package mysql

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"cellmend/internal/mysql/handover"
	"cellmend/internal/mysql/home"
	"cellmend/internal/password"
)

// meaning asks for values that depend on many settings, and for times on both sides of the shifts of daylight saving.
const meaning = `select @@sql_mode, @@collation_server, @@lower_case_table_names, @@auto_increment_increment, @@group_concat_max_len,
	@@transaction_isolation, @@innodb_ft_min_token_size, from_unixtime(1711846799), from_unixtime(1711846800), from_unixtime(2540000000),
	from_unixtime(300000000), unix_timestamp('2024-10-27 03:00:00'), unix_timestamp('2024-07-01 12:00:00'), @@password_history,
	@@password_require_current, @@optimizer_switch, @@information_schema_stats_expiry`

func adoptionOf(t *testing.T, data string) (adoption handover.Adoption, dir string) {
	dir = t.TempDir()
	return handover.Adoption{From: data, To: home.In(dir), DefaultsFile: os.DevNull, Password: password.SHA2For(adminPassword, "host")}, dir
}

func TestDataMeansTheSameInAShardAndAfterIt(t *testing.T) {
	parallel(t)
	data, file := filepath.Join(t.TempDir(), "plain"), filepath.Join(t.TempDir(), "my.cnf")
	flags := []string{"--lower-case-table-names=1", "--sql-mode=PIPES_AS_CONCAT", "--loose-innodb-ft-min-token-size=2", "--group_concat_max_len=7",
		"--skip-name-resolve", "--default-storage-engine=innodb", "--password-history=3", "--password_require_current",
		"--optimizer-switch=derived_merge=off,mrr=off", "--optimizer-switch=mrr=on,skip_scan=off", "--information-schema-stats-expiry=0"}
	must(t, os.WriteFile(file, []byte("[mysqld]"+strings.ReplaceAll(strings.Join(flags, ""), "--", "\n")), 0o600))
	must(t, plainCommand(t, data, "--initialize-insecure", flags[0]).Run())
	// Only the old server and the adoption are in this zone. The shard's hosts are not.
	var there Options
	inZone(t, "CET-1CEST,M3.5.0,M10.5.0/3")(&there)
	cmd := plainCommand(t, data, append(flags, "--socket=socket")...)
	cmd.Path = there.Program.Path
	root, stop := runPlain(t, cmd, data, "")
	must(t, root.Do(t.Context(), "create database d; create table d.t (id int primary key, at datetime default now()); insert into d.t (id) values (1);"+
		"set persist group_concat_max_len = 9999, persist auto_increment_increment = 3, persist collation_server = latin1_bin;"+
		"set persist transaction_isolation = 'READ-COMMITTED';"+
		"create database shop_eu; create table shop_eu.t like d.t; create user app; grant select on `shop\\_eu`.* to app"))
	root.SetMaxIdleConns(0) // Only a new session has those settings.
	want, err := root.Ask(t.Context(), meaning)
	if must(t, err); !strings.Contains(want, "9999 READ-COMMITTED 2 2024-03-31 01:59:59 2024-03-31 03:00:00") {
		t.Fatalf("the old server has %s", want)
	}
	stop(syscall.SIGTERM)

	adoption, dir := adoptionOf(t, data)
	m := mover(t)
	m.Program, adoption.DefaultsFile = there.Program, file
	_, err = m.Adopt(t.Context(), adoption)
	must(t, err)
	p := startShard(t, dir)
	p.primary.expect(meaning, want)
	p.follower.expect(meaning, want)
	if !p.primary.mayRead("app", "shop_eu.t") {
		t.Fatal("an escaped grant gives nothing")
	}
	p.primary.declare("group_concat_max_len=5")
	p.primary.declare()
	p.primary.expect("select @@global.group_concat_max_len", "9999")

	p.follower.declare("sql_mode=ANSI_QUOTES")
	backup, released := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "released")
	must(t, mover(t).Backup(t.Context(), p.follower.home, backup))
	p.unlink()
	p.follower.halt()
	p.primary.halt()
	must(t, mover(t).Release(t.Context(), p.primary.home, p.primary.opts.Shard, released))
	root, stop = startPlain(t, released, "")
	if got, err := root.Ask(t.Context(), meaning); got != want {
		t.Fatalf("the released data has %q, and not %q: %v", got, want, err)
	}
	stop(syscall.SIGKILL)

	adoption, dir = adoptionOf(t, backup)
	_, err = mover(t).Adopt(t.Context(), adoption)
	must(t, err)
	// The data has its settings even if the file that repeats them is wrong.
	must(t, os.WriteFile(home.In(dir).Path(home.Adopted, home.Data, "cellmend-settings"), []byte(`["lower_case_table_names=1"]`), 0o600))
	startShard(t, dir).follower.expect(meaning, strings.Replace(want, "PIPES_AS_CONCAT", "ANSI_QUOTES", 1))
}

func TestAnAdoptionThatMightChangeAMeaningIsRefused(t *testing.T) {
	parallel(t)
	data := filepath.Join(t.TempDir(), "plain")
	must(t, plainCommand(t, data, "--initialize-insecure").Run())
	root, stop := startPlain(t, data, "", "--default-time-zone=+05:45")
	must(t, root.Do(t.Context(), "create database d; create table d.t (id int primary key, at datetime); insert into d.t values (1, now());"+
		"set persist div_precision_increment = 8; create database axb; create user app; grant select on `t\\_%`.* to app; grant select on a_b.* to app"))
	stop(syscall.SIGTERM)
	adoption, dir := adoptionOf(t, data)
	adoption.DefaultsFile = filepath.Join(t.TempDir(), "my.cnf")
	must(t, os.WriteFile(adoption.DefaultsFile, []byte("[server]\ninit-connect = set names latin1\nloose-newer-thing\nend-markers-in-json\n"), 0o600))
	_, err := mover(t).Adopt(t.Context(), adoption)
	for _, cause := range []string{"div_precision_increment", "init_connect", "newer_thing", "end_markers_in_json", "only in +05:45", `t\_% to 'app'`, "a_b to 'app'"} {
		if !strings.Contains(fmt.Sprint(err), cause) {
			t.Fatalf("the refusal does not name %s: %v", cause, err)
		}
	}

	root, stop = startPlain(t, data, "")
	must(t, root.Do(t.Context(), "reset persist; drop user app"))
	stop(syscall.SIGTERM)
	must(t, os.WriteFile(adoption.DefaultsFile, []byte("[server]\nend-markers-in-json\n"), 0o600))
	m := mover(t)
	m.Settings = append(m.Settings, "time_zone=+05:45", "end_markers_in_json=1")
	_, err = m.Adopt(t.Context(), adoption)
	must(t, err)
	startShard(t, dir).follower.expect("select @@time_zone, @@end_markers_in_json", "+05:45 1")
}
