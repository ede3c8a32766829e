package postgres

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	return promoting(t, b, pgdata)
}

func promoting(t *testing.T, b *node, pgdata string) *adopt.Release {
	r := newRelease(t, b.dir, pgdata)
	r.Record = &api.Record{Cohort: []*api.Member{{Id: "a"}, {Id: "b"}}}
	r.Replica, r.Promotion = "b", &adopt.Promotion{Against: []string{"a=lost"}, AcceptDataLoss: true}
	return r
}

func TestReleasedDataGivesNoNumberAgainAndHasThePrimarysSettings(t *testing.T) {
	t.Parallel()
	for name, promotes := range map[string]bool{"the primary's": false, "a promoted standby's": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, unloggedGivenUp)
			conn, p := a.connect(), newPlain(t)
			query(t, conn, "alter system set default_transaction_isolation = serializable")
			copiedSequence(t, a, conn, "s")
			open := query(t, conn, "begin; select pg_current_xact_id()")
			stop()
			a.stop()
			b.stop()
			r := newRelease(t, a.dir, p.data)
			if promotes {
				r = promoting(t, b, p.data)
			}
			released, err := r.Run(t.Context())
			must(t, errors.Join(err, released.Unpassed, released.Uninherited, released.Failure))
			p.start()
			conn = p.connect()
			if status := query(t, conn, "select pg_xact_status('"+open+"')"); status != "aborted" {
				t.Errorf("a transaction that was open is %s", status)
			}
			expectNewValue(t, "the plain server", query(t, conn, "select nextval('s')"))
			if got := query(t, conn, "show default_transaction_isolation"); got != "serializable" {
				t.Errorf("its transactions are %s", got)
			}
		})
	}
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

// cutShort runs a release that fails at its last step, or else as soon as it has restored the slots.
func cutShort(t *testing.T, r adopt.Release, late bool) {
	t.Helper()
	r.Open = func(home *server.Home) (adopt.Stopped, error) {
		stopped, err := OpenStopped(home)
		restore := stopped.RestoreSlots
		stopped.RestoreSlots = func(lossy bool) (bool, error) {
			givenUp, err := restore(lossy)
			if must(t, err); late {
				return givenUp, os.WriteFile(r.PGData, nil, 0o600)
			}
			return givenUp, os.ErrClosed
		}
		return stopped, err
	}
	if _, err := r.Run(t.Context()); err == nil {
		t.Fatal("the release was not cut short")
	}
	must(t, os.RemoveAll(r.PGData))
}

func TestAReleaseThatIsCutShortAfterItsPromotionGoesOn(t *testing.T) {
	t.Parallel()
	p := newPlain(t)
	r := lastStandby(t, p.data)
	cutShort(t, *r, true)
	released, err := r.Run(t.Context())
	if err := errors.Join(err, released.Unpassed, released.Uninherited, released.Failure); err != nil || !released.Primary || released.DataDamage != "" {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.start()
	if rows := query(t, p.connect(), listRows); rows != "a" {
		t.Errorf("it has %q", rows)
	}
}

func TestAReleaseThatPromotesKeepsTheCatalogRowsThatSlotsNeed(t *testing.T) {
	t.Parallel()
	for name, cuts := range map[string][]bool{"at once": nil, "cut short twice": {false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			a.run("create publication p for all tables", "do $$ begin for n in 1..20 loop execute format('create table t%s (id text primary key)', n); end loop; end $$", createSlot)
			for n := 1; n <= 20; n++ {
				a.run(fmt.Sprintf("insert into t%d values ('row')", n), fmt.Sprintf("alter table t%d rename to old%[1]d", n), fmt.Sprint("truncate old", n))
			}
			stop()
			a.stop()
			b.stop()
			p := newPlain(t)
			r := promoting(t, b, p.data)
			for _, late := range cuts {
				cutShort(t, *r, late)
			}
			_, err := r.Run(t.Context())
			must(t, err)
			p.options += " -c wal_level=logical"
			p.start()
			if got := query(t, p.connect(), fmt.Sprintf(changesOf, "peek")); got != strings.TrimSpace(strings.Repeat("row ", 20)) {
				t.Errorf("the slot gives %q", got)
			}
		})
	}
}
