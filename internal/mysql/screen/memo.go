package screen

import (
	"strings"
	"sync"
	"time"
)

// An answer is kept for leastAge, or for ageFactor times as long as it took, up to mostAge.
const leastAge, mostAge, ageFactor = time.Second, time.Minute, 100

// memo keeps a server's answers for a while, so that frequent statements need not each ask.
type memo[V any] struct {
	mu      sync.Mutex
	answers map[string]*answer[V]
}

type answer[V any] struct {
	// mu is held while the server is asked.
	mu    sync.Mutex
	value V
	until time.Time
}

func (m *memo[V]) get(key string, ask func() (V, error)) (_ V, err error) {
	m.mu.Lock()
	if m.answers == nil {
		m.answers = map[string]*answer[V]{}
	}
	a := m.answers[key]
	if a == nil {
		a = new(answer[V])
		keep(m.answers, strings.Clone(key), a)
	}
	m.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if began := time.Now(); began.After(a.until) {
		if a.value, err = ask(); err == nil {
			a.until = time.Now().Add(min(max(leastAge, ageFactor*time.Since(began)), mostAge))
		}
	}
	return a.value, err
}

func (m *memo[V]) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.answers = nil
}
