package guard

import (
	"cmp"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// reseed is the replacement of this replica's data with a peer's. One that a higher
// token overtakes rests for a while, so that the token's holder can ask for it to go on.
type reseed struct {
	grant  grant
	source *api.Member
	// from is where the log ended when it began.
	from shard.Position
	// proven is set if the replica was when it began, and so has stayed.
	proven bool
	// receiving is set while it takes pieces, or rests, and resumed once it has been asked to go on.
	receiving, resumed bool
	// givesWay is set once another copy needs its place.
	givesWay bool
}

// beginReseed starts to replace the data with a peer's, as a new run. A proven replica stays so, as it does through
// a restart: it keeps its log until the copy is whole, and takes none that ends below it. So a failover can still count on it.
func (g *Guard) beginReseed(peer *api.Member) error {
	r := g.reseed
	goesOn := r != nil && r.receiving && r.source.EqualVT(peer) && g.mayResume(r)
	proven := g.proven && !g.waived()
	g.reboot()
	g.proven = proven
	if goesOn {
		r.grant, r.resumed = g.grant(), true
		g.restartFollowing()
		g.changed.Broadcast()
		return g.save()
	}
	r = &reseed{grant: g.grant(), source: peer, from: g.position(), proven: proven}
	g.reseed = r
	g.s.Go(func() {
		err := g.runReseed(r)
		// The source may have lost its copy in the term change.
		if err != nil && r.resumed && g.check(r.grant) == nil {
			err = g.runReseed(r)
		}
		g.report("the reseed from "+peer.GetId(), err)
		if g.reseeding() && g.reseed == r {
			g.reseed, g.reseedErr = nil, err
			g.restartFollowing()
		}
	})
	return g.save()
}

func (g *Guard) runReseed(r *reseed) error {
	err := g.save()
	if err == nil {
		err = g.reachSource(r.source)
	}
	if err == nil {
		err = g.copyFrom(r.source, nil, r, func() error { return g.check(r.grant) })
	}
	if err == nil {
		err = g.mend(r.grant, g.s.Now(), nil)
	}
	return err
}

// mayResume reports whether a copy is still of use, as it is until the replica can follow without. A waiver calls for one that began after it.
func (g *Guard) mayResume(r *reseed) bool {
	return !r.givesWay && r.grant.bootID == g.promise.GetBootId() && g.proven == r.proven && g.position() == r.from && !g.waived()
}

// rest reports whether a reseed was overtaken, and has been asked to go on. It may be nil.
func (g *Guard) rest(r *reseed) bool {
	if r == nil || g.check(r.grant) == nil {
		return false
	}
	sched.Until(g.s, &g.changed, g.t.Suspension(), func() bool { return g.check(r.grant) == nil || g.reseed != r || !g.mayResume(r) })
	return g.check(r.grant) == nil
}

func (g *Guard) reseeding() bool { return g.reseed != nil && g.check(g.reseed.grant) == nil }

// reseedError says why the latest reseed to end failed, or is empty.
func (g *Guard) reseedError() string {
	err := g.reseedErr
	if g.reseed != nil {
		err = cmp.Or(g.check(g.reseed.grant), err)
	}
	if err == nil {
		return ""
	}
	return err.Error()
}
