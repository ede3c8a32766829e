package guard

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const (
	// maxCopies bounds the whole copies that a replica gives at once.
	maxCopies = 8
	// copyIdleLimit is how long a source keeps a copy that no one asks for.
	copyIdleLimit = 20 * time.Second
	// crowdedIdleLimit takes its place while a new copy finds no room.
	crowdedIdleLimit = 2 * time.Second
	// A request to a source is tried sourceAttempts times. The first attempt has
	// a second, and each later one twice as long, for a slow link or engine.
	sourceAttempts = 5
)

// beginReseed starts to replace the data with a peer's, as a new run.
func (g *Guard) beginReseed(peer *api.Member) error {
	g.reboot()
	gr := g.grant()
	g.reseed = &gr
	g.s.Go(func() {
		allowed := func() error { return g.check(gr) }
		err := g.save()
		if err == nil {
			err = g.copyFrom(peer, nil, allowed)
		}
		if err == nil {
			err = g.mend(gr, g.s.Now())
		}
		g.report("the reseed from "+peer.GetId(), err)
		if g.reseeding() && g.reseed == &gr {
			g.reseed, g.reseedErr = nil, err
			g.restartFollowing()
		}
	})
	return g.save()
}

func (g *Guard) reseeding() bool { return g.reseed != nil && g.check(*g.reseed) == nil }

// reseedError says why the latest reseed to end failed, or is empty.
func (g *Guard) reseedError() string {
	err := g.reseedErr
	if g.reseed != nil {
		err = cmp.Or(g.check(*g.reseed), err)
	}
	if err == nil {
		return ""
	}
	return err.Error()
}

// copyFrom replaces the data with a whole copy of a source's, unless that would
// move the replica backward.
func (g *Guard) copyFrom(source *api.Member, fenced *api.Fenced, allowed func() error) error {
	// An engine has room for one copy, and an overtaken one may not have noticed yet.
	g.restoring.Acquire(sched.Forever)
	defer g.restoring.Release()
	if err := g.exclusively(allowed, g.yieldSuspended); err != nil {
		return err
	}
	writer, err := g.engine.Restore()
	if err != nil {
		return err
	}
	if err = g.receive(writer, source, fenced, allowed); err != nil {
		writer.Abort()
	}
	return err
}

func (g *Guard) receive(writer CopyWriter, source *api.Member, fenced *api.Fenced, allowed func() error) error {
	id := g.s.Rand().Uint64()
	for number, last := uint64(0), false; !last; number++ {
		piece := new(api.Piece)
		request := &api.CopyRequest{Target: g.identityOf(source), CopyId: id, Piece: number, Source: fenced}
		if err := g.callSource(source, request, piece, allowed); err != nil {
			return err
		}
		if len(piece.GetData()) > 0 {
			if err := writer.Write(piece.GetData()); err != nil {
				return err
			}
		}
		if last = piece.GetLast(); fenced != nil {
			g.progressed = g.s.Now()
		}
	}
	end, err := writer.Seal()
	if err != nil {
		return err
	}
	return g.exclusively(allowed, func() error {
		if err := g.refuseShorter(end); err != nil {
			return err
		}
		if end == (shard.Position{}) || end.Term > g.term() {
			return fmt.Errorf("the copy from %s ends at %s, which is no place for a replica in term %s", source.GetId(), end, shard.FormatTerm(g.term()))
		}
		bootID := g.promise.GetBootId()
		if err := writer.Finish(); err != nil {
			return err
		}
		g.damaged = bootID != g.promise.GetBootId() || g.engine.State().Disk == api.Disk_DISK_DAMAGED
		g.following.trimmed, g.waiverServed = false, g.listedAsWaived()
		// The engine may have noticed a replaced directory before the guard did.
		g.files.detached = true
		g.Changed()
		g.log.Info("took a whole copy", "source", source.GetId(), "position", end)
		return g.save()
	})
}

// callSource makes a request that is safe to repeat. It gives up as soon as the
// work is overtaken, since the next copy may be waiting for its place.
func (g *Guard) callSource(source *api.Member, request, answer transport.Message, allowed func() error) error {
	g.awaitingSource++
	defer func() { g.awaitingSource-- }()
	var err error
	for attempt := range sourceAttempts {
		if err := allowed(); err != nil {
			return err
		}
		answered := false
		g.s.Go(func() {
			err, answered = g.opts.Net.Call(endpointOf(source), request, answer, time.Second<<attempt), true
			g.changed.Broadcast()
		})
		for !answered {
			if err := allowed(); err != nil {
				return err
			}
			g.s.Wait(&g.changed, heartbeat)
		}
		if !errors.Is(err, transport.ErrSilent) {
			break
		}
	}
	if err != nil {
		// The source's refusal is not this replica's.
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "copying from %s: %v", source.GetId(), err)
	}
	return nil
}

// outgoingCopy is a whole copy at its source.
type outgoingCopy struct {
	id uint64
	// busy is held while a piece is read.
	busy   *sched.Limiter
	reader CopyReader // nil before the first piece and after the last
	// next is the number of the piece after latest, which is kept for a repeat.
	next   uint64
	latest *api.Piece
	err    error
	used   time.Time
}

func (c *outgoingCopy) ended() bool { return c.err != nil || c.latest.GetLast() }

func (g *Guard) serveCopy(_ transport.Peer, request *api.CopyRequest) (*api.Piece, error) {
	if err := g.fitSource(request.GetTarget(), request.GetSource()); err != nil {
		return nil, err
	}
	c, err := g.findCopy(request)
	if err != nil {
		return nil, err
	}
	c.busy.Acquire(sched.Forever)
	defer c.busy.Release()
	if request.GetPiece() == c.next && !c.ended() {
		g.readPiece(c)
	}
	c.used = g.s.Now()
	switch {
	case c.err != nil:
		return nil, c.err
	case request.GetPiece()+1 != c.next:
		return nil, api.Refuse(api.Code_CODE_INVALID, "piece %d is out of turn: the next is %d", request.GetPiece(), c.next)
	}
	return c.latest, g.fitSource(request.GetTarget(), request.GetSource())
}

func (g *Guard) findCopy(request *api.CopyRequest) (*outgoingCopy, error) {
	if i := slices.IndexFunc(g.copies, func(c *outgoingCopy) bool { return c.id == request.GetCopyId() }); i >= 0 {
		return g.copies[i], nil
	}
	if request.GetPiece() != 0 {
		return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "the copy has expired")
	}
	if len(g.copies) >= maxCopies {
		g.copies = slices.DeleteFunc(g.copies, (*outgoingCopy).ended)
		g.closeIdleCopies(g.s.Now(), crowdedIdleLimit)
	}
	if len(g.copies) >= maxCopies {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%s is giving %d copies already", g.id(), maxCopies)
	}
	c := &outgoingCopy{id: request.GetCopyId(), busy: sched.NewLimiter(g.s, 1), used: g.s.Now()}
	g.copies = append(g.copies, c)
	return c, nil
}

func (g *Guard) readPiece(c *outgoingCopy) {
	if c.next == 0 {
		reader, err := g.engine.OpenCopy()
		if c.err = err; err != nil {
			return
		}
		c.reader = reader
	}
	data, err := c.reader.Next(batchBytes)
	c.next, c.latest = c.next+1, &api.Piece{Data: data, Last: errors.Is(err, io.EOF)}
	if !c.latest.Last {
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
