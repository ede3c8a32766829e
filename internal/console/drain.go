package console

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// imposeDrain checks a drain, or its end, and stores it in one step. If ifVersion is not nil, it must be that of the scope's newest drain.
func (c *Console) imposeDrain(drain *api.Hold, ifVersion *uint64) (*api.HoldOutcome, error) {
	start, busy := c.Sched.Now(), api.Refuse(api.Code_CODE_BUSY, "other drains keep coming first: try again")
	if !c.draining.Acquire(obeyTimeout) {
		return nil, busy
	}
	// before is the drain that this one takes the place of. An earlier try may have left this one in some stores.
	var before *api.Hold
	check := func(stored []*api.Hold) (above uint64, err error) {
		for _, other := range stored {
			c.Directory.LearnHold(other)
		}
		if !drain.GetReleased() {
			err = c.checkDrain(drain)
		}
		if newest := c.newest(drain); !newest.EqualVT(drain) {
			before = newest
		}
		if ifVersion != nil && before.GetVersion() != *ifVersion {
			err = api.Refuse(api.Code_CODE_STALE_TOKEN, "%s has changed the drain of %s meanwhile", before.GetBy(), drain.GetScope())
		}
		return c.newest(drain).GetVersion(), err
	}
	missed, err := c.Stores.PutDrain(drain, check)
	for errors.Is(err, store.ErrRaced) && c.Sched.Now().Sub(start) < obeyTimeout {
		c.Sched.Sleep(sched.Jitter(c.Sched, patienceForLate))
		missed, err = c.Stores.PutDrain(drain, check)
	}
	c.draining.Release()
	if err != nil && drain.GetVersion() != 0 && c.newest(drain).GetVersion() <= drain.GetVersion() {
		restored := cmp.Or(before, &api.Hold{Kind: drain.GetKind(), Scope: drain.GetScope(), Released: true}).CloneVT()
		restored.Version = drain.GetVersion() + 1
		_, _ = c.impose(restored) // it fails only if newer orders have taken this one's place
	}
	switch {
	case errors.Is(err, store.ErrRaced):
		return nil, busy
	case errors.Is(err, store.ErrUnavailable):
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: %v. Nothing was changed; see `cellmend status`", err)
	case err != nil:
		return nil, err
	}
	outcome := c.spread(drain, missed)
	outcome.WasInForce = repair.InForce(before, c.Sched.Wall())
	return outcome, nil
}

// checkDrain refuses a drain if switching its place off, along with those that
// are drained already, would stop a shard.
func (c *Console) checkDrain(drain *api.Hold) error {
	loss, err := c.loss(drain.GetScope(), true)
	casualties := slices.Concat(loss.GetStop(), loss.GetUnknown())
	if err != nil || len(casualties) == 0 {
		return err
	}
	first, others := casualties[0], ""
	if n := len(casualties) - 1; n > 0 {
		others = fmt.Sprintf(", and so would %d more", n)
	}
	return api.Refuse(api.Code_CODE_INVALID,
		"refused: without %s, and whatever is drained or unreachable already, %s would stop (%s)%s. Nothing was changed; undrain or repair the others first, or move replicas with `cellmend replace`",
		drain.GetScope(), first.GetName(), first.GetWhy(), others)
}

func (c *Console) drain(request *api.DrainRequest) (*api.Drain, error) {
	if !c.isPlace(request.GetScope()) {
		return nil, c.unknown("cell or host", request.GetScope())
	}
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	v, err := c.look("")
	if err != nil {
		return nil, err
	}
	drain := &api.Drain{GlobalStoreUp: reached(v.storeLine(GlobalStore))}
	if last := c.Directory.Hold(api.HoldKind_HOLD_KIND_PRIMARIES, request.GetScope()); last != nil {
		drain.Ended = !repair.InForce(last, c.Sched.Wall())
	}
	c.Sched.Outside(func() {
		for _, s := range v.shards {
			// Until a new primary is known, the record's is taken to be in place.
			if s.replica(s.current().GetPrimary()).in(request.GetScope()) {
				drain.Shards = append(drain.Shards, s.name)
				drain.Faults = append(drain.Faults, slices.DeleteFunc(s.faults, func(f *api.OpenFault) bool { return f.GetFault().GetScope() != api.Scope_SCOPE_SHARD })...)
			}
		}
	})
	return drain, nil
}
