package mysql

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"cellmend/internal/mysql/handover"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/password"
)

func plainCommand(t *testing.T, data string, more ...string) *exec.Cmd {
	// Unlike --no-defaults, an empty file leaves SET PERSIST in force.
	args := append([]string{"--defaults-file=" + os.DevNull, "--user=root", "--datadir=" + data, "--skip-networking", "--loose-mysqlx=OFF"}, more...)
	for _, setting := range SmallServer() {
		args = append(args, "--"+setting)
	}
	return exec.CommandContext(t.Context(), mysqltest.Program(t).Path, args...)
}

// startPlain runs a server with no guard, and returns its root.
func startPlain(t *testing.T, data, password string, flags ...string) (root mysqltest.Client, stop func(syscall.Signal)) {
	return runPlain(t, plainCommand(t, data, append(flags, "--socket=socket")...), data, password)
}

func runPlain(t *testing.T, cmd *exec.Cmd, data, password string) (root mysqltest.Client, stop func(syscall.Signal)) {
	must(t, cmd.Start())
	dir, err := os.Open(data)
	must(t, err)
	root.DB, err = sql.Open("mysql", fmt.Sprintf("root:%s@unix(/proc/self/fd/%d/socket)/?multiStatements=true", password, dir.Fd()))
	must(t, err)
	stop = func(signal syscall.Signal) {
		_, _, _, _ = root.Close(), dir.Close(), cmd.Process.Signal(signal), cmd.Wait()
	}
	t.Cleanup(func() { stop(syscall.SIGKILL) })
	await(t, "the plain server answers", func() bool { return root.PingContext(t.Context()) == nil })
	return root, stop
}

func mover(t *testing.T) handover.Mover {
	return handover.Mover{Program: mysqltest.Program(t), Settings: SmallServer(), Progress: io.Discard}
}

// startShard begins one with the data that a directory has adopted.
func startShard(t *testing.T, dir string) *pair {
	p := &pair{t: t, primary: newNode(t, dir), follower: newNode(t, t.TempDir())}
	if p.primary.State().DataBytes == 0 {
		t.Fatal("a bootstrap would not choose the replica that has the data")
	}
	p.primary.do(func() error { return p.primary.Seed(1) })
	p.follower.copyFrom(p.primary)
	p.lead()
	t.Cleanup(func() { p.unlink() })
	return p
}

func TestAPlainServersDataIsAdoptedOnlyIfItIsFit(t *testing.T) {
	parallel(t)
	data, dir := filepath.Join(t.TempDir(), "plain"), t.TempDir()
	must(t, plainCommand(t, data, "--initialize-insecure").Run())
	adoption := handover.Adoption{From: data, To: home.In(dir), Password: password.SHA2For(adminPassword, "host")}
	refused := func(causes ...string) {
		t.Helper()
		_, err := mover(t).Adopt(t.Context(), adoption)
		for _, cause := range causes {
			if !strings.Contains(fmt.Sprint(err), cause) {
				t.Fatalf("the refusal does not name %s: %v", cause, err)
			}
		}
	}
	root, stop := startPlain(t, data, "")
	must(t, root.Do(t.Context(), `create database d; create table d.t (id int primary key); insert into d.t values (1);
		create table d.myisam (id int primary key) engine = myisam; create table d.keyless (id int);
		create event d.daily on schedule every 1 day do do 1;
		create user app, strong, near@localhost; grant all on d.* to app; grant all on *.* to strong`))
	refused("running")
	stop(syscall.SIGKILL)
	refused("crashed")
	_, stop = startPlain(t, data, "")
	stop(syscall.SIGTERM)
	refused("d.myisam", "d.keyless", "d.daily", "'near'@'localhost', 'strong'@'%'")

	root, stop = startPlain(t, data, "")
	must(t, root.Do(t.Context(), "drop table d.myisam, d.keyless; alter event d.daily disable; insert into d.t values (2)"))
	stop(syscall.SIGTERM)
	adoption.LockAccounts = true
	_, err := mover(t).Adopt(t.Context(), adoption)
	must(t, err)
	p := startShard(t, dir)
	p.primary.expect(rows, "1 2")
	for _, user := range []string{"root", "strong", "near", "app"} {
		if err := mysqltest.Connect(t, user, "", p.primary.addr, "").Do(t.Context(), "insert into d.t values (3)"); (err == nil) != (user == "app") {
			t.Errorf("a write by %s ended with %v", user, err)
		}
	}
	p.settle()
	p.failOver()
	p.primary.expect(rows, "1 2 3")
}

func TestDataWithAPolicyForPasswordsAndNoRedoLogIsAdopted(t *testing.T) {
	parallel(t)
	data, dir := filepath.Join(t.TempDir(), "plain"), t.TempDir()
	must(t, plainCommand(t, data, "--initialize-insecure").Run())
	root, stop := startPlain(t, data, "")
	must(t, root.Do(t.Context(), `create database d; create table d.t (id int primary key); insert into d.t values (1);
		install component 'file://component_validate_password'; alter instance disable innodb redo_log`))
	stop(syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(t.Context(), mysqltest.Patience)
	defer cancel()
	_, err := mover(t).Adopt(ctx, handover.Adoption{From: data, To: home.In(dir), Password: password.SHA2For(adminPassword, "host")})
	must(t, err)
	p := startShard(t, dir)
	p.primary.write("create user u identified by 'Long-enough-9'")
	p.expectAlike()
	p.follower.expect(rows, "1")
}

func TestAReleaseHasTheWholeLog(t *testing.T) {
	p := newPair(t)
	p.hold("insert into d.t values (2, 2)")
	p.unlink()
	p.primary.halt()
	data := filepath.Join(t.TempDir(), "plain")
	must(t, mover(t).Release(t.Context(), p.primary.home, p.primary.opts.Shard, data))
	if mover(t).Release(t.Context(), p.primary.home, p.primary.opts.Shard, data) == nil {
		t.Fatal("a directory was overwritten")
	}
	root, _ := startPlain(t, data, adminPassword)
	must(t, root.Do(t.Context(), "insert into d.t values (3, 3)"))
	got, err := root.Ask(t.Context(), `select (select group_concat(id) from d.t), @@sync_binlog, @@innodb_flush_log_at_trx_commit,
		(select count(*) from mysql.user where user = 'cellmend'), (select count(*) from mysql.slave_master_info)`)
	if got != "1,2,3 1 1 0 0" {
		t.Fatalf("the plain server has %q: %v", got, err)
	}
}

func TestABackupUnderLoadIsRestoredByAdoption(t *testing.T) {
	p := newPair(t)
	var book ledger
	stop := book.write(p.primary)
	before := book.count()
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	err := mover(t).Backup(t.Context(), p.primary.home, backup)
	stop()
	must(t, err)
	_, err = mover(t).Adopt(t.Context(), handover.Adoption{From: backup, To: home.In(dir)})
	must(t, err)
	book.acknowledged = book.acknowledged[:before]
	book.check(startShard(t, dir).primary)
}

func TestAServerWithItsTemporaryFilesElsewhereMustBeShutDownToo(t *testing.T) {
	parallel(t)
	dir := t.TempDir()
	data := filepath.Join(dir, "plain")
	must(t, plainCommand(t, data, "--initialize-insecure").Run())
	root, stop := startPlain(t, data, "", "--innodb-temp-tablespaces-dir="+dir, "--innodb-temp-data-file-path=../ibtmp1:12M:autoextend",
		"--innodb-idle-flush-pct=0")
	refused := func(state string) {
		_, err := mover(t).Adopt(t.Context(), handover.Adoption{From: data, To: home.In(t.TempDir()), Password: password.SHA2For(adminPassword, "host")})
		if err == nil || !strings.Contains(err.Error(), "shut it down cleanly") {
			t.Errorf("the adoption of a %s server ended with %v", state, err)
		}
	}
	refused("running")
	must(t, root.Do(t.Context(), "create database d"))
	stop(syscall.SIGKILL)
	refused("crashed")
}

func TestAReleaseAppliesTheLogWithTheDeclaredSettings(t *testing.T) {
	p := newPair(t)
	p.primary.declare("innodb_strict_mode=0")
	p.follower.declare("innodb_strict_mode=0")
	p.follower.meddle("stop replica")
	must(t, p.primary.send(lax))
	p.unlink()
	p.follower.halt()
	must(t, mover(t).Release(t.Context(), p.follower.home, p.follower.opts.Shard, filepath.Join(t.TempDir(), "plain")))
}
