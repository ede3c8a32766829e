package postgres

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/server"
)

func TestABackupLacksTheGuardsPasswordAndRestoresWithNoReplicaLeft(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	a.run("alter system set work_mem = '7MB'")
	a.archiveRow(repository, "kept")
	secret := []byte(a.engine.look().Secret)
	stop()
	a.stop()
	b.stop()
	must(t, filepath.WalkDir(filepath.Join(repository, "s1/backup"), func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, secret) {
			t.Errorf("%s has the guard's password", path)
		}
		return err
	}))

	c, d := a.newNode(), a.newNode()
	restoreTo(c, d, 0, 2, time.Now())
	d.shows("kept")
	for _, n := range []*node{c, d} {
		socket, err := os.Open(n.engine.home.Path("run"))
		must(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		eventually(t, "the lost password is refused", func() bool {
			conn, err := pgconn.Connect(t.Context(), fmt.Sprintf("host=/proc/self/fd/%d user=%s password=%s dbname=postgres", socket.Fd(), server.GuardRole, secret))
			if err == nil {
				_ = conn.Close(t.Context())
			}
			return server.LockedOut(err) != nil
		})
	}
	if got := c.run("show work_mem"); got != "7MB" {
		t.Errorf("after the restore work_mem is %s", got)
	}
}
