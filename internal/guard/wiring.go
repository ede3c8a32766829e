package guard

import (
	"cmp"
	"log/slog"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/catchup"
	"cellmend/internal/guard/confirm"
	"cellmend/internal/guard/copying"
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
	"cellmend/internal/guard/site"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/placement"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// assemble makes a guard's parts, and joins them. It touches no file.
func assemble(opts Options) *Guard {
	e := &env.Env{Sched: opts.Sched, Log: cmp.Or(opts.Log, slog.New(slog.DiscardHandler)), Identity: opts.Identity, Member: opts.Member}
	e.Start(cmp.Or(opts.Timing, timing.Default()), opts.Queue)
	g := &Guard{Env: e, callers: placement.NewCallers(opts.Identity, opts.Placement)}
	w := wiring{g}
	g.reporter.Guard, g.successor.Guard, g.waitNotes.Env = g, g, e
	g.promise = promise.New(e, promise.Copies{
		Data: opts.Data, Host: opts.Host, Witness: opts.Witness,
		DataDir: opts.DataDir, PromiseDir: opts.PromiseDir, WitnessPath: opts.WitnessPath,
	}, w, opts.Trace)
	g.memory = &revert.Memory{Promise: g.promise, Owner: w}
	g.peers = &peer.Peers{
		Env: e, Net: placement.Showing(opts.Sched, opts.Net, opts.Placement), DialPort: opts.TryPort,
		Promise: g.promise, Memory: g.memory, Parent: w,
	}
	g.disk = &health.Disk{Env: e, FS: opts.Data, Dir: opts.DataDir, Parent: w}
	g.flow = &health.Flow{Env: e, Peers: g.peers, Disk: g.disk, Parent: w}
	g.links = &health.LinkProbes{Env: e, Promise: g.promise, Peers: g.peers, Disk: g.disk, Parent: w}
	g.db = &database.Database{Env: e, Promise: g.promise, Disk: g.disk, Parent: w}
	g.sender = &transfer.Sender{Env: e, DB: g.db, Parent: w}
	g.receiver = &transfer.Receiver{Env: e, DB: g.db, Peers: g.peers, Flow: g.flow, Parent: w}
	g.detector = &detector.Detector{Env: e, Promise: g.promise, Peers: g.peers, Disk: g.disk, Parent: w, BootedAt: e.Sched.Now()}
	g.port = &detector.Port{Env: e, Promise: g.promise, Peers: g.peers, Detector: g.detector, Links: g.links, Parent: w}
	g.confirmer = &confirm.Confirmer{Env: e, Promise: g.promise, Peers: g.peers, Detector: g.detector}
	g.notes = &exclusion.Notes{Env: e, Promise: g.promise}
	g.staleness = staleness.NewSurvey(e.Sched, e.ID(), g.peers.AskStaleness)
	g.catchup = &catchup.Catchup{
		Env: e, Promise: g.promise, DB: g.db, Disk: g.disk, Sender: g.sender, Receiver: g.receiver, Parent: w,
		Limiter: &copying.Limiter{Env: e, Net: opts.Net, HostAddr: opts.HostAddr},
	}
	g.follower = &follower.Follower{
		Env: e, Promise: g.promise, Peers: g.peers, Memory: g.memory, DB: g.db, Disk: g.disk, Flow: g.flow, Receiver: g.receiver,
		Detector: g.detector, Port: g.port, Confirmer: g.confirmer, Notes: g.notes, Staleness: g.staleness, Parent: w,
	}
	g.follower.Giver = &site.Giver{Env: e, DB: g.db, Sender: g.sender, Follower: g.follower}
	return g
}

func (g *Guard) leaderParts() leader.Parts {
	return leader.Parts{
		Env: g.Env, Promise: g.promise, Peers: g.peers, Memory: g.memory, DB: g.db, Disk: g.disk, Flow: g.flow, Links: g.links,
		Sender: g.sender, Notes: g.notes, Staleness: g.staleness, Parent: wiring{g},
	}
}

// wiring is the guard as its parts see it. Each part's interface says what a method is for.
type wiring struct{ g *Guard }

func (w wiring) Publish()                          { w.g.reporter.publish() }
func (w wiring) Saved()                            { w.g.reporter.publish() }
func (w wiring) Trouble() *api.Trouble             { return w.g.reporter.trouble() }
func (w wiring) Changed()                          { w.g.Changed() }
func (w wiring) Adopt(record *api.Record)          { w.g.adopt(record) }
func (w wiring) Reboot()                           { w.g.reboot() }
func (w wiring) Reverted(evidence string)          { w.g.reverted(evidence) }
func (w wiring) FoundDamage(why string)            { w.g.foundDamage(why) }
func (w wiring) Mend(gr promise.Grant) error       { return w.g.mend(gr, w.g.Sched.Now(), nil) }
func (w wiring) Durable() shard.Position           { return w.g.db.Positions().Durable }
func (w wiring) Witnessed(position shard.Position) { w.g.memory.Reach(position) }
func (w wiring) Synced(began time.Time)            { w.g.disk.TimeSync(began) }
func (w wiring) Reseeding() bool                   { return w.g.catchup.Reseeding() }
func (w wiring) Streaming() bool                   { return w.g.follower.Streaming() }
func (w wiring) RestartFollowing()                 { w.g.follower.Restart() }
func (w wiring) TookCopy()                         { w.g.follower.TookCopy() }
func (w wiring) Leading() bool                     { return w.g.leader != nil }

func (w wiring) HearPrimary(said *api.Trouble, endIndex uint64) {
	w.g.follower.HearPrimary(said, endIndex)
}

// The rest go by whether the replica leads or follows.

func (w wiring) LeadingTerm() uint64 {
	if w.Leading() {
		return w.g.leader.Term()
	}
	return 0
}

func (w wiring) RoundTrip() time.Duration {
	if w.Leading() {
		return w.g.leader.RoundTrip()
	}
	return min(w.g.detector.RoundTrip(), w.g.Timing.LongestRoundTrip())
}

func (w wiring) WriteTime() time.Duration {
	if w.Leading() {
		return w.g.leader.CommitTime()
	}
	return w.g.disk.SyncTime(time.Time{})
}

func (w wiring) MeasureFlow() api.Flow {
	if w.Leading() {
		return w.g.leader.MeasureFlow()
	}
	return w.g.follower.MeasureFlow()
}

func (w wiring) BatchBytes() int {
	if w.Leading() {
		return w.g.leader.BatchBytes()
	}
	return int(w.g.follower.PrimaryTrouble().GetBatchBytes())
}
