package postgres

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/wal"
)

// withAndWithoutBuffers runs a story on a primary that reads its server's WAL buffers, and on one that can't.
func withAndWithoutBuffers(t *testing.T, story func(t *testing.T, a, b *node, stop func())) {
	t.Parallel()
	for name, readable := range map[string]bool{"buffers read": true, "buffers unreadable": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t, unloggedGivenUp)
			eventually(t, "the buffers are found", func() bool {
				reads, err := a.engine.commits.ReadsMemory()
				must(t, err)
				return reads
			})
			if !readable {
				a.engine.commits.ForgetBuffers()
			}
			story(t, a, b, stop)
		})
	}
}

// The holder's transaction makes the sequence's only WAL record, and the drawer's makes none.
func TestSequenceValueIsNotGivenOutAgainAfterAFailover(t *testing.T) {
	stories := map[string]struct{ holderEnds, before, draw string }{
		"named":             {"", "", "select nextval('SEQ')"},
		"rolled back":       {"rollback", "", "select nextval('SEQ')"},
		"already flushed":   {"do $$ begin perform pg_switch_wal(); end $$", "", "select nextval('SEQ')"},
		"behind a long row": {"insert into t select string_agg(md5(n::text), '') from generate_series(1, 100000) n", "", "select nextval('SEQ')"},
		"in a function":     {"", "create function id() returns bigint return nextval('SEQ')", "select id()"},
		"in a view":         {"", "create view ids as select nextval('SEQ')", "table ids"},
		"in a default":      {"", "create unlogged table scratch (id bigint default nextval('SEQ'))", "insert into scratch default values returning id"},
		"in dynamic SQL": {
			"", "create function dynamic(out id bigint) language plpgsql as $$ begin execute 'select next' || 'val(''SEQ'')' into id; end $$",
			"select dynamic()",
		},
	}
	withAndWithoutBuffers(t, func(t *testing.T, a, b *node, stop func()) {
		heard := map[string]int{}
		for name, story := range stories {
			holder, drawer, sequence := a.enter("postgres"), a.connect(), fmt.Sprint("s", len(heard))
			named := strings.NewReplacer("SEQ", sequence).Replace
			query(t, drawer, named("create sequence SEQ; "+story.before))
			stop()
			// The holder is past the front, so no answer of its own brings the record a quorum.
			query(t, holder, named("begin; do $$ begin perform nextval('SEQ'); end $$; "+story.holderEnds))
			drawn := begin(t, drawer, named(story.draw))
			if time.Sleep(quiet); len(drawn) > 0 {
				t.Errorf("%s: the value was given with no quorum", name)
			}
			stop = replicate(a, b)
			value, err := strconv.Atoi(<-drawn)
			must(t, err)
			heard[sequence] = value
		}
		stop()
		a.stop()
		b.lead(2)
		c := b.newNode()
		c.copyFrom(b)
		replicate(b, c)
		for sequence, old := range heard {
			if next, _ := strconv.Atoi(query(t, b.connect(), "select nextval('"+sequence+"')")); next <= old {
				t.Errorf("%s gave %d, and %d after the failover", sequence, old, next)
			}
		}
	})
}

// With the stream stopped, an answer that waited for a quorum would never come.
func TestAnswersDoNotWaitForAnOpenTransactionOrALoggedValue(t *testing.T) {
	withAndWithoutBuffers(t, func(t *testing.T, a, _ *node, stop func()) {
		reader, writer := a.connect(), a.connect()
		// The first value that a sequence gives after a checkpoint has begun is always logged.
		eventually(t, "the checkpoint that follows the promotion has begun", func() bool { return a.checkpoints.Load() > 0 })
		query(t, reader, "create sequence s")
		query(t, reader, "select nextval('s')")
		stop()
		query(t, writer, "begin; insert into t values ('v')")
		if got := query(t, reader, "select nextval('s')"); got != "2" {
			t.Errorf("the second value is %s", got)
		}
		query(t, reader, "begin; insert into t values ('w')")
	})
}

// None of these answers has a value, and no commit of theirs waits in the server.
func TestBareAnswerWaitsForWhateverItsRequestWrote(t *testing.T) {
	const setval = "perform setval('s', 1000);"
	requests := []string{
		"set synchronous_commit = off; do $$ begin " + setval + " exception when undefined_table then null; end $$",
		"begin; do $$ begin " + setval + " end $$",
		"begin; insert into t select nextval('s') from generate_series(1, 100)",
		"begin; select where setval('s', 2000) < 0; rollback",
		"call mark()",
		"do $$ begin perform pg_create_restore_point('point'); end $$",
		"do $$ begin perform heap_force_kill('harmed', array['(0,1)'::tid]); end $$",
		"begin; insert into t values ('v'); do $$ begin perform heap_force_kill('harmed', array['(0,2)'::tid]); end $$; rollback",
	}
	withAndWithoutBuffers(t, func(t *testing.T, a, b *node, stop func()) {
		a.run("create extension pg_surgery; create sequence s; create table harmed as values (1), (2)",
			"create procedure mark() language plpgsql as $$ begin perform pg_logical_emit_message(false, 'outbox', 'text'); end $$")
		for _, request := range requests {
			client := a.connect()
			stop()
			answer := begin(t, client, request)
			if time.Sleep(quiet); len(answer) > 0 {
				t.Errorf("%s was answered with no quorum", request)
			}
			if stop = replicate(a, b); <-answer != "" {
				t.Errorf("%s failed", request)
			}
		}
	})
}

// Every read would wait for the followers while one of these ran.
func TestUpkeepMakesNoDraw(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	drawn := func() (at wal.LSN) {
		must(t, a.engine.commits.AwaitWritten(t.Context()))
		a.engine.get(func() { at = a.engine.relaying.drawn })
		return at
	}
	// No stride of IDs may begin during the upkeep.
	for a.run(insert("v")+fmt.Sprintf(" returning xmin::text::int %% %d < %[1]d - 100", wal.Stride)) != "t" {
		continue
	}
	a.run("insert into t select generate_series(1, 5000)", "delete from t where v like '%1'")
	before := drawn()
	for _, upkeep := range []string{"create index concurrently on t (v)", "vacuum (freeze, analyze) t", "checkpoint", "select pg_switch_wal()", "vacuum full t"} {
		if a.run(upkeep); drawn() != before {
			t.Fatalf("%s made a draw", upkeep)
		}
	}
}

// behindTheStream stalls a primary's stream, and asks for a row behind more WAL than its buffers hold.
func behindTheStream(t *testing.T, value string) (a *node, resume func(), loaded, answer <-chan string) {
	a, b, stop := newPair(t)
	reader, writer := a.connect(), a.connect()
	query(t, writer, "create sequence s")
	stop() // or acknowledgements would fill the stalled sender's socket, and another would take its place
	signal := stallSender(t, a)
	// A load that draws is paced at this size. Its own answer may then wait for the flush that the guard has committed.
	loaded = begin(t, writer, "begin; insert into t select md5("+value+"::text) from generate_series(1, 50000) n")
	eventually(t, "the load has run", func() bool {
		return a.inside(fmt.Sprint("select state from pg_stat_activity where pid = ", writer.PID())) == "idle in transaction"
	})
	return a, func() { signal(syscall.SIGCONT); replicate(a, b) }, loaded, begin(t, reader, "select 1")
}

func TestReadDoesNotWaitForAStreamWithNoSequenceRecordAhead(t *testing.T) {
	t.Parallel()
	_, _, loaded, answer := behindTheStream(t, "n")
	eventually(t, "the load and the read have their answers", func() bool { return len(loaded) > 0 && len(answer) > 0 })
	if load, read := <-loaded, <-answer; load != "" || read != "1" {
		t.Errorf("the load heard %q, and the read %q", load, read)
	}
}

func TestReadOutlastsAStreamThatIsFarBehind(t *testing.T) {
	t.Parallel()
	_, resume, loaded, answer := behindTheStream(t, "nextval('s')")
	if time.Sleep(commitgate.ConfirmTimeout + quiet); len(answer) > 0 {
		t.Fatalf("%q was heard before the stream went on", <-answer)
	}
	resume()
	if load, read := <-loaded, <-answer; load != "" || read != "1" {
		t.Errorf("the load heard %q, and the read %q", load, read)
	}
}

func TestFlushEndsWithItsTerm(t *testing.T) {
	t.Parallel()
	a, _, _, _ := behindTheStream(t, "nextval('s')")
	flushed := make(chan error, 1)
	go func() { flushed <- a.engine.commits.Flush(t.Context()) }()
	if time.Sleep(quiet); len(flushed) > 0 {
		t.Fatalf("a flush ended before the stream went on: %v", <-flushed)
	}
	must(t, a.do(a.engine.Yield))
	eventually(t, "the flush ends", func() bool { return len(flushed) > 0 })
}
