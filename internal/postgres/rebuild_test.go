package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

func TestRewindThatHangsGivesWayToABaseBackup(t *testing.T) {
	testRewindThatHangs(t, steadied)
}

func TestRewindThatHangsGivesWayToABaseBackupFreeRunning(t *testing.T) {
	testRewindThatHangs(t, freeRunning)
}

func testRewindThatHangs(t *testing.T, mode testMode) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	c.copyFrom(a)
	a.awaitFirstCheckpoint(mode, b)
	writer := a.connect()
	stop()
	b.catchUp(a)
	parted := b.state().End.Index
	begin(t, writer, "insert into t values ('cut')")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	must(t, a.do(a.engine.Yield))
	b.lead(2)
	replicate(b, c)
	// pg_rewind reads this catalog as it lists the primary's files, and a base backup does not.
	holder := b.connect()
	query(t, holder, "insert into t values ('kept')")
	query(t, holder, "begin; lock pg_tablespace")
	a.cutForRewind(parted)
	replicate(b, a)
	eventually(t, "the rewind hangs", func() bool {
		return b.inside("select count(*) from pg_stat_get_activity(null) where wait_event_type = 'Lock' and query like '%pg_ls_dir%'") == "1"
	})
	a.onceOpen("the data is rebuilt", func() bool { return a.state().Why(engine.Unready) == "" })
	query(t, holder, "commit")
	a.shows("kept")
}

func TestRebuildTakesNoDataFromAPrimaryThatLostAFileMeanwhile(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.run("create table lost (v text)")
	a.run("checkpoint")
	file := a.path(a.run("select pg_relation_filepath('lost')"))
	source, err := b.engine.rebuilder.OpenSource(t.Context(), a.addr)
	must(t, err)
	defer source.Close(t.Context())
	must(t, os.Remove(file))
	_, err = source.Conclude(t.Context())
	if !strings.Contains(fmt.Sprint(err), "lost the file") {
		t.Errorf("it ended with %v", err)
	}
}

// With a million files, a look takes longer than the port allows a login.
func TestRebuildEndsOnlyWithAWholeLookAtItsSourcesFiles(t *testing.T) {
	t.Parallel()
	for _, loses := range []bool{true, false} {
		t.Run(fmt.Sprint("a file is lost: ", loses), func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPair(t)
			a.run("create table lost as select 1", "checkpoint")
			file := a.path(a.run("select pg_relation_filepath('lost')"))
			source, err := b.engine.rebuilder.OpenSource(t.Context(), a.addr)
			must(t, err)
			defer source.Close(t.Context())
			defer a.measureFor(11 * time.Second)()
			if loses {
				must(t, os.Remove(file))
			}
			_, err = source.Conclude(t.Context())
			if _, refused := errors.AsType[*pgconn.ConnectError](err); refused != loses {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

// measureFor has a look at the files get on, and not end, for a time.
func (n *node) measureFor(length time.Duration) (stop func()) {
	held := make(chan struct{})
	var measuring task
	measuring.start(n.t.Context(), func(ctx context.Context) {
		_ = n.engine.files.Amend(func(*integrity.Losses) { // it changes nothing
			close(held)
			for began := time.Now(); time.Since(began) < length && sched.Rest(ctx, time.Millisecond); {
				n.engine.advance()
			}
		})
	})
	<-held
	return measuring.stop
}

// A primary looks at its files before each login, and its port allows that up to 10 s.
func TestRebuildWaitsForAPrimaryThatIsSlowToLookAtItsFiles(t *testing.T) {
	t.Parallel()
	home := newPlain(t).home
	listener, err := home.Listen(server.TunnelPort)
	must(t, err)
	var primary task
	defer primary.stop()
	defer listener.Close()
	primary.start(t.Context(), func(ctx context.Context) {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		sched.Rest(ctx, 6*time.Second)
		answer, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", Code: "XX001", Message: "it has looked"}).Encode(nil) // it is short enough
		_, _ = conn.Write(answer)                                                                                      // the login reports a failure
		_, _ = io.Copy(io.Discard, conn)
	})
	if _, err := home.Connect(t.Context(), server.Tunnelled(rebuild.Application(1), 15)); !strings.Contains(fmt.Sprint(err), "it has looked") {
		t.Errorf("the login ended with %v", err)
	}
}

// givenCopy is a whole copy that a test reads a file at a time.
type givenCopy struct {
	from   *node
	source engine.CopySource
}

func (n *node) giveCopy() (*givenCopy, error) {
	c := &givenCopy{from: n}
	return c, n.do(func() (err error) { c.source, err = n.engine.GiveCopy(); return err })
}

func (c *givenCopy) close() { must(c.from.t, c.from.do(func() error { c.source.Close(); return nil })) }

// read gives each further file to take, until that returns false or the copy ends.
func (c *givenCopy) read(take func(file engine.CopyFile, content []byte) bool) error {
	for {
		var file engine.CopyFile
		switch err := c.from.do(func() (err error) { file, err = c.source.Next(); return err }); {
		case errors.Is(err, engine.ErrNotYet) || errors.Is(err, engine.ErrBarrier):
			continue
		case errors.Is(err, engine.ErrEnd):
			return nil
		case err != nil:
			return err
		}
		content := make([]byte, file.Size)
		if _, err := io.ReadFull(io.NewSectionReader(file.Content, 0, file.Size), content); err != nil || !take(file, content) {
			return err
		}
	}
}

func dropAll(engine.CopyFile, []byte) bool { return true }

func TestCopyEndsWithTheLogThatWasWrittenWhileItTravelled(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	given, err := a.giveCopy()
	must(t, err)
	defer given.close()
	var newest, last string
	must(t, given.read(func(file engine.CopyFile, _ []byte) bool {
		if !strings.HasPrefix(file.Name, logDir+"/") {
			return true
		}
		if last = filepath.Base(file.Name); newest == "" {
			for _, sql := range []string{"insert into t values ('v')", "select pg_switch_wal()", "insert into t values ('w')"} {
				query(t, conn, sql)
			}
			v := a.engine.look()
			newest = filepath.Base(v.log.Path(v.end - 1))
		}
		return true
	}))
	if newest == "" || last < newest {
		t.Errorf("the copy ends in the segment %q, and the log had reached %q", last, newest)
	}
}

func TestLogIsKeptForAFollowerThatStillReadsUpToTheSizeOfACopy(t *testing.T) {
	t.Parallel()
	r := readers{period: time.Minute}
	r.note(700)
	r.note(400)
	if near, far := r.bound(1000, 800), r.bound(1000, 100); near != 400 || far != 900 {
		t.Errorf("the log is kept from %d with room to spare, and from %d with little", near, far)
	}
	r.since = r.since.Add(-r.period - time.Second)
	r.note(750)
	if keep := r.bound(1000, 800); keep != 400 {
		t.Errorf("a period later, it is kept from %d", keep)
	}
	if r.since = r.since.Add(-r.period - time.Second); r.bound(1000, 800) != 750 {
		t.Error("it is still kept for a follower that has long stopped reading")
	}
}
