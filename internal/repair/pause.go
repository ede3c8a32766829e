package repair

import (
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// pauseClock finds out for how long a term change's shard took no writes. It goes by the replicas'
// own accounts, so it takes in the detection, and whatever came before this agent knew of the fault.
type pauseClock struct {
	// known means that some replica could say when writes stopped, before the fence stopped them for all.
	known bool
	// since is when they stopped.
	since time.Time
	// planned means that a write quorum was serving, so that only the fence stops writes.
	planned bool
}

// see takes answers that have just been given.
func (p *pauseClock) see(now time.Time, record *api.Record, answers Answers) {
	if halted := answers.haltedFor(record); !p.planned && halted > 0 && (p.since.IsZero() || now.Add(-halted).Before(p.since)) {
		p.since = now.Add(-halted)
	}
}

// begin takes step 0's answers.
func (p *pauseClock) begin(now time.Time, record *api.Record, answers Answers) {
	serves := func(id string) bool { return answers.has(id) && answers[id].GetHaltedMicros() == 0 }
	p.planned = fault.Outage(answers[record.GetPrimary()]) == "" && shard.HasQuorum(record, serves)
	p.see(now, record, answers)
	p.known = p.planned || !p.since.IsZero()
}

// fence notes that the fence is about to be sent.
func (p *pauseClock) fence(now time.Time) {
	if p.planned {
		p.since = now
	}
}

// end notes in the entry that the new primary has been promoted.
func (p *pauseClock) end(now time.Time, entry *api.Repair) {
	if p.known {
		entry.PausedMicros = now.Sub(p.since).Microseconds()
	}
}

// haltedFor is how long the shard has taken no writes, or 0 if that is not known. A follower may have been
// cut off while others served, so only those with the longest log count, and of those the last to hear from the primary.
func (a Answers) haltedFor(record *api.Record) time.Duration {
	followers := a.without(record.GetPrimary())
	var (
		longest shard.Position
		least   uint64
	)
	for _, answer := range followers {
		if longest.Before(position(answer)) {
			longest = position(answer)
		}
	}
	for _, answer := range followers {
		if halted := answer.GetHaltedMicros(); position(answer) == longest && halted > 0 && (least == 0 || halted < least) {
			least = halted
		}
	}
	return time.Duration(max(least, a[record.GetPrimary()].GetHaltedMicros())) * time.Microsecond
}
