package guard

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// maxCopies bounds the whole copies that a replica gives at once.
const maxCopies = 8

// outgoingCopy is a whole copy at its source.
type outgoingCopy struct {
	id uint64
	// busy is held while a piece is read.
	busy   *sched.Limiter
	reader CopyReader // nil before the first piece and after the last
	// next is the number of the piece after latest, which is kept for a repeat.
	next   uint64
	latest divisible
	// last is set once latest is the last piece, and delivered once all of that has been sent.
	last, delivered bool
	err             error
	used            time.Time
}

func (c *outgoingCopy) ended() bool { return c.err != nil || c.last }

func (g *Guard) serveCopy(_ transport.Peer, request *api.CopyRequest) (*api.Piece, error) {
	if err := g.fitSource(request.GetTarget(), request.GetSource()); err != nil {
		return nil, err
	}
	arrived := g.s.Now()
	c, err := g.findCopy(request)
	if err != nil {
		return nil, err
	}
	c.busy.Acquire(sched.Forever)
	defer c.busy.Release()
	if request.GetPiece() == c.next && !c.ended() {
		g.readPiece(c, request)
	}
	c.used = g.s.Now()
	switch {
	case c.err != nil:
		return nil, c.err
	case request.GetPiece()+1 != c.next:
		return nil, api.Refuse(api.Code_CODE_INVALID, "piece %d is out of turn: the next is %d", request.GetPiece(), c.next)
	}
	piece := &api.Piece{Last: c.last, HeldMicros: g.heldSince(arrived)}
	piece.Data, piece.Part = c.latest.part(request.GetWant())
	c.delivered = c.last && final(piece.Data, piece.Part)
	return piece, g.fitSource(request.GetTarget(), request.GetSource())
}

// unfitToReseed says why a copy of this replica would be of no use to its asker,
// which then need not take it all to find that out.
func (g *Guard) unfitToReseed(request *api.CopyRequest) error {
	unfit := func(why string, args ...any) error {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is unfit to copy: %s", g.id(), fmt.Sprintf(why, args...))
	}
	switch end, least := g.engine.State().End, shard.PositionOf(request.GetAtLeast()); {
	case end == shard.Position{}:
		return unfit("it has no data")
	case g.stalled:
		return unfit("its disk has stalled")
	case g.waived():
		return unfit("an operator waived it, and it has not been reseeded")
	case g.seen.blocking(engine.Serve) != "":
		return unfit("%s", g.seen.blocking(engine.Serve))
	case end.Before(least):
		return unfit("its log ends at %s, below the asker's %s", end, least)
	case request.GetTerm() > 0 && end.Term > request.GetTerm():
		return unfit("its log ends at %s, beyond the asker's term", end)
	}
	return nil
}

func (g *Guard) openCopy(request *api.CopyRequest) (CopyReader, error) {
	if why := g.seen.blocking(engine.Copy); why != "" {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is unfit to copy: %s", g.id(), why)
	}
	var err error
	if request.GetSource() == nil {
		err = g.unfitToReseed(request)
	} else if g.suspension.wanted || g.suspension.inEngine {
		// A database that still runs can't give a copy that ends where its log does.
		err = g.exclusively(func() error { return nil }, g.yieldSuspended)
	}
	if err != nil {
		return nil, err
	}
	return g.engine.OpenCopy()
}

func (g *Guard) findCopy(request *api.CopyRequest) (*outgoingCopy, error) {
	if i := slices.IndexFunc(g.copies, func(c *outgoingCopy) bool { return c.id == request.GetCopyId() }); i >= 0 {
		return g.copies[i], nil
	}
	if request.GetPiece() != 0 {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "the copy has expired")
	}
	if len(g.copies) >= maxCopies {
		g.copies = slices.DeleteFunc(g.copies, func(c *outgoingCopy) bool { return c.err != nil || c.delivered })
		g.closeIdleCopies(g.s.Now(), crowdedIdleLimit)
	}
	if len(g.copies) >= maxCopies {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%s is giving %d copies already", g.id(), maxCopies)
	}
	c := &outgoingCopy{id: request.GetCopyId(), busy: sched.NewLimiter(g.s, 1), used: g.s.Now()}
	g.copies = append(g.copies, c)
	return c, nil
}

func (g *Guard) readPiece(c *outgoingCopy, request *api.CopyRequest) {
	if c.next == 0 {
		reader, err := g.openCopy(request)
		if c.err = err; err != nil {
			return
		}
		c.reader = reader
	}
	data, err := c.reader.Next(batchBytes)
	c.next, c.latest, c.last = c.next+1, divisible{data: data}, errors.Is(err, io.EOF)
	if !c.last {
		c.err = err
	}
	if c.ended() {
		c.close()
	}
}

func (c *outgoingCopy) close() {
	if reader := c.reader; reader != nil {
		c.reader = nil
		reader.Close()
	}
}

// closeIdleCopies drops the copies whose askers have gone. It does not yield.
func (g *Guard) closeIdleCopies(now time.Time, limit time.Duration) {
	g.copies = slices.DeleteFunc(g.copies, func(c *outgoingCopy) bool {
		if now.Sub(c.used) < limit || !c.busy.Acquire(0) {
			return false
		}
		g.s.Go(c.close)
		return true
	})
}
