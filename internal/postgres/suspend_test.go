package postgres

import (
	"os"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/supervisor"
)

func TestKeptPrimaryKeepsItsSessionsAndAnswersOnlyWithTheNewTermsQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	writer, reader, standby := a.connect(), a.connect(), b.connect()
	query(t, writer, "create unlogged table carts (id serial); insert into carts default values")
	pid := postmaster(t, a)
	stop()
	a.unconfirmed.Store(true) // as a guard's fence does, just before it suspends
	eventually(t, "it has stopped serving", func() bool { return !a.engine.commits.Serving() })
	must(t, a.do(a.engine.Suspend))
	must(t, b.do(b.engine.Yield))
	fenced := a.state()
	written, read := begin(t, writer, "insert into t values ('v') returning v"), begin(t, reader, "insert into carts default values returning id")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	must(t, a.do(a.engine.Suspend))
	b.catchUp(a)
	if now := a.state(); now.End != fenced.End || now.Durable != now.End {
		t.Fatalf("it was fenced at %v, and is at %v with %v on disk", fenced.End, now.End, now.Durable)
	}

	a.unconfirmed.Store(false)
	a.lead(2)
	time.Sleep(quiet)
	if len(written)+len(read) > 0 {
		t.Fatal("a client was answered before the new term had a write quorum")
	}
	stop = replicate(a, b)
	if v, id := <-written, <-read; v != "v" || id != "2" || postmaster(t, a) != pid {
		t.Fatalf("the sessions heard %q and %q, from process %d, which was %d", v, id, postmaster(t, a), pid)
	}
	if terms := b.state().Terms; len(terms) != 2 || terms[1].Term != 2 || terms[1].Index != fenced.End.Index+1 {
		t.Fatalf("the follower has the terms %v", terms)
	}

	// The follower's session lasts through that, but not through its own promotion.
	b.shows("v")
	eventually(t, "the follower shows the row", func() bool { return query(t, standby, listRows) == "v" })
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	b.lead(3)
	read = begin(t, standby, "insert into t values ('x') returning v")
	replicate(b, a)
	if answer := <-read; answer != "error" {
		t.Fatalf("a session from before the promotion heard %q", answer)
	}
	query(t, b.connect(), "insert into t values ('w')")
	a.shows("v w")
}

func TestSuspendedPrimaryThatIsNotChosenHasShownNothingAndIsRewound(t *testing.T) {
	testSuspendedPrimaryThatIsNotChosen(t, steadied)
}

func TestSuspendedPrimaryThatIsNotChosenHasShownNothingAndIsRewoundFreeRunning(t *testing.T) {
	testSuspendedPrimaryThatIsNotChosen(t, freeRunning)
}

func testSuspendedPrimaryThatIsNotChosen(t *testing.T, mode testMode) {
	t.Parallel()
	a, b, stop := newPair(t)
	writer, reader := a.connect(), a.connect()
	a.awaitFirstCheckpoint(mode, b)
	stop()
	must(t, a.do(a.engine.Suspend))
	a.lead(2)
	stop = replicate(a, b)
	query(t, writer, "insert into t values ('kept')")
	b.shows("kept")
	// The follower parts from it in the term before.
	stop()
	must(t, a.do(a.engine.Suspend))
	b.catchUp(a)
	a.lead(3)
	must(t, a.do(a.engine.Suspend))
	written := begin(t, writer, "insert into t values ('lost') returning v")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	a.inside("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'")
	eventually(t, "the server shows the row", func() bool { return a.inside(listRows) == "kept lost" })
	read := begin(t, reader, listRows)
	time.Sleep(quiet)
	must(t, a.do(a.engine.Yield))
	if v, rows := <-written, <-read; v != "error" || rows != "error" {
		t.Fatalf("with no quorum, the sessions heard %q and %q", v, rows)
	}

	const marker = currentData + "/base/1/1259" // which a base backup would replace
	before, err := a.engine.home.Stat(marker)
	must(t, err)
	parted := b.state().End.Index
	b.lead(4)
	a.cutForRewind(parted)
	replicate(b, a)
	query(t, b.connect(), "insert into t values ('later')")
	a.shows("kept later")
	if after, err := a.engine.home.Stat(marker); err != nil || !os.SameFile(before, after) {
		t.Errorf("the data was copied, not rewound: %v", err)
	}
}

func TestKeptPrimaryWhoseServerHasEndedIsPromotedAgain(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	stop()
	must(t, syscall.Kill(postmaster(t, a), syscall.SIGKILL))
	eventually(t, "the exit shows", func() bool { return len(a.state().Settings.GetDrifted()) > 0 })
	must(t, a.do(a.engine.Suspend))
	a.lead(2)
	replicate(a, b)
	query(t, a.connect(), "insert into t values ('v')")
}

func TestKeptPrimaryWaitsForASlowSenderAndASlowFollower(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	writer := a.connect()
	thaw := a.freeze("backend_type = 'walsender'")
	written := begin(t, writer, "insert into t values ('v') returning v")
	eventually(t, "the log is ahead of the stream", func() bool { s := a.state(); return s.End != s.Durable })
	stop()
	time.AfterFunc(3*supervisor.ProbeTimeout/2, thaw)
	must(t, a.do(a.engine.Suspend))
	a.lead(2)
	time.Sleep(commitgate.ConfirmTimeout + quiet)
	if replicate(a, b); <-written != "v" {
		t.Error("the session was dropped")
	}
}
