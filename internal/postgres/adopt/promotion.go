package adopt

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Promotion asks that released data become the primary's, as when its shard has lost its primary and can't fail over.
// A stopped replica knows only its own log, so the operator carries each one's position to the others.
type Promotion struct {
	// Against has the other members' positions, as their own releases have printed them.
	Against []string
	// AcceptDataLoss goes on with too few of those.
	AcceptDataLoss bool
}

func formatPosition(replica string, at shard.Position) string {
	return fmt.Sprintf("%s=%d/%d", replica, at.Term, at.Index)
}

// check refuses unless the replica's log has every acknowledged write. That is so if it is the
// longest of so many members that each write quorum has one of them. The name breaks a tie.
func (p *Promotion) check(record *api.Record, replica string, own shard.Position) error {
	positions := map[string]shard.Position{}
	for _, text := range p.Against {
		var at shard.Position
		name, position, _ := strings.Cut(text, "=")
		if _, err := fmt.Sscanf(position, "%d/%d", &at.Term, &at.Index); err != nil || text != formatPosition(name, at) {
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
	known := shard.Count(record.GetCohort(), func(id string) bool { _, given := positions[id]; return given })
	if needed := max(len(record.GetCohort())-shard.K(record), 1); known < needed && !p.AcceptDataLoss {
		return fmt.Errorf("this replica's position is %s. Another may have writes that it lacks: run the same command on %d more of the "+
			"shard's members, and give their positions with --against. If they are lost, add --accept-data-loss",
			formatPosition(replica, own), needed-known)
	}
	return nil
}
