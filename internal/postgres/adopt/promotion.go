package adopt

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
)

// lostMember stands for the position of a member whose data is gone.
const lostMember = "lost"

// Promotion asks that released data become the primary's, for a shard that has lost its primary and can't fail over.
// A stopped replica knows only its own log, so the operator carries each one's position to the others.
type Promotion struct {
	// Against has every other member's position, as its own release has printed it.
	Against []string
	// AcceptDataLoss is always needed. Only a failover can show that no member's disk has gone back, and so that no write is lost.
	AcceptDataLoss bool
}

func formatPosition(replica string, at shard.Position) string {
	return fmt.Sprintf("%s=%d/%d", replica, at.Term, at.Index)
}

// leavesOnly reports whether there is a promotion, and it gives every member but one as lost.
func (p *Promotion) leavesOnly(record *api.Record, replica string) bool {
	return p != nil && !slices.ContainsFunc(record.GetCohort(), func(m *api.Member) bool {
		return m.GetId() != replica && !slices.Contains(p.Against, m.GetId()+"="+lostMember)
	})
}

// mayLackWrites reports whether there is a promotion, and the members that it gives as lost could have been a whole write quorum.
func (p *Promotion) mayLackWrites(record *api.Record) bool {
	return p != nil && shard.Count(record.GetCohort(), func(id string) bool { return slices.Contains(p.Against, id+"="+lostMember) }) > max(shard.K(record), 1)
}

// check refuses unless the replica's log is the longest that is left. The name breaks a tie.
func (p *Promotion) check(record *api.Record, replica string, own shard.Position) error {
	positions := map[string]shard.Position{}
	for _, text := range p.Against {
		var at shard.Position
		name, position, _ := strings.Cut(text, "=")
		_, err := fmt.Sscanf(position, "%d/%d", &at.Term, &at.Index)
		if position != lostMember && (err != nil || text != formatPosition(name, at)) {
			return fmt.Errorf("%q is not a position as release prints it, such as %s", text, formatPosition(replica, own))
		}
		positions[name] = at
	}
	positions[replica] = own
	longest := slices.MaxFunc(slices.Sorted(maps.Keys(positions)), func(a, b string) int { return positions[a].Compare(positions[b]) })
	if longest != replica {
		return fmt.Errorf("promote %s instead, whose log is at least as long, with --against %s. Release this replica as a standby",
			longest, formatPosition(replica, own))
	}
	for _, member := range record.GetCohort() {
		if _, given := positions[member.GetId()]; !given {
			return fmt.Errorf("this replica's position is %s. %s may have writes that it lacks: run the same command there, and give "+
				"its position with --against, or --against %[2]s=%s if its data is gone", formatPosition(replica, own), member.GetId(), lostMember)
		}
	}
	if !p.AcceptDataLoss {
		return fmt.Errorf("this replica's position is %s, and no other that was given is higher. Only a failover can show that it has "+
			"every acknowledged write: if the shard can't make one, add --accept-data-loss", formatPosition(replica, own))
	}
	return nil
}
