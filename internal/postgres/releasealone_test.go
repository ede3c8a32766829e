package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"cellmend/api"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
)

// lastStandby returns the release that promotes a standby with one row, whose primary is lost.
func lastStandby(t *testing.T, pgdata string, settings ...string) *adopt.Release {
	a, b, stop := newPair(t, settings...)
	a.run(insert("a"))
	stop()
	a.stop()
	b.stop()
	r := newRelease(t, b.dir, pgdata)
	r.Record = &api.Record{Cohort: []*api.Member{{Id: "a"}, {Id: "b"}}}
	r.Replica, r.Promotion = "b", &adopt.Promotion{Against: []string{"a=lost"}, AcceptDataLoss: true}
	return r
}

func TestAReleaseTakesNoTimelineThatItsArchiveHas(t *testing.T) {
	t.Parallel()
	store, p := newArchive(t), newPlain(t)
	r := lastStandby(t, p.data, "archive_mode=on", "archive_command=test ! -f "+store.dir+"/%f && cp %p "+store.dir+"/%f")
	must(t, os.WriteFile(filepath.Join(store.dir, "00000003.history"), []byte("1\t0/1000000\tlost\n2\t0/F000000\tlost\n"), 0o644))
	_, err := r.Run(t.Context())
	must(t, err)
	p.start()
	conn := p.connect()
	if rows, timeline := query(t, conn, listRows), query(t, conn, "select timeline_id from pg_control_checkpoint()"); rows != "a" || timeline != "4" {
		t.Errorf("it has %q, on timeline %s", rows, timeline)
	}
}

func TestAReleaseThatIsCutShortAfterItsPromotionGoesOn(t *testing.T) {
	t.Parallel()
	p := newPlain(t)
	r := lastStandby(t, p.data)
	r.Open = func(home *server.Home) (adopt.Stopped, error) {
		stopped, err := OpenStopped(home)
		stopped.RestoreSlots = func(bool) (bool, error) { return false, os.ErrClosed }
		return stopped, err
	}
	if _, err := r.Run(t.Context()); err == nil {
		t.Fatal("the first release was not cut short")
	}
	r.Open = OpenStopped
	if released, err := r.Run(t.Context()); err != nil || !released.Primary || released.DataDamage != "" {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.start()
	if rows := query(t, p.connect(), listRows); rows != "a" {
		t.Errorf("it has %q", rows)
	}
}
