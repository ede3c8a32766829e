package guard

import (
	"time"

	"cellmend/api"
)

// declared is nil if the engine takes no declaration.
func (g *Guard) declared() *api.Declared {
	if engine := g.features.Declarer; engine != nil {
		return engine.Declared()
	}
	return nil
}

// declaring has an order first pass on the declaration that came with it, if that is new or there is drift to put right.
// A bootstrap brings it, so a new database has it before its first client. A failure must not hold up a failover, and shows as drift.
func (g *Guard) declaring(o order) order {
	engine := g.features.Declarer
	given, carryOut := o.change.GetDeclaration(), o.carryOut
	if engine == nil || given == nil {
		return o
	}
	o.carryOut = func(gr grant, asked time.Time) error {
		if now := engine.Declared(); given.GetRevision() > now.GetRevision() || len(now.GetDrift()) > 0 {
			if err := engine.Declare(given); err != nil {
				g.log.Warn("the declared settings could not be applied", "error", err)
			}
			if err := g.check(gr); err != nil {
				return err
			}
		}
		return carryOut(gr, asked)
	}
	return o
}
