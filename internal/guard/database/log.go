package database

import (
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
)

// smallAppend is the most bytes whose append says how quick the disk's syncs are.
const smallAppend = 64 << 10

// Outline is the shape of a log: where each term starts, and where it ends. A
// term's entries all come from one primary, so two logs that hold the same
// position are the same up to it.
type Outline struct {
	Terms []shard.Position
	End   shard.Position
}

// lastOf returns the last index that a term can have in the log, if it has any.
func (o Outline) lastOf(term uint64) (uint64, bool) {
	last := o.End.Index
	for _, first := range slices.Backward(o.Terms) {
		if first.Term <= term {
			return last, first.Term == term
		}
		last = first.Index - 1
	}
	return 0, false
}

// Holds reports whether the log has an entry at a position. Every log holds the zero position.
func (o Outline) Holds(p shard.Position) bool {
	last, ok := o.lastOf(p.Term)
	return p == shard.Position{} || ok && p.Index <= last
}

// shared returns the last position that both logs hold.
func (o Outline) shared(other Outline) shard.Position {
	for _, first := range slices.Backward(o.Terms) {
		if theirs, ok := other.lastOf(first.Term); ok {
			ours, _ := o.lastOf(first.Term)
			return shard.Position{Term: first.Term, Index: min(ours, theirs)}
		}
	}
	return shard.Position{}
}

// Positions is how far the engine's log has got.
func (d *Database) Positions() engine.Positions {
	if positioner := d.Features.Positioner; positioner != nil {
		return positioner.Positions()
	}
	state := d.Engine.State()
	return state.Positions()
}

// Outline is the shape of the engine's log now.
func (d *Database) Outline() Outline {
	state := d.Positions()
	return Outline{state.Terms, state.End}
}

// Take applies the answer to a request made at position: it appends, or cuts
// what the sender contradicts. The caller holds the work lock.
func (d *Database) Take(position shard.Position, batch *api.Batch, allowed func() error) error {
	if batch.GetNeedsCopy() {
		return engine.ErrNeedsCopy
	}
	if batch.GetChunk() == nil && !batch.GetDiverged() {
		return nil
	}
	if err := d.YieldSuspended(); err != nil {
		return err
	}
	state := d.Positions()
	if state.End != position {
		return fmt.Errorf("the log ends at %s, and the batch is for %s", state.End, position)
	}
	if !batch.GetDiverged() {
		began := d.Sched.Now()
		if err := d.Engine.Append(batch.GetChunk()); err != nil {
			return err
		}
		if len(batch.GetChunk().GetData()) <= smallAppend {
			d.Disk.TimeSync(began)
		}
		return d.Promise.UpdateWitness()
	}
	theirs := Outline{End: shard.PositionOf(batch.GetEnd())}
	if err := d.RefuseShorter(theirs.End); err != nil {
		return err
	}
	for _, first := range batch.GetTerms() {
		theirs.Terms = append(theirs.Terms, shard.PositionOf(first))
	}
	return d.cut(Outline{state.Terms, state.End}.shared(theirs), allowed)
}

func (d *Database) cut(to shard.Position, allowed func() error) error {
	return d.Promise.Cut(to, func() error {
		if err := allowed(); err != nil {
			return err
		}
		d.Log.Warn("cutting a diverged tail", "from", d.Engine.State().End, "to", to)
		return d.Engine.Cut(to.Index)
	})
}

// RefuseShorter refuses a log or a copy that would move this replica backward.
// Its sender may have lost its disk, or the request may be a late repeat.
// It also refuses any at all for a log that is abandoned, which has acknowledged writes that no other may have.
func (d *Database) RefuseShorter(end shard.Position) error {
	if err := d.Promise.Abandoned(); err != nil {
		return err
	}
	if own := d.Engine.State().End; !d.Promise.Damaged() && end.Before(own) {
		return api.Refuse(api.Code_CODE_SHORTER_COPY, "the copy ends at %s, below this replica's %s", end, own)
	}
	return nil
}
