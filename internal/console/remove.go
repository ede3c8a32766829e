package console

import (
	"errors"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// removalAPI serves the command remove.
type removalAPI struct{ *Console }

func (c removalAPI) register(mux *transport.Mux) {
	transport.Handle(mux, c.removeShard, transport.RoleOperator)
	transport.Handle(mux, c.removeHost, transport.RoleOperator)
}

func (c removalAPI) removeShard(from transport.Peer, request *api.RemoveShardRequest) (*api.Repair, error) {
	name := request.GetShard()
	return c.changeTerm(from, order{request.GetAsker(), &api.Repair{Fault: "remove", Shard: name}}, func(by string) (*api.Repair, error) {
		if c.Directory.Spec(name) == nil {
			return nil, api.Refuse(api.Code_CODE_INVALID,
				"refused: the stores have lost the spec of %s, which says whether it owns keys: run `cellmend apply` first", name)
		}
		if err := c.checkKeysUnused(name); err != nil {
			return nil, err
		}
		return c.Agent.Remove(name, by, request.GetLost())
	})
}

func (c removalAPI) removeHost(from transport.Peer, request *api.RemoveHostRequest) (*api.Empty, error) {
	name := request.GetHost()
	return carryOut(c.Console, from, order{request.GetAsker(), &api.Repair{Fault: "remove", Detail: name}}, func(string) (*api.Empty, *api.Repair, error) {
		host, known := c.Directory.Host(name)
		if !known {
			return nil, nil, c.unknown("host of cell "+c.Self.GetCell(), name)
		}
		if err := c.checkNoShardNeeds(name); err != nil {
			return nil, nil, err
		}
		err := c.Stores.RemoveHost(host.Host)
		if errors.Is(err, store.ErrHostAlive) {
			err = api.Refuse(api.Code_CODE_BUSY, "%s is still running: stop its unit first", name)
		}
		return new(api.Empty), nil, err
	})
}

func (c removalAPI) checkNoShardNeeds(host string) error {
	if !c.Global.Prompt() {
		return api.Refuse(api.Code_CODE_BUSY, "%s does not reach the global store, so it can't tell whether a shard needs %s", c.Self.GetName(), host)
	}
	for _, name := range c.Directory.Shards() {
		if err := c.checkUnneeded(name, host); err != nil {
			return err
		}
	}
	return nil
}

// checkUnneeded refuses to forget a host's replica while its shard may yet need it, or need to know of it.
func (c removalAPI) checkUnneeded(name, host string) error {
	registered := c.Directory.Replicas(name)
	for _, r := range registered {
		if r.GetMember().GetHost() != host {
			continue
		}
		id, record := r.GetMember().GetId(), c.Directory.Record(name)
		replaced := slices.ContainsFunc(registered, func(other *api.Registration) bool { return other.GetReplaces() == id })
		keepsPlace := shard.Observer(record, r) || slices.Contains(record.GetWaived(), id)
		switch {
		case shard.Removed(record):
		case record == nil && c.Directory.Spec(name) == nil: // an apply placed it, and failed
		case shard.Member(record, id) != nil || record.GetGeneration() < r.GetGeneration() || keepsPlace && !replaced:
			return api.Refuse(api.Code_CODE_BUSY, "%s has %s, which has yet to be replaced: see `cellmend explain %s`", host, id, name)
		case exposed(record.GetTerm(), c.Global.Epoch()):
			// A newer record, which the global store has lost, may name it.
			return api.Refuse(api.Code_CODE_BUSY, "%s has %s, and its shard is exposed until its next term: `cellmend explain %s` says what that waits for", host, id, name)
		}
	}
	return nil
}
