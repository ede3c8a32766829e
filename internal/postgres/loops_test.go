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

// awaitSettled waits until all that a primary's promotion set going has ended: its term is open, its guard's checkpoint is done,
// and these standbys have replayed both. Replay has not hung for as long as it advances.
func (n *node) awaitSettled(standbys ...*node) {
	n.t.Helper()
	n.onceOpen("its term is open and has a checkpoint", func() bool { return n.reportedOpen() && n.engine.sequences.Load().HasCheckpointed() })
	end := n.state().End.Index
	for _, standby := range standbys {
		applied := func() uint64 { return standby.state().Applied }
		for reached := applied(); reached < end; reached = applied() {
			standby.onceOpen("the standby's replay advances", func() bool { return applied() > reached })
		}
	}
}

// awaitFirstCheckpoint is awaitSettled for a steadied test. Its twin goes on as soon as any checkpoint of the first term has ended,
// which may be the server's own, with the guard's still to come.
func (n *node) awaitFirstCheckpoint(mode testMode, standbys ...*node) {
	n.t.Helper()
	if mode == steadied {
		n.awaitSettled(standbys...)
		return
	}
	eventually(n.t, "the first checkpoint has ended", func() bool { return n.inside("select timeline_id from pg_control_checkpoint()") == "2" })
}
