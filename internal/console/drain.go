package console

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// imposeDrain checks a drain, or its end, and stores it in one step. If the request has a version, that must be the scope's newest drain's.
func (c *Console) imposeDrain(drain *api.Hold, request *api.HoldRequest) (*api.HoldOutcome, error) {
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
			err = c.checkDrain(drain.GetScope(), request.GetMachinesStay())
		}
		if newest := c.newest(drain); !newest.EqualVT(drain) {
			before = newest
		}
		if request.IfVersion != nil && before.GetVersion() != request.GetIfVersion() {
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
		_, _ = c.give(restored) // it fails only if newer orders have taken this one's place
	}
	switch {
	case errors.Is(err, store.ErrRaced):
		return nil, busy
	case errors.Is(err, store.ErrUnavailable):
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "refused: %v. Nothing was changed; see `cellmend status`", err)
	case err != nil:
		return nil, err
	}
	outcome, _ := c.spread(drain, missed) // a drain forbids no repair
	outcome.WasInForce = repair.InForce(before, c.Sched.Wall())
	return outcome, nil
}

// checkDrain refuses a drain if switching its place off, along with those that
// are drained already, would stop a shard or a store.
func (c *Console) checkDrain(place string, machinesStay bool) error {
	if !machinesStay {
		if err := c.checkStoresWithout(place); err != nil {
			return err
		}
	}
	loss, err := c.loss(place, true)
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
		place, first.GetName(), first.GetWhy(), others)
}

// checkStoresWithout refuses if a store needs a place only because its other members are down or drained. One that
// can never do without the place, as with its own cell, is no reason, or the place could never be drained.
func (c *Console) checkStoresWithout(place string) error {
	drained := slices.DeleteFunc(c.Holds(), func(h *api.Hold) bool {
		return h.GetKind() != api.HoldKind_HOLD_KIND_PRIMARIES || h.GetScope() == place
	})
	for start := c.Sched.Now(); ; c.Sched.Sleep(patience) {
		v, err := c.look("")
		if err != nil {
			return err
		}
		why, certain := v.storeThatNeeds(c.latest(), place, drained)
		if why == "" {
			return nil
		}
		// A member that is sound soon answers, and a silent one is found down after a while.
		if certain || c.Sched.Now().Sub(start) > membersTimeout {
			return api.Refuse(api.Code_CODE_INVALID, "refused: without %s, %s. Nothing was changed; undrain or bring back its other members first", place, why)
		}
	}
}

// storeThatNeeds says which store would lose its quorum with a place, or returns "".
func (v *view) storeThatNeeds(cfg *config.Config, place string, drained []*api.Hold) (why string, certain bool) {
	for _, name := range append([]string{GlobalStore}, v.cellNames()...) {
		var here, unknown int
		var sound []config.StoreMember
		var missing []string
		members := membersOf(cfg, name)
		for _, m := range members {
			if name != GlobalStore {
				m.Cell = name
			}
			in := func(place string) bool { return takesIn(cfg, place, m.Cell, m.Addr) }
			switch up, known := v.member(name, m); {
			case in(place):
				here++
			case slices.ContainsFunc(drained, func(h *api.Hold) bool { return in(h.GetScope()) }):
				missing = append(missing, m.Name+" is drained")
			case up:
				sound = append(sound, m)
			case known:
				missing = append(missing, m.Name+" is down")
			default:
				unknown++
				missing = append(missing, m.Name+" has not answered")
			}
		}
		half := len(members) / 2
		ownCellDrained := slices.ContainsFunc(drained, func(h *api.Hold) bool { return h.GetScope() == name })
		linked := v.linked(sound)
		if linked < len(sound) {
			missing = append(missing, "its other members do not reach each other")
		}
		if here > 0 && len(members)-here > half && linked <= half && !ownCellDrained && reached(v.storeLine(name)) {
			return fmt.Sprintf("the store %s would lose its quorum (%s)", name, strings.Join(missing, ", ")), len(sound)+unknown <= half
		}
	}
	return "", true
}

func (c *Console) drain(request *api.DrainRequest) (*api.Drain, error) {
	if !c.isPlace(request.GetScope()) {
		return nil, c.unknown("cell or host", request.GetScope())
	}
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	if request.GetCheck() {
		if err := c.checkDrain(request.GetScope(), false); err != nil {
			return nil, err
		}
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
