package front

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultMemory is about how much a port holds for all its clients, unless Options say otherwise.
	DefaultMemory = 96 << 20
	// While memory is short, a connection that holds some and has not moved for stuckWhenShort is closed.
	stuckWhenShort = time.Second
	// relieveEvery is how often those that wait for memory look for such connections.
	relieveEvery = 50 * time.Millisecond
)

// memory bounds what a port holds for its clients: commands, values that have been read, and replies.
//
// Above its limit it is short: a client with unread replies gets no more, and one that is
// stuck is closed. Clients that keep up may go on to twice the limit, so the others can't starve them.
type memory struct {
	limit int64
	held  atomic.Int64

	mu       sync.Mutex
	accounts map[*account]struct{}
	relieved time.Time
}

// account is what one connection holds.
type account struct {
	all  *memory
	conn io.Closer
	held atomic.Int64
	// waitingSince is when it began to wait for its client, in Unix nanoseconds, or else 0.
	waitingSince [2]atomic.Int64
}

// A connection can wait for its client in two ways at once.
const (
	toSend = iota
	toRead
)

func newMemory(limit int) *memory {
	return &memory{limit: int64(limit), accounts: map[*account]struct{}{}}
}

func (m *memory) open(conn io.Closer) *account {
	a := &account{all: m, conn: conn}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.accounts[a] = struct{}{}
	return a
}

func (a *account) close() {
	a.add(-int(a.held.Load()))
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	delete(a.all.accounts, a)
}

func (m *memory) short() bool { return m.held.Load() > m.limit }

// add counts bytes that are held already, or have been let go.
func (a *account) add(bytes int) {
	a.held.Add(int64(bytes))
	a.all.held.Add(int64(bytes))
}

// take is add for bytes that can be done without.
func (a *account) take(bytes int) bool {
	if a.add(bytes); a.all.held.Load() > 2*a.all.limit {
		a.add(-bytes)
		return false
	}
	return true
}

func (a *account) beginWait(way int) { a.waitingSince[way].Store(time.Now().UnixNano()) }

func (a *account) endWait(way int) { a.waitingSince[way].Store(0) }

func (a *account) waited(now time.Time) (longest time.Duration) {
	for way := range a.waitingSince {
		if since := a.waitingSince[way].Load(); since != 0 {
			longest = max(longest, now.Sub(time.Unix(0, since)))
		}
	}
	return longest
}

// relieve closes the connections that have been stuck longest, until enough will be let go.
func (m *memory) relieve() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, held := time.Now(), m.held.Load()
	// Replies that can't be refused have taken it far past its limit, so there is no time to be sure.
	urgent := held > 3*m.limit
	if held <= m.limit || now.Sub(m.relieved) < relieveEvery && !urgent {
		return
	}
	m.relieved = now
	type stuck struct {
		*account
		waited time.Duration
	}
	var found []stuck
	for a := range m.accounts {
		if waited := a.waited(now); waited >= stuckWhenShort || urgent && waited > 0 {
			found = append(found, stuck{a, waited})
		}
	}
	slices.SortFunc(found, func(a, b stuck) int { return int(b.waited - a.waited) })
	for _, a := range found {
		if held <= m.limit {
			return
		}
		held -= a.held.Load()
		a.conn.Close()
	}
}
