package repair

import (
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// EndShard fences a shard's replicas until those that are left hold no write quorum, and then commits its last record.
// seen holds the replicas' answers, asked just now. With lost, it fences those that answer, and needs none.
func (t *Tools) EndShard(entry *api.Repair, record *api.Record, replicas []*api.Member, seen Answers, lost bool) error {
	name := entry.GetShard()
	stopsWrites := func(fenced Answers) bool {
		return lost || record == nil || !shard.HasQuorum(record, func(id string) bool { return !fenced.has(id) })
	}
	if !stopsWrites(seen) {
		var silent []string
		for _, m := range slices.DeleteFunc(slices.Clone(record.GetCohort()), func(m *api.Member) bool { return seen.has(m.GetId()) }) {
			silent = append(silent, m.GetId())
		}
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: %s do not answer, and may still take writes. Nothing was changed; bring one back, or add --lost if they are gone for good", strings.Join(silent, ", "))
	}
	watch := t.stopwatch(entry)
	lock, err := t.Global.Reserve(store.Claim{Shard: name, Record: record, Promised: seen.Promised()})
	if err != nil {
		return err
	}
	defer lock.Release()
	if lock.Reopened() && record != nil && !lost {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: the global store was reopened, so %s may have a newer cohort than is known. Try again once it is no longer exposed", name)
	}
	entry.Lock, entry.Token = "global", &api.Token{Term: lock.Term(), Holder: lock.Holder()}
	watch.lap("lock")

	round := t.round(seen.of(replicas), func(m *api.Member) (*api.Status, error) {
		change, status := &api.Change{Target: shard.Identity(t.Fleet, name, m), Token: entry.GetToken(), BootId: seen[m.GetId()].GetBootId(), Record: record}, new(api.Status)
		return status, t.callUnder(lock, Endpoint(m), &api.FenceRequest{Change: change}, status, t.Timing.Change())
	})
	round.Linger(t.Timing.Change())
	watch.lap("fence")
	if !stopsWrites(round.Answers) || round.Answers.Newest(record) != record {
		return fmt.Errorf("too few replicas took the fence, so %s was not removed, and its agents will give it a new term. Run it again", name)
	}

	last := shard.Removal(name, lock.Term())
	last.CommittedUnixMs, last.Origin = t.Sched.Wall().UnixMilli(), record.GetOrigin()
	if err := lock.Commit(last); err != nil {
		return err
	}
	watch.lap("commit")
	t.Directory.Learn(last)
	return nil
}
