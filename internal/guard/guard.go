// Package guard is what a replica enforces, whatever its database: it accepts
// changes only under rising tokens, confirms a primary before it follows it,
// does not count while it may have forgotten, and gates every acknowledgement.
//
// A Guard wraps an Engine and serves the replica API. It runs under one
// scheduler, and every method needs the turn. A promise binds it from the
// moment that it is admitted, but is reported only once it is durable. Status
// and votes never wait for a disk.
package guard

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Options are a replica's surroundings.
type Options struct {
	Sched    sched.Scheduler
	Net      transport.Network
	Identity *api.Identity
	Member   *api.Member
	// Data holds DataDir, which the guard shares with the engine. Host holds
	// PromiseDir. Witness holds WitnessPath, and must not outlive the machine.
	Data, Host, Witness              disk.FS
	DataDir, PromiseDir, WitnessPath string
	// TryPort opens and drops a connection to a member's database port, and may
	// yield. If it is nil, no port is tried.
	TryPort func(addr string, timeout time.Duration) error
	// Queue returns this process's waits for a processor so far, and must not yield. If it is nil, there are none.
	Queue func() cpu.Queue
	// Placement is what the replica shows to others that don't know it.
	Placement placement.Own
	// PromiseMade says that a host has made the promise files, so a missing one is
	// lost. Without it, the replica makes its own.
	PromiseMade bool
	// ByHand says that no host started this run, whatever token a start that failed has left in the host's file.
	ByHand bool
	Engine Opener
	// Timing is the default if it is zero.
	Timing timing.Policy
	// Trace takes the audit trail, and must not yield. It and Log may be nil.
	Trace func(*api.Trace)
	Log   *slog.Logger
}

// Guard is one replica's guard.
type Guard struct {
	opts     Options
	s        sched.Scheduler
	log      *slog.Logger
	engine   Engine
	features engine.Features
	callers  *placement.Callers
	// usual is the policy, with the failover-after that an agent last sent. t is that, slowed by any shortage of processors.
	usual, t timing.Guard
	shortage shortage
	// work is held across each call that changes the engine. Whoever takes it
	// checks its token again, so a higher token drains older work by taking it.
	work *sched.Limiter

	// promise is the latest admitted, which files may not have yet.
	promise               *api.Promise
	proven, lost, damaged bool
	unbroken              bool
	waiverServed          bool
	files                 files
	witness               witness

	lead *leadership // nil unless it leads
	// promotedTerm keeps a run from leading twice in one term.
	promotedTerm uint64
	// bootedAt is when this process began, and forgot what it had promised its primary.
	bootedAt time.Time
	// mayBenchUntil is when the agents' leave to bench followers runs out.
	mayBenchUntil time.Time
	suspension    suspension
	following     following
	contact       contact
	doubtEnded    sched.Signal
	idleWatch     *answerWatch // kept for the next call to the primary
	distances     distances
	memory        memory
	staleness     *staleness.Survey

	// intake paces the entries that it takes, and reads holds those that it gives in parts.
	intake intake
	reads  []*read
	health health
	survey *survey // nil unless the primary is troubled
	port   portWatch
	clock  wakefulness

	syncing    *syncJob
	reseed     *reseed // the one under way, or one that was overtaken
	reseedErr  error   // the outcome of the latest to run to its end
	restoring  *sched.Limiter
	copies     []*outgoingCopy
	progressed time.Time // the last progress at seq 0
	// awaitingSource counts the copies that wait for their source's answer.
	awaitingSource int
	// stalled is what the monitor found of the disk at stalledAt.
	stalled   bool
	stalledAt time.Time

	seen      facts
	published *api.Status // the fields that version covers
	version   uint64
	changed   sched.Signal // broadcast when version rises, and when a change ends
}

// Open starts a new run of a replica. It refuses a data directory or a promise
// that belongs to another replica.
func Open(opts Options) (*Guard, error) {
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	opts.Timing = cmp.Or(opts.Timing, timing.Default())
	opts.Net = placement.Showing(opts.Sched, opts.Net, opts.Placement)
	g := &Guard{opts: opts, usual: opts.Timing.Guard(0), t: opts.Timing.Guard(0), s: opts.Sched, log: opts.Log, work: sched.NewLimiter(opts.Sched, 1), restoring: sched.NewLimiter(opts.Sched, 1)}
	g.staleness = staleness.NewSurvey(g.s, g.id(), g.askStaleness)
	g.callers = placement.NewCallers(opts.Identity, opts.Placement)
	asked := g.s.Now()
	g.bootedAt = asked
	g.keepPace()
	if err := g.boot(); err != nil {
		return nil, fmt.Errorf("starting replica %s: %w", g.id(), err)
	}
	g.trace(api.Act_ACT_BOOT, asked, nil, nil)
	g.finishStart(g.s.Now())
	g.restartFollowing()
	g.s.Go(g.monitor)
	return g, nil
}

// Changed implements Gate.
func (g *Guard) Changed() {
	if g.published == nil {
		return // still booting
	}
	state := g.engine.State()
	if g.lead != nil {
		g.lead.logMoved(state)
	}
	was, now := g.seen, factsOf(state)
	if was.equal(now) {
		return
	}
	g.seen = now
	if now.disk == api.Disk_DISK_DAMAGED && was.disk != now.disk {
		g.foundDamage("the engine found its data damaged")
	}
	if was.settings.GetFetch() != now.settings.GetFetch() || was.settings.GetSource() != now.settings.GetSource() {
		g.restartFollowing()
	}
	g.publish()
}

func (g *Guard) id() string { return g.opts.Identity.GetReplica() }

func (g *Guard) record() *api.Record { return g.promise.GetRecord() }

// term is the promised term.
func (g *Guard) term() uint64 { return g.promise.GetToken().GetTerm() }

// inOpenTerm reports whether the promised term has no record yet.
func (g *Guard) inOpenTerm() bool { return g.term() > g.record().GetTerm() }

// newerRecord returns the newest record if it is above term.
func (g *Guard) newerRecord(term uint64) *api.Record {
	if g.record().GetTerm() > term {
		return g.record()
	}
	return nil
}

func (g *Guard) addressed(target *api.Identity) error {
	return shard.CheckIdentity(g.opts.Identity, target)
}

func (g *Guard) identityOf(m *api.Member) *api.Identity {
	return shard.Identity(g.opts.Identity.GetFleet(), g.opts.Identity.GetShard(), m)
}

func endpointOf(m *api.Member) transport.Endpoint { return transport.Replica(m) }

func waitOf(ms uint32) time.Duration { return min(time.Duration(ms)*time.Millisecond, maxWait) }

func millis(d time.Duration) uint32 { return uint32(min(d.Milliseconds(), 1<<32-1)) }

func micros(d time.Duration) uint32 { return uint32(min(d.Microseconds(), 1<<32-1)) }

func fromMicros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }

// trace adds a line to the audit trail. The change is nil for an act with no request.
func (g *Guard) trace(act api.Act, asked time.Time, change *api.Change, refusal error) {
	if g.opts.Trace == nil {
		return
	}
	line := &api.Trace{
		Act:         act,
		Identity:    g.opts.Identity,
		BootId:      g.promise.GetBootId(),
		AskedUnixNs: asked.UnixNano(),
		DoneUnixNs:  g.s.Now().UnixNano(),
		Token:       g.promise.GetToken(),
		Refusal:     api.RefusalOf(refusal),
	}
	if change != nil {
		line.Token, line.AskedBootId = change.GetToken(), change.GetBootId()
	}
	if act == api.Act_ACT_FOLLOW || act == api.Act_ACT_PROMOTE {
		line.RecordTerm, line.Primary = g.record().GetTerm(), g.record().GetPrimary()
	}
	g.opts.Trace(line)
}
