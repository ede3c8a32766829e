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
	// failures counts this round's tries, which go on while they fail, so that a
	// lossy link soon clears its port. Closed says why a whole round failed.
	failures int
	closed   string
}

func (g *Guard) tryPort(m *api.Member) error {
	return g.opts.TryPort(m.GetDbAddr(), g.t.Port(g.roundTrip()))
}

// watchPort starts a try when one is due. A port says nothing while its primary
// is out of reach altogether. It does not yield.
func (g *Guard) watchPort(now time.Time) {
	p, record := &g.port, g.record()
	if g.contact.verdict != api.Contact_CONTACT_OK || g.inOpenTerm() {
		p.failures, p.closed = 0, ""
		return
	}
	if g.opts.TryPort == nil || p.trying || now.Sub(p.tried) < g.t.Look() || shard.Member(record, g.id()) == nil {
		return
	}
	p.tried, p.trying, p.failures = now, true, 0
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
	case g.contact.doubt != nil || began.Sub(g.contact.settled) > g.t.Heartbeat()+g.t.Overrun()+g.roundTrip():
		return false // the primary itself may have gone
	}
	if p.failures++; p.failures >= portTries {
		p.closed = cmp.Or(p.closed, err.Error())
	}
	return p.failures < portTries
}
