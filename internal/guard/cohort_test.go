package guard_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/transport"
)

// cohort is one shard's replicas, with the test itself as their agent.
type cohort struct {
	*testing.T
	world    *sched.World
	net      *transport.Memory
	agent    *sched.Process
	replicas []*replica
	k        uint32
	reads    api.Reads
	record   *api.Record
	seq      uint64
	// lose, if set, picks the packets to drop.
	lose    func(transport.Packet) bool
	packets int
	// delay, if set, is added to each packet's.
	delay func(transport.Packet) time.Duration
	// portErrors has the database ports that can't be reached.
	portErrors map[string]error
	portTries  int
	// processorWait is how long each replica finds that it waits for a processor.
	processorWait time.Duration
	// onStart, if set, sees each replica process before it runs.
	onStart func(*sched.Process)
	// spareRest is what every engine reports.
	spareRest time.Duration
	// unhurried says that nobody reads from the followers.
	unhurried bool
	// While ticking, replicas' clocks never read the same twice, like real ones.
	ticking bool
	ticks   time.Duration
	// keep is what fences ask for.
	keep bool
	// roomy gives engines the limits of a real one.
	roomy bool
	// site names the cells of a far region, whose replicas are observers.
	site []string
}

type cohortEngine struct {
	engine.Engine
	r *replica
}

func (e cohortEngine) State() engine.State {
	state := e.Engine.State()
	state.SpareRest = e.r.c.spareRest
	if e.r.ailment != nil {
		e.r.ailment(&state)
	}
	return state
}

func (e cohortEngine) Features() engine.Features {
	features := engine.Features{ApplyWaiter: e, RoomKeeper: e, Pacer: e, Greeter: e, LeisurelyApplier: e, ReaderEvicter: e, MemberKeeper: &e.r.members}
	if e.r.spooler != nil {
		features.Spooler = e.r.spooler
	}
	return features
}

func (e cohortEngine) AppliedByQuorum(index uint64) { e.r.applied = index }

func (e cohortEngine) Hurry()          {}
func (e cohortEngine) Unhurried() bool { return e.r.c.unhurried }

func (e cohortEngine) RoomUntil() uint64           { return e.r.room }
func (e cohortEngine) QuorumHasRoom(until uint64)  { e.r.quorumRoom = until }
func (e cohortEngine) SlowestHasRoom(until uint64) { e.r.leastRoom = until }

// called notes a call to the engine, unless it repeats the last.
func (e cohortEngine) called(name string) { e.r.calls = slices.Compact(append(e.r.calls, name)) }

func (e cohortEngine) Lead(term uint64) error { e.called("lead"); return e.Engine.Lead(term) }

func (e cohortEngine) Yield() error { e.called("yield"); return e.Engine.Yield() }

func (e cohortEngine) Suspend() error { e.called("suspend"); return e.Engine.Suspend() }

func (e cohortEngine) Greet() { e.r.greeted++ }

func (e cohortEngine) Configure(s *api.Settings) error {
	e.called("configure")
	return e.Engine.Configure(s)
}

type replica struct {
	members engine.Members
	c       *cohort
	// paused is how long its machine's clocks have stood still.
	paused              time.Duration
	member              *api.Member
	identity            *api.Identity
	data, host, witness *disk.Memory
	process             *sched.Process
	guard               *guard.Guard
	db                  *simdb.DB
	traces              []*api.Trace
	// bootID, if set, is that of the next run.
	bootID uint64
	// calls lists what the guard has had the engine do.
	calls []string
	// applied is what the engine was last told that followers have applied.
	applied uint64
	// room is where its disk would be full, and the others what the engine was last told of its followers'.
	room, quorumRoom, leastRoom uint64
	// spooler, if set, makes the engine of each later run one.
	spooler *spooler
	// greeted counts the starts of followers that the engine was told of.
	greeted int
	// ailment, if set, changes what the engine reports.
	ailment func(*engine.State)
	// shortage, if set, is the error of each attempt to open a file on its data disk.
	shortage error
	// adjust, if set, changes the options of each run.
	adjust func(*guard.Options)
}

// shortFS is a data disk that obeys its replica's shortage.
type shortFS struct {
	disk.FS
	r *replica
}

func (f shortFS) Open(path string) (disk.File, error) {
	if f.r.shortage != nil {
		return nil, f.r.shortage
	}
	return f.FS.Open(path)
}

// newCohort starts a replica in each of the cells, with no record.
func newCohort(t *testing.T, k uint32, cells ...string) *cohort {
	c := &cohort{T: t, world: sched.NewWorld(1), k: k}
	t.Cleanup(c.world.Close)
	c.net, c.agent = transport.NewMemory(c.world), c.world.NewProcess()
	c.net.Route = func(p transport.Packet) []time.Duration {
		if c.packets++; c.lose != nil && c.lose(p) {
			return nil
		}
		if c.delay != nil {
			return []time.Duration{200*time.Microsecond + c.delay(p)}
		}
		return []time.Duration{200 * time.Microsecond}
	}
	for i, cell := range cells {
		id := fmt.Sprintf("%s%d", cell, i)
		m := &api.Member{Id: id, Cell: cell, Host: id + "-host", Addr: id + ":1", DbAddr: id + ":2"}
		r := &replica{c: c, member: m, identity: shard.Identity("fleet", "s1", m), data: disk.NewMemory(), host: disk.NewMemory(), witness: disk.NewMemory()}
		r.witness.SyncTime = 0
		c.replicas = append(c.replicas, r)
		r.restart()
	}
	return c
}

// serving returns three replicas in three cells, of which the first leads term 1.
func serving(t *testing.T) (c *cohort, primary, f1, f2 *replica) {
	c = newCohort(t, 1, "a", "b", "c")
	c.changeTerm(1, c.replicas...)
	c.replicas[0].mustWrite("first")
	return c, c.replicas[0], c.replicas[1], c.replicas[2]
}

func (c *cohort) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cohort) refused(err error, code api.Code) {
	c.Helper()
	if !api.Refused(err, code) {
		c.Fatalf("got %v, want a refusal with %v", err, code)
	}
}

func (c *cohort) within(limit time.Duration, what string, holds func() bool) {
	c.Helper()
	if !c.world.RunUntil(limit, holds) {
		for _, r := range c.replicas {
			c.Log(r.status())
		}
		c.Fatalf("not within %v: %s", limit, what)
	}
}

// commit fences the replicas, syncs them, and makes a record whose primary is
// the first. Nobody is told of it.
func (c *cohort) commit(term uint64, reached ...*replica) {
	c.Helper()
	for _, r := range reached {
		c.must(r.fence(term))
	}
	if c.record == nil {
		c.must(reached[0].send(&api.SyncRequest{Change: reached[0].change(term, 0), WaitMs: 1000}))
	}
	source := slices.MaxFunc(reached, func(a, b *replica) int { return a.position().Compare(b.position()) })
	record := &api.Record{Shard: "s1", Term: term, Primary: reached[0].member.Id, Policy: &api.Policy{K: c.k, Reads: c.reads}}
	for _, r := range reached {
		c.must(r.sync(term, source))
		record.Synced = append(record.Synced, &api.Boot{Replica: r.member.Id, BootId: r.status().BootId})
	}
	for _, r := range c.replicas {
		if !slices.Contains(c.site, r.member.Cell) {
			record.Cohort = append(record.Cohort, r.member)
		}
	}
	if c.site != nil {
		record.Policy.Regions = []*api.Region{{Name: "far", Cells: c.site}}
	}
	c.record = record
}

func (c *cohort) changeTerm(term uint64, reached ...*replica) {
	c.Helper()
	c.commit(term, reached...)
	for _, r := range reached {
		c.must(r.send(&api.MendRequest{Change: r.change(term, 0)}))
	}
}

// isolate drops every packet between the replica and the others.
func (c *cohort) isolate(r *replica) {
	c.lose = func(p transport.Packet) bool {
		return p.Caller.Role == transport.RoleHost && (p.Caller.Name == r.member.Host || p.Server.Name == r.member.Id)
	}
}

// rigged is a process whose next random number can be chosen, and whose clock can tick.
type rigged struct {
	*sched.Process
	next   *uint64
	c      *cohort
	paused *time.Duration
}

func (s rigged) Now() time.Time {
	if s.c.ticking {
		s.c.ticks++
	}
	return s.Process.Now().Add(s.c.ticks - *s.paused)
}

func (s rigged) Rand() *rand.Rand {
	if *s.next == 0 {
		return s.Process.Rand()
	}
	return rand.New(s)
}

func (s rigged) Uint64() (n uint64) {
	n, *s.next = *s.next, 0
	return n
}

// errPortSilent is the one of portErrors that takes a try's whole timeout.
var errPortSilent = errors.New("connection timed out")

func (r *replica) open() (err error) {
	c, p := r.c, r.c.world.NewProcess()
	if r.process != nil {
		r.process.Stop()
	}
	if r.process = p; c.onStart != nil {
		c.onStart(p)
	}
	c.world.Do(p, func() {
		data, clock := shortFS{r.data.Mount(p), r}, rigged{p, &r.bootID, c, &r.paused}
		var queue cpu.Queue
		opts := guard.Options{
			Sched: clock, Identity: r.identity, Member: r.member,
			Net:  c.net.Dial(p, transport.Peer{Name: r.member.Host, Role: transport.RoleHost, Cell: r.member.Cell}),
			Data: data, Host: r.host.Mount(p), Witness: r.witness.Mount(p),
			DataDir: "/data", PromiseDir: "/promise", WitnessPath: "/witness",
			TryPort: func(addr string, timeout time.Duration) error {
				if c.portTries++; errors.Is(c.portErrors[addr], errPortSilent) {
					p.Sleep(timeout)
				}
				return c.portErrors[addr]
			},
			Queue: func() cpu.Queue {
				queue.Waits, queue.Waited = queue.Waits+1000, queue.Waited+1000*c.processorWait
				return queue
			},
			Trace: func(line *api.Trace) { r.traces = append(r.traces, line) },
			Engine: func(gate engine.Gate) (engine.Engine, error) {
				options := simdb.Tiny()
				if c.roomy {
					options = simdb.Options{RetainBytes: 1 << 30}
				}
				options.Timeout = 500 * time.Millisecond
				db, err := simdb.Open(clock, data, "/data", gate, options)
				r.db = db
				return cohortEngine{db, r}, err
			},
		}
		if r.adjust != nil {
			r.adjust(&opts)
		}
		if r.guard, err = guard.Open(opts); err == nil {
			mux := new(transport.Mux)
			r.guard.Register(mux)
			c.net.Listen(r.endpoint(), p, mux)
		}
	})
	return err
}

func (r *replica) restart() {
	r.c.Helper()
	r.c.must(r.open())
}

// reboot is a power loss and a new start.
func (r *replica) reboot() {
	r.process.Stop()
	r.data.PowerLoss(nil)
	r.host.PowerLoss(nil)
	r.witness.Replace(disk.NewMemory())
	r.restart()
}

// image returns a function that takes the whole machine back to this instant.
func (r *replica) image() (rollBack func()) {
	data, host := r.data.Clone(), r.host.Clone()
	return func() {
		r.process.Stop()
		r.data.Replace(data)
		r.host.Replace(host)
		r.reboot()
	}
}

func (r *replica) endpoint() transport.Endpoint {
	return transport.Endpoint{Name: r.member.Id, Addr: r.member.Addr}
}

func (r *replica) status() *api.Status { return r.guard.Status() }

func (r *replica) position() shard.Position { return shard.PositionOf(r.status().Position) }

func (r *replica) change(term, seq uint64) *api.Change {
	token := &api.Token{Term: term, Seq: seq, Holder: "agent"}
	return &api.Change{Target: r.identity, Token: token, BootId: r.status().BootId, Record: r.c.record}
}

func (r *replica) callAs(peer transport.Peer, request, answer transport.Message) (err error) {
	c := r.c
	c.world.Do(c.agent, func() { err = c.net.Dial(c.agent, peer).Call(r.endpoint(), request, answer, 5*time.Second) })
	return err
}

func (r *replica) ownAgent() transport.Peer {
	return transport.Peer{Name: "agent", Role: transport.RoleAgent, Cell: r.member.Cell}
}

func (r *replica) send(request transport.Message) error {
	return r.callAs(r.ownAgent(), request, new(api.Status))
}

// sendLater sends a request without waiting for its answer.
func (r *replica) sendLater(request transport.Message) {
	c := r.c
	c.agent.Go(func() {
		_ = c.net.Dial(c.agent, r.ownAgent()).Call(r.endpoint(), request, new(api.Status), 5*time.Second)
	})
}

func (r *replica) fence(term uint64) error {
	return r.send(&api.FenceRequest{Change: r.change(term, 0), Keep: r.c.keep})
}

func (r *replica) sync(term uint64, source *replica) error {
	return r.send(&api.SyncRequest{
		Change: r.change(term, 0), WaitMs: 4000,
		Source: source.member, SourceBootId: source.status().BootId, Until: source.status().Position,
	})
}

// mendRequest is a cell-tier repair by an agent whose newest record is the one given.
func (r *replica) mendRequest(record *api.Record) *api.MendRequest {
	r.c.seq++
	change := r.change(max(record.GetTerm(), r.status().Token.GetTerm()), r.c.seq)
	change.Record = record
	return &api.MendRequest{Change: change}
}

func (r *replica) mend() {
	r.c.Helper()
	r.c.must(r.send(r.mendRequest(r.c.record)))
}

func (r *replica) reseed(from *replica) {
	r.c.Helper()
	request := r.mendRequest(r.c.record)
	request.ReseedFrom = from.member
	r.c.must(r.send(request))
}

func (r *replica) do(request command.Request) (reply command.Reply) {
	r.c.world.Do(r.process, func() { reply = r.db.Do(request) })
	return reply
}

func (r *replica) write(key string) bool {
	return r.do(command.Request{Op: command.Set, Key: []byte(key), Value: []byte("a value of some length")}).Outcome == command.Done
}

func (r *replica) mustWrite(keys ...string) {
	r.c.Helper()
	for _, key := range keys {
		if !r.write(key) {
			r.c.Fatalf("%s did not acknowledge %q: %v", r.member.Id, key, r.status())
		}
	}
}

func (r *replica) reads() bool {
	return r.do(command.Request{Op: command.Get, Key: []byte("first")}).Outcome == command.Done
}

func (r *replica) has(key string) bool {
	_, found := r.db.LocalGet(key)
	return found
}

func (r *replica) set(name, value string) {
	r.c.world.Do(r.process, func() { r.c.must(r.db.Set(name, value)) })
}

func (r *replica) healthy() bool { s := r.status(); return s.Proven && s.Streaming }

func (r *replica) parked() bool {
	s := r.status()
	return !s.Streaming && s.Settings.Source == "" && s.Unconfirmed != ""
}

// outrun writes until the primary has trimmed what a stopped follower needs.
func (r *replica) outrun() {
	r.c.Helper()
	for i := range 200 {
		r.mustWrite(fmt.Sprint("key", i%5))
	}
	r.c.world.Run(2 * time.Second)
}
