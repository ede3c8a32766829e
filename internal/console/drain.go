package console

import (
	"fmt"
	"slices"

	"cellmend/api"
)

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
	v, err := c.look("")
	if err != nil {
		return nil, err
	}
	drain := &api.Drain{GlobalStoreUp: reached(v.storeLine(GlobalStore))}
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
