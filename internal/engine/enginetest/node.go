package enginetest

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// node is a Replica with the test in its guard's place.
type node struct {
	Replica
	turns *sched.Real
	open  func()
	// inherited is where its log ended when it was last told to lead, and committed the highest index that it has been told.
	inherited, committed atomic.Uint64
	// watching is set once the engine may be asked for its state, and opened is what that said when it last told of a change.
	watching atomic.Bool
	opened   atomic.Uint64
}

func start(t *testing.T, open Opener) *node {
	n, dir := new(node), t.TempDir()
	n.open = func() {
		n.turns = sched.NewReal()
		n.Replica = open(t, n.turns, dir, gate{n})
	}
	n.open()
	t.Cleanup(n.stop)
	return n
}

func (n *node) stop() {
	n.watching.Store(false)
	n.Close()
	n.turns.Stop()
}

func (n *node) reopen() {
	n.stop()
	n.committed.Store(0)
	n.open()
}

// gate confirms whatever a guard with its write quorum would.
type gate struct{ n *node }

func (gate) AwaitLease(time.Time, time.Duration) time.Time { return time.Time{} }
func (gate) Distance() time.Duration                       { return 0 }

func (gate) ReadsOnLease() bool                                      { return false }
func (gate) ConfirmTerm(time.Duration) error                         { return nil }
func (gate) ConfirmFresh(uint64, time.Duration, time.Duration) error { return nil }
func (gate) PaceRebuild(int)                                         {}
func (gate) AdmitHost(string) error                                  { return nil }
func (gate) Lease() time.Duration                                    { return time.Second }
func (gate) Horizon() engine.Horizon                                 { return engine.Horizon{At: time.Now()} }
func (gate) Record() *api.Record                                     { return nil }
func (gate) Status() *api.Status                                     { return &api.Status{Proven: true} }

func (g gate) Changed() {
	if g.n.watching.Load() {
		g.n.opened.Store(g.n.Engine.State().Opened)
	}
}

func (g gate) ConfirmRead(time.Duration) error {
	if g.n.committed.Load() <= g.n.inherited.Load() {
		return errors.New("the term has not opened")
	}
	return nil
}

func (n *node) do(call func(engine.Engine) error) (err error) {
	stopped := n.turns.Enter(func() { err = call(n.Engine) })
	return errors.Join(stopped, err)
}

func (n *node) state() (state engine.State) {
	_ = n.turns.Enter(func() { state = n.Engine.State() }) // only the end of the test stops it
	return state
}

func (n *node) configure(t *testing.T, settings *api.Settings) {
	t.Helper()
	settings.Fetch, settings.Apply, settings.Ack = true, true, true
	must(t, n.do(func(e engine.Engine) error { return e.Configure(settings) }))
}

func (n *node) follow(t *testing.T, primary *node) {
	n.configure(t, &api.Settings{ReadOnly: true, Source: primary.Addr})
}

func (n *node) lead(t *testing.T, term uint64) {
	t.Helper()
	n.configure(t, new(api.Settings))
	inherited := n.state().End.Index
	n.inherited.Store(inherited)
	n.watching.Store(true)
	must(t, n.do(func(e engine.Engine) error { return e.Lead(term) }))
	await(t, "the term has its first entry", func() bool { end := n.state().End; return end.Term == term && end.Index > inherited })
	if n.state().Opened == term {
		t.Fatal("it says that clients can write, though nothing has been committed in its term")
	}
}

// awaitOpened waits until a primary that has no client tells its guard that one could write.
func awaitOpened(t *testing.T, primary, follower *node, term uint64) {
	t.Helper()
	await(t, "the guard is told that the term has opened", func() bool { replicate(t, primary, follower); return primary.opened.Load() == term })
}

// staysPut checks an engine that has stopped leading.
func (n *node) staysPut(t *testing.T) {
	t.Helper()
	stopped := n.state()
	time.Sleep(grace)
	if end := n.state().End; stopped.Durable != stopped.End || end != stopped.End {
		t.Fatalf("it stopped at %v with %v on disk, and then ended at %v", stopped.End, stopped.Durable, end)
	}
}

// pull appends one chunk of the source's log, if there is any more.
func (n *node) pull(source *node) error {
	var chunk *api.Chunk
	after := n.state().End.Index
	err := source.do(func(e engine.Engine) (err error) { chunk, err = e.Read(after, 64<<10); return err })
	if err != nil || len(chunk.GetData()) == 0 {
		return err
	}
	if err := n.do(func(e engine.Engine) error { return e.Append(chunk) }); err != nil {
		return err
	}
	if durable := n.state().Durable; durable.Term != chunk.GetLast().GetTerm() || durable.Index != chunk.GetLast().GetIndex() {
		return errors.New("after Append, the log on disk does not end where the chunk does")
	}
	return nil
}

// catchUp takes all of the log of a source that does not lead.
func (n *node) catchUp(t *testing.T, source *node) {
	t.Helper()
	await(t, "the logs end alike", func() bool {
		if err := n.pull(source); errors.Is(err, engine.ErrNeedsCopy) {
			n.copyFrom(t, source)
		} else {
			must(t, err)
		}
		return n.state().End == source.state().End
	})
}

func (n *node) copyFrom(t *testing.T, source *node) {
	t.Helper()
	least := source.state().Durable
	var from engine.Engine
	must(t, source.do(func(e engine.Engine) error { from = e; return nil }))
	must(t, n.do(func(e engine.Engine) error {
		end, err := Copy(e, from, func(f func() error) error { return source.do(func(engine.Engine) error { return f() }) })
		if err == nil && end.Before(least) {
			err = errors.New("the copy ends below what its source had on disk")
		}
		return err
	}))
}

// replicate passes on a chunk, and commits what both have on disk, as the guards of a shard with k=1 would.
func replicate(t *testing.T, primary, follower *node) {
	t.Helper()
	must(t, follower.pull(primary))
	theirs := follower.state()
	index := min(primary.state().Durable.Index, theirs.Durable.Index)
	if engine.First(theirs.Conditions, func(r engine.Reason) bool { return r.Blocks()&engine.Acknowledge != 0 }) != "" {
		return
	}
	if index > primary.inherited.Load() {
		for _, n := range []*node{primary, follower} {
			n.committed.Store(index)
			must(t, n.do(func(e engine.Engine) error { e.Commit(index); return nil }))
		}
	}
}

// replicateUntil returns the outcome of a write.
func replicateUntil(t *testing.T, primary, follower *node, done <-chan error) error {
	t.Helper()
	await(t, "the write is answered", func() bool { replicate(t, primary, follower); return len(done) > 0 })
	return <-done
}

func (n *node) beginWrite(t *testing.T, word string) <-chan error {
	done := make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	go func() {
		defer cancel()
		done <- n.Write(ctx, word)
	}()
	return done
}

// write has a word acknowledged, however long the primary takes to open its term.
func write(t *testing.T, primary, follower *node, word string) {
	t.Helper()
	await(t, "the primary takes "+word, func() bool { return replicateUntil(t, primary, follower, primary.beginWrite(t, word)) == nil })
}

// holdBack commits nothing while a write reaches the log, and fails if the write is answered all the same.
func (n *node) holdBack(t *testing.T, done <-chan error, meanwhile func()) {
	t.Helper()
	await(t, "the write is in the log", func() bool { return len(done) > 0 || n.state().Durable.Index > n.committed.Load() })
	for start := time.Now(); time.Since(start) < grace; time.Sleep(2 * time.Millisecond) {
		meanwhile()
	}
	if len(done) > 0 {
		t.Fatalf("a write that was not committed was answered with %v", <-done)
	}
}

// awaitWord waits until a client sees a word. A follower's primary is given, so that the log keeps coming.
func (n *node) awaitWord(t *testing.T, primary *node, word string) {
	t.Helper()
	await(t, "a client sees "+word, func() bool {
		if primary != nil {
			replicate(t, primary, n)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		has, err := n.Has(ctx, word)
		return has && err == nil
	})
}
