package arrival

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A client is late after lateAfter, which is short of libpq's least connect_timeout. After lostAfter it counts as not having got in.
	lateAfter, lostAfter = 1500 * time.Millisecond, 3 * time.Second
	// One that hangs up is late after impatientAfter already. That is what a timeout of 1 s leaves, beside the client's own share of a login.
	impatientAfter = lateAfter / 2
	// A port is shut once shutMisses clients in a row have not got in, over at least shutAfter. One pause makes many late at one instant.
	shutMisses, shutAfter = 3, time.Second
	// remembered is how long a verdict outlasts its evidence, so that it holds between a client's tries.
	remembered = 3 * time.Second
	// A crowd is so many clients that are late at one time.
	crowd = 200
	// A bad verdict is reviewed this often.
	reviewEvery = 250 * time.Millisecond
)

// Verdict is how a port's new clients have lately fared. A later one is graver.
type Verdict int32

const (
	// Open says that none is known to have fared badly.
	Open Verdict = iota
	// Late says that some have waited too long.
	Late
	// Overloaded says that some were turned away, since the database had more work than it could do in time.
	Overloaded
	// Full says that some found no connection left.
	Full
	// Shut says that none gets in in time.
	Shut
)

// Why is the verdict in words. It is empty for Open.
func (v Verdict) Why() string {
	return [...]string{
		Late:       "new clients have waited for over 1.5 s to get in, or have given up",
		Overloaded: "its database is overloaded, and requests are refused",
		Full:       "it has no connection left for new clients",
		Shut:       "each new client waits for over 3 s, gives up, or is refused for overload",
	}[v]
}

// Meter judges one port. It is safe for concurrent use, and the zero value is ready.
type Meter struct {
	// Changed may be set before the first client. It is called on a goroutine of its own when the verdict has changed.
	Changed func()
	// Contended may be set then too. It reports whether the machine's tasks are queueing for processors, and must not wait.
	Contended func() bool

	verdict atomic.Int32
	crowded atomic.Bool

	// mu guards the rest, and the clients too.
	mu sync.Mutex
	// overdue counts the clients that are late and still wait, and lost those of them that have been counted as misses.
	overdue, lost int
	// seen is when there was last evidence for each verdict.
	seen [Shut + 1]time.Time
	// misses counts the clients that have not got in since one last did. missed is when the first and the last of those were counted.
	misses int
	missed struct{ first, last time.Time }
	// crowdSeen is when a crowd was last found, and crowdTested when Contended was last asked.
	crowdSeen, crowdTested time.Time
	// review runs while the verdict is not Open.
	review *time.Timer
}

// Verdict does not wait.
func (m *Meter) Verdict() Verdict { return Verdict(m.verdict.Load()) }

// Crowded reports whether a crowd of new clients has lately waited at the port, on a machine with no processor to spare. Their logins
// make the replica slow to answer its peers, while the database itself may look calm. It does not wait.
func (m *Meter) Crowded() bool { return m.crowded.Load() }

// Note takes evidence that is no new client's fate, such as the refusal of an old one's request. It does not wait.
func (m *Meter) Note(v Verdict) { m.update(func(now time.Time) { m.seen[v] = now }) }

func (m *Meter) update(change func(now time.Time)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.overdue > 0 {
		m.seen[Late] = now
	}
	if m.lost > 0 {
		m.seen[Shut] = now
	} else if now.Sub(m.seen[Shut]) >= remembered {
		m.misses = 0
	}
	m.lookForCrowd(now)
	change(now)
	verdict := m.judge(now)
	if was := m.verdict.Swap(int32(verdict)); Verdict(was) != verdict && m.Changed != nil {
		time.AfterFunc(0, m.Changed)
	}
	if verdict != Open && m.review == nil {
		m.review = time.AfterFunc(reviewEvery, func() { m.update(func(time.Time) { m.review = nil }) })
	}
}

// lookForCrowd runs until a crowd is forgotten, since its clients keep the verdict bad for as long.
func (m *Meter) lookForCrowd(now time.Time) {
	if m.overdue >= crowd && m.Contended != nil && now.Sub(m.crowdTested) >= reviewEvery {
		if m.crowdTested = now; m.Contended() {
			m.crowdSeen = now
		}
	}
	m.crowded.Store(now.Sub(m.crowdSeen) < remembered)
}

func (m *Meter) judge(now time.Time) Verdict {
	if m.misses >= shutMisses && m.missed.last.Sub(m.missed.first) >= shutAfter {
		return Shut
	}
	verdict := Full
	for verdict > Open && now.Sub(m.seen[verdict]) >= remembered {
		verdict--
	}
	return verdict
}

func (m *Meter) miss(now time.Time) {
	if m.misses++; m.misses == 1 {
		m.missed.first = now
	}
	m.missed.last, m.seen[Shut] = now, now
}

// Listener is a database port's, with the Meter that judges it.
type Listener struct {
	net.Listener
	Meter *Meter
}

// MeterOf returns a Listener's Meter. For any other listener it returns one that nobody reads.
func MeterOf(listener net.Listener) *Meter {
	if metered, ok := listener.(Listener); ok {
		return metered.Meter
	}
	return new(Meter)
}
