package guard

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Register serves the replica API, and the requests of other replicas.
func (g *Guard) Register(mux *transport.Mux) {
	agent, host := transport.RoleAgent, transport.RoleHost
	operator, viewer := transport.RoleOperator, transport.RoleViewer
	transport.Handle(mux, admitting(g, g.serveStatus), agent, operator, viewer, host)
	transport.Handle(mux, admitting(g, g.serveLocate), agent, operator, viewer, host, transport.RoleClient, transport.RoleStore)
	transport.Handle(mux, g.serveVet, operator)
	transport.Handle(mux, g.serveMend, agent)
	transport.Handle(mux, g.serveQuiesce, agent)
	transport.Handle(mux, g.serveFence, agent)
	transport.Handle(mux, g.serveSync, agent)
	transport.Handle(mux, g.serveBackup, agent)
	transport.Handle(mux, g.serveRestoreStep, agent)
	transport.Handle(mux, g.serveInstall, agent)
	transport.Handle(mux, g.serveConvert, agent)
	transport.Handle(mux, admitting(g, g.serveCatalog), host)
	transport.Handle(mux, admitting(g, g.serveOutline), host)
	transport.Handle(mux, g.serveShowPlacement, host)
	transport.Handle(mux, admitting(g, g.serveConfirm), host)
	mux.HandleBy(new(api.FetchRequest), func() transport.Exchange { return &fetchExchange{g: g} }, host)
	transport.Handle(mux, admitting(g, g.serveFeed), host)
	transport.Handle(mux, admitting(g, g.servePull), host)
	transport.Handle(mux, admitting(g, forAnyPeer(g.catchup.ServeCopy)), host)
	transport.Handle(mux, admitting(g, forAnyPeer(g.catchup.ServeBlocks)), host)
	transport.Handle(mux, admitting(g, forAnyPeer(g.catchup.ServeEndCopy)), host)
	transport.Handle(mux, admitting(g, forAnyPeer(g.catchup.ServeKeepLog)), host)
}

// forAnyPeer is for a request whose answer does not depend on who has been admitted.
func forAnyPeer[R, A any](serve func(R) (A, error)) func(transport.Peer, R) (A, error) {
	return func(_ transport.Peer, request R) (A, error) { return serve(request) }
}

// admitting serves a host only if the shard is placed on it, and only in the name of its own replica.
func admitting[R, A any](g *Guard, serve func(transport.Peer, R) (A, error)) func(transport.Peer, R) (A, error) {
	return func(caller transport.Peer, request R) (none A, _ error) {
		if caller.Role != transport.RoleHost {
			return serve(caller, request)
		}
		var sender *api.Member
		if named, is := any(request).(interface{ GetFrom() string }); is {
			sender = &api.Member{Id: named.GetFrom(), Host: caller.Name}
		}
		if err := g.callers.Admit(g.promise.Record(), caller.Name, sender); err != nil {
			return none, err
		}
		return serve(caller, request)
	}
}

func (g *Guard) serveShowPlacement(caller transport.Peer, request *api.ShowPlacementRequest) (*api.Empty, error) {
	return new(api.Empty), g.callers.Show(g.promise.Record(), caller.Name, request.GetPlacement())
}

func (g *Guard) serveStatus(from transport.Peer, request *api.StatusRequest) (*api.Status, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	byAgent, wait := from.Role == transport.RoleAgent, env.WaitOf(request.GetWaitMs())
	if byAgent {
		g.hearAgent(from, request)
		if !shard.Unrelated(g.promise.Record(), request.GetRecord()) {
			g.adopt(request.GetRecord())
		}
	}
	g.detector.AwaitVerdict(env.WaitOf(request.GetVerdictWaitMs()))
	if request.GetRecheck() {
		g.recheck(request.GetPrimaryAnswers(), env.FromMicros(request.GetRoundTripMicros()))
	}
	if g.leader != nil && byAgent && wait == 0 {
		g.leader.FeedAll()
	}
	if applier := g.db.Features.LeisurelyApplier; applier != nil && wait == 0 {
		applier.Hurry()
	}
	due, term := g.Sched.Now().Add(wait), g.promise.Kept().GetToken().GetTerm()
	sched.Until(g.Sched, &g.StatusChanged, wait, func() bool {
		return g.reporter.version != request.GetVersion() || g.promise.BootID() != request.GetBootId()
	})
	// A change passes through states that look like faults, so a watcher is
	// shown its outcome instead, unless that is slow to come.
	if byAgent && g.promise.Kept().GetToken().GetTerm() > term {
		sched.Until(g.Sched, &g.StatusChanged, min(due.Sub(g.Sched.Now()), g.Timing.TermChange()), g.reporter.settled)
	}
	sched.Until(g.Sched, &g.StatusChanged, min(wait, g.Timing.Change()), func() bool { return g.follower.Pauses() == 0 })
	if keeper := g.db.Features.LocalKeeper; keeper != nil && request.GetUnshared() && byAgent {
		unshared := keeper.Unshared()
		status := g.Status()
		status.Unshared = unshared
		return status, nil
	}
	if request.GetTimeSync() && byAgent {
		took := env.Micros(g.disk.ProbeOrJoin(g.Timing.Look()))
		status := g.Status()
		status.Vitals.SyncMicros = cmp.Or(took, status.GetVitals().GetSyncMicros())
		return status, nil
	}
	if g.Slack() > 0 {
		g.KeepPace() // the monitor has slowed down with the rest, and would be late to find the shortage over
	}
	status := g.Status()
	if request.GetWantsWaitNotes() {
		status.WaitNotes = g.waitNotes.Read(func(id string, since time.Time) bool { return g.leader != nil && g.leader.SpokeSince(id, since) })
	}
	if byAgent && len(status.GetAlerts()) > 0 {
		status.Complaint = g.db.Engine.State().Complaint
	}
	return status, nil
}

// hearAgent takes what an agent's request for the status also says. It does not yield.
func (g *Guard) hearAgent(from transport.Peer, request *api.StatusRequest) {
	if request.GetBootId() == g.promise.BootID() && request.GetVersion() > g.reporter.version {
		g.reverted("an agent has a later status of it")
	}
	g.memory.Check(request.GetHeard())
	g.notes.HearAgent(from.Cell, request)
	g.waitNotes.Post(request.GetWaitNote())
	if after := request.GetFailoverAfterMs(); after > 0 {
		g.SetFailoverAfter(time.Duration(after) * time.Millisecond)
	}
}

// serveLocate tells a client which replica leads, and may hold the request until that changes.
func (g *Guard) serveLocate(_ transport.Peer, request *api.LocateRequest) (*api.Location, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if request.GetWaitMs() > 0 && request.GetAfterTerm() == g.promise.Record().GetTerm() && !g.detector.Accused() {
		g.detector.HearComplaint(env.WaitOf(request.GetSilentMs()))
	}
	successor := func() bool {
		return g.successorIn > g.promise.Record().GetTerm() && g.successorIn >= g.promise.Term()
	}
	sched.Until(g.Sched, &g.StatusChanged, env.WaitOf(request.GetWaitMs()), func() bool {
		return g.promise.Record().GetTerm() > request.GetAfterTerm() || request.GetWantsSuccessor() && successor()
	})
	return &api.Location{Record: g.promise.Record(), Successor: successor(), FailoverAfterMs: env.Millis(g.Timing.FailoverAfter())}, nil
}

func (g *Guard) serveConfirm(_ transport.Peer, request *api.ConfirmRequest) (*api.Vote, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	arrived := g.Sched.Now()
	g.memory.Check(request.GetHeard())
	g.adopt(request.GetRecord())
	if request.GetDoubts() && request.GetTerm() == g.promise.Record().GetTerm() {
		g.detector.Suspect(g.promise.Record())
	}
	if request.GetPortFailed() && request.GetTerm() == g.promise.Record().GetTerm() {
		g.port.BeginRound(1)
	}
	if request.GetOfPrimary() {
		g.holdQuestion(request)
	}
	vote := g.peers.Vote(request.GetTerm())
	vote.HeldMicros, vote.Heard, vote.Trouble = g.HeldSince(arrived), g.memory.MarksOf(request.GetFrom()), g.reporter.trouble()
	vote.BenchFloor = g.notes.ObeyFloor(request)
	if applied := request.GetAppliedIndex(); applied > 0 {
		vote.StalenessMicros = uint64(g.staleness.Staleness(applied, g.Sched.Now()).Microseconds())
	}
	if g.leader != nil {
		vote.EndIndex, vote.ReportsSlots = g.leader.End(), true
	}
	return vote, nil
}

// holdQuestion waits for a promotion that is on its way, and then for as long as the asker wants.
func (g *Guard) holdQuestion(request *api.ConfirmRequest) {
	term := request.GetTerm()
	sched.Until(g.Sched, &g.StatusChanged, g.Timing.Change(), func() bool {
		mayBePromoted := g.promise.InOpenTerm() || g.promise.Record().GetTerm() == term && g.promise.NamedPrimary(g.promise.Record())
		return g.leader != nil || g.promise.Term() != term || !mayBePromoted
	})
	if l := g.leader; l != nil && l.Term() == term {
		l.HoldQuestion(request)
	}
}

func (g *Guard) servePull(_ transport.Peer, request *api.PullRequest) (*api.Batch, error) {
	return g.catchup.ServePull(request)
}
