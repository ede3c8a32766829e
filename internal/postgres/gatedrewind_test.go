package postgres

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"cellmend/internal/postgres/wal"
)

// The server's own WAL ends before the fork, so pg_rewind finds nothing to do.
func TestGatedTailThatTakesARewindIsCutThoughItsServerNeverWroteIt(t *testing.T) {
	t.Parallel()
	a, b, stop := newGatedPair(t)
	rows := commitUnwritten(a, insert("kept"))
	conn := a.connect()
	stop()
	end := a.state().End.Index
	// Two locks on one row make a multixact, whose record needs no flush, and can't be shed.
	heard := begin(t, conn, "begin; select from t for share; savepoint s; update t set v = 'lost'; commit")
	eventually(t, "the log has it", func() bool { return a.state().Durable.Index > end })
	a.stop()
	if answer := <-heard; answer != "error" {
		t.Fatalf("the client heard %q", answer)
	}
	end = b.state().End.Index
	b.lead(2)
	a.start()
	a.follow(b)
	must(t, a.do(func() error { return a.engine.Cut(end) }))
	replicate(b, a)
	query(t, b.connect(), insert("next"))
	a.shows(strings.Repeat("kept ", rows) + "next")
}

// A server fills the first segment of its timeline with copies of the page in which that began.
func TestGatedLogIsNotContinuedFromACopyOfAnEarlierPage(t *testing.T) {
	t.Parallel()
	a, b, stop := newGatedPair(t)
	rows := 0
	commitUntil := func(what string, done func(v view) bool) {
		conn := a.connect()
		for tries := 0; tries == 0 || !done(a.engine.look()); tries, rows = tries+1, rows+1 {
			if query(t, conn, insert(strings.Repeat("x", rand.N(64)))); tries == 5000 {
				t.Fatal("it never came about that", what)
			}
		}
	}
	restart := func(term uint64) {
		a.start()
		a.lead(term)
		stop = replicate(a, b)
	}
	commitUntil("a page has many records", func(v view) bool { return v.end%wal.PageSize/1024 == 5 })
	stop()
	a.stop()
	restart(2)
	eventually(t, "the buffers are found", func() bool { reads, _ := a.engine.commits.ReadsMemory(); return reads })
	commitUntil("the log ends where such a copy has a record", func(v view) bool {
		written := a.engine.serverWAL(v.eraAt(v.end).Timeline)
		_, err := written.Records(v.end, math.MaxUint64, wal.PageSize)
		has, _ := written.HasPage(v.end)
		return err == nil && !has
	})
	stop()
	a.stop()
	restart(3)
	query(t, a.connect(), insert("next"))
	for _, n := range []*node{a, b} {
		eventually(t, "both have every row", func() bool { return n.run(countRows) == fmt.Sprint(rows+1) })
	}
}
