package timing

import "time"

// WaitNoteEvery is how often an agent tells a shard's members again how long it has waited for a replica.
func (p Policy) WaitNoteEvery() time.Duration { return p.Repair / 3 }

// WaitNoteLasts is how long a member believes that. It outlasts an agent's restart, and not a long outage of its cell.
func (t Guard) WaitNoteLasts() time.Duration { return t.usual.Repair }
