package guard

import (
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// outline is the shape of a log: where each term starts, and where it ends. A
// term's entries all come from one primary, so two logs that hold the same
// position are the same up to it.
type outline struct {
	terms []shard.Position
	end   shard.Position
}

// lastOf returns the last index that a term can have in the log, if it has any.
func (o outline) lastOf(term uint64) (uint64, bool) {
	last := o.end.Index
	for _, first := range slices.Backward(o.terms) {
		if first.Term <= term {
			return last, first.Term == term
		}
		last = first.Index - 1
	}
	return 0, false
}

func (o outline) holds(p shard.Position) bool {
	last, ok := o.lastOf(p.Term)
	return p == shard.Position{} || ok && p.Index <= last
}

// shared returns the last position that both logs hold.
func (o outline) shared(other outline) shard.Position {
	for _, first := range slices.Backward(o.terms) {
		if theirs, ok := other.lastOf(first.Term); ok {
			ours, _ := o.lastOf(first.Term)
			return shard.Position{Term: first.Term, Index: min(ours, theirs)}
		}
	}
	return shard.Position{}
}

// give fills in a batch that continues a log which ends at position.
func (g *Guard) give(position shard.Position, want *api.Want, buffer *batchBuffer) (*api.Batch, error) {
	state := g.engine.State()
	batch := buffer.ending(state.End)
	switch {
	case !outline{state.Terms, state.End}.holds(position):
		batch.Diverged = true
		for _, first := range state.Terms {
			batch.Terms = append(batch.Terms, first.Proto())
		}
	case position != state.End:
		var err error
		batch.Chunk, batch.Part, err = g.readChunk(position, want, &buffer.chunk)
		if batch.NeedsCopy = errors.Is(err, ErrNeedsCopy); err != nil && !batch.NeedsCopy {
			return nil, err
		}
	}
	return batch, nil
}

// take applies the answer to a request made at position: it appends, or cuts
// what the sender contradicts. The caller holds the work lock.
func (g *Guard) take(position shard.Position, batch *api.Batch, allowed func() error) error {
	if batch.GetNeedsCopy() {
		return ErrNeedsCopy
	}
	if batch.GetChunk() == nil && !batch.GetDiverged() {
		return nil
	}
	if err := g.yieldSuspended(); err != nil {
		return err
	}
	state := g.engine.State()
	if state.End != position {
		return fmt.Errorf("the log ends at %s, and the batch is for %s", state.End, position)
	}
	if !batch.GetDiverged() {
		began := g.s.Now()
		if err := g.engine.Append(batch.GetChunk()); err != nil {
			return err
		}
		if len(batch.GetChunk().GetData()) <= promptBytes {
			g.timeSync(began)
		}
		return g.updateWitness()
	}
	theirs := outline{end: shard.PositionOf(batch.GetEnd())}
	if err := g.refuseShorter(theirs.end); err != nil {
		return err
	}
	for _, first := range batch.GetTerms() {
		theirs.terms = append(theirs.terms, shard.PositionOf(first))
	}
	return g.cut(outline{state.Terms, state.End}.shared(theirs), allowed)
}

// cut lowers the witness before the log, or a crash between the two would look
// like lost data.
func (g *Guard) cut(to shard.Position, allowed func() error) error {
	g.witness.cutTo = &to
	err := g.updateWitness()
	if err == nil {
		err = allowed()
	}
	if err == nil {
		g.log.Warn("cutting a diverged tail", "from", g.engine.State().End, "to", to)
		err = g.engine.Cut(to.Index)
	}
	g.witness.cutTo = nil
	return errors.Join(err, g.updateWitness())
}

// refuseShorter refuses a log or a copy that would move this replica backward.
// Its sender may have lost its disk, or the request may be a late repeat.
func (g *Guard) refuseShorter(end shard.Position) error {
	if own := g.engine.State().End; !g.damaged && end.Before(own) {
		return api.Refuse(api.Code_CODE_SHORTER_COPY, "the copy ends at %s, below this replica's %s", end, own)
	}
	return nil
}
