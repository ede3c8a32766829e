package screen

import (
	"context"
	"sync"
	"time"
)

// precedence is how long a waiting write keeps new searches back, so that a stream of them does not starve it.
const precedence = time.Second

// Refusal is one that a client gets with the number and the state of MySQL's own error for such a case.
type Refusal struct {
	Number      uint16
	State, Text string
}

func (r Refusal) Error() string { return r.Text }

var errKeysBusy = Refusal{1205, "HY000", "a write to a table with foreign_key_checks off, or with a foreign key that is not unique, can't run beside " +
	"a transaction that may have changed that table's parents, since followers could keep other rows: try restarting the transaction"}

// keyNeed has the tables that a transaction may search for children, and those that a command may write without locking the parents.
type keyNeed struct{ searches, fills children }

// keyLocks keeps each table's searchers and fillers apart. Any number of one kind may run together.
type keyLocks struct {
	mu                 sync.Mutex
	searching, filling map[uint32]children
	// writing has the running commands that may change rows, by their sessions.
	writing map[uint32]string
	// waiting has the fillers that wait.
	waiting map[uint32]waitingFiller
	// changed is closed when anything is given up. It is nil if nobody waits.
	changed chan struct{}
}

type waitingFiller struct {
	fills children
	since time.Time
}

// keyVerdict says of a try that has failed whether no wait can help, and else when to try again.
type keyVerdict struct {
	granted, deadlocked bool
	changed             <-chan struct{}
}

// tryKeys takes all of a need, or nothing. Queues says that the caller will wait.
func (s *Session) tryKeys(need keyNeed, queues bool) (v keyVerdict) {
	if need == (keyNeed{}) {
		return keyVerdict{granted: true}
	}
	l, held := &s.screen.keyLocks, &s.keying.held
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prepare()
	if v = l.judge(s.id, need); v.granted {
		if held.searches |= need.searches; held.searches != 0 {
			l.searching[s.id] |= held.searches
		}
		if held.fills |= need.fills; held.fills != 0 {
			l.filling[s.id] = held.fills
		}
	} else if queues && !v.deadlocked {
		if _, listed := l.waiting[s.id]; !listed && need.fills != 0 {
			l.waiting[s.id] = waitingFiller{need.fills, time.Now()}
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		v.changed = l.changed
	}
	return v
}

// prepare needs mu.
func (l *keyLocks) prepare() {
	if l.searching == nil {
		l.searching, l.filling, l.waiting = map[uint32]children{}, map[uint32]children{}, map[uint32]waitingFiller{}
		l.writing = map[uint32]string{}
	}
}

// judge needs mu.
func (l *keyLocks) judge(id uint32, need keyNeed) keyVerdict {
	v := keyVerdict{granted: true}
	for other, fills := range l.filling {
		v.granted = v.granted && (other == id || fills&need.searches == 0)
	}
	if need.fills == 0 {
		for _, filler := range l.waiting {
			v.granted = v.granted && (l.searching[id] != 0 || filler.fills&need.searches == 0 || time.Since(filler.since) >= precedence)
		}
		return v
	}
	for other, searches := range l.searching {
		if other != id && searches&need.fills != 0 {
			v.granted, v.deadlocked = false, v.deadlocked || l.waiting[other].fills&l.searching[id] != 0
		}
	}
	return v
}

func (s *Session) queueForKeys(ctx context.Context, need keyNeed, patience time.Duration) error {
	l := &s.screen.keyLocks
	defer l.giveUp(func() { delete(l.waiting, s.id) })
	for overdue := time.After(patience); ; {
		v := s.tryKeys(need, true)
		if v.granted {
			return nil
		} else if v.deadlocked {
			return errKeysBusy
		}
		select {
		case <-v.changed:
		case <-time.After(precedence / 4):
		case <-overdue:
			return errKeysBusy
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *keyLocks) giveUp(remove func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if remove(); l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

func (s *Session) endFilling() {
	if l := &s.screen.keyLocks; s.keying.held.fills != 0 {
		s.keying.held.fills = 0
		l.giveUp(func() { delete(l.filling, s.id) })
	}
}

func (s *Session) endSearching() {
	if l := &s.screen.keyLocks; s.keying.held.searches != 0 {
		s.keying.held.searches = 0
		l.giveUp(func() { delete(l.searching, s.id) })
	}
}
