package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"cellmend/internal/postgres/wal"
)

// straysOf returns the pages of a table with 2,000 rows, as a crash could leave them under a number that the log does not name.
func straysOf(primary *node) []byte {
	path := primary.run("create table old as select 'deleted' v from generate_series(1, 2000)", "vacuum freeze old", "checkpoint", "select pg_relation_filepath('old')")
	pages, err := os.ReadFile(primary.path(path))
	must(primary.t, err)
	return pages
}

// leaveStray puts a file in a node's data.
func (n *node) leaveStray(name string, pages []byte) {
	must(n.t, os.MkdirAll(filepath.Dir(n.path(name)), 0o700))
	must(n.t, os.WriteFile(n.path(name), pages, 0o600))
	must(n.t, n.engine.home.Give(filepath.Join(currentData, name)))
}

// newLaggard has a primary with its write quorum, and a running standby that takes no more of its log.
func newLaggard(t *testing.T) (primary, laggard *node, strays []byte) {
	primary, _, _ = newPair(t, "autovacuum=off", unloggedGivenUp)
	strays, laggard = straysOf(primary), primary.newNode()
	laggard.copyFrom(primary)
	stop := replicate(primary, laggard)
	laggard.hasReplayed(primary)
	stop()
	return primary, laggard, strays
}

func TestANewTableInheritsNothingFromStrayFilesOfItsNumber(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{false, true} {
		t.Run(fmt.Sprint("stopped=", stopped), func(t *testing.T) {
			t.Parallel()
			a, c, strays := newLaggard(t)
			kept := c.keepsFiles()
			const create = "create %s table public.%s as select 'paid' v"
			made := func(database, kind, table string) string {
				a.within(database, fmt.Sprintf(create, kind, table))
				return a.within(database, "select pg_relation_filepath('public."+table+"')")
			}
			c.leaveStray(made("postgres", "", "plain"), strays)
			c.leaveStray(made("postgres", "", "logged")+"_init", nil)
			c.leaveStray(made("postgres", "unlogged", "scratch"), strays)
			a.run("create database cloned template template1 strategy file_copy")
			c.leaveStray("base/1/"+filepath.Base(made("cloned", "", "plain")), strays)
			a.run(insert("last"))

			if stopped {
				// It has the records in its log, and has been fed none.
				for end := a.state().End; c.state().End.Before(end); {
					must(t, c.pull(a))
				}
				c.stop()
				c.start()
			}
			stop := replicate(a, c)
			hasOnlyPaid := func() {
				t.Helper()
				for _, in := range [][2]string{{"postgres", "plain"}, {"postgres", "logged"}, {"cloned", "plain"}} {
					if rows := c.within(in[0], "select count(*) from public."+in[1]); rows != "1" {
						t.Errorf("%v has %s rows", in, rows)
					}
				}
			}
			c.hasReplayed(a)
			hasOnlyPaid()
			c.settle(a, a.connect())
			looks(t, c)
			stop()
			switchTo(t, a, c, 2)
			if hasOnlyPaid(); !kept() {
				t.Error("the data was replaced")
			}
		})
	}
}

// A primary that died amid a statement may have files with any number of the reservation that it had not yet logged.
func TestAPromotionPassesOverTheNumbersThatACrashMayHaveUsed(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	draw := func(n *node) int {
		oid, err := strconv.Atoi(n.run("select lo_create(0)"))
		must(t, err)
		return oid
	}
	before := draw(a)
	stop()
	switchTo(t, a, b, 2)
	eventually(t, "a checkpoint is beyond them", func() bool {
		return b.run("checkpoint", fmt.Sprintf("select next_oid::bigint > %d + 2 * 8192 from pg_control_checkpoint()", before)) == "t"
	})
}

// A disk that loses the end of the log may keep the server's own WAL, which that replays before it is fed.
func TestATableThatTheServerHasAlreadyReplayedIsNotEmptied(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.hasReplayed(a)
	from := b.engine.look().end
	file := b.path(a.run("create table paid as select generate_series(1, 100)", "select pg_relation_filepath('paid')"))
	b.hasReplayed(a)
	v := b.engine.look()
	_, err := b.engine.rebuilder.Feedable(t.Context(), v.log, &wal.Clones{At: from}, from, v.end, v.end)
	must(t, err)
	if pages, err := os.ReadFile(file); len(pages) == 0 {
		t.Errorf("its file is empty: %v", err)
	}
}
