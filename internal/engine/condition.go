package engine

import "slices"

// Ability is a set of the things that a replica does for its shard.
type Ability uint8

const (
	// Lead is being chosen as the primary.
	Lead Ability = 1 << iota
	// Acknowledge is counting toward a write quorum.
	Acknowledge
	// Copy is giving another replica a whole copy.
	Copy
	// Serve is answering clients. A primary that can't is replaced, and a follower that can't is repaired.
	Serve
)

// Reason is a kind of trouble that a database can have. It decides what is blocked, and so what agents do about it.
type Reason uint8

const (
	// Unready means that the log is not enough to bring the database back. A whole copy must end that.
	Unready Reason = iota + 1
	// Damaged means that the database's own files are wrong, beside a sound log. Only an agent has them replaced.
	Damaged
	// CollationMismatch means that this machine may not sort keys as the data is sorted. No copy cures that.
	CollationMismatch
	// Unusable means that the database runs, but can't serve a client.
	Unusable
	// Stopped means that the database does not start, or has stopped.
	Stopped
	// ShutOut means that a primary takes no new client, for a cause that its successor would have too.
	// That is an outage, but no repair or move can end it.
	ShutOut
	// SettingsRejected means that the database works, but could not start with some of its settings.
	SettingsRejected
	// FillingDisk means that log which a primary must keep for someone is filling its disk, or its followers'.
	FillingDisk
	// OutOfRoom means that the primary holds its commits, so that the kept log does not fill a disk.
	// That is an outage, but no repair or move can end it.
	OutOfRoom
	// HostUnfit comes with Stopped. The machine has lost something that the database ran with, so the replica is replaced on another.
	HostUnfit
	// ClientsWait means that some clients have lately been kept waiting or turned away. No repair or move would end that.
	ClientsWait
)

// Blocks is what a replica may not do while it has a condition for this reason.
// A replica that is blocked from leading leads only under an operator's waiver.
func (r Reason) Blocks() Ability {
	switch r {
	case Unready:
		return Lead | Acknowledge | Copy
	case Damaged:
		return Lead | Copy
	case CollationMismatch:
		return Lead
	case Unusable, Stopped:
		return Serve
	}
	return 0
}

// Condition is one thing that is wrong with a database.
type Condition struct {
	Reason Reason
	// Message is for a person, in the database's own words where it has any. It changes only when the cause does.
	Message string
}

// Report gives the state a condition, in place of any other for that reason. An empty message clears it.
func (s *State) Report(reason Reason, message string) {
	if s.Why(reason) != "" {
		// The slice may be shared with an earlier State.
		s.Conditions = slices.DeleteFunc(slices.Clone(s.Conditions), func(c Condition) bool { return c.Reason == reason })
	}
	if message != "" {
		s.Conditions = append(slices.Clip(s.Conditions), Condition{reason, message})
	}
}

// Why returns the message of the condition for a reason, or "" if there is none.
func (s State) Why(reason Reason) string {
	return First(s.Conditions, func(r Reason) bool { return r == reason })
}

// First returns the message of the first condition whose reason passes a test, or "" if none does.
func First(conditions []Condition, test func(Reason) bool) string {
	for _, c := range conditions {
		if test(c.Reason) {
			return c.Message
		}
	}
	return ""
}
