package confirm

import (
	"fmt"
	"strings"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// ballot is one round of questions to a record's cohort.
type ballot struct {
	record  *api.Record
	yes     map[string]*api.Vote
	no      map[string]error
	arrived sched.Signal
}

func (b *ballot) provenQuorum() bool {
	return shard.HasQuorum(b.record, func(id string) bool { return b.yes[id].GetProven() })
}

func (b *ballot) unanimous() bool { return len(b.yes) == len(b.record.GetCohort()) }

func (b *ballot) decided() bool {
	if b.provenQuorum() || b.unanimous() {
		return true
	}
	mayCount := func(id string) bool { return b.no[id] == nil && (b.yes[id] == nil || b.yes[id].GetProven()) }
	return len(b.no) > 0 && !shard.HasQuorum(b.record, mayCount)
}

// failure says who stood in the way.
func (b *ballot) failure() error {
	var reasons []string
	for _, m := range b.record.GetCohort() {
		if err := b.no[m.GetId()]; err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", m.GetId(), err))
		}
	}
	return fmt.Errorf("can't confirm %s as primary of term %s (%s)",
		b.record.GetPrimary(), shard.FormatTerm(b.record.GetTerm()), strings.Join(reasons, "; "))
}
