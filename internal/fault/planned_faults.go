package fault

import (
	"strings"

	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Exposed names the fault of a shard that has had no term change since the global store was reopened.
const Exposed = "exposed"

// AddressChanged names the fault of a shard whose record has a member at an address that its machine has left.
const AddressChanged = "address-changed"

// Renews reports whether a fault is only that a shard's record is out of date, so that its primary is to stay.
func (e *Entry) Renews() bool { return e.Name == Exposed || e.Name == AddressChanged }

// readdressed names the members that answer, and listen elsewhere than the record says.
func (s *Shard) readdressed() string {
	var moved []string
	for _, m := range s.Record.GetCohort() {
		if now := shard.Located(m, s.Answers[m.GetId()]); now != m {
			moved = append(moved, m.GetId()+" is now at "+now.GetDbAddr())
		}
	}
	return strings.Join(moved, "; ")
}

// plannedFaults call for a term change of a shard that serves.
func plannedFaults(p timing.Policy) Faults {
	return Faults{
		{
			Name: "spec-changed", Scope: wide, Remedy: ChangeCohort, Ordered: true,
			Test:   "`cellmend apply` changed the cohort or the policy",
			Advice: "Every replica that joins must answer, and the new cohort must be able to meet the policy.",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && s.newSpec(), "the record has an older cohort or policy than the spec")
			},
		},
		{
			Name: "swap-ready", Scope: wide, Remedy: ChangeCohort, Patience: p.Stagger(), Advice: needs,
			Test: "a replacement has caught up, and can take its place in the cohort",
			ofShard: func(s *Shard) string {
				var ready []string
				for _, joiner := range s.Joiners() {
					ready = append(ready, joiner.GetMember().GetId()+" is ready to join")
				}
				return when(s.primary() != nil, strings.Join(ready, "; "))
			},
		},
		{
			Name: "primary-drained", Scope: wide, Remedy: Depose, Ordered: true,
			Test: "the primary is on a drained host or cell, or is never to be promoted", Advice: "Another member must be able to lead. `cellmend undrain` ends a drain.",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && s.Drained, "no primary is wanted where it is")
			},
		},
		{
			Name: MachineSick, Scope: wide, Remedy: Depose, leaders: relief.refuges,
			Test:   "the primary's machine is sick and is being drained, and another member's machine is well and has room for this primary's load",
			Advice: "The evidence has what was measured. Nothing moves back by itself: once the machine is well, `cellmend rebalance`.",
			ofShard: func(s *Shard) string {
				return when(len(relief{s}.refuges()) > 0, s.primaryMachine().GetHost()+" is sick: "+s.primaryMachine().GetEvidence())
			},
		},
		{
			Name: MachineCrowded, Scope: wide, Remedy: Depose, leaders: relief.quieterPlaces,
			Test:   "another replica has long kept the primary's machine full, most machines have room, and another member's machine has slack",
			Advice: "`cellmend status --load` shows the hot shard. Nothing moves back by itself: once it has cooled, `cellmend rebalance`.",
			ofShard: func(s *Shard) string {
				return when(len(relief{s}.quieterPlaces()) > 0, s.primaryMachine().GetCrowdedBy()+" keeps "+s.primaryMachine().GetHost()+" full")
			},
		},
		{
			Name: AddressChanged, Scope: wide, Remedy: Renew,
			Test:   "a member's host has been given another address, and the record has the old one",
			Advice: "Until the term changes, clients and other replicas look for it at the old address.",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && !s.deserted(), s.readdressed())
			},
		},
		{
			Name: Exposed, Scope: wide, Remedy: Renew,
			Test:   "the global store was reopened after the shard's last term change, so a failover would need nearly every replica, and every cell's store",
			Advice: "Bring back what it waits for. If that is gone for good, `cellmend failover --accept-data-loss` goes on without it.",
			ofShard: func(s *Shard) string {
				return when(s.primary() != nil && !s.deserted() && s.exposed(), "its record is from before the global store was reopened")
			},
		},
	}
}
