package front

import (
	"sync"
	"time"
)

// Declining a command costs a third of running it, so a flood could leave no time for
// the rest. A port declines one in declineEvery at most, and leaves more in its sockets.
// A connection with under fewDeclined in a batch is not made to wait behind the flood.
const declineEvery, fewDeclined = 5 * time.Microsecond, 64

// declines is when the commands declined so far will have had their time.
type declines struct {
	mu    sync.Mutex
	until time.Time
}

// add counts n more, and returns how long their connection should wait.
func (d *declines) add(n int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	wait := max(d.until.Sub(now), 0) + time.Duration(n)*declineEvery
	d.until = now.Add(wait)
	return wait
}

// holdBack sends a batch's replies, and waits if many were declined.
func (c *session) holdBack() {
	if c.declined >= fewDeclined {
		c.send()
		c.pause(c.declines.add(c.declined))
	}
	c.declined = 0
}
