package guard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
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
	// failed is set by any try that fails, and cleared only by one that gets in. The
	// verdict "closed" deposes a primary, so it starts again at every excuse. This does not.
	failed bool
	// anyOpen is set once this run has got in to some member's port.
	anyOpen bool
}

func (p *portWatch) gotIn() { p.failures, p.closed, p.failed = 0, "", false }

// inNewTerm returns what is still known under a new record.
func (p *portWatch) inNewTerm(samePrimary bool) portWatch {
	if samePrimary {
		return portWatch{tried: p.tried, failed: p.failed, anyOpen: p.anyOpen}
	}
	return portWatch{anyOpen: p.anyOpen}
}

func (g *Guard) tryPort(m *api.Member, roundTrip time.Duration) error {
	err := g.opts.TryPort(m.GetDbAddr(), g.t.Port(roundTrip))
	g.port.anyOpen = g.port.anyOpen || err == nil
	return err
}

// watchPort starts a round of tries when one is due, and returns how soon the next is. It does not yield.
func (g *Guard) watchPort(now time.Time) time.Duration {
	p := &g.port
	switch left := g.t.Look() - now.Sub(p.tried); {
	case !g.portMatters():
		p.failures, p.closed = 0, ""
	case g.portLeftToAnother() && p.closed == "" && !p.failed:
	case left > 0:
		return left
	default:
		g.beginPortRound(0)
	}
	return g.t.Look()
}

func (g *Guard) portLeftToAnother() bool { return g.port.watched && g.following.streaming }

// portDoubted reports whether the shard must not be called healthy, since nothing shows that a new client gets in.
func (g *Guard) portDoubted() bool {
	return g.port.failed && g.lead == nil && !g.portLeftToAnother() && !g.firewalled()
}

// firewalled reports whether this replica has tried every member's port and has never got
// in to one. Its tries then say nothing of what a client would find.
func (g *Guard) firewalled() bool {
	return !g.port.anyOpen && g.survey != nil && !slices.ContainsFunc(g.survey.links, func(l *link) bool { return !l.tried })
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
	err := g.tryPort(shard.Primary(record), g.roundTrip())
	switch {
	case g.record().GetTerm() != record.GetTerm(), errors.Is(err, transport.ErrNotTried):
		return false
	case err == nil:
		p.gotIn()
		return false
	}
	p.failed = true
	g.publish()
	switch {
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
