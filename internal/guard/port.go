package guard

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// A port is closed after portTries in a row have failed.
const portTries = 4

// portWatch tries the primary's database port as a new client would, since
// replication goes on without it.
type portWatch struct {
	tried  time.Time
	trying bool
	// watched is set while the primary says that another follower tries it. One that gets in is enough.
	watched bool
	// failures counts this round's tries, which go on while they fail, so that a
	// lossy link soon clears its port. Closed says why a whole round failed.
	failures int
	closed   string
}

func (g *Guard) tryPort(m *api.Member) error {
	return g.opts.TryPort(m.GetDbAddr(), g.t.Port(g.roundTrip()))
}

// watchPort starts a round of tries when one is due. It does not yield.
func (g *Guard) watchPort(now time.Time) {
	p := &g.port
	if !g.portMatters() {
		p.failures, p.closed = 0, ""
	} else if leftToAnother := p.watched && g.following.streaming && p.closed == ""; !leftToAnother && now.Sub(p.tried) >= g.t.Look() {
		g.beginPortRound(0)
	}
}

// portMatters is false while the primary is out of reach altogether.
func (g *Guard) portMatters() bool {
	return g.contact.verdict == api.Contact_CONTACT_OK && !g.inOpenTerm() && g.lead == nil
}

// beginPortRound takes the failures that another follower has just had.
func (g *Guard) beginPortRound(failures int) {
	p, record := &g.port, g.record()
	if g.opts.TryPort == nil || p.trying || !g.portMatters() || shard.Member(record, g.id()) == nil {
		return
	}
	p.tried, p.trying, p.failures = g.s.Now(), true, failures
	g.s.Go(func() {
		for g.retryPort(record) {
			g.s.Sleep(g.t.Retry(0))
		}
		if g.record().GetTerm() == record.GetTerm() {
			p.trying = false
			g.publish()
		}
	})
}

// retryPort tries the port, and reports whether the matter is still in doubt.
func (g *Guard) retryPort(record *api.Record) bool {
	p, began := &g.port, g.s.Now()
	err := g.tryPort(shard.Primary(record))
	switch {
	case g.record().GetTerm() != record.GetTerm():
		return false
	case err == nil:
		p.failures, p.closed = 0, ""
		return false
	case g.contact.inDoubt():
		return false
	case g.pausedSince(began):
		return true
	case g.contact.doubt != nil || began.Sub(g.contact.settled) > g.t.IdleHeartbeat()+g.t.Overrun()+g.roundTrip():
		return false // the primary itself may have gone
	}
	if p.failures == 0 {
		g.tellFollowers(record, func(request *api.ConfirmRequest) { request.PortFailed = true })
	}
	if p.failures++; p.failures >= portTries {
		p.closed = cmp.Or(p.closed, err.Error())
	}
	return p.failures < portTries
}
