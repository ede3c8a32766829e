// Package enginetest checks that an engine keeps the contract of package engine. Every engine runs it.
//
// It plays the guard of two replicas, and a client of each, and takes them through a bootstrap, a failover and a restart.
package enginetest

import (
	"context"
	"errors"
	"testing"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// Replica is an open engine, and a client of its database.
type Replica struct {
	Engine engine.Engine
	// Addr is what its followers have as their source.
	Addr string
	// Write stores a word of lower-case letters, and returns nil only once the database has acknowledged that.
	Write func(ctx context.Context, word string) error
	// Has reports whether a client sees the word.
	Has func(ctx context.Context, word string) (bool, error)
	// Close ends the engine, as the end of its process would.
	Close func()
}

// Opener opens the engine on a directory, which is empty or was left by an earlier Replica.
// It and the functions that it returns are called without the scheduler's turn.
type Opener func(t *testing.T, s *sched.Real, dir string, gate engine.Gate) Replica

// Run checks the contract. Its steps build on each other, so it stops at the first that fails.
func Run(t *testing.T, open Opener) {
	s := &story{a: start(t, open), b: start(t, open)}
	for _, step := range []struct {
		promise string
		check   func(*testing.T)
	}{
		{"a new log is empty, and Seed begins it", s.seed},
		{"a follower takes the log, or a whole copy", s.join},
		{"a write is neither acknowledged nor shown until it is committed", s.commit},
		{"a follower takes no write", s.readOnly},
		{"a copy that is aborted changes nothing", s.abortCopy},
		{"a suspended primary leads again with all its data", s.suspend},
		{"Yield fails a waiting write, and leaves the log on disk", s.yield},
		{"a new primary has every acknowledged write, and the old one's tail is cut", s.failOver},
		{"an engine opens as a follower, with all that it had on disk", s.reopen},
	} {
		if !t.Run(step.promise, step.check) {
			return
		}
	}
}

// story is two replicas, of which a leads first.
type story struct{ a, b *node }

func (s *story) seed(t *testing.T) {
	if state := s.a.state(); state.End.Index != 0 || state.Durable.Index != 0 || len(state.Terms) > 0 {
		t.Fatalf("a new engine has %+v", state)
	}
	must(t, s.a.do(func(e engine.Engine) error { return e.Seed(1) }))
	state := s.a.state()
	if state.End.Term != 1 || state.Durable != state.End || len(state.Terms) != 1 || state.HasClientData {
		t.Fatalf("after Seed it has %+v", state)
	}
}

func (s *story) join(t *testing.T) {
	s.b.catchUp(t, s.a)
	s.a.lead(t, 1)
	s.b.follow(t, s.a)
	awaitOpened(t, s.a, s.b, 1)
	write(t, s.a, s.b, "first")
	s.b.awaitWord(t, s.a, "first")
	if !s.a.state().HasClientData {
		t.Error("a primary that has acknowledged a write says that it has no client data")
	}
}

func (s *story) commit(t *testing.T) {
	done := s.a.beginWrite(t, "second")
	s.a.holdBack(t, done, func() { must(t, s.b.pull(s.a)) })
	for _, n := range []*node{s.a, s.b} {
		// A database may also refuse the read, or keep it waiting.
		ctx, cancel := context.WithTimeout(t.Context(), grace)
		has, err := n.Has(ctx, "second")
		if cancel(); has && err == nil {
			t.Fatal("a client saw a write that was not committed")
		}
	}
	must(t, replicateUntil(t, s.a, s.b, done))
	s.b.awaitWord(t, s.a, "second")
}

func (s *story) readOnly(t *testing.T) {
	before := s.b.state().End
	if s.b.Write(t.Context(), "refused") == nil || s.b.state().End != before {
		t.Fatalf("a follower took a write, and its log went from %v to %v", before, s.b.state().End)
	}
}

func (s *story) abortCopy(t *testing.T) {
	before := s.b.state().End
	must(t, s.b.do(func(e engine.Engine) error {
		target, err := e.TakeCopy()
		if err != nil {
			return err
		}
		target.Abort()
		return e.DiscardCopy()
	}))
	if after := s.b.state().End; after != before {
		t.Fatalf("its log went from %v to %v", before, after)
	}
	s.b.awaitWord(t, s.a, "second")
}

func (s *story) suspend(t *testing.T) {
	must(t, s.a.do(engine.Engine.Suspend))
	s.a.staysPut(t)
	s.b.catchUp(t, s.a)
	s.a.lead(t, 2)
	awaitOpened(t, s.a, s.b, 2)
	write(t, s.a, s.b, "third")
	s.a.awaitWord(t, nil, "second")
	if state := s.b.state(); state.End.Term != 2 || len(state.Terms) != 2 {
		t.Fatalf("its follower ends at %v, with the terms %v", state.End, state.Terms)
	}
}

func (s *story) yield(t *testing.T) {
	done := s.a.beginWrite(t, "lost")
	s.a.holdBack(t, done, func() {})
	must(t, s.a.do(engine.Engine.Yield))
	s.a.staysPut(t)
	if <-done == nil {
		t.Fatal("a write that was never committed was acknowledged")
	}
}

func (s *story) failOver(t *testing.T) {
	shared := s.b.state().End
	s.b.lead(t, 3)
	switch err := s.a.do(func(e engine.Engine) error { return e.Cut(shared.Index) }); {
	case errors.Is(err, engine.ErrNeedsCopy):
		s.a.copyFrom(t, s.b)
	case err != nil:
		t.Fatal(err)
	case s.a.state().End != shared:
		t.Fatalf("a cut to %v left the log at %v", shared, s.a.state().End)
	}
	s.a.follow(t, s.b)
	awaitOpened(t, s.b, s.a, 3)
	write(t, s.b, s.a, "fourth")
	for _, word := range []string{"first", "second", "third", "fourth"} {
		s.b.awaitWord(t, nil, word)
		s.a.awaitWord(t, s.b, word)
	}
	await(t, "the old primary answers", func() bool {
		has, err := s.a.Has(t.Context(), "lost")
		if has {
			t.Fatal("it still has the write that was cut")
		}
		return err == nil
	})
}

func (s *story) reopen(t *testing.T) {
	before := s.b.state().Durable
	s.b.reopen()
	if after := s.b.state(); after.Durable.Before(before) || after.End.Term != 3 {
		t.Fatalf("it had %v on disk, and opens with %+v", before, after)
	}
	ctx, cancel := context.WithTimeout(t.Context(), grace)
	defer cancel()
	if s.b.Write(ctx, "refused") == nil {
		t.Fatal("it took a write without being told to lead")
	}
	s.a.catchUp(t, s.b)
	s.b.lead(t, 4)
	write(t, s.b, s.a, "fifth")
	s.b.awaitWord(t, nil, "fourth")
}

const (
	// patience only ends a test that has hung.
	patience = 2 * time.Minute
	// grace is how long something that must not happen is given the chance to.
	grace = 200 * time.Millisecond
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
