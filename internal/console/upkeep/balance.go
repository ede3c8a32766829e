package upkeep

import (
	"cmp"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Move takes a shard's primary, or one of its replicas, from one host to another.
type Move struct {
	Shard string `json:"shard"`
	// Replica is the one to lead, or the one to be replaced.
	Replica string `json:"replica"`
	From    string `json:"from"`
	To      string `json:"to"`
}

// movable reports whether a shard may be disturbed for the sake of balance.
func movable(s *api.PlacedShard) bool {
	return s.GetHealth() == api.Health_HEALTH_HEALTHY && s.GetRestraint() == "" && !s.GetRemoved()
}

// seat is a shard's primary while it is planned.
type seat struct {
	shard    string
	weight   uint32
	was, now *api.PlacedReplica
	choices  []*api.PlacedReplica
}

// seating weighs the planned primaries by host, on top of what hot shards' replicas weigh there in any case.
type seating struct{ tally }

func (load seating) move(s *seat, to *api.PlacedReplica) {
	load.remove(s.now.GetHost(), s.weight)
	load.add(to.GetHost(), s.weight)
	s.now = to
}

// planPrimaries evens out the weight of the hosts' primaries as far as the shards' choices allow, with one switchover for a shard at most.
// It moves none to a replica whose disk is slow, or whose host has no slack.
func planPrimaries(fleet *api.Placement) (moves []Move) {
	load, tight := seating{tally{}}, slackless(fleet)
	var seats []*seat
	for _, s := range fleet.GetShards() {
		i := slices.IndexFunc(s.GetReplicas(), func(r *api.PlacedReplica) bool { return r.GetId() == s.GetPrimary() })
		if i < 0 {
			continue
		}
		primary := s.GetReplicas()[i]
		load.add(primary.GetHost(), s.GetLeadWeight())
		for _, r := range s.GetReplicas() {
			load.change(r.GetHost(), int(r.GetStandingWeight()), int(r.GetStandingWeight()))
		}
		choices := slices.DeleteFunc(slices.Clone(s.GetReplicas()), func(r *api.PlacedReplica) bool {
			return !r.GetShouldLead() || (r.GetSlowDisk() || tight[r.GetHost()]) && r != primary
		})
		if movable(s) && len(choices) > 0 {
			seats = append(seats, &seat{s.GetName(), s.GetLeadWeight(), primary, primary, choices})
		}
	}
	// The heavy ones go first, since each saves many moves of light ones.
	slices.SortStableFunc(seats, func(a, b *seat) int { return cmp.Compare(weightOf(b.weight), weightOf(a.weight)) })
	for moved := true; moved; {
		moved = load.spread(seats) || load.shift(seats)
	}
	for _, s := range seats {
		if s.now != s.was {
			moves = append(moves, Move{s.shard, s.now.GetId(), s.was.GetHost(), s.now.GetHost()})
		}
	}
	return moves
}

// passedOver names the hosts with a slow disk to which a plan would otherwise move primaries.
func passedOver(fleet *api.Placement) []string {
	quick, slow := fleet.CloneVT(), map[string]bool{}
	for _, s := range quick.GetShards() {
		for _, r := range s.GetReplicas() {
			slow[r.GetId()], r.SlowDisk = r.GetSlowDisk(), false
		}
	}
	hosts := []string{}
	for _, m := range planPrimaries(quick) {
		if slow[m.Replica] && !slices.Contains(hosts, m.To) {
			hosts = append(hosts, m.To)
		}
	}
	return hosts
}

// spread makes each move that helps by itself, and reports whether there was any.
func (load seating) spread(seats []*seat) (moved bool) {
	for _, s := range seats {
		best := slices.MinFunc(s.choices, func(a, b *api.PlacedReplica) int { return load.compare(a.GetHost(), b.GetHost()) })
		if !s.now.GetShouldLead() || load.gains(s.now.GetHost(), best.GetHost(), s.weight) {
			load.move(s, best)
			moved = true
		}
	}
	return moved
}

// shift makes a chain of moves that helps only as a whole, since its first host and its last share no shard.
// It moves only ordinary primaries, so that the hosts between stay as they were.
func (load seating) shift(seats []*seat) bool {
	led := map[string][]*seat{}
	for _, s := range seats {
		if weightOf(s.weight) == 1 {
			led[s.now.GetHost()] = append(led[s.now.GetHost()], s)
		}
	}
	type step struct {
		seat *seat
		to   *api.PlacedReplica
	}
	// What a fuller host could not relieve itself through, no emptier one can, so each host is searched once.
	reached := map[string]step{}
	for _, start := range slices.SortedFunc(maps.Keys(led), func(a, b string) int { return cmp.Or(load.compare(b, a), cmp.Compare(a, b)) }) {
		if _, searched := reached[start]; searched {
			continue
		}
		reached[start] = step{}
		for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
			if host := queue[0]; load.gains(start, host, 1) {
				for host != start {
					last := reached[host]
					host = last.seat.now.GetHost()
					load.move(last.seat, last.to)
				}
				return true
			}
			for _, s := range led[queue[0]] {
				for _, r := range s.choices {
					if _, seen := reached[r.GetHost()]; !seen {
						reached[r.GetHost()], queue = step{s, r}, append(queue, r.GetHost())
					}
				}
			}
		}
	}
	return false
}

// planReplicas evens out the weight of the replicas among each cell's hosts, leaving out those that are spare, drained or
// down, and giving none to a host that has no slack, or whose replicas mostly find their disk slow. It moves no pinned replica.
// It moves one replica of a shard at most, heavy ones first and then followers before primaries, so it may need another round.
func planReplicas(fleet *api.Placement, spare []string) (moves []Move) {
	type placed struct {
		shard   *api.PlacedShard
		replica *api.PlacedReplica
	}
	on, load, slowVotes, tight := map[string][]placed{}, tally{}, map[string]int{}, slackless(fleet)
	for _, s := range fleet.GetShards() {
		for _, r := range s.GetReplicas() {
			on[r.GetHost()] = append(on[r.GetHost()], placed{s, r})
			if load.add(r.GetHost(), r.GetWeight()); r.GetSlowDisk() {
				slowVotes[r.GetHost()]++
			} else {
				slowVotes[r.GetHost()]--
			}
		}
	}
	cells := map[string][]string{}
	for _, h := range fleet.GetHosts() {
		if h.GetAlive() && !h.GetDrained() && !slices.Contains(spare, h.GetName()) {
			cells[h.GetCell()] = append(cells[h.GetCell()], h.GetName())
			slices.SortStableFunc(on[h.GetName()], func(a, b placed) int {
				return cmp.Or(cmp.Compare(weightOf(b.replica.GetWeight()), weightOf(a.replica.GetWeight())),
					shard.Prefer(a.replica.GetId() != a.shard.GetPrimary(), b.replica.GetId() != b.shard.GetPrimary()))
			})
		}
	}
	moving := map[*api.PlacedShard]bool{}
	// relieve moves one replica from the last of some hosts, which are sorted with the emptiest first.
	relieve := func(hosts []string) bool {
		from := hosts[len(hosts)-1]
		for _, to := range hosts {
			if !load.gains(from, to, 1) {
				break
			}
			if slowVotes[to] > 0 || tight[to] {
				continue
			}
			for i, p := range on[from] {
				free := movable(p.shard) && !moving[p.shard] && !p.replica.GetPinned()
				if free && load.gains(from, to, p.replica.GetWeight()) && !slices.ContainsFunc(p.shard.GetReplicas(), func(r *api.PlacedReplica) bool { return r.GetHost() == to }) {
					moves, moving[p.shard] = append(moves, Move{p.shard.GetName(), p.replica.GetId(), from, to}), true
					on[from], on[to] = slices.Delete(on[from], i, i+1), append(on[to], p)
					load.remove(from, p.replica.GetWeight())
					load.add(to, p.replica.GetWeight())
					return true
				}
			}
		}
		return false
	}
	for _, cell := range slices.Sorted(maps.Keys(cells)) {
		for hosts := cells[cell]; len(hosts) > 1; {
			slices.SortStableFunc(hosts, load.compare)
			if !relieve(hosts) {
				hosts = hosts[:len(hosts)-1]
			}
		}
	}
	return moves
}
