package postgres

import (
	"context"

	"cellmend/internal/sched"
)

// testMode says whether a test keeps clear of the guard's background work, by holding a loop or by waiting until the shard has
// settled. Such a test has a twin, named with the suffix FreeRunning, which races with that work and accepts each outcome that is right.
type testMode bool

const steadied, freeRunning testMode = true, false

// step returns once a loop has run a whole round that began after the call.
func (n *node) step(loop sched.Loop) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	if n.loops.Step(ctx, loop) != nil {
		n.t.Fatalf("gave up waiting for a round of the %s: its state is %+v", loop, n.state())
	}
}

// holdLoop returns once a loop has no round under way, and lets it begin none until release is called.
func (n *node) holdLoop(loop sched.Loop) (release func()) {
	n.t.Helper()
	release = n.loops.Hold(loop)
	n.step(loop)
	return release
}
