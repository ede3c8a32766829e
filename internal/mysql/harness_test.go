package mysql

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/engine/enginetest"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
	"cellmend/internal/password"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	adminPassword = "a password that is longer than one digest of SHA-256"
	// grace is how long something that must not happen is given the chance to.
	grace = 300 * time.Millisecond
)

var (
	must, await = mysqltest.Must, mysqltest.Await
	// places bounds the tests that have servers at once, and so their memory.
	places = make(chan struct{}, min(8, max(2, runtime.NumCPU())))
	// template is a new data directory, which replicas adopt to spare the time of making one each.
	template struct {
		sync.Once
		dir string
		err error
	}
)

func TestMain(m *testing.M) {
	code := m.Run()
	if template.dir != "" {
		os.RemoveAll(template.dir)
	}
	os.Exit(code)
}

func parallel(t *testing.T) {
	mysqltest.Program(t)
	t.Parallel()
	places <- struct{}{}
	t.Cleanup(func() { <-places })
}

// opened is an engine that serves.
type opened struct {
	*Engine
	addr  string
	admin mysqltest.Client
	said  *lockedBuffer
	shut  func()
}

type lockedBuffer struct {
	sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) has(words string) bool {
	b.Lock()
	defer b.Unlock()
	return strings.Contains(b.text.String(), words)
}

func open(t *testing.T, turns *sched.Real, dir string, gate engine.Gate, adjust ...func(*Options)) *opened {
	log := new(lockedBuffer)
	opts := Options{
		Sched: turns, Dir: dir, Disk: disk.NewOS(turns), Shard: "fleet/s0001", Program: mysqltest.Program(t),
		Password: password.SHA2For(adminPassword, "host"), Settings: SmallServer(), KeepLog: DefaultKeepLog,
		TLS: pkitest.New(t, "fleet").Issue("host", transport.RoleHost, "a").PublicTLS(), Log: slog.New(slog.NewTextHandler(log, nil)),
		// Most tests must know every entry of the log, so only those that ask for it get claims.
		ClaimDelay: time.Hour,
	}
	for _, change := range adjust {
		change(&opts)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	o := &opened{addr: listener.Addr().String(), said: log}
	must(t, turns.Enter(func() { o.Engine, err = Open(opts, gate) }))
	must(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- o.Serve(ctx, listener) }()
	o.admin = mysqltest.Connect(t, server.AdminUser, adminPassword, o.addr, "tls=skip-verify")
	o.shut = sync.OnceFunc(func() {
		cancel()
		err := <-served
		if o.Close(); err != nil || t.Failed() {
			t.Logf("%s ended with %v:\n%s", dir, err, &log.text)
		}
	})
	return o
}

// node is a replica with the test in its guard's place.
type node struct {
	*opened
	engine.Gate
	t      *testing.T
	dir    string
	adjust []func(*Options)
	turns  *sched.Real
	// inherited is where its log ended when it was last told to lead, and committed the highest index that it has been told.
	inherited, committed atomic.Uint64
	// deposed has the followers stop confirming its term, though its clock says that its lease holds.
	deposed, onLease atomic.Bool
	// burnsNumbers leaves the counters of tables out of its contents.
	burnsNumbers bool
}

func (*node) Changed()                                      {}
func (*node) Lease() time.Duration                          { return mysqltest.Patience }
func (*node) AwaitLease(time.Time, time.Duration) time.Time { return time.Time{} }
func (*node) Record() *api.Record                           { return nil }
func (*node) Status() *api.Status                           { return &api.Status{Proven: true} }
func (n *node) Distance() time.Duration                     { return 0 }

func (n *node) ReadsOnLease() bool { return n.onLease.Load() }

func (n *node) ConfirmTerm(time.Duration) error {
	if n.deposed.Load() {
		return errors.New("no write quorum")
	}
	return nil
}

// ConfirmFresh takes no account of the bound, so that a follower is stale as soon as it is behind.
func (n *node) ConfirmFresh(applied uint64, _, _ time.Duration) error {
	if applied < n.committed.Load() {
		return errors.New("it is behind")
	}
	return nil
}

func (n *node) ConfirmRead(time.Duration) error {
	if n.committed.Load() <= n.inherited.Load() {
		return errors.New("the term has not opened")
	}
	return nil
}

func newNode(t *testing.T, dir string, adjust ...func(*Options)) *node {
	n := &node{t: t, dir: dir, adjust: adjust}
	n.start()
	t.Cleanup(n.halt)
	return n
}

// seededNode has the same first data as any other.
func seededNode(t *testing.T, dir string, adjust ...func(*Options)) *node {
	program := mysqltest.Program(t)
	template.Do(func() {
		if template.dir, template.err = os.MkdirTemp("", "mysql-template"); template.err == nil {
			hash := password.SHA2For(adminPassword, "host")
			template.err = program.Initialize(context.Background(), filepath.Join(template.dir, home.Data), hash, SmallServer())
		}
	})
	must(t, template.err)
	must(t, os.CopyFS(home.In(dir).Path(home.Adopted), os.DirFS(template.dir)))
	n := newNode(t, dir, adjust...)
	n.do(func() error { return n.Seed(1) })
	return n
}

func (n *node) start() {
	n.turns = sched.NewReal()
	n.committed.Store(0)
	n.opened = open(n.t, n.turns, n.dir, n, n.adjust...)
}

// halt ends the replica as a kill would.
func (n *node) halt() {
	n.shut()
	n.turns.Stop()
}

func (n *node) try(call func() error) (err error) {
	stopped := n.turns.Enter(func() { err = call() })
	return errors.Join(stopped, err)
}

func (n *node) do(call func() error) {
	n.t.Helper()
	must(n.t, n.try(call))
}

// repair is an agent's, which is repeated until it works.
func (n *node) repair() {
	n.t.Helper()
	await(n.t, "its settings are put right", func() bool {
		var leads bool
		n.get(func() { leads = n.term.leading() })
		return n.try(func() error { return n.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: !leads}) }) == nil
	})
}

// currentRun waits until a server runs.
func (n *node) currentRun() (r *run) {
	n.t.Helper()
	await(n.t, "its server runs", func() bool { n.get(func() { r = n.run }); return r != nil })
	return r
}

func (n *node) server() *server.Process {
	n.t.Helper()
	return n.currentRun().process
}

// meddle runs statements as a superuser on the replica's machine could.
func (n *node) meddle(statements ...string) {
	n.t.Helper()
	n.server()
	session, err := server.Connect(n.home.Path(home.Run))
	must(n.t, err)
	defer session.Close()
	must(n.t, session.Exec(n.t.Context(), statements...))
}

func (n *node) awaitCondition(reason engine.Reason, words string) {
	n.t.Helper()
	await(n.t, "it reports "+words, func() bool { return strings.Contains(n.State().Why(reason), words) })
}

// ask waits until the replica takes a client, and returns its answer.
func (n *node) ask(query string) (answer string) {
	n.t.Helper()
	await(n.t, "it answers "+query, func() bool {
		var err error
		answer, err = n.admin.Ask(n.t.Context(), query)
		return err == nil
	})
	return answer
}

func (n *node) expect(query, want string) {
	n.t.Helper()
	if got := n.ask(query); got != want {
		n.t.Fatalf("%s gave %.300q, want %.300q", query, got, want)
	}
}

func (n *node) write(statements string) {
	n.t.Helper()
	n.ask("select 1")
	must(n.t, n.admin.Do(n.t.Context(), statements))
}

// begin sends statements on a connection of their own, and does not wait for the answer.
func (n *node) begin(statements string) <-chan error {
	n.t.Helper()
	conn, err := mysqltest.Connect(n.t, server.AdminUser, adminPassword, n.addr, "tls=skip-verify").Conn(n.t.Context())
	must(n.t, err)
	done := make(chan error, 1)
	go func() {
		defer conn.Close()
		_, err := conn.ExecContext(n.t.Context(), statements)
		done <- err
	}()
	return done
}

func unanswered(t *testing.T, requests ...<-chan error) {
	t.Helper()
	time.Sleep(grace)
	for _, request := range requests {
		if len(request) > 0 {
			t.Fatalf("a request that must wait was answered with %v", <-request)
		}
	}
}

func (n *node) copyFrom(source *node) {
	n.t.Helper()
	n.do(func() error { _, err := enginetest.Copy(n.Engine, source.Engine, source.try); return err })
}

// pair is a shard of two, whose guards are one goroutine.
type pair struct {
	t                 *testing.T
	primary, follower *node
	term              uint64
	// unlink stops that goroutine. While holding is set it carries entries, but commits none.
	unlink  func()
	holding atomic.Bool
	// spooled is how much the follower has of a long entry. It is given no more once that has reached spoolLimit, unless that is 0.
	spooled, spoolLimit atomic.Uint64
}

const rows = "select id from d.t order by id"

// newPair returns one whose table d.t has the row 1.
func newPair(t *testing.T, adjust ...func(*Options)) *pair {
	parallel(t)
	return pairOf(seededNode(t, t.TempDir(), adjust...), seededNode(t, t.TempDir(), adjust...))
}

func pairOf(primary, follower *node) *pair {
	p := &pair{t: primary.t, primary: primary, follower: follower}
	p.lead()
	p.t.Cleanup(func() { p.unlink() })
	primary.write("create database d; create table d.t (id int primary key, v int); insert into d.t values (1, 1)")
	p.settle()
	return p
}

func (p *pair) lead() {
	p.t.Helper()
	p.term++
	p.primary.inherited.Store(p.primary.State().End.Index)
	p.primary.do(func() error { return p.primary.Lead(p.term) })
	p.primary.repair()
	p.link()
}

func (p *pair) link() {
	ctx, cancel := context.WithCancel(context.Background())
	var carrying sync.WaitGroup
	p.unlink = func() { cancel(); carrying.Wait() }
	p.holding.Store(false)
	p.spooled.Store(0)
	carrying.Go(func() {
		for sched.Rest(ctx, time.Millisecond) {
			if err := p.carry(); err != nil {
				p.t.Error(err)
				return
			}
		}
	})
}

func (p *pair) carry() error {
	chunk, long, err := p.carryPiece()
	if err == nil && !long {
		err = p.primary.try(func() (err error) { chunk, err = p.primary.Read(p.follower.State().End.Index, 1<<20); return err })
	}
	if err == nil && len(chunk.GetData()) > 0 {
		err = p.follower.try(func() error { return p.follower.Append(chunk) })
	}
	index := min(p.primary.State().Durable.Index, p.follower.State().Durable.Index)
	if err != nil || p.holding.Load() || index <= p.primary.inherited.Load() {
		return err
	}
	for _, n := range []*node{p.primary, p.follower} {
		n.committed.Store(index)
		err = errors.Join(err, n.turns.Enter(func() { n.Commit(index) }))
	}
	return err
}

// settle waits until the follower has applied all that the primary has.
func (p *pair) settle() {
	p.t.Helper()
	await(p.t, "the follower has applied the log", func() bool {
		state := p.follower.State()
		if len(state.Settings.GetDrifted()) > 0 && state.Applied == 0 {
			p.t.Fatalf("the follower has stopped: %v", state.Conditions)
		}
		return state.Applied == p.primary.State().End.Index
	})
}

// hold takes the write quorum away, and returns once some statements wait for it.
func (p *pair) hold(statements string) <-chan error {
	p.t.Helper()
	p.primary.ask("select 1")
	p.holding.Store(true)
	end := p.primary.State().End.Index
	done := p.primary.begin(statements)
	await(p.t, "the write is in the log", func() bool { return len(done) > 0 || p.follower.State().End.Index > end })
	if len(done) > 0 {
		p.t.Fatalf("with no write quorum, %s was answered with %v", statements, <-done)
	}
	return done
}

// failOver has the two change places.
func (p *pair) failOver() {
	p.t.Helper()
	p.unlink()
	old := p.primary
	old.do(old.Yield)
	if shared := p.follower.State().End.Index; shared < old.State().End.Index {
		old.do(func() error { return old.Cut(shared) })
	}
	old.repair()
	p.primary, p.follower = p.follower, old
	p.lead()
}
