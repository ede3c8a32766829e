package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"cellmend/internal/command"
)

// Grow has the primary write enough for a whole copy to need several round trips.
const Grow Action = "grow the data"

// Transferring is a moment in the middle of a whole copy. The one involved is its source.
const Transferring Moment = "blocks of a whole copy are given"

// CopyResumed is reached when a whole copy is put in place that has blocks from an interrupted one.
const CopyResumed State = "an interrupted copy resumed"

// withInterruptedCopies gives a tenth of the seeds a follower that needs a long copy, and faults in the middle of that.
func withInterruptedCopies(s Scenario) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 0xc0b1e5)), Scenario: s}
	if g.IntN(10) > 0 || slices.ContainsFunc(g.Events, func(e Event) bool { return e.Stands }) {
		return s
	}
	at, receiver := bootstrapped+20*(g.Shape.Latency+g.Shape.SyncTime), g.IntN(12)
	g.exactly(Event{At: at, Action: Grow, Target: Primary})
	at += g.between(500*time.Millisecond, 3*time.Second)
	g.exactly(Event{At: at, Action: EmptyDisk, Target: Follower, Pick: receiver})
	for range 1 + g.IntN(3) {
		g.exactly(Event{
			At: at, Aim: Transferring, Skip: 4 + g.IntN(16), Target: oneOf(g.Rand, Involved, Follower, Primary), Pick: receiver,
			Action: oneOf(g.Rand, Kill, Restart, Restart, Reboot, Isolate, Failover, Switchover, Drop, Repeat, g.anyFault()),
			For:    g.between(time.Millisecond, 4*time.Second),
		})
	}
	g.Storm = max(g.Storm, at+3*time.Second).Round(time.Millisecond)
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

func (s strike) onData() func() {
	const values, valueBytes = 12, 32 << 10
	r := s.r
	if s.Action != Grow || r.status() == nil {
		return nil
	}
	db, noise := r.engine.DB, rand.NewChaCha8([32]byte{})
	for i := range values {
		request := command.Request{Op: command.Set, Key: fmt.Append(nil, "ballast", i), Value: make([]byte, valueBytes)}
		_, _ = noise.Read(request.Value) // it never fails
		r.process.Go(func() { db.Do(request) })
	}
	return nil
}
