package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/engine/enginetest"
	"cellmend/internal/need"
	"cellmend/internal/pki"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/servertest"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	password = "a secret"
	// patience only ends a test that has hung.
	patience = time.Minute
	roomy    = 1 << 40
)

// node is an engine with the test in its guard's place.
type node struct {
	t                *testing.T
	dir, addr, shard string
	creds            *pki.Credentials
	// settings are the operator's, beside those of every node.
	settings []string
	turns    *sched.Real
	// loops holds and steps the routine checks of its present engine.
	loops  *sched.Stepper
	engine *Engine
	stop   func()
	// unconfirmed makes it a primary that has lost its followers, or a follower that has lost its primary.
	unconfirmed atomic.Bool
	// horizon is the commit that its primary has last confirmed. A delay begins only once there is one.
	horizon atomic.Uint64
	// deposed makes it a primary whose term nobody confirms, though its clocks say that its lease runs.
	deposed atomic.Bool
	// readsOnLease is the mode that its next lease has, and leases counts those.
	readsOnLease atomic.Bool
	leases       atomic.Int64
	// inherited is where its log ended when it was last told to lead.
	inherited atomic.Uint64
	// halted is how long ago its shard stopped taking writes, in microseconds, or 0.
	halted atomic.Uint64
	// cause is that of its newest record.
	cause atomic.Pointer[string]
	// lossyTerm is that of its record.
	lossyTerm atomic.Uint64
	// record, if it is set, is its whole record instead.
	record atomic.Pointer[api.Record]
	// used is how much of a roomy disk is taken.
	used atomic.Uint64
	// checkpoints counts those that a session has asked of its servers, once each has begun.
	checkpoints atomic.Int64
	// follower is the engine that it last began to stream to.
	follower atomic.Pointer[Engine]
	// pulling keeps a test's own pull from overlapping with its stream's. An engine takes one append at a time.
	pulling sync.Mutex
	// logging is locked to stall the server's log, and warning to stall the engine's.
	logging, warning sync.Mutex
	serverLog        keptLog
	guardLog         keptLog
}

type stallingWriter struct {
	io.Writer
	turn *sync.Mutex
}

func (w stallingWriter) Write(p []byte) (int, error) {
	w.turn.Lock()
	defer w.turn.Unlock()
	return w.Writer.Write(p)
}

type checkpointCounter struct{ begun *atomic.Int64 }

func (c checkpointCounter) Write(log []byte) (int, error) {
	c.begun.Add(int64(bytes.Count(log, []byte("checkpoint starting: immediate force wait"))))
	return len(log), nil
}

type openGate struct{ node *node }

func (openGate) Changed() {}

func (g openGate) Status() *api.Status {
	record := &api.Record{Breaks: []*api.Break{{Term: g.node.lossyTerm.Load()}}, Cause: *cmp.Or(g.node.cause.Load(), new(string))}
	return &api.Status{Proven: true, HaltedMicros: g.node.halted.Load(), Record: cmp.Or(g.node.record.Load(), record)}
}

func (g openGate) Record() *api.Record { return g.Status().GetRecord() }

func (g openGate) Horizon() engine.Horizon {
	if g.node.unconfirmed.Load() {
		return engine.Horizon{}
	}
	return engine.Horizon{At: time.Now(), Commit: g.node.horizon.Load()}
}

// strangerHost is the one host that the shard is not placed on.
const strangerHost = "stranger"

func (openGate) PaceRebuild(int) {}

func (openGate) AdmitHost(host string) error {
	if host == strangerHost {
		return errors.New("the shard has no replica on " + host)
	}
	return nil
}

func (g openGate) ConfirmFresh(uint64, time.Duration, time.Duration) error {
	if g.node.unconfirmed.Load() {
		return errors.New("no other member answers")
	}
	return nil
}

func (openGate) Lease() time.Duration { return 945 * time.Millisecond }

func (openGate) AwaitLease(time.Time, time.Duration) time.Time { return time.Time{} }

func (g openGate) Distance() time.Duration { return 0 }

func (g openGate) ReadsOnLease() bool {
	defer g.node.leases.Add(1)
	return g.node.readsOnLease.Load()
}

func (g openGate) ConfirmTerm(time.Duration) error {
	if g.node.unconfirmed.Load() || g.node.deposed.Load() {
		return errors.New("no write quorum")
	}
	return nil
}

func (g openGate) ConfirmRead(time.Duration) error {
	state := g.node.state()
	if g.node.unconfirmed.Load() || state.Applied <= g.node.inherited.Load() {
		return errors.New("no write quorum")
	}
	return nil
}

func programs(t *testing.T) string {
	dir, err := server.FindPrograms()
	need.Postgres.Require(t, err)
	return dir
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func hostCreds(t *testing.T) *pki.Credentials {
	return pkitest.New(t, "fleet").Issue("host", transport.RoleHost, "a")
}

// newNode returns a replica of n's fleet.
func (n *node) newNode() *node { return startNode(n.t, n.t.TempDir(), n.creds, n.settings...) }

func startNode(t *testing.T, dir string, creds *pki.Credentials, settings ...string) *node {
	n := &node{t: t, dir: dir, creds: creds, settings: settings, addr: fmt.Sprint("127.0.0.1:", servertest.ReservePort(t)), shard: "fleet/shard"}
	n.start()
	t.Cleanup(func() { n.stop() })
	return n
}

func (n *node) start() {
	output := io.Discard
	if testing.Verbose() {
		output = os.Stderr
	}
	n.turns, n.loops = sched.NewReal(), sched.NewStepper()
	opts := Options{
		Sched: n.turns, Stepper: n.loops, Dir: n.dir, Shard: n.shard, Programs: programs(n.t), Password: password, Creds: n.creds,
		Disk: disk.NewOS(n.turns), FreeSpace: func(string) (uint64, error) { return roomy - n.used.Load(), nil },
		Settings:  append([]string{"shared_buffers=16MB", "wal_level=logical", "max_prepared_transactions=2"}, n.settings...),
		Log:       slog.New(slog.NewTextHandler(stallingWriter{io.MultiWriter(n.t.Output(), &n.guardLog), &n.warning}, nil)),
		ServerLog: stallingWriter{io.MultiWriter(output, &n.serverLog, checkpointCounter{&n.checkpoints}), &n.logging},
	}
	must(n.t, n.do(func() (err error) { n.engine, err = Open(opts, openGate{n}); return err }))
	listener, err := net.Listen("tcp", n.addr)
	must(n.t, err)
	var serving task
	serving.start(context.Background(), func(ctx context.Context) {
		if err := errors.Join(n.engine.Serve(ctx, listener), n.engine.Close()); err != nil {
			n.t.Error(err)
		}
	})
	n.stop = serving.stop
}

func (n *node) do(f func() error) (err error) {
	stopped := n.turns.Enter(func() { err = f() })
	return errors.Join(stopped, err)
}

func (n *node) state() engine.State { return n.engine.State() }

func (n *node) lead(term uint64) {
	n.t.Helper()
	n.inherited.Store(n.state().End.Index)
	must(n.t, n.do(func() error {
		return errors.Join(n.engine.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true}), n.engine.Lead(term))
	}))
}

func (n *node) follow(primary *node) {
	n.t.Helper()
	must(n.t, n.do(func() error {
		return n.engine.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true, Source: primary.addr})
	}))
}

func (n *node) copyFrom(source *node) {
	n.t.Helper()
	must(n.t, n.do(func() error { _, err := enginetest.Copy(n.engine, source.engine, source.do); return err }))
}

// pull appends one chunk of the source's, if it has any.
func (n *node) pull(source *node) error {
	n.pulling.Lock()
	defer n.pulling.Unlock()
	var chunk *api.Chunk
	err := source.do(func() (err error) { chunk, err = source.engine.Read(n.state().End.Index, 64<<10); return err })
	if err != nil || len(chunk.GetData()) == 0 {
		return err
	}
	return n.do(func() error { return n.engine.Append(chunk) })
}

// catchUp pulls all of a fenced source's log.
func (n *node) catchUp(source *node) {
	n.t.Helper()
	for n.state().End != source.state().End {
		must(n.t, n.pull(source))
	}
}

// replicate streams from a primary to one follower, and commits what both have.
func replicate(primary, follower *node) (stop func()) {
	follower.follow(primary)
	primary.follower.Store(follower.engine)
	var pump task
	pump.start(context.Background(), func(ctx context.Context) {
		for sched.Rest(ctx, time.Millisecond) {
			if err := follower.pull(primary); err != nil {
				primary.t.Error(err)
				return
			}
			if follower.state().Why(engine.Unready) != "" {
				continue
			}
			index := follower.state().End.Index
			for _, n := range []*node{primary, follower} {
				_ = n.do(func() error { n.engine.Commit(index); return nil })
			}
		}
	})
	primary.t.Cleanup(pump.stop)
	return sync.OnceFunc(pump.stop)
}

// newPair returns a primary in term 1 with a table, its follower, and a way to stop the stream.
func newPair(t *testing.T, settings ...string) (a, b *node, stop func()) {
	return newPairOf(t, hostCreds(t), settings...)
}

// newPairOf is newPair in the fleet of these credentials.
func newPairOf(t *testing.T, creds *pki.Credentials, settings ...string) (a, b *node, stop func()) {
	a = startNode(t, t.TempDir(), creds, settings...)
	b = a.newNode()
	must(t, a.do(func() error { return a.engine.Seed(1) }))
	if err := b.pull(a); !errors.Is(err, engine.ErrNeedsCopy) {
		t.Fatalf("an empty log was continued: %v", err)
	}
	b.copyFrom(a)
	a.lead(1)
	stop = replicate(a, b)
	query(t, a.connect(), "create table t (v text)")
	return a, b, stop
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// onceOpen is eventually, for something that needs the replica's server. Before that answers it syncs
// each of its files, which takes as long as the disk likes, so it has not hung while its recovery advances.
// Nor has a primary while its follower is being rebuilt, since it has no write quorum until then.
func (n *node) onceOpen(what string, done func() bool) {
	n.t.Helper()
	seen := map[*Engine]uint64{}
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		for _, e := range []*Engine{n.engine, cmp.Or(n.follower.Load(), n.engine)} {
			e.get(func() {
				if count := e.steps; count != seen[e] && !e.server.Up && (e == n.engine || e.unready() != "") {
					seen[e], deadline = count, time.Now().Add(patience)
				}
			})
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("gave up waiting until %s: its state is %+v", what, n.state())
		}
	}
}

func (n *node) connect() (conn *pgconn.PgConn) {
	n.t.Helper()
	n.onceOpen("the replica takes a client", func() bool {
		conn, _ = Dial(n.t.Context(), n.addr, password)
		return conn != nil
	})
	n.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// misconfigure is Misconfigure, but waits for its session as connect does. Without one, that has sent no statement.
func (n *node) misconfigure(setting, value string) {
	n.t.Helper()
	var err error
	n.onceOpen("the replica takes a client", func() bool {
		err = Misconfigure(n.t.Context(), n.addr, password, setting, value)
		return !errors.Is(err, ErrNoSession)
	})
	must(n.t, err)
}

// query returns the first value, or nothing.
func query(t *testing.T, conn *pgconn.PgConn, sql string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	row, err := server.Row(ctx, conn, sql)
	must(t, err)
	return append(row, "")[0]
}

// begin runs a statement in the background. Its answer is the first value, or "error".
func begin(t *testing.T, conn *pgconn.PgConn, sql string) <-chan string {
	answer := make(chan string, 1)
	var running task
	running.start(context.Background(), func(ctx context.Context) {
		row, err := server.Row(ctx, conn, sql)
		if err != nil {
			row = []string{"error"}
		}
		answer <- append(row, "")[0]
	})
	t.Cleanup(running.stop)
	return answer
}

const (
	listRows    = "select coalesce(string_agg(left(v, 10), ' ' order by v), '') from public.t"
	waitingPids = "select pid from pg_stat_activity where wait_event = 'SyncRep' and usename <> '" + server.GuardRole + "'"
)

// inside asks the server itself, past the front.
func (n *node) inside(sql string) string {
	row, _ := n.engine.session.Row(n.t.Context(), sql)
	return append(row, "")[0]
}

// apart is inside, for a statement that must succeed and may wait for the disk. It has a session
// of its own, since the probes would wait behind it and find the server hung.
func (n *node) apart(sql string) string {
	n.t.Helper()
	session := n.engine.home.NewSession()
	defer session.Close()
	n.onceOpen("the server answers", func() bool { _, err := session.Row(n.t.Context(), "select"); return err == nil })
	row, err := session.Row(n.t.Context(), sql)
	must(n.t, err)
	return append(row, "")[0]
}

func (n *node) checkpoint() { n.t.Helper(); n.apart("checkpoint") }

func (n *node) shows(rows string) {
	n.t.Helper()
	var row []string
	var err error
	defer func() {
		if n.t.Failed() {
			n.t.Logf("it last gave %q, with %v", row, err)
		}
	}()
	n.onceOpen("the replica shows "+rows, func() bool {
		var conn *pgconn.PgConn
		if conn, err = Dial(n.t.Context(), n.addr, password); err != nil {
			return false
		}
		defer conn.Close(n.t.Context())
		row, err = server.Row(n.t.Context(), conn, listRows)
		return err == nil && row[0] == rows
	})
}

func postmaster(t *testing.T, n *node) int {
	content, err := n.engine.home.ReadFile(currentData + "/postmaster.pid")
	must(t, err)
	var pid int
	_, err = fmt.Sscan(string(content), &pid)
	must(t, err)
	return pid
}
