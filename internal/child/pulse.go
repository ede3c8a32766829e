package child

import (
	"sync/atomic"
	"time"
)

// overdueAfter is far longer than a sync takes on a disk that works.
const overdueAfter = 250 * time.Millisecond

// Pulse times the guard's own small syncs of a server's disk. A server does not report a stalled disk: it only writes no log.
type Pulse struct{ since atomic.Pointer[time.Time] }

// Take calls sync, and times it.
func (p *Pulse) Take(sync func() error) error {
	began := time.Now()
	p.since.Store(&began)
	defer p.since.Store(nil)
	return sync()
}

// Since returns when the sync that is under way began, or the zero time.
func (p *Pulse) Since() time.Time {
	if since := p.since.Load(); since != nil {
		return *since
	}
	return time.Time{}
}

// Overdue is the answer to Server.DiskStalled.
func (p *Pulse) Overdue() bool {
	since := p.Since()
	return !since.IsZero() && time.Since(since) > overdueAfter
}
