package guard

import (
	"fmt"
	"log/slog"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/guard/catchup"
	"cellmend/internal/guard/confirm"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/detector"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/exclusion"
	"cellmend/internal/guard/follower"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/leader"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/guard/revert"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/guard/waitnote"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Options are a replica's surroundings.
type Options struct {
	Sched    sched.Scheduler
	Net      transport.Network
	Identity *api.Identity
	Member   *api.Member
	// HostAddr is where its host listens, which sets the limits on its copies. If it is empty, there are none.
	HostAddr string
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
	Engine engine.Opener
	// Timing is the default if it is zero.
	Timing timing.Policy
	// Trace takes the audit trail, and must not yield. It and Log may be nil.
	Trace func(*api.Trace)
	Log   *slog.Logger
}

// Guard is one replica's guard.
type Guard struct {
	*env.Env
	callers   *placement.Callers
	promise   *promise.Keeper
	memory    *revert.Memory
	peers     *peer.Peers
	disk      *health.Disk
	flow      *health.Flow
	links     *health.LinkProbes
	db        *database.Database
	sender    *transfer.Sender
	receiver  *transfer.Receiver
	detector  *detector.Detector
	port      *detector.Port
	confirmer *confirm.Confirmer
	notes     *exclusion.Notes
	waitNotes waitnote.Board
	staleness *staleness.Survey
	catchup   *catchup.Catchup
	follower  *follower.Follower
	// leader is nil unless the replica leads.
	leader    *leader.Leader
	reporter  reporter
	successor successor

	// promotedTerm keeps a run from leading twice in one term.
	promotedTerm uint64
	// successorIn is the last term whose term change meant to promote this replica.
	successorIn uint64
}

// Open starts a new run of a replica. It refuses a data directory or a promise
// that belongs to another replica.
func Open(opts Options) (*Guard, error) {
	g, asked := assemble(opts), opts.Sched.Now()
	if err := g.boot(opts); err != nil {
		return nil, fmt.Errorf("starting replica %s: %w", g.ID(), err)
	}
	g.promise.Trace(api.Act_ACT_BOOT, asked, nil, nil)
	if !opts.ByHand && g.promise.StartedUnderToken() {
		g.finishStart(g.Sched.Now())
	}
	g.follower.Restart()
	g.Sched.Go(g.monitor)
	return g, nil
}

// BoundTo is the term that the replica is promised to, even if its disk has yet to take that, and its status to show it.
func (g *Guard) BoundTo() uint64 { return g.promise.Term() }
