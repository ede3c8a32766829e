package postgres

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/wal"
)

// switchTo makes to the primary of a term, with from's whole log.
func switchTo(t *testing.T, from, to *node, term uint64) (stop func()) {
	must(t, from.do(from.engine.Yield))
	for to.state().End != from.state().End {
		must(t, to.pull(from))
	}
	to.lead(term)
	return replicate(to, from)
}

func TestStandbyThatDiedAsItTookANewTimelineStarts(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	c.copyFrom(a)
	query(t, a.connect(), "select pg_logical_emit_message(true, 'test', repeat('x', 100000))")
	stop()
	stop = switchTo(t, a, b, 2)
	query(t, b.connect(), "insert into t values ('two')")
	stop()
	stop = switchTo(t, b, a, 3)
	query(t, a.connect(), "insert into t values ('three')")
	stop()
	stop = replicate(a, c)
	c.shows("three two")
	stop()

	// A receiver takes a new timeline's first segment from its start.
	v := c.engine.look()
	last := v.eraAt(v.end)
	path := wal.Files{Dir: c.engine.home.Path(currentData + "/pg_wal"), Size: v.SegmentSize, Timeline: last.Timeline}.Path(last.Begin)
	c.stop()
	must(t, os.Truncate(path, 2*wal.PageSize))
	must(t, os.Truncate(path, int64(v.SegmentSize)))
	c.start()
	eventually(t, "its server has replayed the log, or exited", func() bool {
		return c.inside(listRows) == "three two" || len(c.state().Settings.GetDrifted()) > 0
	})
	if drifted := c.state().Settings.GetDrifted(); len(drifted) > 0 {
		t.Error(drifted)
	}
}

func TestPrimaryWhoseWALEndsWithinARecordAtASegmentsEndFollows(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn, v := a.connect(), a.engine.look()
	fill := func(commits bool, spare int) string {
		return fmt.Sprintf("select pg_logical_emit_message(%t, 'test', repeat('x', (16 << 20) - %d - "+
			"(pg_walfile_name_offset(pg_current_wal_insert_lsn())).file_offset))", commits, spare)
	}
	query(t, conn, fill(true, 2<<20))
	query(t, conn, fill(true, 1<<20))
	// The server writes a record that is not committed only up to its last whole page.
	query(t, conn, "begin; "+fill(false, 0))
	written := fmt.Sprintf("select pg_current_wal_flush_lsn() >= '%s'", v.SegmentSize.Floor(v.end-1)+wal.LSN(v.SegmentSize))
	eventually(t, "it has written the whole segment", func() bool { return a.inside(written) == "t" })
	stop()
	switchTo(t, a, b, 2)
	query(t, b.connect(), "insert into t values ('later')")
	a.shows("later")
}

func TestServerThatKeepsExitingSoonAfterItAnswersGetsNewData(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	before, err := b.engine.home.Stat(currentData)
	must(t, err)
	for range maxFailedStarts {
		eventually(t, "its server answers", func() bool { return b.state().Applied > 0 })
		must(t, syscall.Kill(postmaster(t, b), syscall.SIGKILL))
		eventually(t, "the exit shows", func() bool { return len(b.state().Settings.GetDrifted()) > 0 })
		b.follow(a)
	}
	b.shows("")
	if after, err := b.engine.home.Stat(currentData); err != nil || os.SameFile(before, after) {
		t.Errorf("its data was not replaced: %v", err)
	}
}

func TestStandbyThatLosesItsSourceAsItIsChosenIsPromoted(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	must(t, Misconfigure(t.Context(), b.addr, password, "source", "none"))
	eventually(t, "its receiver has stopped", func() bool { return b.inside("select count(*) from pg_stat_wal_receiver") == "0" })
	query(t, a.connect(), "insert into t values ('kept')")
	stop()
	must(t, b.do(func() error { return b.engine.Lead(2) }))
	if rows := b.inside(listRows); rows != "kept" {
		t.Errorf("it has %q", rows)
	}
}

func TestStandbyThatIsChosenAsItsServerStartsIsPromoted(t *testing.T) {
	t.Parallel()
	_, b, stop := newPair(t)
	b.shows("")
	// The engine warns of a raised limit after it starts the server, and before it notes the process.
	query(t, b.connect(), "alter system set max_connections = 20")
	stop()
	b.stop()
	b.warning.Lock()
	resume := sync.OnceFunc(b.warning.Unlock)
	defer resume()
	b.start()
	eventually(t, "its server answers", func() bool { return b.inside("select 1") == "1" })
	if b.state().Applied > 0 {
		t.Fatal("the engine was not held up")
	}
	time.AfterFunc(2*quiet, resume)
	b.lead(2)
}
