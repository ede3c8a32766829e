package gateway

import (
	"net"
	"sync"
	"time"
)

const (
	// A replica that has lost its role has no more to say once it has been silent for drainSilence.
	drainSilence = 500 * time.Millisecond
	// drainLimit is how long its client may take to read the rest.
	drainLimit = 10 * time.Minute
)

// answers reads a replica's. A planned move counts an answer as heard once the replica has sent it, so all of those must be passed on.
type answers struct {
	from net.Conn

	mu sync.Mutex
	// asked is when the latest read began.
	asked    time.Time
	draining bool
}

func (a *answers) Read(p []byte) (int, error) {
	a.change(func() { a.asked = time.Now() })
	return a.from.Read(p)
}

// drain makes Read fail once the replica is silent, which one that has frozen already is.
func (a *answers) drain() { a.change(func() { a.draining = true }) }

func (a *answers) change(work func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if work(); a.draining {
		_ = a.from.SetReadDeadline(a.asked.Add(drainSilence)) // A read of a closed connection fails too.
	}
}
