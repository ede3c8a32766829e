package catchup

import (
	"fmt"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// copyFrom replaces the data with a whole copy of a source's, unless that would
// move the replica backward. The copy is for a reseed, or else from a fenced source.
func (c *Catchup) copyFrom(source *api.Member, fenced *api.Fenced, r *reseed, allowed func() error) error {
	// An engine has room for one copy, and an overtaken one may not have noticed yet.
	if c.reseed != nil && c.reseed != r && !c.Reseeding() {
		c.reseed.givesWay = true
	}
	c.StatusChanged.Broadcast()
	c.restoring.Acquire(sched.Forever)
	defer c.restoring.Release()
	if err := c.DB.Exclusively(allowed, c.DB.YieldSuspended); err != nil {
		return err
	}
	writer, err := c.DB.Engine.Restore()
	if err != nil {
		return err
	}
	if err = c.receivePieces(writer, source, fenced, r, allowed); err == nil {
		err = c.install(writer, source, allowed)
	}
	if err != nil {
		writer.Abort()
	}
	return err
}

func (c *Catchup) install(writer engine.CopyWriter, source *api.Member, allowed func() error) error {
	end, err := writer.Seal()
	if err != nil {
		return err
	}
	return c.DB.Exclusively(allowed, func() error {
		if err := c.DB.RefuseShorter(end); err != nil {
			return err
		}
		if end == (shard.Position{}) || end.Term > c.Promise.Term() {
			return fmt.Errorf("the copy from %s ends at %s, which is no place for a replica in term %s",
				source.GetId(), end, shard.FormatTerm(c.Promise.Term()))
		}
		bootID := c.Promise.BootID()
		if err := writer.Finish(); err != nil {
			return err
		}
		// If a new run began during Finish, something was found wrong meanwhile, and that may have been the copy.
		c.Promise.TookCopy(bootID != c.Promise.BootID() || c.DB.Engine.State().Disk == api.Disk_DISK_DAMAGED)
		c.Parent.TookCopy()
		c.Parent.Changed()
		c.Log.Info("took a whole copy", "source", source.GetId(), "position", end)
		return c.Promise.Save()
	})
}

func (c *Catchup) receivePieces(writer engine.CopyWriter, source *api.Member, fenced *api.Fenced, r *reseed, allowed func() error) error {
	if r != nil {
		r.receiving = true
		defer func() { r.receiving = false }()
	}
	id, in := c.Sched.Rand().Uint64(), new(transfer.Intake)
	var number uint64
	request := func(want *api.Want) transport.Message {
		request := &api.CopyRequest{
			Target: c.IdentityOf(source), CopyId: id, Piece: number, Source: fenced, Want: want, Term: c.Promise.Term(),
		}
		if !c.Promise.Damaged() {
			request.AtLeast = c.DB.Engine.State().End.Proto()
		}
		return request
	}
	for {
		piece := new(api.Piece)
		made, err := c.Receiver.CallSource(source, in, request, piece, allowed)
		if err != nil && c.rest(r) {
			continue // the latest piece may be asked for again
		}
		if err != nil {
			return err
		}
		data, whole, err := c.Receiver.Accept(in, made, piece.GetData(), piece.GetPart(), piece.GetHeldMicros())
		if err == nil && len(data) > 0 {
			err = writer.Write(data)
		}
		if fenced != nil {
			c.NoteProgress()
		}
		if err != nil || whole && piece.GetLast() {
			return err
		}
		if whole {
			number++
		}
	}
}
