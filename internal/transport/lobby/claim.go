package lobby

import "sync/atomic"

// replicas is how many may come to share the process.
var replicas atomic.Int64

// SharedBy says how many replicas may come to share the process. It holds for the ports that are made afterward.
func SharedBy(most int) { replicas.Store(int64(most)) }

// pot is the part of the process's files that all ports together have for one kind of connection.
// Half of it is set aside in equal shares, so that no crowd keeps a neighbour's clients out. The other half goes to whoever comes first.
type pot struct {
	// parts says that the pot is one in so many of the files, and a replica has up to claimsEach claims on it.
	parts, claimsEach int64
	// drawn counts the files that are held beyond their holders' own shares.
	drawn atomic.Int64
}

var (
	sessions = &pot{parts: sessionsShare, claimsEach: 1}
	// Strangers wait at a replica's database port, its API and MySQL's feed.
	strangers = &pot{parts: strangersShare, claimsEach: 3}
	visitors  = &pot{parts: visitorsShare, claimsEach: 1}
)

// Claim counts one port's connections against the files that it shares with other replicas' ports. It is safe for concurrent use.
// It is nil in a process that is not shared, where the port's own limit is enough.
type Claim struct {
	pot *pot
	// The port may always have own connections, of filesEach files. Beyond that it draws on the pot's common files.
	own, filesEach, common int64
	held                   atomic.Int64
}

// SessionsClaim returns the Claim of a database port whose sessions have so many files each.
func SessionsClaim(filesEach int) *Claim { return sessions.claim(int64(filesEach)) }

func (p *pot) claim(filesEach int64) *Claim {
	sharing := replicas.Load()
	if sharing < 2 {
		return nil
	}
	half := int64(allFiles()) / p.parts / 2
	return &Claim{pot: p, own: max(1, half/(sharing*p.claimsEach*filesEach)), filesEach: filesEach, common: half}
}

// Full reports whether another connection would take files that are not the port's to have.
func (c *Claim) Full() bool {
	return c != nil && c.held.Load() >= c.own && c.pot.drawn.Load()+c.filesEach > c.common
}

// Take counts a connection, until Release.
func (c *Claim) Take() {
	if c != nil && c.held.Add(1) > c.own {
		c.pot.drawn.Add(c.filesEach)
	}
}

// Release ends one Take.
func (c *Claim) Release() {
	if c != nil && c.held.Add(-1) >= c.own {
		c.pot.drawn.Add(-c.filesEach)
	}
}
