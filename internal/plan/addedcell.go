package plan

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// addedCells returns the cells of a group in which none of its stored shards has a member. It returns none unless
// --retire names the group, since members that move are retired, and an unchanged file must otherwise change nothing.
func (p *planner) addedCells(g Group, retire []string) []string {
	if !slices.Contains(retire, string(g.Name)) || len(g.Placement) > 0 {
		return nil
	}
	cells := slices.Clone(g.cells(p.cfg))
	for _, spec := range p.specs {
		if spec.GetGroup() == string(g.Name) {
			cells = slices.DeleteFunc(cells, func(cell string) bool {
				return slices.ContainsFunc(spec.GetCohort(), func(m *api.Member) bool { return m.GetCell() == cell })
			})
		}
	}
	return cells
}

// fillAddedCells moves at most one of a shard's members to an added cell, from the fullest cell that can give it up.
// It stops once that would leave the added cell's hosts the fuller ones.
func (d *draft) fillAddedCells(counts map[string]int) {
	after := func(cell string, change int) float64 { c := d.load.cells[cell]; return c.perHost(c.replicas + change) }
	region := func(name string) string { cell, _ := d.cfg.Cell(name); return cell.Region } // the group has been checked
	has := func(cell string) (members int) {
		for _, m := range d.current.GetCohort() {
			if m.GetCell() == cell {
				members++
			}
		}
		return members
	}
	cells := d.group.cells(d.cfg)
	if d.isNew() || slices.ContainsFunc(cells, func(cell string) bool { return has(cell) != counts[cell] }) {
		return // its members move already
	}
	from, to := "", ""
	for _, added := range d.added[d.group.Name] {
		for _, cell := range cells {
			keeps := cell == shard.Primary(d.current).GetCell() || slices.Contains(d.Spec.GetPreferredCells(), cell)
			// The shard must stay as evenly spread over cells, and over regions if its quorum spans them.
			fits := counts[cell] > counts[added] && (!d.group.spansRegions() || region(cell) == region(added))
			if !keeps && fits && after(cell, -1) >= after(added, 1) && (from == "" || after(cell, 0)-after(added, 0) > after(from, 0)-after(to, 0)) {
				from, to = cell, added
			}
		}
	}
	if from != "" {
		counts[from]--
		counts[to]++
		d.load.cells[from].replicas--
	}
}
