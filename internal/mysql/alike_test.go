package mysql

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"cellmend/api"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

// inZone has a replica's server run as on a host in some time zone.
func inZone(t *testing.T, zone string) func(*Options) {
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\nTZ=%s exec %q \"$@\"\n", zone, mysqltest.Program(t).Path)
	// A process that was forked while the file is open for writing would keep it from being run.
	syscall.ForkLock.RLock()
	err := os.WriteFile(filepath.Join(dir, "mysqld"), []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	must(t, err)
	return programIn(t, dir)
}

func programIn(t *testing.T, dir string) func(*Options) {
	return func(o *Options) {
		var err error
		o.Program, err = server.Find(dir)
		must(t, err)
	}
}

// declare returns once the server has been given the settings.
func (n *node) declare(settings ...string) {
	n.t.Helper()
	revision := n.Declared().GetRevision() + 1
	_ = n.try(func() error { return n.Declare(&api.Declaration{Revision: revision, Settings: settings}) }) // It may only be slow.
	await(n.t, "it is checked", func() bool { return n.Declared().GetChecked() && n.Declared().GetRevision() == revision })
}

func TestHostsInDifferentTimeZonesHaveTheSameRows(t *testing.T) {
	parallel(t)
	p := pairOf(seededNode(t, t.TempDir(), inZone(t, "EST5")), seededNode(t, t.TempDir(), inZone(t, "JST-9")))
	p.primary.write("alter table d.t add created datetime not null default current_timestamp")
	p.expectAlike()

	const zone = "select @@global.time_zone"
	p.primary.declare("time_zone=+01:00")
	p.primary.expect(zone, "+01:00")
	p.primary.declare()
	p.primary.expect(zone, "+00:00")

	// Data that was never given a zone keeps its host's.
	p.follower.meddle("set global read_only = 0", `alter user cellmend@localhost attribute '{"time_zone": null}'`, "flush local engine logs")
	p.unlink()
	p.follower.halt()
	p.follower.start()
	p.link()
	p.follower.expect(zone, "SYSTEM")
}

func TestAReplacedParentHasTheSameChildrenEverywhere(t *testing.T) {
	p := newPair(t, programIn(t, os.Getenv("NEWER_MYSQL")))
	p.primary.write(`create table d.c (id int primary key, t int, foreign key (t) references d.t (id) on delete cascade);
		insert into d.c values (10, 1); replace into d.t values (1, 9)`)
	p.expectAlike()
}
