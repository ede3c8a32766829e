package daemon

import (
	"fmt"
	"slices"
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

// killInNode ends one replica of a node. It reports false if only the end of the whole node can do that: the node is stopped, or
// has had its time. It spares a node that waits for a disk, since no signal would end that wait, and its other replicas could not
// start again until then. docs/protocol.md has the argument.
func killInNode(layout host.Layout, id string, seat node.Seat, gone func() bool) (ended bool, err error) {
	if cpu.State(seat.PID) == "T" {
		return false, nil
	}
	began, told := time.Now(), false
	var first cpu.Counts
	var waiting cpu.Stuck
	var looked, firstAt time.Time
	for !gone() {
		told = told || seat.Kill(layout.LaunchFile(id)) == nil
		// Most replicas end before the kernel's counts are worth reading.
		if poll(guardLook, gone) {
			break
		}
		counts := cpu.Of(seat.PID)
		if looked = time.Now(); firstAt.IsZero() {
			first, firstAt = counts, looked
		}
		stuck, overdue := waiting.Look(seat.PID), counts.Had(looked.Sub(firstAt), first) >= guardPatience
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
