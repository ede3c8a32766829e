package node

import (
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/replica"
)

const (
	// A replica with aloneAt strikes gets a process to itself, if it starts within strikesLast of the latest.
	aloneAt     = 2
	strikesLast = time.Hour
)

// Seat is the note of a replica's latest run in a node. It lies beside the witness, so a reboot forgets it.
// The host writes it before a start, and the node from then until the run has ended.
type Seat struct {
	Node Path `json:"node"`
	PID  int  `json:"pid"`
	// Began tells the run from the replica's others. It and Struck are times since the machine's boot.
	Began time.Duration `json:"began"`
	// Taken is cleared when the run has ended. If the node ends first, it stays set.
	Taken bool `json:"taken,omitempty"`
	// Strikes count toward running alone, and Why explains the latest.
	Strikes int           `json:"strikes,omitempty"`
	Struck  time.Duration `json:"struck,omitempty"`
	Why     string        `json:"why,omitempty"`
}

// SeatFile is where the replica with a witness has its Seat.
func SeatFile(witnessPath string) string { return witnessPath + ".seat" }

// ReadSeat returns the zero Seat for a replica that has none, or none that can be read.
func ReadSeat(witnessPath string) (seat Seat) {
	if replica.ReadNote(SeatFile(witnessPath), "seat", &seat) != nil {
		return Seat{}
	}
	return seat
}

// Write saves the Seat.
func (s Seat) Write(witnessPath string) error { return replica.WriteNote(SeatFile(witnessPath), s) }

// In reports whether the run is under way in a process, which is then a node.
func (s Seat) In(pid int) bool { return pid != 0 && s.PID == pid }

// Age is how long ago the run began.
func (s Seat) Age() time.Duration { return SinceBoot() - s.Began }

// Alone reports whether the replica's next run is to have a process to itself.
func (s Seat) Alone() bool { return s.Strikes >= aloneAt && SinceBoot()-s.Struck < strikesLast }

// Banish makes the replica's next run one by itself.
func (s *Seat) Banish(why string) { s.strike(aloneAt, why) }

func (s *Seat) strike(strikes int, why string) {
	if SinceBoot()-s.Struck >= strikesLast {
		s.Strikes = 0
	}
	s.Strikes, s.Struck, s.Why = s.Strikes+strikes, SinceBoot(), why
}

// Settle closes the account of a run that has ended with its node. The replica that is known to have crashed the node is banished.
// Every other gets one strike, since a node may also be ended by what names nobody, such as a want of memory.
func (s *Seat) Settle(name string) {
	if !s.Taken {
		return
	}
	s.Taken = false
	switch words, culprit := s.Node.crash(); {
	case culprit == name:
		s.Banish("it crashed its node: " + words)
	case s.Alone():
	case culprit != "":
		s.strike(1, culprit+" crashed its node")
	default:
		s.strike(1, "its node ended")
	}
}

// SinceBoot reads a clock that all processes share, and that is never set.
func SinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Linux always has it.
	return time.Duration(now.Nano())
}
