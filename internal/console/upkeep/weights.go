package upkeep

import (
	"cmp"

	"cellmend/api"
)

// noiseShare is the part of a host's measured weight that a move must gain beyond breaking even. Without it, a second run would undo the first.
const noiseShare = 8

// tally is what hosts carry while moves are planned, by host.
type tally map[string]carried

type carried struct {
	weight int
	// measured is the part of the weight that comes from measurements, and not from counting.
	measured int
}

// add puts one thing of some weight on a host, and remove takes it off. Zero counts as one.
func (t tally) add(host string, weight uint32) { t.change(host, weightOf(weight), weightOf(weight)-1) }

func (t tally) remove(host string, weight uint32) {
	t.change(host, -weightOf(weight), 1-weightOf(weight))
}

func (t tally) change(host string, weight, measured int) {
	t[host] = carried{t[host].weight + weight, t[host].measured + measured}
}

func weightOf(given uint32) int { return max(int(given), 1) }

// compare orders two hosts with the lighter first.
func (t tally) compare(a, b string) int { return cmp.Compare(t[a].weight, t[b].weight) }

// gains reports whether moving something would even two hosts out.
func (t tally) gains(from, to string, weight uint32) bool {
	return t[from].weight > t[to].weight+weightOf(weight)+t[from].measured/noiseShare
}

// keepWeights gives a later look at a fleet the weights of the first. Moves change what is measured, since a copy is work
// and a new primary has no figures yet, so a plan that went by each new look might never end.
func keepWeights(later, first *api.Placement) {
	before := map[string]*api.PlacedShard{}
	for _, s := range first.GetShards() {
		before[s.GetName()] = s
	}
	for _, s := range later.GetShards() {
		was := before[s.GetName()]
		s.LeadWeight = was.GetLeadWeight()
		for _, r := range s.GetReplicas() {
			// A replacement weighs what the lightest of the shard's replicas did.
			var like *api.PlacedReplica
			for _, old := range was.GetReplicas() {
				if like == nil || old.GetId() == r.GetId() || like.GetId() != r.GetId() && old.GetWeight() < like.GetWeight() {
					like = old
				}
			}
			r.Weight, r.StandingWeight = like.GetWeight(), like.GetStandingWeight()
		}
	}
}

// slackless names the hosts to which nothing is to move.
func slackless(fleet *api.Placement) map[string]bool {
	hosts := map[string]bool{}
	for _, h := range fleet.GetHosts() {
		hosts[h.GetName()] = h.GetNoSlack()
	}
	return hosts
}
