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
	"cellmend/internal/mysql/server"
)

func TestAdoptedDataHasNothingThatGoesRoundTheLog(t *testing.T) {
	p := newPair(t)
	p.primary.write("xa start 'a'; insert into d.t values (2, 2); xa end 'a'; xa prepare 'a'")
	p.primary.meddle("create procedure d.unlogged() begin set sql_log_bin = 0; insert into d.t values (3, 3); end")
	if alerts, err := p.primary.server().Alerts(t.Context()); !strings.Contains(fmt.Sprint(alerts), "d.unlogged") {
		t.Errorf("the alerts are %q: %v", alerts, err)
	}
	backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	must(t, mover(t).Backup(t.Context(), p.primary.home, backup))
	adoption := handover.Adoption{From: backup, To: home.In(dir)}
	_, err := mover(t).Adopt(t.Context(), adoption)
	if said := fmt.Sprint(err); !strings.Contains(said, "XA RECOVER") || !strings.Contains(said, "d.unlogged") {
		t.Fatalf("the adoption ended with %v", err)
	}

	root, stop := startPlain(t, backup, adminPassword)
	must(t, root.Do(t.Context(), `xa commit 'a'; drop procedure d.unlogged; create procedure d.plain() insert into d.t values (4, 4);
		create view d.v as select id from d.t; create trigger d.g before insert on d.t for each row set new.v = 0;
		create procedure d.harmless() begin /* Reset global counters */ update d.flags set global = 1; end;
		create procedure d.hidden() begin
			set @s = concat('set sql_log', '_bin = 0'); prepare s from @s; execute s; insert into d.t values (5, 5);
		end`))
	stop(syscall.SIGTERM)
	_, err = mover(t).Adopt(t.Context(), adoption)
	must(t, err)
	restored := startShard(t, dir)
	restored.primary.write("call d.plain()")
	const lacksPrivilege = 1227
	if err := restored.primary.admin.Do(t.Context(), "call d.hidden()"); server.Refusal(err) != lacksPrivilege {
		t.Errorf("a write behind the log ended with %v", err)
	}
	restored.settle()
	restored.follower.expect("select id from d.v order by id", "1 2 4")
}

// onProgress is told of a Mover's steps.
type onProgress func()

func (step onProgress) Write(p []byte) (int, error) { step(); return len(p), nil }

func TestDataLeavesAReplicaOnlyIfSoundAndStaysPrivate(t *testing.T) {
	p := newPair(t)
	from, to := p.follower.home, filepath.Join(t.TempDir(), "plain")
	refused := func(err error) {
		t.Helper()
		if _, absent := os.Stat(to); absent == nil || !strings.Contains(fmt.Sprint(err), "a page is wrong") {
			t.Fatalf("a move of damaged data ended with %v", err)
		}
	}
	damaging := mover(t)
	damaging.Progress = onProgress(func() { must(t, from.SetDamage("a page is wrong")) })
	refused(damaging.Backup(t.Context(), from, to))
	refused(mover(t).Backup(t.Context(), from, to))
	p.unlink()
	p.follower.halt()
	refused(mover(t).Release(t.Context(), from, p.follower.opts.Shard, to))

	must(t, from.SetDamage(""))
	must(t, mover(t).Release(t.Context(), from, p.follower.opts.Shard, to))
	info, err := os.Stat(to)
	if must(t, err); info.Mode().Perm() != 0o700 {
		t.Fatalf("the directory's mode is %v", info.Mode())
	}
}

func TestAFollowersBackupWithADisabledEventIsAdopted(t *testing.T) {
	p := newPair(t)
	p.primary.write("create event d.e on schedule every 1 day disable do do 1")
	p.settle()
	backup := filepath.Join(t.TempDir(), "backup")
	must(t, mover(t).Backup(t.Context(), p.follower.home, backup))
	_, err := mover(t).Adopt(t.Context(), handover.Adoption{From: backup, To: home.In(t.TempDir())})
	must(t, err)
}
