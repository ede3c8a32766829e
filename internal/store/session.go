package store

import (
	"cmp"
	"fmt"
	"log/slog"

	"cellmend/api"
	"cellmend/internal/placement"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// The requests that an agent keeps in flight to each store, and the most jobs in one.
const (
	globalInFlight, globalPack = 2, 32
	cellInFlight, cellPack     = 4, 48
)

// Options are what an agent joins the stores with.
type Options struct {
	Sched sched.Scheduler
	Fleet string
	Agent *api.Agent
	// Notary checks the placements in hosts' registrations.
	Notary transport.Notary
	// Global and Cells are the fleet's stores. Cells must include the agent's own.
	Global KV
	Cells  map[string]KV
	// GlobalAt is the global store's addresses.
	GlobalAt []string
	// ExternalGlobal is set if that is an operator's own etcd.
	ExternalGlobal bool
	// Place is that of the agent's region.
	Place Place
	// LoneCellStore is set if the store of the agent's cell has one member.
	LoneCellStore bool
	Log           *slog.Logger
	// Timing is the default if it is zero.
	Timing timing.Policy
	// InFlight and Pack, if set, replace the bounds on requests to the global store.
	InFlight, Pack int
}

// Session is one run of an agent, as the stores see it.
type Session struct {
	directory *directory
	cell      *cell
	global    *global
}

// Join starts a session in the background. It does not yield, and does not need
// either store to be up.
func Join(o Options) *Session {
	s, policy := o.Sched, cmp.Or(o.Timing, timing.Default())
	local := newLink(s, o.Cells[o.Agent.GetCell()], owner{o.Fleet, o.Agent.GetCell()}, agentPace(policy), o.Log)
	local.presence = Put(peerPrefix+o.Agent.GetName(), encodeMessage(0, o.Agent))
	remote := newLink(s, o.Global, owner{fleet: o.Fleet}, agentPace(policy), o.Log)
	remote.home, remote.place, remote.pace.lease = homeOf(o.GlobalAt), o.Place, policy.Store().GlobalLease()
	d := newDirectory(o.Agent, local, remote)
	d.proofs = newProofs(placement.Signer{Notary: o.Notary, Fleet: o.Fleet}, local.log)
	remote.used, local.reader = d.used, &holdReader{side: d.sides[cellSide]}

	holder := fmt.Sprintf("%s#%08x", o.Agent.GetName(), s.Rand().Uint32())
	c := &cell{link: local, batcher: newTxnBatcher(local, cellInFlight, cellPack), holder: holder, leaving: map[string]*replicaLock{}, lone: o.LoneCellStore}
	c.standing = newStanding(c, d)
	c.history = &historyWriter{link: local, batcher: c.batcher, holder: holder}
	g := &global{
		link: remote, batcher: newTxnBatcher(remote, cmp.Or(o.InFlight, globalInFlight), cmp.Or(o.Pack, globalPack)), holder: holder,
		directory: d, admin: NewAdmin(s, o.Fleet, o.Global, o.Cells).At(o.GlobalAt).From(o.Place), external: o.ExternalGlobal,
	}
	g.admin.timing, remote.fleet = policy, g.admin
	local.onChange = func() {
		c.batcher.linkChanged()
		d.sides[cellSide].linkChanged()
	}
	remote.onChange = func() {
		g.batcher.linkChanged()
		d.sides[globalSide].linkChanged()
	}

	s.Go(local.run)
	s.Go(func() {
		sched.Until(s, &local.changed, policy.Store().CellHeadStart(), func() bool { return d.listed || local.probed && !local.answers })
		remote.run()
	})
	for _, side := range d.sides {
		s.Go(side.follow)
	}
	s.Go(func() { d.brief(g.admin) })
	s.Go(c.standing.keep)
	s.Go(d.remember)
	s.Go(d.tidy)
	s.Go(func() { d.briefWithoutCell(g.admin) })
	if remote.home != "" {
		s.Go(d.listenForMove)
		s.Go(d.tellOfMove)
	}
	return &Session{d, c, g}
}

// Directory returns what the agent knows of the fleet.
func (s *Session) Directory() Directory { return s.directory }

// Cell returns the agent's use of its own cell's store.
func (s *Session) Cell() Cell { return s.cell }

// Global returns the agent's use of the global store.
func (s *Session) Global() Global { return s.global }

// Admin returns the operator's calls, over the same connections.
func (s *Session) Admin() *Admin { return s.global.admin }

// Leave gives up the agent's locks and its share of the cell at once, for a
// clean stop. The session is of no use afterward.
func (s *Session) Leave() {
	local := s.cell.link
	s.cell.batcher.flush()
	sched.Until(local.s, &s.cell.history.written, local.pace.Store().Request(), func() bool { return s.cell.history.waiting == 0 || !local.up() })
	sched.Each(local.s, []*link{local, s.global.link}, func(l *link) {
		l.leave()
		l.onChange()
	})
}

// eachIndex calls f with every index below n concurrently.
func eachIndex(s sched.Scheduler, n int, f func(i int)) {
	indexes := make([]int, n)
	for i := range indexes {
		indexes[i] = i
	}
	sched.Each(s, indexes, f)
}
