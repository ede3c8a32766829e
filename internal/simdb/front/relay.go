package front

import (
	"slices"
	"time"

	"cellmend/internal/command"
)

// A run of this many requests, or bytes of keys and values, is part of a bulk load.
const bulkRequests, bulkBytes = 1024, 64 << 10

// clock says from when a relayed command's time runs. That is its arrival, so that it never starts after its client has given up.
// A bulk load lies in the socket for longer, so each of its runs that wholly succeeds starts the time again, while the client stays.
type clock struct{ arrived, progressed time.Time }

// noteArrival goes by the kernel's clock, since commands may have lain unread behind slow ones.
func (c *session) noteArrival() {
	switch backend := c.backend.(type) {
	case Relay:
		c.clock.arrived = time.Now().Add(-c.socket.Age())
	case Ager:
		backend.NoteAge(c.socket)
	}
}

// Age implements Aged.
func (s *socket) Age() time.Duration { return s.Stats().Quiet }

// do has the backend run requests.
func (c *session) do(requests []command.Request, replies []command.Reply, room *Room) {
	relay, relayed := c.backend.(Relay)
	if !relayed {
		c.backend.Do(requests, replies, room)
		return
	}
	since := c.clock.arrived
	if c.clock.progressed.After(since) && !c.socket.Stats().HungUp {
		since = c.clock.progressed
	}
	relay.Arrived(since)
	c.backend.Do(requests, replies, room)
	if isBulk(requests) && !slices.ContainsFunc(replies, func(r command.Reply) bool { return r.Outcome != command.Done }) {
		c.clock.progressed = time.Now()
	}
}

func isBulk(requests []command.Request) bool {
	bytes := 0
	for _, r := range requests {
		bytes += len(r.Key) + len(r.Value)
	}
	return len(requests) >= bulkRequests || bytes >= bulkBytes
}
