package arrival

import (
	"errors"
	"net"
	"syscall"
	"time"

	"cellmend/internal/transport/quick"
)

// mostTransfers is far above the reads and writes of any login. Past it the clock stays stopped, or a
// stranger could keep a port busy with chatter, and have that taken for a wait.
const mostTransfers = 48

// Client is a new connection with a clock, which runs while the client waits for the replica. Read and Write stop the clock while they
// wait for the client, and then start it. Its other methods do not wait, and do nothing if it is nil or its fate has been told.
type Client struct {
	net.Conn
	meter *Meter

	// The meter's lock guards the rest.

	// waited is the clock's reading at since, when it last started or stopped. alarm is set while it runs.
	waited time.Duration
	since  time.Time
	alarm  *time.Timer
	// transfers counts the reads and writes.
	transfers int
	// overdue and lost say that it is in those counts of the meter's, and missed that it has been counted as a miss.
	overdue, lost, missed bool
	proving, settled      bool
	// answered says that the clock was last started by a write to the client, so that a close may be the end of a refusal.
	answered bool
}

// Arrive takes a connection that has just been accepted. Its clock starts with the time that it spent in the kernel's queue.
func (m *Meter) Arrive(conn net.Conn) *Client {
	c := &Client{Conn: conn, meter: m}
	stats := quick.New(conn).Stats()
	// A follower's try at the port resets its connection at once.
	c.waited, c.settled = stats.Quiet, stats.HungUp && stats.Received == 0
	c.Resume()
	return c
}

func (c *Client) Read(p []byte) (int, error) {
	c.Pause()
	n, err := c.Conn.Read(p)
	if err == nil {
		// Bytes that came before this process got to run have been waiting for it.
		c.transferred(quick.New(c.Conn).Stats().Quiet, false)
	}
	return n, err
}

func (c *Client) Write(p []byte) (int, error) {
	c.Pause()
	n, err := c.Conn.Write(p)
	if err == nil {
		c.transferred(0, true)
	}
	return n, err
}

// transferred starts the clock, as if that had been done some time ago.
func (c *Client) transferred(ago time.Duration, answered bool) {
	c.update(func(now time.Time) {
		if c.transfers++; c.transfers <= mostTransfers && c.alarm == nil {
			c.waited, c.answered = c.waited+min(ago, now.Sub(c.since)), answered
			c.start(now)
		}
	})
}

// SyscallConn gives the descriptor, for a port that goes on without the Client.
func (c *Client) SyscallConn() (syscall.RawConn, error) {
	if conn, ok := c.Conn.(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Pause stops the clock, when it is the client's turn or the port holds it on purpose.
func (c *Client) Pause() { c.update(c.stop) }

// Resume starts the clock.
func (c *Client) Resume() {
	c.update(func(now time.Time) {
		c.answered = false
		c.start(now)
	})
}

// Proving says that the server has the client's credentials. The server may now be slow for a cause that is this client's alone, as after
// a wrong password or for a locked database. So from here a long wait counts toward a shut port only if the client gets in.
func (c *Client) Proving() { c.update(func(time.Time) { c.proving = true }) }

// LoggedIn stops the clock of a client whose first request may still be refused. That may not come for hours.
func (c *Client) LoggedIn() {
	c.update(func(now time.Time) {
		c.proving = true
		if c.stop(now); c.waited >= lostAfter {
			c.miss(now)
		}
	})
}

// Admit says that the client has got in.
func (c *Client) Admit() {
	c.settle(func(now time.Time) {
		if c.waited < lostAfter {
			c.meter.misses = 0
		} else {
			c.miss(now)
		}
	})
}

// Refuse says that the client was turned away for overload.
func (c *Client) Refuse() {
	c.settle(func(now time.Time) {
		c.meter.seen[Overloaded] = now
		c.miss(now)
	})
}

// GiveUp is Leave, for a client that is known to have hung up while it waited. Its patience may be shorter than lateAfter.
func (c *Client) GiveUp() {
	c.update(func(now time.Time) {
		if c.stop(now); c.waited >= impatientAfter {
			c.meter.seen[Late] = now
		}
	})
	c.Leave()
}

// Leave says that the connection has ended, or is no client's.
func (c *Client) Leave() {
	c.update(func(now time.Time) {
		// The port may have closed the connection on the client's hang-up, and the kernel then has nothing to say of it.
		unanswered := c.alarm != nil && !c.answered
		if c.stop(now); unanswered && c.waited >= impatientAfter {
			c.meter.seen[Late] = now
		}
	})
	c.settle(func(now time.Time) {
		if c.waited >= lateAfter && !c.proving {
			c.meter.seen[Late] = now
			c.miss(now)
		}
	})
}

func (c *Client) settle(fate func(now time.Time)) {
	c.update(func(now time.Time) {
		c.stop(now)
		c.settled = true
		fate(now)
	})
}

func (c *Client) update(change func(now time.Time)) {
	if c != nil {
		c.meter.update(func(now time.Time) {
			if !c.settled {
				change(now)
			}
		})
	}
}

func (c *Client) start(now time.Time) {
	if c.alarm != nil {
		return
	}
	c.since = now
	next := lateAfter - c.waited
	if c.overdue = next <= 0; c.overdue {
		c.meter.overdue++
		c.meter.seen[Late], next = now, max(lostAfter-c.waited, reviewEvery)
	}
	if c.lost = c.waited >= lostAfter && !c.proving; c.lost {
		c.meter.lost++
		c.miss(now)
	}
	c.alarm = time.AfterFunc(next, func() { c.update(c.recount) })
}

// recount brings the meter's counts up to date with a clock that runs.
func (c *Client) recount(now time.Time) {
	if c.alarm != nil {
		c.stop(now)
		c.start(now)
	}
}

func (c *Client) stop(now time.Time) {
	if c.alarm == nil {
		return
	}
	c.alarm.Stop()
	if c.overdue {
		c.meter.overdue--
	}
	if c.lost {
		c.meter.lost--
	}
	c.waited, c.since, c.alarm = c.waited+now.Sub(c.since), now, nil
	// A write to a client that has given up succeeds, so its login may seem to end well.
	if c.waited >= impatientAfter && !c.overdue && quick.New(c.Conn).Stats().HungUp {
		c.meter.seen[Late] = now
	}
}

func (c *Client) miss(now time.Time) {
	if !c.missed {
		c.missed = true
		c.meter.miss(now)
	}
}
