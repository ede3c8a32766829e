package leader

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/revert"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Fetch answers a follower's request for entries. It returns no batch, and no error, if the leadership has ended meanwhile.
func (l *Leader) Fetch(request *api.FetchRequest, answer *transfer.BatchBuffer) (*api.Batch, error) {
	arrived := l.Sched.Now()
	batch, err := l.fetch(request, answer)
	if !l.current() {
		return nil, nil // the engine's log may have been another term's by the time that it was read
	}
	if err == nil {
		batch.HeldMicros = l.HeldSince(arrived)
	}
	return batch, err
}

func (l *Leader) fetch(request *api.FetchRequest, answer *transfer.BatchBuffer) (*api.Batch, error) {
	f, err := l.enrol(request.GetFrom(), request.GetBootId())
	if err != nil {
		return nil, err
	}
	defer l.awaitFetch(f)
	// Any other follower may have been forgotten, and none of its acknowledgements counts.
	if f.eligible && !f.stamps.Explain(request.GetStamp()) {
		l.Parent.Reverted(f.member.GetId() + " has an answer from it that it does not remember")
		return nil, peer.NotLeading()
	}
	if shard.Member(l.Promise.Record(), f.member.GetId()) != nil {
		l.Peers.Distances.Note(f.member.GetId(), env.FromMicros(request.GetRoundTripMicros()))
		l.Memory.Hear(revert.Mark{
			Replica: f.member.GetId(), BootID: request.GetBootId(), Term: l.term, Position: shard.PositionOf(request.GetPosition()),
		})
	}
	f.roundTrip, f.takenStamp = env.FromMicros(request.GetRoundTripMicros()), request.GetStamp().GetNumber()
	l.floor.Note(f.heard, l.RoundTrip())
	if f.portClosed != request.GetPortClosed() {
		f.portClosed = request.GetPortClosed()
		l.Parent.Publish()
	}
	admitted := f.eligible && l.exclusions.admit(f, request)
	position := shard.PositionOf(request.GetPosition())
	holds := l.DB.Outline().Holds(position)
	if f.hearFeeding(request, holds); holds {
		l.meter.followerMoved(f, position.Index, request.GetWant().GetHave())
		if f.counts = admitted; f.counts {
			l.acknowledge(f, position.Index, request)
		}
	} else if !sched.Until(l.Sched, &l.news, l.Timing.Heartbeat(), func() bool { return l.end > l.inherited || !l.current() }) {
		// Only the term's first entry contradicts a longer log.
		return nil, api.Refuse(api.Code_CODE_BUSY, "the primary is still opening its term")
	}
	deadline := l.Sched.Now().Add(min(env.WaitOf(request.GetWaitMs()), l.Timing.IdleHeartbeat()))
	if request.GetContinues() != 0 {
		p := f.sent.join(request)
		if p == nil || !holds || l.feederOf(f) != nil {
			return nil, pipelineEnded()
		}
		return l.answerInTurn(f, p, request, deadline, answer)
	}
	return l.answerAlone(f, holds, request, deadline, answer)
}

// answerAlone answers a follower's only fetch. holds says that this log has its position.
func (l *Leader) answerAlone(f *follower, holds bool, request *api.FetchRequest, deadline time.Time, answer *transfer.BatchBuffer,
) (*api.Batch, error) {
	f.sent.restart(0, place{})
	at, bare := placeOf(request), holds && f.feeder != ""
	if bare {
		l.holdFed(f, deadline)
	} else if holds {
		bare = l.hold(f, request, at, deadline)
	}
	feeder := l.feederOf(f)
	f.feeder = feeder.GetId()
	batch, err := l.answer(f, request, at, bare || feeder != nil, answer)
	if err == nil {
		batch.Feeder = feeder
		f.sent.restart(batch.GetStamp().GetNumber(), at.after(batch))
	}
	return batch, err
}

// answerInTurn answers one of a pipeline's fetches. One whose time runs out before its turn comes gets only a heartbeat.
func (l *Leader) answerInTurn(f *follower, p *pipeline, request *api.FetchRequest, deadline time.Time, answer *transfer.BatchBuffer,
) (*api.Batch, error) {
	if len(p.queue) >= int(request.GetDepth()) {
		return l.answer(f, request, p.place, true, answer) // it was sent only for its acknowledgement
	}
	turn := new(sched.Signal)
	p.queue = append(p.queue, turn)
	defer p.leave(turn)
	bare := !sched.Until(l.Sched, turn, deadline.Sub(l.Sched.Now()), func() bool { return p.queue[0] == turn })
	if !bare && !p.ended {
		l.space(f, p, request.GetDepth())
		bare = l.hold(f, request, p.place, deadline)
	}
	if p.ended {
		return nil, pipelineEnded()
	}
	batch, err := l.answer(f, request, p.place, bare, answer)
	if err == nil {
		p.place = p.place.after(batch)
	}
	return batch, err
}

// answer gives a follower what comes after a place, or only a heartbeat.
func (l *Leader) answer(f *follower, request *api.FetchRequest, at place, bare bool, answer *transfer.BatchBuffer) (*api.Batch, error) {
	if !l.current() {
		return nil, peer.NotLeading()
	}
	if bare || l.hush.holds {
		answer.Ending(l.DB.Engine.State().End)
		return l.sign(f, request, answer), nil
	}
	want := request.GetWant()
	want.Have = at.have
	batch, err := l.Sender.Give(at.position, want, answer)
	if err != nil {
		return nil, err
	}
	batch.Round, l.roundSent = l.round, true
	l.answered(f, request, batch)
	return l.sign(f, request, answer), nil
}

// sign adds what every answer to a fetch says.
func (l *Leader) sign(f *follower, request *api.FetchRequest, answer *transfer.BatchBuffer) *api.Batch {
	now, batch := l.Sched.Now(), answer.Batch()
	if size := len(batch.GetChunk().GetData()); size > 0 {
		l.batchBytes = max(size, l.batchBytes*7/8)
	}
	l.Memory.Reach(shard.PositionOf(batch.GetEnd()))
	// Without a lease, it may have been deposed long before it takes itself for cut off.
	batch.Commit, batch.CutOff, batch.Trouble = l.commit, l.cutOff || l.leases && sched.Passed(l.leasedUntil, now) >= 0, l.Parent.Trouble()
	if batch.GetCommit() > 0 && !batch.GetCutOff() {
		l.Staleness.Note(l.commit, now)
	}
	batch.PortWatched, batch.ShutOut = l.portWatchedFor(f), l.DB.Seen.KeptOut(l.term) != ""
	l.exclusions.sign(f, request, batch)
	switch quiet := now.Sub(l.meter.endSince); {
	case f.counts && !f.spare && quiet < l.Timing.BusyFor():
		batch.NextWaitMs = env.Millis(l.Timing.BusyHeartbeat())
	case quiet > l.Timing.IdleAfter() && l.round == f.idleRound && batch.GetTrouble() == nil:
		batch.NextWaitMs = env.Millis(l.Timing.IdleHeartbeat())
	}
	f.idleRound = l.round
	batch.Stamp = answer.Stamp()
	batch.Follows = f.stamps.Issue(now, l.end, batch.GetStamp())
	if batch.GetChunk() != nil {
		f.fedStamp = batch.GetStamp().GetNumber()
	}
	// A follower that has gone backward is told at once, before it can catch up.
	if l.Memory.Beyond(f.member.GetId(), shard.PositionOf(request.GetPosition())) || now.Sub(f.told) >= l.Timing.Heartbeat() {
		f.told, batch.Heard = now, append(l.Memory.Marks(), l.Memory.OwnMark())
	}
	return batch
}

// acknowledge takes what a follower that counts has on its disk, and the round that it has heard. It may yield.
func (l *Leader) acknowledge(f *follower, index uint64, request *api.FetchRequest) {
	if waiter := l.DB.Features.ApplyWaiter; waiter != nil {
		f.applied = index - min(index, request.GetUnapplied())
		waiter.AppliedByQuorum(l.quorumReached(func(f *follower) uint64 { return f.applied }))
	}
	if keeper := l.DB.Features.RoomKeeper; keeper != nil {
		f.roomUntil = request.GetRoomUntil()
		keeper.QuorumHasRoom(l.quorumReached((*follower).room))
	}
	l.hearPromise(f, request)
	if round := request.GetRound(); round > f.round {
		f.round, f.patience = round, env.WaitOf(request.GetPatienceMs())
		if confirmed := l.quorumReached(func(f *follower) uint64 { return f.round }); confirmed > l.confirmedRound {
			l.confirmedRound = confirmed
			l.meter.readConfirmed()
		}
		l.readable.Broadcast()
	}
	if index > f.acked {
		if f.acked = index; l.countSyncs() != nil {
			l.synced.Broadcast()
		}
	}
}
