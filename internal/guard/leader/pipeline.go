package leader

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// A follower on a long link keeps several fetches under way, which is a pipeline. Each acknowledges what is on its disk, as a lone
// fetch does. But they take turns to be answered, and each answer goes on from the one before, without waiting for that to arrive.

// leastGap is the shortest wait between two answers that is worth a timer.
const leastGap = time.Millisecond

// place is how far a follower has been told of the log, of its commits and of reads.
type place struct {
	position shard.Position
	// have is the start of the next chunk, if that goes in parts.
	have          *api.Part
	commit, round uint64
}

func placeOf(request *api.FetchRequest) place {
	return place{shard.PositionOf(request.GetPosition()), request.GetWant().GetHave(), request.GetCommit(), request.GetRound()}
}

// after is the place of a follower that has also taken a batch.
func (p place) after(batch *api.Batch) place {
	chunk, part := batch.GetChunk(), batch.GetPart()
	switch end := part.GetOffset() + uint64(len(chunk.GetData())); {
	case end < part.GetSize():
		p.have = &api.Part{Checksum: part.GetChecksum(), Size: part.GetSize(), Offset: end}
	case chunk != nil:
		p.position, p.have = shard.PositionOf(chunk.GetLast()), nil
	}
	p.commit, p.round = min(batch.GetCommit(), p.position.Index), max(p.round, batch.GetRound())
	return p
}

// sent is where the answers to one follower have left off.
type sent struct {
	// stamp numbers the latest answer to a lone fetch, which left the follower at place. It is zero while another such fetch is held.
	stamp uint64
	place place
	// pipeline goes on from that answer, or is nil.
	pipeline *pipeline
}

// restart ends any pipeline, since a lone fetch shows that the follower has given it up.
func (s *sent) restart(stamp uint64, at place) {
	if p := s.pipeline; p != nil {
		p.ended = true
	}
	*s = sent{stamp: stamp, place: at}
}

// join returns the pipeline that a fetch belongs to, or nil if that has ended.
func (s *sent) join(request *api.FetchRequest) *pipeline {
	if request.GetContinues() != s.stamp {
		return nil
	}
	if s.pipeline == nil {
		s.pipeline = &pipeline{place: s.place}
	}
	return s.pipeline
}

// pipeline is the fetches that go on from one answer.
type pipeline struct {
	place place
	ended bool
	// queue has a signal for each fetch that is held. It is the first one's turn.
	queue []*sched.Signal
}

// leave takes a fetch out of the queue, and passes the turn on if it had that.
func (p *pipeline) leave(turn *sched.Signal) {
	i := slices.Index(p.queue, turn)
	if p.queue = slices.Delete(p.queue, i, i+1); i == 0 && len(p.queue) > 0 {
		p.queue[0].Broadcast()
	}
}

func pipelineEnded() error {
	return api.Refuse(api.Code_CODE_BUSY, "the fetch does not go on from the latest answers")
}

// space spreads a pipeline's answers over the round trip. They would otherwise leave together, and the next entry would find no fetch.
func (h *heldFetch) space(p *pipeline) {
	l, f := h.Leader, h.from
	gap := f.roundTrip / time.Duration(h.request.GetDepth()) / time.Duration(len(p.queue))
	if left := min(gap, l.Timing.Suspect()/2) - l.Sched.Now().Sub(f.fed); left >= leastGap && !f.backlog {
		l.Sched.Sleep(left)
	}
}
