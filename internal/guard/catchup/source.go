package catchup

import (
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/shard"
)

// ServePull gives entries to another replica's sync.
func (c *Catchup) ServePull(request *api.PullRequest) (*api.Batch, error) {
	if request.GetSource() == nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the pull names no term")
	}
	if err := c.fitSource(request.GetTarget(), request.GetSource()); err != nil {
		return nil, err
	}
	var batch *api.Batch
	arrived := c.Sched.Now()
	// The lock keeps a copy to this replica from changing the log as it is read.
	err := c.DB.Locked(func() (err error) {
		batch, err = c.Sender.Give(shard.PositionOf(request.GetPosition()), request.GetWant(), new(transfer.BatchBuffer))
		return err
	})
	if err != nil {
		return nil, err
	}
	batch.HeldMicros = c.HeldSince(arrived)
	return batch, c.fitSource(request.GetTarget(), request.GetSource())
}

// ServeCopy gives a piece of a whole copy to another replica's sync or reseed.
func (c *Catchup) ServeCopy(request *api.CopyRequest) (*api.Piece, error) {
	if err := c.fitSource(request.GetTarget(), request.GetSource()); err != nil {
		return nil, err
	}
	piece, err := c.outgoing.ServePiece(request)
	if err != nil {
		return nil, err
	}
	return piece, c.fitSource(request.GetTarget(), request.GetSource())
}

// ServeBlocks gives some blocks of such a copy.
func (c *Catchup) ServeBlocks(request *api.BlocksRequest) (*api.Blocks, error) {
	if err := c.fitSource(request.GetTarget(), request.GetSource()); err != nil {
		return nil, err
	}
	blocks, err := c.outgoing.ServeBlocks(request)
	if err != nil {
		return nil, err
	}
	return blocks, c.fitSource(request.GetTarget(), request.GetSource())
}

// ServeEndCopy frees a copy that its asker has done with.
func (c *Catchup) ServeEndCopy(request *api.EndCopyRequest) (*api.Empty, error) {
	if err := c.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	c.outgoing.End(request.GetCopyId())
	return new(api.Empty), nil
}

// ServeKeepLog keeps the log for a replica that is putting a copy in place, if the engine can.
func (c *Catchup) ServeKeepLog(request *api.KeepLogRequest) (*api.Empty, error) {
	if err := c.Addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if keeper := c.DB.Features.LogKeeper; keeper != nil {
		keeper.KeepLog(request.GetAfter())
	}
	return new(api.Empty), nil
}

// CloseIdleCopies drops the copies whose askers have gone. It does not yield.
func (c *Catchup) CloseIdleCopies(now time.Time) { c.outgoing.CloseIdle(now, c.Timing.Source()) }

// fitSource refuses to be copied from unless the data is sound and, if the copy
// is part of a term change, this is still the run that answered its fence.
func (c *Catchup) fitSource(target *api.Identity, fenced *api.Fenced) error {
	if err := c.Addressed(target); err != nil {
		return err
	}
	switch {
	case c.Promise.Damaged():
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the disk of %s is damaged", c.ID())
	case fenced == nil:
		return nil
	case fenced.GetBootId() != c.Promise.BootID():
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the source %s has restarted since it was fenced", c.ID())
	case fenced.GetTerm() != c.Promise.Term() || !c.Promise.InOpenTerm():
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the source %s is not fenced at term %s", c.ID(), shard.FormatTerm(fenced.GetTerm()))
	}
	c.NoteProgress()
	c.DB.ExtendSuspension()
	return nil
}

// giver implements copying.Giver.
type giver struct{ *Catchup }

func (c giver) WriteTime() time.Duration { return c.Parent.WriteTime() }

func (c giver) EngineToCopy(request *api.CopyRequest) (engine.Engine, error) {
	if why := c.DB.Seen.Blocking(engine.Copy); why != "" {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is unfit to copy: %s", c.ID(), why)
	}
	var err error
	if request.GetSource() == nil {
		err = c.unfitToReseed(request)
	} else if c.DB.Suspended() {
		// A database that still runs can't give a copy that ends where its log does.
		err = c.DB.Locked(c.DB.YieldSuspended)
	}
	return c.DB.Engine, err
}

// unfitToReseed says why a copy of this replica would be of no use to its asker,
// which then need not take it all to find that out.
func (c *Catchup) unfitToReseed(request *api.CopyRequest) error {
	unfit := func(why string, args ...any) error {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is unfit to copy: %s", c.ID(), fmt.Sprintf(why, args...))
	}
	switch end, least := c.DB.Engine.State().End, shard.PositionOf(request.GetAtLeast()); {
	case end == shard.Position{}:
		return unfit("it has no data")
	case c.Disk.Stalled():
		return unfit("its disk has stalled")
	case c.Promise.Waived():
		return unfit("an operator waived it, and it has not been reseeded")
	case c.DB.Seen.Blocking(engine.Serve) != "":
		return unfit("%s", c.DB.Seen.Blocking(engine.Serve))
	case end.Before(least):
		return unfit("its log ends at %s, below the asker's %s", end, least)
	case request.GetTerm() > 0 && end.Term > request.GetTerm():
		return unfit("its log ends at %s, beyond the asker's term", end)
	}
	return nil
}
