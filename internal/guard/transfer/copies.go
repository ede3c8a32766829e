package transfer

import (
	"errors"
	"io"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
)

const (
	// maxCopies bounds the whole copies that a replica gives at once.
	maxCopies = 8
	// crowdedIdleLimit is how long a source keeps a copy that no one asks for, while a new one finds no room.
	crowdedIdleLimit = 2 * time.Second
)

// Copies are the whole copies that a replica is giving.
type Copies struct {
	*env.Env
	// Open begins a copy, or says why the replica can't give it. It may yield.
	Open func(*api.CopyRequest) (engine.CopyReader, error)

	copies []*outgoingCopy
}

// outgoingCopy is a whole copy at its source.
type outgoingCopy struct {
	id uint64
	// busy is held while a piece is read.
	busy   *sched.Limiter
	reader engine.CopyReader // nil before the first piece and after the last
	// next is the number of the piece after the one that is kept for a repeat.
	next uint64
	kept divisible
	// last is set once that one is the last piece, and delivered once all of that has been sent.
	last, delivered bool
	err             error
	used            time.Time
}

func (c *outgoingCopy) ended() bool { return c.err != nil || c.last }

// Serve returns the piece that a request asks for. The latest piece may be asked for again.
func (cs *Copies) Serve(request *api.CopyRequest) (*api.Piece, error) {
	arrived := cs.Sched.Now()
	c, err := cs.findCopy(request)
	if err != nil {
		return nil, err
	}
	c.busy.Acquire(sched.Forever)
	defer c.busy.Release()
	if request.GetPiece() == c.next && !c.ended() {
		cs.readPiece(c, request)
	}
	c.used = cs.Sched.Now()
	switch {
	case c.err != nil:
		return nil, c.err
	case request.GetPiece()+1 != c.next:
		return nil, api.Refuse(api.Code_CODE_INVALID, "piece %d is out of turn: the next is %d", request.GetPiece(), c.next)
	}
	piece := &api.Piece{Last: c.last, HeldMicros: cs.HeldSince(arrived)}
	piece.Data, piece.Part = c.kept.part(request.GetWant())
	c.delivered = c.last && final(piece.Data, piece.Part)
	return piece, nil
}

func (cs *Copies) findCopy(request *api.CopyRequest) (*outgoingCopy, error) {
	if i := slices.IndexFunc(cs.copies, func(c *outgoingCopy) bool { return c.id == request.GetCopyId() }); i >= 0 {
		return cs.copies[i], nil
	}
	if request.GetPiece() != 0 {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "the copy has expired")
	}
	if len(cs.copies) >= maxCopies {
		cs.copies = slices.DeleteFunc(cs.copies, func(c *outgoingCopy) bool { return c.err != nil || c.delivered })
		cs.CloseIdle(cs.Sched.Now(), crowdedIdleLimit)
	}
	if len(cs.copies) >= maxCopies {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%s is giving %d copies already", cs.ID(), maxCopies)
	}
	c := &outgoingCopy{id: request.GetCopyId(), busy: sched.NewLimiter(cs.Sched, 1), used: cs.Sched.Now()}
	cs.copies = append(cs.copies, c)
	return c, nil
}

func (cs *Copies) readPiece(c *outgoingCopy, request *api.CopyRequest) {
	if c.next == 0 {
		reader, err := cs.Open(request)
		if c.err = err; err != nil {
			return
		}
		c.reader = reader
	}
	data, err := c.reader.Next(BatchBytes)
	c.next, c.kept, c.last = c.next+1, divisible{data: data}, errors.Is(err, io.EOF)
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

// CloseIdle drops the copies whose askers have gone. It does not yield.
func (cs *Copies) CloseIdle(now time.Time, limit time.Duration) {
	cs.copies = slices.DeleteFunc(cs.copies, func(c *outgoingCopy) bool {
		if now.Sub(c.used) < limit || !c.busy.Acquire(0) {
			return false
		}
		cs.Sched.Go(c.close)
		return true
	})
}
