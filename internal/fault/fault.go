// Package fault names what can be wrong with a replica or a shard, and what to
// do about it. Classification is a pure function of what was observed.
package fault

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/timing"
)

// Remedy is what an agent does about a fault.
type Remedy string

// The remedies. Each value is the text that the docs and `explain` show.
const (
	None         Remedy = "none"
	Mend         Remedy = "put every setting right, then confirm and follow the primary, cutting any diverged tail"
	Start        Remedy = "start it through its host"
	Restart      Remedy = "kill it and start it through its host"
	Reseed       Remedy = "replace its data with a copy of a proven peer's"
	Replace      Remedy = "start a new observer on another host of the cell"
	Retire       Remedy = "stop it for good, and set its data aside"
	SetAside     Remedy = "set its data aside, and start it again with none"
	Depose       Remedy = "a term change to another primary"
	Elect        Remedy = "a term change to the best primary"
	Renew        Remedy = "a term change that keeps the primary if it can"
	Move         Remedy = "a term change to a member that would do better"
	ChangeCohort Remedy = "a term change to the new cohort"
	Revive       Remedy = "kill it and start it through its host, under the shard's lock"
)

// Lagging names the report on a follower that is far behind.
const Lagging = "lagging"

// Rung is one remedy of a ladder, and how often it is tried before the next.
type Rung struct {
	Remedy Remedy
	Tries  int
}

// Entry is one row of the table of faults.
type Entry struct {
	Name  string
	Scope api.Scope
	// Test says in words when the fault is present.
	Test string
	// Remedy is the first to be tried. With a Ladder, that says which follow, and is climbed again from its top.
	Remedy Remedy
	Ladder []Rung
	// Replaceable faults end in the replica's replacement, if they outlast the remedies in place.
	Replaceable bool
	// Relapses marks a fault that a remedy hides for a while even if it has not cured it.
	Relapses bool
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
	// Suspect faults may be the primary's own doing, so it is chosen again only if no other can be.
	Suspect bool
	// Interim reports are states that a replica passes through after a remedy, so
	// the age and attempts of the fault before them run on, however long they last.
	Interim bool

	// At most one of these is set. It returns the evidence, or "" if the fault is absent.
	ofReplica func(*Replica) string
	ofShard   func(*Shard) string
	// leaders lists the members that a Move may choose from.
	leaders func(relief) []string
}

// Streaks reports whether the fault's term changes form a streak, which is cooled down. They are
// those away from a primary that still answers, and those that clear up after a failed one.
func (e *Entry) Streaks() bool {
	movesLivePrimary := e.Scope == api.Scope_SCOPE_SHARD && !e.Ordered && !e.Down && !e.Renews()
	return movesLivePrimary || e.Name == AbandonedTerm
}

// RemedyAfter returns the remedy that is due once so many attempts have failed.
func (e *Entry) RemedyAfter(attempts int) Remedy {
	for len(e.Ladder) > 0 {
		for _, rung := range e.Ladder {
			if attempts -= rung.Tries; attempts < 0 {
				return rung.Remedy
			}
		}
	}
	return e.Remedy
}

// Remedies lists all that may be done about the fault, in order.
func (e *Entry) Remedies() []Remedy {
	remedies := []Remedy{e.Remedy}
	for _, rung := range e.Ladder {
		remedies = append(remedies, rung.Remedy)
	}
	if e.Replaceable {
		remedies = append(remedies, Replace)
	}
	return slices.Compact(remedies)
}

// Finding is a fault that is present.
type Finding struct {
	*Entry
	Evidence string
	// Leaders are the members that a Move may choose from.
	Leaders []string
	// Behind is a later fault of the same replica that this one's remedy would not deal with, or nil.
	Behind *Finding
}

// WithBehind lists the finding, and the one behind it if there is one.
func (f *Finding) WithBehind() []*Finding {
	if f.Behind == nil {
		return []*Finding{f}
	}
	return []*Finding{f, f.Behind}
}

// Faults is the table, in order of precedence.
type Faults []Entry

// Table returns every fault that an agent knows, under the default timing.
func Table() Faults { return Timed(timing.Default()) }

// Timed returns the table for a timing policy.
func Timed(p timing.Policy) Faults {
	return slices.Concat(processFaults(p), followerFaults(p), outageFaults(p), sicknessFaults(p), plannedFaults(p), sicknessReports(p))
}

// OfReplica returns the first of a replica's faults, or nil. Its remedy deals with those after it too, apart from one that it can't hide.
func (t Faults) OfReplica(r *Replica) (first *Finding) {
	for i := range t {
		e := &t[i]
		if e.ofReplica == nil || first != nil && first.hides(e) {
			continue
		}
		switch evidence := e.ofReplica(r); {
		case evidence == "":
		case first == nil || first.Remedy == None && e.Remedy != None:
			first = &Finding{Entry: e, Evidence: evidence}
		default:
			first.Behind = &Finding{Entry: e, Evidence: evidence}
			return first
		}
	}
	return first
}

// hides reports whether a replica's fault stands for a later one. No remedy in place cures a bad
// disk, which may be why that remedy fails. A report that waits for a person may stand for ever.
func (e *Entry) hides(later *Entry) bool {
	badDisk := later.Remedy == Replace && later.Replaceable
	lagsBehindReport := later.Name == Lagging && e.Wait == api.Wait_WAIT_OPERATOR
	return e.Remedy == Replace || e.Remedy == Retire || !badDisk && !lagsBehindReport
}

// OfShard returns all of a shard's faults, so that one that is blocked hides no other.
func (t Faults) OfShard(s *Shard) (findings []*Finding) {
	if s.Changing() || s.Judge().Outcome == Whole {
		return nil
	}
	for i := range t {
		if e := &t[i]; e.ofShard != nil {
			if evidence := e.ofShard(s); evidence != "" {
				finding := &Finding{Entry: e, Evidence: evidence}
				if e.leaders != nil {
					finding.Leaders = e.leaders(relief{s})
				}
				findings = append(findings, finding)
			}
		}
	}
	return findings
}

// when returns the evidence if the fault is present.
func when(present bool, evidence string) string {
	if present {
		return evidence
	}
	return ""
}

// Patience is how long a fault must last before it is acted on. That is longer while something that may pass could explain it.
func (s *Shard) Patience(f *Finding) time.Duration {
	ofDisk := f.Name == primaryDiskStalled || s.BlamesDisk(f)
	switch robbed := Stolen(s.primaryMachine()) && Strained(s.primaryMachine()); {
	case f.Name == primarySlow && (s.sharesSlowDisk() || robbed):
		return f.Patience + s.Timing.Machine().SickAfter() + s.Timing.Watch() // if it lasts, the machine's drain comes first
	case ofDisk && s.noDiskIsProven():
		return f.Patience + s.Timing.LongStall()
	case f.Name == primarySlow && s.Starved(), f.Name == primaryDiskStalled && robbed:
		return f.Patience + s.Timing.Watch()
	case ofDisk && s.othersDisksSlow():
		return f.Patience + s.Timing.Watch() // their syncs may be under way too, and end no sooner than the primary's
	case ofDisk && s.stalledWhileIdle():
		return f.Patience + s.Timing.Pause // the others have had nothing to sync, and only now try their disks
	case f.Name == primarySlow && Short(s.primaryMachine()):
		return f.Patience + s.Timing.Machine().Look() // the next verdict may be that it is full
	case f.Name == primaryStalled && s.eligible(s.parked) > 0:
		return f.Patience + s.Timing.Watch() // the member that it could not ask may have come back since
	}
	return f.Patience
}
