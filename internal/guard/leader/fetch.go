package leader

import (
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
		l.hearCapacity(f, request.GetCapacity())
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
	wait := min(env.WaitOf(request.GetWaitMs()), l.Timing.IdleHeartbeat())
	held := heldFetch{Leader: l, from: f, request: request, agrees: holds, deadline: l.Sched.Now().Add(wait), buffer: answer}
	if request.GetContinues() != 0 {
		return held.answerInTurn()
	}
	return held.answerAlone()
}

// acknowledge takes what a follower that counts has on its disk, and the round that it has heard. It may yield.
func (l *Leader) acknowledge(f *follower, index uint64, request *api.FetchRequest) {
	if waiter := l.DB.Features.ApplyWaiter; waiter != nil {
		f.applied = index - min(index, request.GetUnapplied())
		waiter.AppliedByQuorum(l.quorumReached(func(f *follower) uint64 { return f.applied }))
	}
	l.hearRoom(f, request.GetRoomUntil())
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
