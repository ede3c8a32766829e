package screen

import (
	"context"
	"strings"
	"sync"
	"time"
)

// A statement with SKIP LOCKED or NOWAIT gives another answer when a row is locked, and the guard locks rows to compare them with its
// followers'. So the two take turns. Such a statement waits at the port for as long as any other would have waited for the row.

const (
	// drainPatience is how long the guard keeps such statements back while it waits for earlier ones to end.
	drainPatience = 100 * time.Millisecond
	// lately is how long after one more are expected.
	lately = 10 * time.Second
)

// rowLocks is held either by the guard, or by any number of commands that may notice a lock.
type rowLocks struct {
	mu sync.Mutex
	// commands counts those that have it, and last is when one last asked.
	commands int
	last     time.Time
	// freed is nil unless the guard has it or waits for it, and is closed when that ends. Drained is closed once no command has it.
	freed, drained chan struct{}
}

// mentionsSkipping reports whether a text may have SKIP LOCKED or NOWAIT.
func mentionsSkipping(text string) bool {
	text = strings.ToLower(text)
	return strings.Contains(text, "nowait") || strings.Contains(text, "skip") && strings.Contains(text, "locked")
}

// awaitRowLocks returns once the guard has locked no row. It then locks none until the command has been answered.
func (s *Session) awaitRowLocks(ctx context.Context) error {
	for l := &s.screen.rowLocks; !s.skipping; {
		l.mu.Lock()
		freed := l.freed
		if l.last = time.Now(); freed == nil {
			l.commands++
			s.skipping = true
		}
		if l.mu.Unlock(); freed != nil {
			select {
			case <-freed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func (s *Session) endSkipping() {
	if !s.skipping {
		return
	}
	s.skipping = false
	l := &s.screen.rowLocks
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.commands--; l.commands == 0 && l.drained != nil {
		close(l.drained)
		l.drained = nil
	}
}

// AllowRowLocks lets the guard lock clients' rows until it calls done, which is nil if some command could notice that now.
// Wanted says that such commands are likely to wait meanwhile. Only one goroutine may use it.
func (s *Screen) AllowRowLocks(ctx context.Context) (done func(), wanted bool) {
	l, freed, drained := &s.rowLocks, make(chan struct{}), make(chan struct{})
	l.mu.Lock()
	if l.freed, wanted = freed, time.Since(l.last) < lately; l.commands > 0 {
		l.drained = drained
	} else {
		close(drained)
	}
	l.mu.Unlock()
	done = func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.freed, l.drained = nil, nil
		close(freed)
	}
	select {
	case <-drained:
		return done, wanted
	case <-time.After(drainPatience):
	case <-ctx.Done():
	}
	done()
	return nil, wanted
}
