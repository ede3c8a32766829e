package console

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/weight"
)

const (
	// fewBusiest is how many of the busiest shards an overview names.
	fewBusiest = 5
	// idleMillicores is the most that a shard with no writes may take and still be left out of them.
	idleMillicores = 50
	// slackMargin is how much less idle time than the median machine one must have, in percent, before moves avoid it.
	slackMargin = 15
)

// leader returns the shard's primary, or nil.
func (s *shardView) leader() *replicaView {
	_, primary := s.newest()
	return s.replica(primary)
}

// use is what a replica takes. It may be nil.
func (r *replicaView) use() (use weight.Use) {
	if r != nil {
		if use.DataBytes, use.Writes = r.dataBytes, r.writeRate; r.millicores != nil {
			use.Millicores = *r.millicores
		}
	}
	return use
}

// followerUse is what the shard's members take while they do not lead, at the mean.
func (s *shardView) followerUse() (use weight.Use) {
	leader, followers := s.leader(), uint32(0)
	for i := range s.replicas {
		if r := &s.replicas[i]; r != leader && r.millicores != nil {
			use.Millicores, followers = use.Millicores+*r.millicores, followers+1
		}
	}
	use.Millicores /= max(followers, 1)
	return use
}

// scale is what is usual among the fleet's primaries.
func (v *view) scale() weight.Scale {
	uses := make([]weight.Use, len(v.shards))
	for i, s := range v.shards {
		uses[i] = s.leader().use()
	}
	return weight.ScaleOf(uses)
}

// weigh gives a shard's replicas their weights. They are in the same order in both.
func (s *shardView) weigh(placed *api.PlacedShard, scale weight.Scale) {
	leading := s.leader().use()
	standing := scale.Busy(s.followerUse()) - 1
	placed.LeadWeight = max(scale.Busy(leading), standing+1) - standing
	for i, r := range placed.GetReplicas() {
		use := s.replicas[i].use()
		use.Writes = leading.Writes // Every replica stores them.
		r.Weight, r.StandingWeight = scale.Whole(use), standing
	}
}

// machines returns the verdicts that agents have just given, by host.
func (v *view) machines() map[string]*api.Machine {
	byHost := map[string]*api.Machine{}
	for _, cell := range v.cellNames() {
		if spokesman := v.spokesman(cell); spokesman != nil && spokesman.fresh() {
			for _, m := range spokesman.said.GetMachines() {
				byHost[m.GetHost()] = m
			}
		}
	}
	return byHost
}

// markSlackless marks the hosts that moves should avoid. In a fleet that is full throughout, that is only the sick ones.
func markSlackless(hosts []*api.PlacedHost, machines map[string]*api.Machine) {
	var idle []uint32
	for _, m := range machines {
		if m.GetLoad() != nil {
			idle = append(idle, m.GetLoad().GetIdlePercent())
		}
	}
	slices.Sort(idle)
	for _, h := range hosts {
		m := machines[h.GetName()]
		own := m.GetLoad().GetIdlePercent()
		fuller := m.GetLoad() != nil && own < fault.SlackPercent && own+slackMargin <= idle[len(idle)/2]
		h.NoSlack = fuller || m.GetState() == api.MachineState_MACHINE_SICK
	}
}

// busiest returns the few shards that take the most, of those that do anything.
func busiest(lines []*api.ShardLine) []*api.ShardLine {
	active := slices.DeleteFunc(slices.Clone(lines), func(s *api.ShardLine) bool {
		return s.GetWriteRate().GetPerSecond() == 0 && s.GetMillicores() < idleMillicores
	})
	SortByLoad(active)
	return active[:min(len(active), fewBusiest)]
}

// SortByLoad puts the busiest shards first, and of idle ones the largest.
func SortByLoad(lines []*api.ShardLine) {
	uses := make([]weight.Use, len(lines))
	use := func(s *api.ShardLine) weight.Use {
		return weight.Use{Millicores: s.GetMillicores(), Writes: s.GetWriteRate()}
	}
	for i, s := range lines {
		uses[i] = use(s)
	}
	scale := weight.ScaleOf(uses)
	slices.SortStableFunc(lines, func(a, b *api.ShardLine) int {
		return cmp.Or(cmp.Compare(scale.Activity(use(b)), scale.Activity(use(a))), cmp.Compare(b.GetDataBytes(), a.GetDataBytes()))
	})
}
