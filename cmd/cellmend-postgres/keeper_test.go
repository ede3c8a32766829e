package main

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/shard"
)

func TestAnUploadToTheArchiveOutlastsItsReplica(t *testing.T) {
	f, dir := startFleet(t), openDir(t)
	must(t, os.Chmod(dir, 0o777))
	archive, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer archive.Close()
	d := f.startGateway(t)
	// psql sends as curl does. Only one run of the command gets that far.
	command := fmt.Sprintf("exec >/dev/null 2>&1; if test -f DIR/armed && mkdir DIR/begun; then while test -d DIR -a ! -f DIR/go; do sleep 0.05; done; %s/psql -h 127.0.0.1 -p %d; fi",
		f.postgres, archive.Addr().(*net.TCPAddr).Port)
	d.mustApply(t, 2, "settings: {archive_mode: on, cellmend.trust_archive_command: on, archive_command: 'test {shard} = s0001 || exit 0; "+strings.ReplaceAll(command, "DIR", dir)+"'}")
	// Every replica must archive, or the shard would have an alert once one that does not had come to lead.
	output(t, f.Command(t.Context(), "roll"))
	f.awaitHealth(t)
	must(t, os.WriteFile(dir+"/armed", nil, 0o644))
	d.psql(t, "s0001", "create table t (); select pg_switch_wal()")
	eventually(t, func() error { _, err := os.Stat(dir + "/begun"); return err })
	uploader := shard.Primary(f.record(t, "s0001")).GetId()
	eventually(t, func() error { return f.Command(t.Context(), "switchover", "s0001").Run() })
	f.awaitHealth(t)
	f.inject(t, lab.KeepDown, uploader)
	must(t, os.WriteFile(dir+"/go", nil, 0o644))
	must(t, archive.SetDeadline(time.Now().Add(patience)))
	conn, err := archive.Accept()
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatalf("the command could send nothing: %v", err)
	}
}
