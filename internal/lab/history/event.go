// Package history is the format of what a drill records.
//
// One machine's history is a directory with two gzip streams: its events as
// JSON lines, and its clients' operations as fixed-size records. Each opens
// with a version, and gzip gives each a checksum. Times are Unix nanoseconds by
// the recording machine's clock.
package history

import (
	"slices"
	"time"
)

// Event is one line of a history. Exactly one of its pointers is set.
type Event struct {
	// At is when it was recorded, and never falls within one history.
	At       int64     `json:"at"`
	Begin    *Begin    `json:"begin,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Lift     *Lift     `json:"lift,omitempty"`
	Repair   *Repair   `json:"repair,omitempty"`
	Outage   *Outage   `json:"outage,omitempty"`
	Latency  *Latency  `json:"latency,omitempty"`
	Act      *Act      `json:"act,omitempty"`
	Revision *Revision `json:"revision,omitempty"`
	Store    *Store    `json:"store,omitempty"`
	Remedy   *Remedy   `json:"remedy,omitempty"`
	Meter    *Meter    `json:"meter,omitempty"`
	Sample   *Sample   `json:"sample,omitempty"`
	Steal    *Steal    `json:"steal,omitempty"`
	Usage    *Usage    `json:"usage,omitempty"`
	Shown    *Shown    `json:"shown,omitempty"`
	Problem  *Problem  `json:"problem,omitempty"`
	Tally    *Tally    `json:"tally,omitempty"`
	End      *End      `json:"end,omitempty"`
}

// Shown is what `region promote` printed of a shard. The event's time is when that command ended.
type Shown struct {
	Shard string `json:"shard"`
	Asked int64  `json:"asked"`
	// Kept is the time before which it said that the site had every acknowledged write, or 0 if it did not know.
	Kept int64 `json:"kept"`
}

// Begin opens every history. Those of one run differ only in Machine and Ordinary.
type Begin struct {
	Version  int    `json:"version"`
	Drill    string `json:"drill"`
	About    string `json:"about,omitempty"`
	Seed     uint64 `json:"seed"`
	Size     string `json:"size"`
	Engine   string `json:"engine"`
	Packed   bool   `json:"packed"`
	Shards   int    `json:"shards"`
	Replicas int    `json:"replicas"`
	Machine  int    `json:"machine"`
	Machines int    `json:"machines"`
	// Start is the zero of the timeline.
	Start int64 `json:"start"`
	// Doomed lists the machines that the timeline says are taken down from
	// outside. They drive no load, and their histories stop early.
	Doomed []int `json:"doomed,omitempty"`
	// Rejoined marks the second history of such a machine, from its restart on.
	Rejoined bool `json:"rejoined,omitempty"`
	// Ordinary counts this machine's agents, hosts and stores that have no priority over its replicas.
	Ordinary int `json:"ordinary,omitempty"`
	// Timetable says that the history has Usage events.
	Timetable bool    `json:"timetable,omitempty"`
	Expect    []Bound `json:"expect,omitempty"`
	Goals     []Bound `json:"goals,omitempty"`
}

// Bound limits one figure of a run's summary.
type Bound struct {
	Name string `json:"name,omitempty"`
	// Figure is a path into the summary, such as "writes.unknown".
	Figure  string   `json:"figure"`
	AtMost  *float64 `json:"at_most,omitempty"`
	AtLeast *float64 `json:"at_least,omitempty"`
	// Times is another figure, by which the limits are multiplied.
	Times string `json:"times,omitempty"`
	// Floor names the kind of work that the figure times, for a bench to price.
	Floor string `json:"floor,omitempty"`
}

// Fault is recorded as an injection begins.
type Fault struct {
	ID     int    `json:"id"`
	Action string `json:"action"`
	Label  string `json:"label,omitempty"`
	// Target says what was hit, in words.
	Target string `json:"target"`
	// Shards are those with a replica among the targets.
	Shards []string `json:"shards,omitempty"`
	// Harmed are the replicas that it can keep from leading or from being
	// reached, which is what can justify a failover.
	Harmed []string `json:"harmed,omitempty"`
	// Heals says that they are sound again as soon as it is lifted, as after a cut or a pause.
	Heals bool `json:"heals,omitempty"`
	// Slows is what it adds to a sync on each of SlowDisks, and to a round trip
	// between the two replicas of each of SlowLinks.
	Slows     time.Duration `json:"slows,omitempty"`
	SlowDisks []string      `json:"slow_disks,omitempty"`
	SlowLinks [][2]string   `json:"slow_links,omitempty"`
	// Forgets are the replicas whose stored tokens it destroys or damages.
	Forgets []string `json:"forgets,omitempty"`
	// Hinders are the agents that it can keep from acting, through them or through a store, and their cells.
	Hinders []string `json:"hinders,omitempty"`
	// Rewinds says that it reopens the global store, or sends it back so that it must be reopened.
	Rewinds bool `json:"rewinds,omitempty"`
	// Lasts says that a Lift will end it.
	Lasts bool `json:"lasts,omitempty"`
	// Probes is how many Repair and Outage events will name it.
	Probes int `json:"probes,omitempty"`
}

// Lift ends a fault that lasts.
type Lift struct {
	Fault int `json:"fault"`
	// Void says that its injection failed, whether or not it lasts or was
	// announced. It is in no figure, and explains no failover.
	Void bool `json:"void,omitempty"`
	// Probed says that a void fault may have landed all the same, so its probes will name it.
	Probed bool `json:"probed,omitempty"`
}

// Repair is what a probe saw of one replica after one fault.
type Repair struct {
	Fault   int    `json:"fault"`
	Name    string `json:"name"`
	Label   string `json:"label,omitempty"`
	Replica string `json:"replica"`
	Began   int64  `json:"began"`
	// Ended is when the replica was healthy for good, or the probe gave up.
	Ended   int64 `json:"ended"`
	Healthy bool  `json:"healthy"`
	// Superseded says that a later fault took over while the clock was stopped.
	Superseded bool `json:"superseded,omitempty"`
	// Stops are in order, and do not overlap.
	Stops []Stop `json:"stops,omitempty"`
	// Seen is what was last wrong with it.
	Seen string `json:"seen,omitempty"`
}

// PrimaryMisconfigured names both the repair and the outage that a primary's wrong setting brings.
const PrimaryMisconfigured = "primary-misconfigured"

// Stop is a span in which P1's clock does not run.
type Stop struct {
	Reason Reason `json:"reason"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
}

// Reason says why P1's clock stopped.
type Reason string

// The exceptions that P1 itself makes.
const (
	Parked      Reason = "parked"
	OpenTerm    Reason = "hung-in-open-term"
	Held        Reason = "held"
	ObserveOnly Reason = "observe-only"
	Delayed     Reason = "operator-delay"
	LargeReseed Reason = "large-reseed"
)

// The cases in which the drill itself has taken away what P1 presumes.
const (
	NoCellStore Reason = "no-cell-store"
	NoAgent     Reason = "no-agent"
	StillFaulty Reason = "fault-still-applied"
)

// Stops reports whether P1 lets its clock stop for the reason. An older history may give others.
func (r Reason) Stops() bool {
	return slices.Contains([]Reason{Parked, OpenTerm, Held, ObserveOnly, Delayed, LargeReseed, NoCellStore, NoAgent, StillFaulty}, r)
}

// Outage is what a probe saw of one shard's writes after one fault.
type Outage struct {
	Fault int    `json:"fault"`
	Cause string `json:"cause"`
	Label string `json:"label,omitempty"`
	Shard string `json:"shard"`
	Began int64  `json:"began"`
	// Ended is when a write sent after Began was acknowledged, or the probe gave up.
	Ended    int64 `json:"ended"`
	Finished bool  `json:"finished"`
	// Slow says that it times slow writes, and so ends when they are quick again.
	Slow bool `json:"slow,omitempty"`
}

// Latency is how long a probe's writes to one shard took, sent one after another.
type Latency struct {
	Label  string    `json:"label"`
	Writes Histogram `json:"writes"`
}

// Act is one line of a replica's audit trail, or of its host's.
type Act struct {
	// Kind is boot, mend, fence, sync, follow, promote, reseed, start, kill or retire.
	Kind      string `json:"kind"`
	Shard     string `json:"shard"`
	Replica   string `json:"replica"`
	Boot      uint64 `json:"boot,omitempty"`
	AskedBoot uint64 `json:"asked_boot,omitempty"`
	Asked     int64  `json:"asked"`
	Done      int64  `json:"done"`
	Term      uint64 `json:"term,omitempty"`
	Seq       uint64 `json:"seq,omitempty"`
	Holder    string `json:"holder,omitempty"`
	// Refused is the refusal's code, or empty if the token was accepted.
	Refused    string `json:"refused,omitempty"`
	RecordTerm uint64 `json:"record_term,omitempty"`
	Primary    string `json:"primary,omitempty"`
}

// Revision is what one revision of the global store did to one shard's keys.
type Revision struct {
	Number   int64   `json:"number"`
	Shard    string  `json:"shard"`
	Locked   string  `json:"locked,omitempty"`
	Unlocked bool    `json:"unlocked,omitempty"`
	Reserved uint64  `json:"reserved,omitempty"`
	Record   *Record `json:"record,omitempty"`
	// Rolled says that it came before the drill, in a lab that was first rolled from still older programs.
	Rolled bool `json:"rolled,omitempty"`
}

// Record is as much of a shard's record as the checker needs.
type Record struct {
	Term uint64 `json:"term"`
	// Epoch counts the reopenings of the global store before the term was reserved.
	Epoch   uint64 `json:"epoch,omitempty"`
	Primary string `json:"primary"`
	// Cell and Host are the primary's.
	Cell string `json:"cell,omitempty"`
	Host string `json:"host,omitempty"`
	// Eligible are the followers of which K make a write quorum.
	Eligible   []string `json:"eligible"`
	K          int      `json:"k"`
	Cohort     []string `json:"cohort"`
	Generation uint64   `json:"generation"`
	Waived     bool     `json:"waived,omitempty"`
	Cause      string   `json:"cause,omitempty"`
	// Committed is when the lock's holder sent it to the store, by that agent's clock, or 0.
	Committed int64 `json:"committed,omitempty"`
}

// Store is a turn in the life of the global store, as the drill made or found it.
type Store struct {
	State StoreState `json:"state"`
}

// StoreState is a kind of Store event.
type StoreState string

// The states.
const (
	// StoreDown: from now on, no member can take a write.
	StoreDown StoreState = "down"
	// StoreReturning: the drill is about to let it take writes again.
	StoreReturning StoreState = "returning"
	// StoreWritable: it has just taken the drill's own first write since.
	StoreWritable StoreState = "writable"
	// StoreRewound: it was restored or emptied, and its revisions start again.
	StoreRewound StoreState = "rewound"
	// StoreRead: every revision so far has been recorded, at the drill's end.
	StoreRead StoreState = "read"
)

// Remedy is an agent's own account of a repair. No verdict rests on it.
type Remedy struct {
	Fault string `json:"fault"`
	Shard string `json:"shard,omitempty"`
	// Replica is empty if the remedy took the shard's lock.
	Replica string `json:"replica,omitempty"`
	Began   int64  `json:"began,omitempty"`
	Failed  bool   `json:"failed,omitempty"`
	Micros  int64  `json:"micros"`
	Steps   []Step `json:"steps,omitempty"`
}

// Step is a timed part of a Remedy.
type Step struct {
	Name   string `json:"name"`
	Micros int64  `json:"micros"`
}

// Meter is what one machine's processes used over a span.
type Meter struct {
	// Label is empty for the whole run.
	Label     string                `json:"label,omitempty"`
	From      int64                 `json:"from,omitempty"`
	Until     int64                 `json:"until,omitempty"`
	Stores    map[string]StoreUse   `json:"stores,omitempty"`
	Processes map[string]ProcessUse `json:"processes,omitempty"`
}

// StoreUse is counted by a store's own members.
type StoreUse struct {
	Requests     int64     `json:"requests"`
	RecordsRead  int64     `json:"records_read"`
	LockAttempts int64     `json:"lock_attempts"`
	Latency      Histogram `json:"latency,omitempty"`
}

// ProcessUse is the sum over the processes of one kind that run at the span's end.
type ProcessUse struct {
	Count int `json:"count"`
	// Replicas is how many they hold or watch.
	Replicas     int     `json:"replicas"`
	Cores        float64 `json:"cores"`
	PrivateBytes int64   `json:"private_bytes"`
}

// MaxSamples bounds the samples in one history, however long its run.
const MaxSamples = 120

// Sample is what one machine's processes held at one time, by kind.
type Sample struct {
	// Due is from the start, and the same on every machine.
	Due   time.Duration        `json:"due"`
	Kinds map[string]Footprint `json:"kinds"`
}

// Footprint is the sum over some processes.
type Footprint struct {
	MemoryBytes int64 `json:"memory_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
	Goroutines  int   `json:"goroutines"`
}

// Plus returns the sum of two.
func (f Footprint) Plus(more Footprint) Footprint {
	return Footprint{f.MemoryBytes + more.MemoryBytes, f.DiskBytes + more.DiskBytes, f.Goroutines + more.Goroutines}
}

// Steal is the share of one machine's processors that its hypervisor took, from a time until the event's, by the kernel's own count.
type Steal struct {
	// Hosts are those on the machine.
	Hosts   []string `json:"hosts"`
	From    int64    `json:"from"`
	Percent int      `json:"percent"`
	// Disk says that it lost no processors, but that one sync of the drill's own lasted all that time.
	Disk bool `json:"disk,omitempty"`
	// Until takes the place of the event's time, for a span that ended before the history began.
	Until int64 `json:"until,omitempty"`
}

// Problem is something that went wrong with the drill or the fleet, apart from
// the promises.
type Problem struct {
	Text string `json:"text"`
	// Hole names the promises that can't be judged because of it. If there are
	// none, it fails the drill outright.
	Hole []string `json:"hole,omitempty"`
}

// End closes a whole history.
type End struct {
	// Ops is how many operations were recorded.
	Ops int64 `json:"ops"`
	// Skipped counts the faults of a stream that found no target.
	Skipped int `json:"skipped,omitempty"`
	// Late counts the wrong settings that were made only after a login had failed.
	Late int `json:"late,omitempty"`
}
