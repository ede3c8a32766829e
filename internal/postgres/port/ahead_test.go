package port

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/sched"
)

func prepare(name, text string) []byte { return encode(&pgproto3.Parse{Name: name, Query: text}) }

func runPrepared(name string) []byte {
	return encode[pgproto3.Message](
		&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Describe{ObjectType: 'P'}, new(pgproto3.Execute), new(pgproto3.Sync))
}

func runUnnamed(text string) []byte { return append(prepare("", text), runPrepared("")...) }

func TestOnlyWholeReadsGoAheadAndOnlyOfReads(t *testing.T) {
	read, synced := runUnnamed("select 1"), encode(new(pgproto3.Sync))
	earlier := slices.Concat(prepare("r", "SELECT $1"), prepare("b", "begin"), prepare("twice", "commit"), prepare("twice", "select"), synced)
	for name, c := range map[string]struct {
		request []byte
		isRead  bool
	}{
		"a read":                      {read, true},
		"one with comments":           {runUnnamed("-- name: One\n /* x */ (Select 1)"), true},
		"a prepared one":              {runPrepared("r"), true},
		"a write":                     {runUnnamed("insert into t select 1"), false},
		"a prepared BEGIN":            {runPrepared("b"), false},
		"a name that was given twice": {runPrepared("twice"), false},
		"an earlier unnamed one":      {runPrepared(""), false},
		"an earlier portal":           {append(encode(new(pgproto3.Execute)), synced...), false},
		"nested comments":             {runUnnamed("/* /* */ select */ begin"), false},
		"a comment's other end":       {runUnnamed("-- x\rbegin --\nselect"), false},
		"a simple query":              {encode(&pgproto3.Query{String: "select 1; begin"}), false},
	} {
		for _, pair := range [][2][]byte{{read, c.request}, {c.request, read}} {
			ahead := readsAhead{window: 4}
			for piece := range slices.Chunk(earlier, 1) {
				ahead.give(piece, false)
			}
			ahead.give(pair[0], true)
			want := 0
			if c.isRead {
				want = 3 * len(pair[1])
			}
			if got := ahead.givable(slices.Repeat(pair[1], 9), 1); got != want || ahead.givable(read[:len(read)-1], 1) != 0 {
				t.Errorf("%s: %d bytes go ahead, not %d, or part of a request does", name, got, want)
			}
		}
	}
}

func TestSlowReadsDoNotGoAhead(t *testing.T) {
	ahead := readsAhead{window: mostAhead, since: time.Now().Add(-aheadFor)}
	if ahead.answered(nil, &framer{Answers: pgwire.Answers{Readies: 1}}); ahead.givable(runUnnamed("select 1"), 1) != 0 {
		t.Errorf("the window is %d", ahead.window)
	}
}

// bouncer is an Usher whose termination always comes just too late to stop a commit.
type bouncer struct {
	Usher
	cancelled  atomic.Bool
	terminated chan struct{}
}

func (b *bouncer) Cancel(context.Context, uint32) { b.cancelled.Store(true) }

func (b *bouncer) Terminate(context.Context, uint32) bool {
	sched.Nudge(b.terminated)
	return false
}

func TestAnOverduePipelineOfReadsLeavesNoCommitInDoubt(t *testing.T) {
	t.Parallel()
	read, usher, stuck := runUnnamed("select pay()"), &bouncer{terminated: make(chan struct{}, 1)}, make(chan struct{})
	var commits atomic.Int64
	f, addr := serveAs(t, func(server net.Listener) *Port {
		f := New(echo{listener: server}, nil)
		f.Usher = usher
		return f
	}, func(conn net.Conn) {
		backend, buffer := pgproto3.NewBackend(conn, conn), make([]byte, 2*len(read))
		_, err := backend.ReceiveStartupMessage()
		backend.Send(new(pgproto3.AuthenticationOk))
		for n := 0; err == nil && n < len(buffer); commits.Add(1) {
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush()
			n, err = conn.Read(buffer)
			backend.Send(new(pgproto3.ParseComplete))
			backend.Send(new(pgproto3.BindComplete))
			backend.Send(new(pgproto3.NoData))
			backend.Send(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")})
		}
		close(stuck)
		select {
		case <-usher.terminated:
		case <-t.Context().Done():
		}
		backend.Send(&pgproto3.NoticeResponse{Severity: "WARNING", Code: pgwire.AdminShutdown, Routine: "SyncRepWaitForLSN"})
		_ = backend.Flush()
	})
	conn, err := pgconn.Connect(t.Context(), "postgres://user@"+addr+"?sslmode=disable")
	must(t, err)
	raw, err := conn.Hijack()
	must(t, err)
	defer raw.Conn.Close()
	must(t, raw.Conn.SetDeadline(time.Now().Add(time.Minute)))
	go func() {
		for err := error(nil); err == nil; {
			_, err = raw.Conn.Write(slices.Repeat(read, 50))
		}
	}()
	go func() {
		<-stuck
		for looks := 0; sched.Rest(t.Context(), time.Millisecond); looks++ {
			for _, open := range f.holder.Open() {
				open.Session.End(looks > 10)
			}
		}
	}()
	acknowledged, last := int64(0), ""
	for message, err := raw.Frontend.Receive(); err == nil; message, err = raw.Frontend.Receive() {
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			acknowledged++
		case *pgproto3.ErrorResponse:
			last = message.Code
		}
	}
	if acknowledged != commits.Load() || last != pgwire.AdminShutdown || usher.cancelled.Load() {
		t.Errorf("%d of %d commits were acknowledged, then came %q; cancelled: %v", acknowledged, commits.Load(), last, usher.cancelled.Load())
	}
}

func (*bouncer) Account(context.Context, Client) (*Account, error) { return nil, nil }

// A gateway brings a pooled session to a port that has not seen it prepare anything.
func TestStatementsFromBeforeAnAttachmentAreKnownForWhatTheyAre(t *testing.T) {
	s := &portSession{reader: reader{bound: time.Second}}
	held := &heldSession{portSession: s, ahead: readsAhead{window: 4}}
	s.policy = held
	for name, text := range map[string]string{"read": "select 1", "call": "call p()", "undo": "rollback and chain"} {
		s.recall(name, text)
	}
	held.ahead.give(runPrepared("read"), true)
	if held.ahead.givable(runPrepared("read"), 1) == 0 || held.ahead.givable(runPrepared("call"), 1) != 0 {
		t.Error("it is not just the read that goes ahead of its turn")
	}
	if !s.reader.procedures.prepared || s.hints.ever&chainsTransaction == 0 {
		t.Error("a transaction could begin on a standby with no check of its staleness")
	}
}
