package guard

import (
	"errors"
	"fmt"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// copyFrom replaces the data with a whole copy of a source's, unless that would
// move the replica backward. The copy is for a reseed, or else from a fenced source.
func (g *Guard) copyFrom(source *api.Member, fenced *api.Fenced, r *reseed, allowed func() error) error {
	// An engine has room for one copy, and an overtaken one may not have noticed yet.
	if g.reseed != nil && g.reseed != r && !g.reseeding() {
		g.reseed.givesWay = true
	}
	g.changed.Broadcast()
	g.restoring.Acquire(sched.Forever)
	defer g.restoring.Release()
	if err := g.exclusively(allowed, g.yieldSuspended); err != nil {
		return err
	}
	writer, err := g.engine.Restore()
	if err != nil {
		return err
	}
	if err = g.receivePieces(writer, source, fenced, r, allowed); err == nil {
		err = g.install(writer, source, allowed)
	}
	if err != nil {
		writer.Abort()
	}
	return err
}

func (g *Guard) install(writer CopyWriter, source *api.Member, allowed func() error) error {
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

func (g *Guard) receivePieces(writer CopyWriter, source *api.Member, fenced *api.Fenced, r *reseed, allowed func() error) error {
	if r != nil {
		r.receiving = true
		defer func() { r.receiving = false }()
	}
	id, in := g.s.Rand().Uint64(), new(intake)
	var number uint64
	request := func(want *api.Want) transport.Message {
		request := &api.CopyRequest{Target: g.identityOf(source), CopyId: id, Piece: number, Source: fenced, Want: want, Term: g.term()}
		if !g.damaged {
			request.AtLeast = g.engine.State().End.Proto()
		}
		return request
	}
	for {
		piece := new(api.Piece)
		made, err := g.callSource(source, in, request, piece, allowed)
		if err != nil && g.rest(r) {
			continue // the latest piece may be asked for again
		}
		if err != nil {
			return err
		}
		data, whole, err := g.accept(in, made, piece.GetData(), piece.GetPart(), piece.GetHeldMicros())
		if err == nil && len(data) > 0 {
			err = writer.Write(data)
		}
		if fenced != nil {
			g.progressed = g.s.Now()
		}
		if err != nil || whole && piece.GetLast() {
			return err
		}
		if whole {
			number++
		}
	}
}

// callSource makes a request that is safe to repeat, asking for less and waiting
// longer each time. It gives up as soon as the work is overtaken, since the next
// copy may be waiting for its place.
func (g *Guard) callSource(source *api.Member, in *intake, request func(*api.Want) transport.Message, answer transport.Message, allowed func() error) (transfer, error) {
	g.awaitSource(1)
	defer g.awaitSource(-1)
	for began := g.s.Now(); ; {
		if err := allowed(); err != nil {
			return transfer{}, err
		}
		made := in.begin(g.t, g.beginCall(0), g.roundTrip())
		var err error
		answered := false
		g.s.Go(func() {
			err = g.opts.Net.Call(endpointOf(source).By(made.lane), request(made.want(new(api.Want))), answer, made.timeout)
			g.pauseAfter(made.call, err)
			answered = true
			g.changed.Broadcast()
		})
		for !answered {
			g.s.Wait(&g.changed, g.t.Heartbeat())
			if err := allowed(); err != nil {
				return made, err
			}
		}
		if err == nil {
			return made, nil
		}
		if !errors.Is(err, transport.ErrSilent) || g.s.Now().Sub(began) >= g.t.Source() {
			return made, unavailable(source, err)
		}
		in.missed(g.s.Now())
		// Only a source that is still there is worth that patience. A term change watches its own copies.
		if g.reseeding() {
			if err := g.reachSource(source); err != nil {
				return made, err
			}
		}
	}
}

// unavailable keeps a source's refusal from passing for this replica's.
func unavailable(source *api.Member, err error) error {
	return api.Refuse(api.Code_CODE_UNAVAILABLE, "copying from %s: %v", source.GetId(), err)
}

// overOnePacket is the size of a request that fills a packet of an ordinary network.
const overOnePacket = 1500

// reachSource fails quickly for a source that does not answer, or only to small packets. A copy's
// own requests must be patient, since a database may take long to begin one.
func (g *Guard) reachSource(source *api.Member) (err error) {
	// On a thin link, the first try may queue behind a piece.
	for _, lane := range [...]transport.Lane{transport.Prompt, transport.Fresh} {
		question := g.question(source)
		question.Padding = make([]byte, overOnePacket)
		if err = g.opts.Net.Call(endpointOf(source).By(lane), question, new(api.Vote), g.t.Call(0, g.roundTrip())); !errors.Is(err, transport.ErrSilent) {
			break
		}
	}
	if err != nil {
		return unavailable(source, err)
	}
	return nil
}
