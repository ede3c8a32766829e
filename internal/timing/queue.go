package timing

import "time"

// QueueWait is the longest that a host holds a request whose work is in its queue. The agent then asks again, if it still wants that work.
func (p Policy) QueueWait() time.Duration { return p.Pause / 2 }

// TicketLasts is how long a host keeps work in its queue that nobody has asked about again.
func (p Policy) TicketLasts() time.Duration { return p.FirstAnswer() }

// BootstrapStalled is how long a bootstrap may show no progress. It is far longer than
// for a failover, since no client waits, and another attempt would need the same replicas.
func (p Policy) BootstrapStalled() time.Duration { return p.GiveUp() }
