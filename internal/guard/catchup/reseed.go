package catchup

import (
	"cmp"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// reseed is the replacement of this replica's data with a peer's. One that a higher
// token overtakes rests for a while, so that the token's holder can ask for it to go on.
type reseed struct {
	grant  promise.Grant
	source *api.Member
	// soundReplicas is the request's.
	soundReplicas uint32
	// from is where the log ended when it began.
	from shard.Position
	// proven is set if the replica was when it began, and so has stayed.
	proven bool
	// receiving is set while it takes pieces, or rests, and resumed once it has been asked to go on.
	receiving, resumed bool
	// givesWay is set once another copy needs its place.
	givesWay bool
}

// BeginReseed starts to replace the data with a peer's, as a new run. A proven replica stays so, as it does through
// a restart: it keeps its log until the copy is whole, and takes none that ends below it. So a failover can still count on it.
func (c *Catchup) BeginReseed(source *api.Member, soundReplicas uint32) error {
	r := c.reseed
	goesOn := r != nil && r.receiving && r.source.EqualVT(source) && c.mayResume(r)
	proven := c.Promise.MarkedProven() && !c.Promise.Waived()
	if c.Parent.Reboot(); proven {
		c.Promise.KeepProof()
	}
	if goesOn {
		r.grant, r.resumed = c.Promise.Grant(), true
		c.Parent.RestartFollowing()
		c.StatusChanged.Broadcast()
		return c.Promise.Save()
	}
	r = &reseed{grant: c.Promise.Grant(), source: source, soundReplicas: soundReplicas, from: c.Promise.Position(), proven: proven}
	c.reseed = r
	c.Sched.Go(func() {
		err := c.runReseed(r)
		// The source may have lost its copy in the term change.
		if err != nil && r.resumed && c.Promise.Check(r.grant) == nil {
			err = c.runReseed(r)
		}
		c.Report("the reseed from "+source.GetId(), err)
		if c.Reseeding() && c.reseed == r {
			c.reseed, c.reseedErr = nil, err
			c.Parent.RestartFollowing()
		}
	})
	return c.Promise.Save()
}

func (c *Catchup) runReseed(r *reseed) error {
	err := c.Promise.Save()
	if err == nil {
		err = c.Receiver.ReachSource(r.source)
	}
	if err == nil {
		err = c.copyFrom(r.source, nil, r, func() error { return c.Promise.Check(r.grant) })
	}
	if err == nil {
		err = c.Parent.Mend(r.grant)
	}
	return err
}

// mayResume reports whether a copy is still of use, as it is until the replica can follow without.
// A replica that has been waived meanwhile needs a copy that began after the waiver.
func (c *Catchup) mayResume(r *reseed) bool {
	unchanged := r.grant.BootID == c.Promise.BootID() && c.Promise.MarkedProven() == r.proven && c.Promise.Position() == r.from
	return unchanged && !r.givesWay && !c.Promise.Waived()
}

// rest has a reseed that was overtaken wait to be asked again, and reports whether it was. r may be nil.
func (c *Catchup) rest(r *reseed) bool {
	if r == nil || c.Promise.Check(r.grant) == nil {
		return false
	}
	decided := func() bool { return c.Promise.Check(r.grant) == nil || c.reseed != r || !c.mayResume(r) }
	sched.Until(c.Sched, &c.StatusChanged, c.Timing.Suspension(), decided)
	return c.Promise.Check(r.grant) == nil
}

// Reseeding reports whether a reseed is under way, and has not been overtaken.
func (c *Catchup) Reseeding() bool { return c.reseed != nil && c.Promise.Check(c.reseed.grant) == nil }

// ReseedError says why the latest reseed to end failed, or is empty.
func (c *Catchup) ReseedError() string {
	err := c.reseedErr
	if c.reseed != nil {
		err = cmp.Or(c.Promise.Check(c.reseed.grant), err)
	}
	if err == nil {
		return ""
	}
	return err.Error()
}
