package engine

import (
	"time"

	"cellmend/internal/shard"
)

// Positions is the part of a State that moves with each write. Its fields are described there.
type Positions struct {
	End, Durable     shard.Position
	Applied, Awaited uint64
	Terms            []shard.Position
	BusySince        time.Time
}

// Positions picks them out of a state.
func (s *State) Positions() Positions {
	return Positions{End: s.End, Durable: s.Durable, Applied: s.Applied, Awaited: s.Awaited, Terms: s.Terms, BusySince: s.BusySince}
}

// Positioner is implemented by an engine whose whole State costs much more than its Positions.
type Positioner interface {
	// Positions gives what State would. It does not yield.
	Positions() Positions
}

// LogWatcher is a Gate that can be told of a primary's writes more cheaply than by Changed.
type LogWatcher interface {
	// LogMoved is Changed, for an engine that knows that nothing but its Positions has.
	LogMoved()
}
