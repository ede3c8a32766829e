package site

import (
	"cellmend/api"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Follower is a feeder's own stream, as its Giver sees it. None of its methods yields.
type Follower interface {
	// KeepsUpIn reports whether it streams from the confirmed primary of a term, and nothing is holding it back.
	KeepsUpIn(term uint64) bool
	// Commit is the highest commit index of its own log that it has been told.
	Commit() uint64
}

// Giver passes a follower's log on to its neighbours.
type Giver struct {
	*env.Env
	DB       *database.Database
	Sender   *transfer.Sender
	Follower Follower

	// Moved is broadcast when the follower has taken a batch, and when its stream ends.
	Moved sched.Signal
}

// Serve answers a neighbour. It gives entries only from a log that ends in the asker's term, all of which is then that term's primary's too.
func (g *Giver) Serve(request *api.FeedRequest) (*api.Batch, error) {
	if err := g.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	arrived, term, position := g.Sched.Now(), request.GetTerm(), shard.PositionOf(request.GetPosition())
	ahead := func() bool {
		end := g.DB.Engine.State().End
		return end.Term == term && position.Before(end)
	}
	sched.Until(g.Sched, &g.Moved, min(env.WaitOf(request.GetWaitMs()), g.Timing.IdleHeartbeat()), func() bool {
		return !g.Follower.KeepsUpIn(term) || ahead() || min(g.Follower.Commit(), position.Index) > request.GetCommit()
	})
	batch := new(api.Batch)
	if ahead() {
		var err error
		if batch, err = g.Sender.Give(position, request.GetWant(), new(transfer.BatchBuffer)); err != nil {
			return nil, err
		}
	}
	// The log may have been another term's by the time that it was read.
	if !g.Follower.KeepsUpIn(term) {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "it does not keep up with the primary of term %s", shard.FormatTerm(term))
	}
	batch.Commit, batch.HeldMicros = g.Follower.Commit(), g.HeldSince(arrived)
	return batch, nil
}
