package slots

import (
	"regexp"
	"slices"
	"sync"
	"time"
)

// A subscription's table worker drops its slot on the publisher, and only then records that it is done. If it never hears the answer
// it needs the slot again, or the table gets no more rows. So such a slot stays published until its worker has spoken again, and a
// move that cuts the answer off brings the slot back.

// tableSlot matches the name that the server gives a table worker's slot.
var tableSlot = regexp.MustCompile(`^pg_[0-9]+_sync_[0-9]+_[0-9]+$`)

// dropPatience is how long a worker that has gone silent keeps its slot published. It outlasts the start of a failover.
const dropPatience = 10 * time.Second

// unheardDrops has each DROP_REPLICATION_SLOT whose client may not have heard the answer, by when it was sent.
type unheardDrops struct {
	mu   sync.Mutex
	sent []*time.Time
}

// Dropping is told that a client has sent DROP_REPLICATION_SLOT. It returns what to call once the client has heard the answer.
func (k *Keeper) Dropping() (heard func()) {
	d := &k.drops
	d.mu.Lock()
	defer d.mu.Unlock()
	now := new(time.Now())
	d.sent = append(slices.DeleteFunc(d.sent, overdue), now)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.sent = slices.DeleteFunc(d.sent, func(sent *time.Time) bool { return sent == now })
	}
}

func overdue(sent *time.Time) bool { return time.Since(*sent) > dropPatience }

// keep returns a set that has just been read, with the table workers' slots of the earlier one while a drop may be unheard.
func (d *unheardDrops) keep(set, earlier *Set) *Set {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sent = slices.DeleteFunc(d.sent, overdue)
	gone := slices.DeleteFunc(without(earlier.Names(), set.Names()), func(name string) bool { return !tableSlot.MatchString(name) })
	if len(d.sent) == 0 || len(gone) == 0 {
		return set
	}
	return set.with(earlier, gone)
}
