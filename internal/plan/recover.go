package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// Recovered is a change of a shard whose latest spec the stores have lost.
const Recovered = "recovered"

// Recollection is what an operator knows of shards whose specs are lost, where their records don't say.
type Recollection struct {
	// KeyShards is how many shards the first apply made.
	KeyShards int
	// Groups gives shards' groups, by shard.
	Groups map[string]string
	// Removed names the shards that `cellmend remove` took.
	Removed []string
}

// ParseGroups reads words such as main=s0001 and main=s0004-s0100.
func ParseGroups(words []string) (map[string]string, error) {
	groups := map[string]string{}
	for _, word := range words {
		group, span, _ := strings.Cut(strings.ToLower(word), "=")
		from, to, _ := strings.Cut(span, "-")
		first, last := config.ShardNumber(from), config.ShardNumber(cmp.Or(to, from))
		if config.CheckName(group) != nil || first == 0 || last < first || last > MaxShards {
			return nil, fmt.Errorf("%q is not a group and its shards, such as main=s0001 or main=s0004-s0100", word)
		}
		for n := first; n <= last; n++ {
			if other := groups[ShardName(n)]; other != "" && other != group {
				return nil, fmt.Errorf("%s is given to both %s and %s", ShardName(n), other, group)
			}
			groups[ShardName(n)] = group
		}
	}
	return groups, nil
}

// recoverSpecs gives each shard that has a record and no spec the lasting part of its spec again. It never guesses.
func (p *planner) recoverSpecs(file File, state State) error {
	for _, name := range state.Told.Removed {
		if err := p.recoverRemoval(name, file, state); err != nil {
			return err
		}
	}
	var unknown []*api.Spec
	for _, name := range slices.Sorted(maps.Keys(p.records)) {
		if p.specs[name] != nil {
			continue
		}
		o := p.records[name].GetOrigin()
		p.recovering, p.specs[name] = true, &api.Spec{
			Shard: name, Group: o.GetGroup(), Engine: o.GetEngine(), Slot: o.GetSlot(), Slots: o.GetSlots(), OriginId: shard.FleetID(p.records[name]),
		}
		if o.GetGroup() == "" {
			unknown = append(unknown, p.specs[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(state.Told.Groups)) {
		if known := p.specs[name].GetGroup(); known != "" && known != state.Told.Groups[name] {
			return fmt.Errorf("--group: %s is of group %s, not %s", name, known, state.Told.Groups[name])
		}
	}
	if err := p.recoverGroups(unknown, file, state.Told.Groups); err != nil {
		return err
	}
	return p.recoverSlots(unknown, state.Told.KeyShards)
}

func (p *planner) recoverRemoval(name string, file File, state State) error {
	switch {
	case shard.Removed(p.records[name]):
		return nil
	case config.ShardNumber(name) == 0:
		return fmt.Errorf("--removed: %q is not a shard's name", name)
	case p.records[name] != nil || p.specs[name] != nil || len(p.replicas[name]) > 0:
		return fmt.Errorf("--removed: %s exists, and only `cellmend remove` ends a shard", name)
	case state.Epoch == 0:
		return errors.New("--removed: the global store has never been emptied or restored, so it has lost no shard")
	}
	p.records[name], p.removals = shard.Removal(name, 0), append(p.removals, name)
	return checkHeard(name, file, state)
}

// recoverGroups takes the operator's word, or else the only group that a shard can be of.
func (p *planner) recoverGroups(unknown []*api.Spec, file File, told map[string]string) error {
	have := map[config.Word]int{}
	for _, spec := range unknown {
		spec.Group = told[spec.GetShard()]
		for _, r := range p.replicas[spec.GetShard()] {
			if spec.Engine == "" || shard.Member(p.records[spec.GetShard()], r.GetMember().GetId()) != nil {
				spec.Engine = r.GetEngine()
			}
		}
	}
	for _, spec := range p.specs {
		have[config.Word(spec.GetGroup())]++
	}
	// Those whose engine is known go first, since they narrow down the rest.
	unknown = slices.Clone(unknown)
	slices.SortStableFunc(unknown, func(a, b *api.Spec) int { return shard.Prefer(a.GetEngine() != "", b.GetEngine() != "") })
	for _, spec := range unknown {
		fitting := slices.DeleteFunc(slices.Clone(file.Groups), func(g Group) bool {
			if spec.GetGroup() != "" {
				return string(g.Name) != spec.GetGroup()
			}
			return have[g.Name] >= g.Shards || spec.GetEngine() != "" && spec.GetEngine() != g.engine()
		})
		switch {
		case spec.GetGroup() != "" && len(fitting) == 0: // the roster refuses it, unless it was removed
		case len(fitting) == 0:
			return fmt.Errorf("the stores have lost the spec of %s, and no group in the file has room for it: apply the file that the fleet last had", spec.GetShard())
		case len(fitting) > 1:
			return fmt.Errorf("the stores have lost the spec of %s, and its record does not name its group. Nothing was changed: "+
				"give the shards' groups, as in --group %s=%[1]s, or --group %[2]s=%[1]s-LAST for a range", spec.GetShard(), fitting[0].Name)
		default:
			if spec.GetGroup() == "" {
				have[fitting[0].Name]++
			}
			spec.Group, spec.Engine = string(fitting[0].Name), cmp.Or(spec.GetEngine(), fitting[0].engine())
		}
	}
	return nil
}

// recoverSlots divides the keys as 0.2 did, among the lowest numbers, since later releases put a shard's slot in its records.
func (p *planner) recoverSlots(unknown []*api.Spec, told int) error {
	slots := p.slots()
	switch {
	case told < 0 || told > len(p.specs):
		return fmt.Errorf("--key-shards: the fleet has %d shards, and can't have begun with %d", len(p.specs), told)
	case told > 0 && slots > 0 && told != int(slots):
		return fmt.Errorf("--key-shards: the keys are divided among %d shards, not %d", slots, told)
	case len(p.specs) == 1 && p.specs[ShardName(1)] != nil && slices.ContainsFunc(unknown, p.servesKeys):
		told = 1
	}
	if slots = cmp.Or(slots, uint32(told)); slots == 0 && slices.ContainsFunc(unknown, p.servesKeys) {
		return errors.New("the stores have lost how the keys are divided, and no record says. Nothing was changed: " +
			"give the number of shards that the fleet's first apply made, with --key-shards")
	}
	owners := map[uint32]string{}
	for _, spec := range p.specs {
		if spec.GetSlots() == slots {
			owners[spec.GetSlot()] = spec.GetShard()
		}
	}
	for _, spec := range unknown {
		if n := uint32(config.ShardNumber(spec.GetShard())); n > 0 && n <= slots && owners[n-1] == "" {
			spec.Slot, spec.Slots = n-1, slots
		}
	}
	return nil
}

// checkNew refuses to create a shard that the fleet may have had, and the stores have forgotten.
func (p *planner) checkNew(name string, g Group, have int, file File, state State) error {
	if p.recovering {
		return fmt.Errorf("the stores have lost specs, and only %d of the %d shards of group %s are found. Nothing was changed. "+
			"If `cellmend remove` took the others, name them, as in --removed %s. If their hosts are down, start those. "+
			"If they are new, apply the file without them first", have, g.Shards, g.Name, name)
	}
	// Until its first record, all of an adopted shard's data may be on one host.
	if placed := len(p.replicas[name]) > 0; placed && p.cfg.Kind(g.engine()).Adopts && state.Unsettled && state.Epoch > 0 && len(state.Unheard) > 0 {
		return &unheard{name, state.Unheard}
	}
	return checkHeard(name, file, state)
}
