// Package fault names what can be wrong with a replica or a shard, and what to
// do about it. Classification is a pure function of what was observed.
package fault

import (
	"time"

	"cellmend/api"
)

// Remedy is what an agent does about a fault.
type Remedy string

// The remedies. Each value is the text that the docs and `explain` show.
const (
	None       Remedy = "none"
	Mend       Remedy = "put every setting right, then confirm and follow the primary, cutting any diverged tail"
	Start      Remedy = "start it through its host"
	Restart    Remedy = "kill it and start it through its host"
	Reseed     Remedy = "replace its data with a copy of a proven peer's"
	Replace    Remedy = "start a new observer on another host of the cell"
	Retire     Remedy = "stop it for good, and set its data aside"
	Depose     Remedy = "a term change to another primary"
	Elect      Remedy = "a term change to the best primary"
	Renew      Remedy = "a term change that keeps the primary if it can"
	ChangeTeam Remedy = "a term change to the new cohort"
)

// Entry is one row of the table of faults.
type Entry struct {
	Name  string
	Scope api.Scope
	// Test says in words when the fault is present.
	Test   string
	Remedy Remedy
	// Advice is what a person can do if the fault stays open.
	Advice string

	// Patience is how long the fault must last before it is acted on, since it
	// is also a passing state of healthy work.
	Patience time.Duration
	// Wait is what a fault with no remedy waits for.
	Wait api.Wait
	// Ordered faults carry out an operator's own order, so a mode does not stop them.
	Ordered bool
	// Down faults leave a shard with no primary at all, so no cooldown delays them.
	Down bool
	// Interim reports are states that a replica passes through after a remedy, so
	// the age and attempts of the fault before them run on, however long they last.
	Interim bool

	// One of these is set. It returns the evidence, or "" if the fault is absent.
	ofReplica func(*Replica) string
	ofShard   func(*Shard) string
}

// Finding is a fault that is present.
type Finding struct {
	*Entry
	Evidence string
}

// Faults is the table, in order of precedence.
type Faults []Entry

// Table returns every fault that an agent knows.
func Table() Faults { return append(replicaFaults(), shardFaults()...) }

// OfReplica returns the first of a replica's faults, or nil.
func (t Faults) OfReplica(r *Replica) *Finding {
	return first(t, r, func(e *Entry) func(*Replica) string { return e.ofReplica })
}

// OfShard returns the first of a shard's faults, or nil.
func (t Faults) OfShard(s *Shard) *Finding {
	if s.Changing() {
		return nil
	}
	return first(t, s, func(e *Entry) func(*Shard) string { return e.ofShard })
}

func first[T any](t Faults, observed T, testOf func(*Entry) func(T) string) *Finding {
	for i := range t {
		if test := testOf(&t[i]); test != nil {
			if evidence := test(observed); evidence != "" {
				return &Finding{&t[i], evidence}
			}
		}
	}
	return nil
}

// when returns the evidence if the fault is present.
func when(present bool, evidence string) string {
	if present {
		return evidence
	}
	return ""
}
