package sim

import (
	"cmp"
	"slices"
	"time"

	"cellmend/internal/store"
)

// Check names what a run can violate.
type Check string

// The checks.
const (
	P1 Check = "P1"
	P2 Check = "P2"
	P3 Check = "P3"
	P4 Check = "P4"
	P5 Check = "P5"
	// Recovery is that the shard becomes whole once faults stop.
	Recovery Check = "recovery"
	// Progress is that a shard serves, at its usual speed and with a whole cohort, if it could while faults stand.
	Progress Check = "progress"
	// Needless is that a primary stays unless another member might do better.
	Needless Check = "needless"
	// Backward is that no copy shortens a sound log. It takes another lost disk to break P5 that way.
	Backward Check = "backward"
	// Orders is that agents obey holds, drains and modes.
	Orders Check = "orders"
	Panic  Check = "panic"
	// Setup is a mistake in the scenario itself.
	Setup Check = "setup"
)

// State is a situation that is hard to reach, counted to show that runs do.
type State string

// The states.
const (
	OverlappingChanges  State = "overlapping term changes"
	LockSeized          State = "a failover seized the lock"
	RollbackAfterFence  State = "a machine rolled back after a fence"
	StoreWentBack       State = "the global store restored or emptied"
	RestoreAfterCommit  State = "a restore after a commit"
	RestoreDuringChange State = "a restore during a term change"
	RecordWrittenBack   State = "a forgotten record written back"
	StaleToken          State = "a stale token refused"
	StaleBoot           State = "a token for an old boot refused"
	ConfirmedByAll      State = "a primary confirmed with no proven quorum"
	PromotedByCell      State = "a promotion finished by the cell tier"
	Parked              State = "a replica parked with the global store down"
	TailCut             State = "a diverged tail cut"
	WholeCopy           State = "a whole copy taken"
	CohortChanged       State = "the cohort changed"
	Stranded            State = "no safe choice left, so the shard waits"
	SwappedAtStart      State = "a disk swapped under a starting replica"
	Held                State = "a fault left alone under a hold"
	HoldWaited          State = "a hold waited for a repair to end"
	Observed            State = "a fault left alone in a mode"
	DrainMoved          State = "a drain moved the primary"
	LossAccepted        State = "a failover that accepted data loss"
	WritesLost          State = "acknowledged writes lost under a waiver"
	Packed              State = "several shards locked in one transaction"
	FaultsStood         State = "faults stood until nothing was owed"
	CouldNotServe       State = "no repair could have made the shard serve"
	SickPrimary         State = "a slow primary that another member could relieve"
	SlowAndStays        State = "a slow primary that no member could relieve"
	MachineDrained      State = "a sick machine drained"
)

// Violation is a broken promise.
type Violation struct {
	Check  Check  `json:"check"`
	Detail string `json:"detail"`
}

// Result is what came of a run.
type Result struct {
	// Violation is the first, or nil.
	Violation *Violation
	Reached   map[State]bool
	// Terms, Repairs and Writes count records, replica repairs and acknowledged writes.
	Terms, Repairs, Writes int
	Simulated              time.Duration
	// LongestOwed is the furthest that any of the oracle's clocks ran.
	LongestOwed time.Duration
	// Fingerprint is the same for two runs only if they sent the same packets.
	Fingerprint uint64
	// Trace is empty unless it was asked for.
	Trace []string
}

// requestEvery is the clients' mean pace, apart from bursts around term changes.
const requestEvery = 120 * time.Millisecond

// Run plays a scenario, and keeps a trace of it if verbose.
func Run(s Scenario, verbose bool) Result {
	return play(s.Seed, s.Shape, verbose, func(first *simShard) {
		if s.Loss != nil {
			first.loseRegion(s)
			return
		}
		f := first.fleet
		f.keepImages = slices.ContainsFunc(s.Events, func(e Event) bool { return e.Action.goesBack() })
		f.takeImages()
		first.load.start(cmp.Or(s.Shape.RequestEvery, requestEvery))
		for _, sh := range f.shards[1:] {
			sh.load.start(requestEvery)
		}
		if !s.Shape.Breaks && !s.Shape.NoOracle {
			f.startOracles()
		}
		for _, e := range s.Events {
			if e.At < s.Storm {
				first.schedule(e)
			}
		}
		f.run(s.Storm)
		first.load.every = requestEvery
		if quiet := s.watchFor(); quiet > 0 {
			first.outlast(quiet)
		}
		first.calm()
		if s.GlobalLast {
			f.verdict.notef("the global store stays down")
			f.global.SetCondition(store.Silent)
			f.await(P1, repairWithin, func() (wrong string) {
				for _, sh := range f.shards {
					wrong = cmp.Or(wrong, sh.unrepaired())
				}
				return wrong
			})
			f.global.SetCondition(store.Up)
			f.verdict.notef("the global store is up")
		}
		first.drainsTakeEffect()
		for _, sh := range f.shards {
			sh.recovers()
		}
	})
}

// play runs a story about the first shard of a new fleet.
func play(seed uint64, shape Shape, verbose bool, story func(*simShard)) (result Result) {
	f := newFleet(seed, shape, verbose)
	defer func() {
		if cause := recover(); cause != nil {
			f.verdict.fail(Panic, "%v", cause)
		} else {
			defer f.world.Close()
		}
		result = f.verdict.result
		result.Simulated, result.Fingerprint = f.world.Elapsed(), f.net.fingerprint
	}()
	story(f.shard(firstShard))
	return result
}

// schedule times an event from now.
func (sh *simShard) schedule(e Event) {
	sh.world.After(e.At, func() {
		if e.Aim == "" {
			sh.inject(e, "", "")
		} else {
			sh.net.armed = append(sh.net.armed, &e)
		}
	})
}

// outlast ends the passing faults, and leaves the standing ones until nothing has been owed for a time.
func (sh *simShard) outlast(quiet time.Duration) {
	sh.net.armed = slices.DeleteFunc(sh.net.armed, func(e *Event) bool { return !e.Stands })
	sh.judge.notef("the passing faults end")
	for _, undo := range sh.undo {
		undo()
	}
	sh.settle(quiet)
	sh.verdict.reached(FaultsStood)
}

// calm ends every fault that has an end.
func (sh *simShard) calm() {
	sh.net.armed = nil
	sh.run(0)
	sh.calmed = true
	sh.judge.notef("the faults end")
	for _, undo := range slices.Concat(sh.undo, sh.standing) {
		undo()
	}
	sh.undo, sh.standing = nil, nil
	sh.orderAgain()
}
