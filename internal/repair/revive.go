package repair

import (
	"errors"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// Revive restarts hung members at seq 0 of a new term, which is the
// only way to restart a primary, or a replica in an open term (rule 1). It then
// gives the term up: a term change needs boot ids from before it took its lock.
func (t *Tools) Revive(entry *api.Repair, plan *Plan, try Attempt, seen Answers, hung []Target) error {
	watch := t.stopwatch(entry)
	entry.Remedy = "restart the hung member"
	subjects := []*api.Member{shard.Primary(plan.Record)}
	for _, target := range hung {
		subjects = append(subjects, target.Registration.GetMember())
	}
	lock, err := t.Global.Reserve(store.Claim{
		Shard: plan.Shard, Record: plan.Record, Promised: max(seen.Promised(), try.Promised), Seize: try.Seize, Scopes: scopesOf(plan.Shard, subjects...),
	})
	if err != nil {
		return err
	}
	defer lock.Release()
	if try.forbidden() {
		return ErrOvertaken
	}
	entry.Lock, entry.Token = "global", &api.Token{Term: lock.Term(), Holder: lock.Holder()}
	watch.lap("lock")
	defer watch.lap("start")
	sched.Each(t.Sched, hung, func(target Target) {
		change := &api.Change{
			Target: shard.Identity(t.Fleet, plan.Shard, target.Registration.GetMember()),
			Token:  entry.Token, BootId: target.BootID, Record: plan.Record,
		}
		failure := t.callUnder(lock, HostEndpoint(target.Host), &api.StartRequest{Change: change, Kill: true}, new(api.Process), t.Timing.Change())
		err = errors.Join(err, failure)
	})
	return err
}
