package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
)

// health is how a replica's work is going, by outcome and whatever its engine.
type health struct {
	flow api.Flow
	// fetching, applying and copying are a follower's work.
	fetching, applying, copying stall
	// received counts the bytes of log and of copies, the latest of which came at receivedAt.
	received   uint64
	receivedAt time.Time
	syncs      latency
	// slowSync is how long syncs usually took when the disk was last slow as a rule, which was until slowUntil.
	slowSync  time.Duration
	slowUntil time.Time
	// probingSince is when the probe of the disk that is under way began, or zero.
	probingSince time.Time
	// retimeRest is how long a slow disk must have been idle before it is probed again, or zero for the least.
	retimeRest time.Duration
	// own is what a primary finds wrong with itself, and ofPrimary what a follower last heard of that.
	own       trouble
	ofPrimary *api.Trouble
	halt      halt
}

type trouble struct {
	cause string
	flow  api.Flow
}

// judgeFlow publishes a change in the flow.
func (g *Guard) judgeFlow() {
	h, flow := &g.health, api.Flow_FLOW_OK
	if g.lead != nil {
		flow = g.lead.flow()
	} else if g.noteFollowing(); g.hasStalled(&h.fetching) || g.hasStalled(&h.applying) || g.hasStalled(&h.copying) {
		flow = api.Flow_FLOW_STALLED
	}
	if flow != h.flow {
		h.flow = flow
		g.log.Info("the flow changed", "flow", flow.String())
		g.publish()
	}
}

// rejudgeFlow ends a bad flow as soon as work moves, and otherwise costs nothing.
func (g *Guard) rejudgeFlow() {
	if g.health.flow != api.Flow_FLOW_OK {
		g.judgeFlow()
	}
}

// busySince reports whether there is work to watch, or has been since an instant.
func (g *Guard) busySince(instant time.Time) bool {
	if l := g.lead; l != nil {
		return l.waiting() || l.commits.latency.ended.After(instant)
	}
	h := &g.health
	return !h.fetching.since.IsZero() || !h.applying.since.IsZero() || !h.copying.since.IsZero()
}

// shouldFollow reports whether this replica has a live primary whose log it should have.
func (g *Guard) shouldFollow() bool {
	return g.contact.verdict == api.Contact_CONTACT_OK && !g.inOpenTerm() && !g.reseeding()
}

func (g *Guard) noteFetching() {
	at := g.position().Index
	g.health.fetching.note(g.s.Now(), g.shouldFollow() && g.following.sourceIndex > at, g.health.received+at)
}

func (g *Guard) noteFollowing() {
	g.noteFetching()
	// A database that is not running is reported as that.
	state := g.engine.State()
	behind := state.Applied > 0 && !state.ApplyWaits && state.Applied < min(g.following.commit, g.position().Index)
	g.health.applying.note(g.s.Now(), behind && !g.reseeding(), state.Applied+state.Recovered)
}

// awaitSource counts the copies and pulls that wait for their source's answer.
func (g *Guard) awaitSource(more int) {
	g.awaitingSource += more
	g.health.copying.note(g.s.Now(), g.awaitingSource > 0, g.health.received)
	g.rejudgeFlow()
}

// hearPrimary takes what the record's primary says of itself. The end of its log may be unknown, and zero.
func (g *Guard) hearPrimary(said *api.Trouble, endIndex uint64) {
	if endIndex > 0 {
		g.following.sourceIndex = endIndex
		g.noteFetching()
	}
	was := g.health.ofPrimary
	if g.health.ofPrimary = said; was.GetCause() != said.GetCause() {
		g.publish()
	}
}

// forgetPrimary starts afresh under a new record.
func (g *Guard) forgetPrimary() {
	h := &g.health
	h.flow, h.fetching, h.applying, h.ofPrimary = api.Flow_FLOW_OK, stall{}, stall{}, nil
	g.memory.keepCohort(g.record())
	g.distances.keepCohort(g.record())
}

// ownTrouble names the worst that the record's primary knows of itself.
func (g *Guard) ownTrouble() trouble {
	stalled := func(cause string) trouble { return trouble{cause, api.Flow_FLOW_STALLED} }
	switch settings := g.seen.settings; {
	case g.record().GetPrimary() != g.id() || g.inOpenTerm():
		return trouble{}
	case g.disk() == api.Disk_DISK_DAMAGED:
		return stalled("its disk is damaged")
	case g.disk() == api.Disk_DISK_STALLED:
		return stalled("its disk has stalled")
	case g.disk() == api.Disk_DISK_FULL:
		return stalled("its disk is full")
	case g.seen.why(engine.Stopped) != "":
		return stalled("its database has stopped: " + g.seen.why(engine.Stopped))
	case g.lead == nil:
		return trouble{}
	case g.seen.blocking(engine.Serve) != "":
		return stalled("its database is unusable: " + g.seen.blocking(engine.Serve))
	case g.lead.serving() && (settings.GetReadOnly() || !settings.GetApply()):
		return stalled("its settings stop writes")
	case g.health.flow == api.Flow_FLOW_STALLED:
		return stalled("its commits have stalled")
	case g.standsStill():
		return trouble{"it commits nothing", api.Flow_FLOW_OVERDUE}
	case g.health.flow == api.Flow_FLOW_SLOW:
		return trouble{"its commits are slow", api.Flow_FLOW_SLOW}
	case g.lead.serving() && !settings.EqualVT(primarySettings()):
		return trouble{cause: "its settings are wrong"}
	}
	return trouble{}
}

// trouble is what a primary tells its followers, or nil.
func (g *Guard) trouble() *api.Trouble {
	if g.health.own.cause == "" {
		return nil
	}
	return &api.Trouble{Cause: g.health.own.cause, Flow: g.health.own.flow, BatchBytes: uint32(g.batchBytes())}
}

// batchBytes is about the size of the primary's recent batches, as far as this replica knows.
func (g *Guard) batchBytes() int {
	if g.lead != nil {
		return g.lead.batchBytes
	}
	return int(g.health.ofPrimary.GetBatchBytes())
}

// waited is how long something has been under way, or zero if its start is.
func (g *Guard) waited(since time.Time) time.Duration {
	if since.IsZero() {
		return 0
	}
	return g.awake(since)
}

// timeSync notes a small write to the disk that ends now.
func (g *Guard) timeSync(began time.Time) {
	h, syncs := &g.health, &g.health.syncs
	if usual := syncs.usual(); usual > g.t.SlowCommit() {
		h.slowSync, h.slowUntil = usual, g.s.Now()
	}
	if syncs.add(g.t, g.s.Now(), g.awake(began), g.t.SlowCommit()); syncs.quick >= len(syncs.recent) {
		syncs.debt, syncs.slow = 0, false
	}
}

// retimeDisk probes a disk that was slow when it was last used, or an idle replica would be passed over for good
// after one slow sync. The rests grow, so that the probes of many replicas don't keep a disk slow. It does not yield.
func (g *Guard) retimeDisk() {
	const longestRest = 10 * time.Minute
	h := &g.health
	rest := max(h.retimeRest, 2*g.t.MeanOver())
	if h.syncs.mean.value <= g.t.SlowSync() {
		h.retimeRest = 0
	} else if g.survey == nil && g.s.Now().Sub(h.syncs.ended) > rest {
		h.retimeRest = min(2*rest, longestRest)
		g.s.Go(func() {
			if took := g.probeDisk(); took > 0 && took <= g.t.SlowSync() {
				h.retimeRest = 0
			}
		})
	}
}

// usualSync is what to expect of the syncs in work that began at an instant, though the disk may have recovered since.
func (g *Guard) usualSync(began time.Time) time.Duration {
	h := &g.health
	if began.After(h.slowUntil) {
		return h.syncs.usual()
	}
	return max(h.syncs.usual(), h.slowSync)
}

// vitals also has the disk timed again if its figure is old and bad, since someone is reading it.
func (g *Guard) vitals(state State) *api.Vitals {
	h := &g.health
	g.retimeDisk()
	usual := h.syncs.mean.value
	if g.lead != nil {
		usual = h.syncs.lately() // a follower is not flattered so, or it would seem the better primary
	}
	sync := max(usual, g.waited(state.BusySince), g.waited(h.probingSince))
	vitals := &api.Vitals{SyncMicros: micros(sync), ReceivedBytes: h.received, Links: g.links(), Crowded: state.Crowded, SlackMs: millis(g.shortage.slack)}
	if l := g.lead; l != nil {
		vitals.CommitMicros = micros(max(l.commits.latency.steadily(g.t), l.commits.loss.wait, g.waited(l.commits.timedSince), sync))
	}
	return vitals
}
