package mysql

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"cellmend/api"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/txlog"
)

var sampleDir = flag.String("sample", "", "write a sample of the stored formats to this new directory")

// The sample has all that a replica stores but the server's own files, which its log can make again from a new database.
const releasedSample = "testdata/0.4"

func TestWriteASample(t *testing.T) {
	if *sampleDir == "" {
		t.Skip("it is run for each release, with -sample")
	}
	p := newPair(t)
	p.failOver()
	n := p.primary
	n.write("insert into d.t values (2, 2)")
	n.do(func() error {
		return n.Declare(&api.Declaration{Revision: 3, Settings: []string{"max_connections=77"}})
	})
	p.unlink()
	n.halt()
	shell(t, `mkdir -p "$file/current"; cp "$old/declaration" "$file"; cp -r "$old/current/marks" "$old/current/log" "$file/current"`,
		n.home.Path(), *sampleDir)
}

func TestTheReleasedLogOpensWhole(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(releasedSample)))
	log, err := txlog.Open(filepath.Join(dir, home.CurrentLog), txlog.Options{Owner: "fleet/s0001"})
	must(t, err)
	defer log.Close()
	if state := log.State(); state.End.Term != 2 || state.End.Index != 7 || len(state.Markers) != 3 {
		t.Fatalf("it has %+v", state)
	}
}

func TestAReleasedReplicaServes(t *testing.T) {
	parallel(t)
	n := seededNode(t, t.TempDir())
	n.halt()
	shell(t, `cp -r "$old"/* "$file"`, releasedSample, n.home.Path())
	n.start()
	n.inherited.Store(7)
	n.committed.Store(8)
	n.do(func() error { defer n.Commit(8); return n.Lead(3) })
	n.expect(rows, "1 2")
	n.expect("select @@max_connections", "77")
	var stored struct {
		Marks map[string]struct{ Space uint32 }
	}
	must(t, home.Note{Sched: n.turns, Disk: n.opts.Disk, Path: filepath.Join(releasedSample, home.Marks)}.Load(&stored))
	if stored.Marks["d/t.ibd"].Space == 0 {
		t.Fatalf("the marks are %+v", stored)
	}
}

func TestAShardIsUpgradedOneReplicaAtATime(t *testing.T) {
	if os.Getenv("NEWER_MYSQL") == "" {
		t.Skip("it needs the directory of a later mysqld in NEWER_MYSQL")
	}
	newer, err := server.Find(os.Getenv("NEWER_MYSQL"))
	must(t, err)
	p := newPair(t)
	var book ledger
	for range 2 {
		p.unlink()
		n := p.follower
		n.halt()
		n.adjust = append(n.adjust, func(o *Options) { o.Program = newer })
		n.start()
		p.link()
		for _, fails := range []bool{true, false} {
			book.write(p.primary, "create table d.a (id int primary key)", "alter table d.a add w json", "drop table d.a", "create user u")()
			p.primary.write("drop table if exists d.a")
			if p.expectAlike(); fails {
				p.failOver()
			}
		}
	}
	book.check(p.primary)
}
