package daemon

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/host"
	"cellmend/internal/node"
)

const (
	// guardPatience is how much of its own time a node gets to end one replica, which takes well under a second.
	guardPatience = 3 * time.Second
	guardLook     = 250 * time.Millisecond
	// guardTimeout ends the wait for a node that is short of processors, and so does not get that time.
	guardTimeout = 8 * time.Second
)

// firstLook is a node's counts just after one of its runs was first told to end.
type firstLook struct {
	at     time.Time
	counts cpu.Counts
	// run is that run's Seat.Began.
	run time.Duration
}

// unended has a firstLook for each launch file whose last kill found its node short of processors. The next kill goes on from
// there, since a busy node may never get its time within one.
var unended sync.Map

// killInNode ends one replica of a node. It reports false if only the end of the whole node can do that: the node is stopped, or
// has had its time. It spares a node that waits for a disk, since no signal would end that wait, and its other replicas could not
// start again until then. docs/protocol.md has the argument.
func killInNode(layout host.Layout, id string, seat node.Seat, gone func() bool, countsOf func(...int) cpu.Counts) (ended bool, err error) {
	earlier, _ := unended.LoadAndDelete(layout.LaunchFile(id))
	if cpu.State(seat.PID) == "T" {
		return false, nil
	}
	began, told := time.Now(), false
	first, _ := earlier.(firstLook)
	var waiting cpu.Stuck
	for !gone() {
		told = told || seat.Kill(layout.LaunchFile(id)) == nil
		// Most replicas end before the kernel's counts are worth reading.
		if poll(guardLook, gone) {
			break
		}
		counts, looked := countsOf(seat.PID), time.Now()
		if first.at.IsZero() || first.run != seat.Began {
			first = firstLook{looked, counts, seat.Began}
		}
		// Each kill looks for long enough to see a wait for a disk, whatever time the node has had before it.
		overdue := looked.Sub(began) > guardPatience && counts.Had(looked.Sub(first.at), first.counts) >= guardPatience
		stuck := waiting.Look(seat.PID)
		switch {
		case counts.Stopped:
			return false, nil
		case overdue && stuck:
			return false, fmt.Errorf("%s has been told to end, but its node is waiting for a disk", id)
		case overdue && serverMayBeDying(gone):
			return false, fmt.Errorf("%s has been told to end, but a process that may be its server's is slow to die", id)
		case overdue && gone():
		case overdue:
			if told { // A node that takes no order may be any of its replicas' fault.
				seat.Banish("it would not end, so its node had to")
				_ = seat.Write(layout.WitnessPath(id)) // It still gets a strike.
			}
			return false, nil
		case time.Since(began) > guardTimeout:
			unended.Store(layout.LaunchFile(id), first)
			return false, fmt.Errorf("%s has been told to end, but its node is short of processors", id)
		}
	}
	return true, nil
}

// serverMayBeDying reports whether some process stays in the midst of its end, as a server's does that has much memory or waits for
// a disk. A guard waits for its server, and the end of the node would not hurry that. Such a process no longer shows whose it is.
func serverMayBeDying(gone func() bool) bool {
	dying := cpu.Dying()
	return len(dying) > 0 && !poll(guardLook, gone) && slices.ContainsFunc(cpu.Dying(), func(pid int) bool { return slices.Contains(dying, pid) })
}
