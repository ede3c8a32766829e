package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// ShardName names the shard with a number, from 1.
func ShardName(n int) string { return config.ShardName(n) }

// roster decides what never changes about each shard: its group, engine, share of the keys and id. Afterward every
// shard of the file has a spec in p.specs, of revision 0 if it is not stored. It returns each group's numbers.
func (p *planner) roster(file File, state State) (map[config.Word][]int, error) {
	if err := p.recoverSpecs(file, state); err != nil {
		return nil, err
	}
	numbers, id := map[config.Word][]int{}, uint64(0)
	for _, spec := range p.sortedSpecs() {
		n, name := config.ShardNumber(spec.GetShard()), config.Word(spec.GetGroup())
		if n == 0 {
			return nil, fmt.Errorf("shard %s was not made by apply", spec.GetShard())
		}
		if !slices.ContainsFunc(file.Groups, func(g Group) bool { return g.Name == name }) && !shard.Removed(p.records[spec.GetShard()]) {
			return nil, fmt.Errorf("the file leaves out group %s, which has shard %s: shards are never removed by apply, so put it back, or use `cellmend remove`", name, spec.GetShard())
		}
		numbers[name], id = append(numbers[name], n), cmp.Or(id, spec.GetOriginId())
	}
	var created []*api.Spec
	next := 1
	for _, g := range file.Groups {
		have := len(numbers[g.Name])
		if have > g.Shards {
			return nil, fmt.Errorf("group %s has %d shards, and the file says %d: shards are never removed by apply, and those that `cellmend remove` took still count", g.Name, have, g.Shards)
		}
		for ; len(numbers[g.Name]) < g.Shards; next++ {
			// The lowest free numbers are taken, so a first apply that was cut short comes to the same names again.
			if name := ShardName(next); p.specs[name] == nil {
				if err := p.checkNew(name, g, have, file, state); err != nil {
					return nil, err
				}
				p.specs[name] = &api.Spec{Shard: name, Group: string(g.Name), Engine: g.engine(), OriginId: cmp.Or(id, state.NewID)}
				numbers[g.Name], created = append(numbers[g.Name], next), append(created, p.specs[name])
			}
		}
		slices.Sort(numbers[g.Name])
	}
	return numbers, p.divideKeys(created)
}

func (p *planner) sortedSpecs() []*api.Spec {
	return slices.SortedFunc(maps.Values(p.specs), func(a, b *api.Spec) int { return cmp.Compare(a.GetShard(), b.GetShard()) })
}

// slots is how many shards the keys are divided among, or 0 if they are not yet. Two applies
// of 0.2 could leave specs that disagree, and clients then go by the first.
func (p *planner) slots() uint32 {
	for _, spec := range p.sortedSpecs() {
		if spec.GetSlots() > 0 {
			return spec.GetSlots()
		}
	}
	return 0
}

func (p *planner) servesKeys(spec *api.Spec) bool {
	return p.cfg.Kind(spec.GetEngine()).OwnsKeys
}

// divideKeys gives new shards the slots that have no owner. There are such only in the first
// apply that makes shards which serve keys, and in the one that finishes it if it was cut short.
func (p *planner) divideKeys(created []*api.Spec) error {
	slots, owned, takers := p.slots(), map[uint32]bool{}, slices.DeleteFunc(slices.Clone(created), func(s *api.Spec) bool { return !p.servesKeys(s) })
	for _, spec := range p.specs {
		if slots > 0 && spec.GetSlots() == slots {
			owned[spec.GetSlot()] = true
			if !p.servesKeys(spec) {
				takers = created // 0.2 divided them among shards of any engine
			}
		}
	}
	slots = cmp.Or(slots, uint32(len(takers)))
	for slot := range slots {
		if owned[slot] {
			continue
		}
		if len(takers) == 0 {
			return fmt.Errorf("the first apply divided the keys among %d shards, and this file leaves out %d of them", slots, int(slots)-len(owned))
		}
		takers[0].Slot, takers[0].Slots, owned[slot] = slot, slots, true
		takers = takers[1:]
	}
	return nil
}
