package leader

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// heldFetch is a fetch whose acknowledgement has been taken, and that waits for its answer.
type heldFetch struct {
	*Leader
	from    *follower
	request *api.FetchRequest
	// agrees says that this log has the request's position.
	agrees   bool
	deadline time.Time
	buffer   *transfer.BatchBuffer
}

// answerAlone answers a follower's only fetch.
func (h *heldFetch) answerAlone() (*api.Batch, error) {
	f := h.from
	f.sent.restart(0, place{})
	at, bare := placeOf(h.request), h.agrees && f.feeder != ""
	if bare {
		h.holdFed()
	} else if h.agrees {
		bare = h.hold(at)
	}
	feeder := h.feeder()
	f.feeder = feeder.GetId()
	batch, err := h.answer(at, bare || feeder != nil)
	if err == nil {
		batch.Feeder = feeder
		f.sent.restart(batch.GetStamp().GetNumber(), at.after(batch))
	}
	return batch, err
}

// answerInTurn answers one of a pipeline's fetches. One whose time runs out before its turn comes gets only a heartbeat.
func (h *heldFetch) answerInTurn() (*api.Batch, error) {
	p := h.from.sent.join(h.request)
	if p == nil || !h.agrees || h.feeder() != nil {
		return nil, pipelineEnded()
	}
	if len(p.queue) >= int(h.request.GetDepth()) {
		return h.answer(p.place, true) // it was sent only for its acknowledgement
	}
	turn := new(sched.Signal)
	p.queue = append(p.queue, turn)
	defer p.leave(turn)
	bare := !sched.Until(h.Sched, turn, h.deadline.Sub(h.Sched.Now()), func() bool { return p.queue[0] == turn })
	if !bare && !p.ended {
		h.space(p)
		bare = h.hold(p.place)
	}
	if p.ended {
		return nil, pipelineEnded()
	}
	batch, err := h.answer(p.place, bare)
	if err == nil {
		p.place = p.place.after(batch)
	}
	return batch, err
}

// answer gives the follower what comes after a place, or only a heartbeat.
func (h *heldFetch) answer(at place, bare bool) (*api.Batch, error) {
	if !h.current() {
		return nil, peer.NotLeading()
	}
	// A log that does not agree is always told so.
	if h.agrees && (bare || h.hush.holds) {
		h.buffer.Ending(h.DB.Positions().End)
		return h.sign(), nil
	}
	want := h.request.GetWant()
	want.Have = at.have
	batch, err := h.Sender.Give(at.position, want, h.buffer)
	if err != nil {
		return nil, err
	}
	batch.Round, h.roundSent = h.round, true
	h.answered(h.from, h.request, batch)
	return h.sign(), nil
}

// sign adds what every answer to a fetch says.
func (h *heldFetch) sign() *api.Batch {
	l, f, request, answer := h.Leader, h.from, h.request, h.buffer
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
		batch.MembersHave = l.membersHave()
		l.DB.NoteMembersHave(batch.GetMembersHave())
	}
	return batch
}
