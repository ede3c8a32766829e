// Package sim runs a small fleet, with the product's own guard, database,
// store, host and agent code, on a simulated network, disk, clock and etcd.
//
// A Scenario is a shard's shape and a list of faults, some timed and some aimed
// at a step of a repair. Run checks the five promises all along, and an oracle
// that whatever could be repaired is, while the faults stand. It then ends them
// and checks that the shard recovers. The same Scenario always does
// exactly the same thing, and Shrink cuts a failing one down.
package sim

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"cellmend/api"
)

// Scenario is everything that decides a run.
type Scenario struct {
	// Seed decides timing, and every other random choice of the run.
	Seed  uint64
	Shape Shape
	// Storm is how long faults may last.
	Storm  time.Duration
	Events []Event
	// GlobalLast keeps the global store down after the other faults have ended,
	// until every replica has been repaired without it.
	GlobalLast bool
	// Loss, if set, is played in place of the storm.
	Loss *SiteLoss `json:",omitempty"`
}

// Shape is the shard and what surrounds it.
type Shape struct {
	// Cohort and Observers have a letter, its cell, for each replica.
	Cohort, Observers string
	K                 uint32
	Durability        api.Durability
	// FarCells are observers' cells that form a region of their own.
	FarCells string `json:",omitempty"`
	// Agents is the number in each cell.
	Agents int
	// OtherShards have the same shape, on the same machines.
	OtherShards int
	// Spares gives each cell an empty host, and FullHosts another whose disk is full.
	Spares, FullHosts bool
	// Adopts has the agents take the engine for one whose replicas may hold adopted data.
	Adopts bool `json:",omitempty"`
	// TrustReboots is that of the spec.
	TrustReboots bool `json:",omitempty"`
	// ExternalStore makes the global store an operator's own.
	ExternalStore bool `json:",omitempty"`
	// NoOracle lets a repair take until the faults have ended.
	NoOracle bool `json:",omitempty"`
	// Breaks gives the engine backups to restore.
	Breaks bool `json:",omitempty"`
	// Up to Latency is added to each packet, and about SyncTime to each sync.
	// RequestEvery, unless it is zero, is the clients' pace.
	Latency, SyncTime, RequestEvery time.Duration
	// Steady gives every packet a third of Latency at least, and two thirds at most, as distance does.
	Steady bool `json:",omitempty"`
	// BulkLoad has each primary report one, so that it sometimes holds its entries back to time its links.
	BulkLoad bool `json:",omitempty"`
	// Step, unless it is zero, puts all replicas, hosts and agents on one processor, and is the cost of each step there.
	Step time.Duration
	// Processors is what each host paces its work by. It is 8 if it is zero.
	Processors float64 `json:",omitempty"`
}

// Event is one fault or command.
type Event struct {
	// At is when it happens or, with an Aim, when it starts to wait for that.
	At  time.Duration
	Aim Moment
	// Skip lets that many such moments pass.
	Skip int
	// Lag is how long after the moment it happens.
	Lag time.Duration

	Action Action
	Target Target
	// Pick chooses among replicas, and Variant among the action's forms.
	Pick, Variant int
	// For is how long it lasts, if it is something that lasts.
	For time.Duration
	// Stands makes it last past the storm instead, until the oracle has no more to ask.
	Stands bool
}

// Target says which replica an Event is about, at the time that it happens. An
// action on a machine, an agent or a cell takes that replica's.
type Target string

// The targets.
const (
	Primary  Target = "the primary"
	Follower Target = "a follower"
	// Involved is the replica, or the agent, that the Aim's moment concerns.
	Involved Target = "the one involved"
)

// Moment is a point in a repair that an Event can be aimed at.
type Moment string

// The moments. The first nine are a term change's, in order.
const (
	Reserved     Moment = "a term is reserved"
	FenceSent    Moment = "a fence is sent"
	Fenced       Moment = "a fence is answered"
	SyncSent     Moment = "a sync is sent"
	Copying      Moment = "a source is asked for its log"
	RecheckSent  Moment = "a recheck is sent"
	Rechecked    Moment = "a recheck is answered"
	Committed    Moment = "a record is committed"
	AnnounceSent Moment = "an announcement is sent"
	MendSent     Moment = "a cell repair is sent"
	StartSent    Moment = "a start is sent"
	VoteAsked    Moment = "a vote is asked for"
	Voted        Moment = "a vote is given"
	AskedLate    Moment = "the newest primary is asked about an older term"
	Cutting      Moment = "a tail is about to be cut"
	Installing   Moment = "a whole copy is about to be put in place"
	Booting      Moment = "a replica starts"
)

func (s Shape) String() string {
	text := fmt.Sprintf("cohort in cells %s, k=%d, %s, %d agents a cell", s.Cohort, s.K, policyName(s.Durability), s.Agents)
	if s.Observers != "" {
		text += ", observers in " + s.Observers
	}
	if s.Steady {
		text += ", steady links"
	}
	if s.OtherShards > 0 {
		text += fmt.Sprintf(", %d other shards", s.OtherShards)
	}
	if s.Step > 0 {
		text += fmt.Sprintf(", one processor at %v a step", s.Step)
	}
	if s.Spares {
		text += ", spare hosts"
	}
	if s.ExternalStore {
		text += ", an external global store"
	}
	if s.FullHosts {
		text += ", full hosts"
	}
	if s.Latency+s.SyncTime+s.RequestEvery > 0 {
		text += fmt.Sprintf(", latency +%v, syncs +%v, requests every %v", s.Latency, s.SyncTime, cmp.Or(s.RequestEvery, requestEvery))
	}
	return text
}

func policyName(d api.Durability) string {
	return api.Word(d)
}

func (e Event) String() string {
	when := fmt.Sprintf("at %v", e.At)
	if e.Aim != "" {
		when = fmt.Sprintf("from %v, %v after %s (time %d)", e.At, e.Lag, e.Aim, e.Skip+1)
	}
	return fmt.Sprintf("%s: %s, %s (pick %d, variant %d, %s)", when, e.Action, e.Target, e.Pick, e.Variant, e.length())
}

func (e Event) length() string {
	if e.Stands {
		return "standing"
	}
	return fmt.Sprintf("for %v", e.For)
}

func (s Scenario) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v; timing seed %d\n", s.Shape, s.Seed)
	for _, e := range s.Events {
		fmt.Fprintf(&b, "  %v\n", e)
	}
	if s.Loss != nil {
		return b.String() + fmt.Sprintf("  those are aimed at a site's promotion, after the loss of its region: %+v", *s.Loss)
	}
	fmt.Fprintf(&b, "  at %v: the faults end", s.Storm)
	if s.GlobalLast {
		b.WriteString(", but the global store stays down")
	}
	return b.String()
}
