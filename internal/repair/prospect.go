package repair

import (
	"maps"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Prospect is what becomes of a shard when some of its replicas are lost.
type Prospect string

// The prospects.
const (
	GoesOn    Prospect = "goes on"
	FailsOver Prospect = "fails over"
	Stops     Prospect = "stops"
)

// Prospects judges the loss of some members of a shard whose others are healthy.
func Prospects(record *api.Record, spec *api.Spec, holds Holds, lost func(*api.Member) bool) Prospect {
	answers := Answers{}
	for _, m := range record.GetCohort() {
		if !lost(m) {
			answers[m.GetId()] = &api.Status{Proven: true}
		}
	}
	if shard.HasQuorum(record, answers.has) {
		return GoesOn
	}
	wish := Wish{Shard: record.GetShard(), Record: record, Spec: spec, Holds: holds}
	if _, blocked := wish.Plan(answers); blocked != nil || answers.has(record.GetPrimary()) {
		return Stops // a primary is not deposed because its followers are gone
	}
	return FailsOver
}

// Feasible reports whether those answers would allow the wish, and whether they would with no wait
// for a whole copy. For a shard that a reopening has exposed, everyone lists all of its replicas.
func (w *Wish) Feasible(answers Answers, everyone []*api.Member) (feasible, atOnce bool) {
	wish := *w
	wish.everyone = everyone
	// A replica whose disk has stalled can't make a token durable, so it would not answer the fence.
	answers = maps.Clone(answers)
	maps.DeleteFunc(answers, func(_ string, a *api.Status) bool { return a.GetDisk() == api.Disk_DISK_STALLED })
	_, blocked := wish.Plan(answers)
	return blocked == nil, wish.allowsAtOnce(answers)
}
