package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// allows reports whether a list of regions has one, or is empty and so sets no limit.
func allows(regions []config.Word, region string) bool {
	return len(regions) == 0 || slices.Contains(regions, config.Word(region))
}

func (g Group) spansRegions() bool { return g.durability() == api.Durability_DURABILITY_CROSS_REGION }

// cohortRegions lists where the cohort goes if the group names no cells. A far replica acknowledges only where a group asks for that.
func (g Group) cohortRegions() []config.Word {
	if len(g.Regions) > 0 || g.spansRegions() {
		return g.Regions
	}
	return g.PrimaryRegions
}

// neverPromote adds the cells outside the primary's regions to what the group bars by name.
func (g Group) neverPromote(cfg *config.Config) []string {
	barred := texts(g.NeverPromote)
	for _, cell := range cfg.Cells {
		if !allows(g.PrimaryRegions, cell.Region) && !slices.Contains(barred, cell.Name) {
			barred = append(barred, cell.Name)
		}
	}
	return barred
}

func (g Group) checkRegions(cfg *config.Config) (string, error) {
	for _, list := range []struct {
		key     string
		regions []config.Word
	}{{"regions", g.Regions}, {"primary-regions", g.PrimaryRegions}} {
		for i, region := range list.regions {
			if _, err := cfg.Region(string(region)); err != nil {
				return fmt.Sprintf("%s[%d]", list.key, i), err
			}
		}
	}
	if len(g.Regions) > 0 && len(g.Cells)+len(g.Placement) > 0 {
		return "regions", errors.New("regions already says where the cohort is: leave out cells and placement")
	}
	for _, name := range slices.Sorted(maps.Keys(g.Sites)) {
		if err := g.checkSite(cfg, name); err != nil {
			return "sites." + name, err
		}
	}
	return "", nil
}

func (g Group) checkSite(cfg *config.Config, name string) error {
	region, err := cfg.Region(name)
	inSite := func(cell string) bool { return slices.Contains(region.GetCells(), cell) }
	switch n := g.Sites[name]; {
	case err != nil:
		return err
	case n < MinCohort || n > MaxCohort:
		return fmt.Errorf("a site becomes the cohort if it is promoted, so it has %d to %d replicas, not %d", MinCohort, MaxCohort, n)
	case slices.ContainsFunc(g.cells(cfg), inSite):
		return fmt.Errorf("region %s may have members of the cohort, so it is no far site: name the others in regions or primary-regions", name)
	case slices.ContainsFunc(region.GetCells(), func(cell string) bool { return g.Observers[cell] > 0 }):
		return fmt.Errorf("observers already has a cell of region %s: count its replicas there or here, not in both", name)
	}
	return nil
}

// checkSpan refuses a cohort in which no primary could have k followers in other regions.
func (g Group) checkSpan(cfg *config.Config) error {
	counts := g.Placement
	if len(counts) == 0 {
		counts = g.deal(cfg, g.cells(cfg), g.Size())
	}
	byRegion, others := map[string]int{}, 0
	for _, cell := range cfg.Cells {
		byRegion[cell.Region] += counts[cell.Name]
	}
	for _, n := range byRegion {
		if n > 0 {
			others = max(others, g.Size()-n)
		}
	}
	if others < g.k() {
		return fmt.Errorf("a primary needs %d in other regions under cross-region, and would have %d: use cells of more regions", g.k(), others)
	}
	return nil
}

// deal hands out replicas one at a time, each to the first of the cells that have fewest.
// A group whose quorum spans regions evens out the regions before the cells.
func (g Group) deal(cfg *config.Config, cells []string, replicas int) map[string]int {
	regionOf, byRegion, byCell := map[string]string{}, map[string]int{}, map[string]int{}
	if g.spansRegions() {
		for _, cell := range cfg.Cells {
			regionOf[cell.Name] = cell.Region
		}
	}
	leads := func(cell string) bool { return slices.Contains(g.PrimaryRegions, config.Word(regionOf[cell])) }
	for range replicas {
		cell := slices.MinFunc(cells, func(a, b string) int {
			return cmp.Or(
				cmp.Compare(byRegion[regionOf[a]], byRegion[regionOf[b]]),
				shard.Prefer(leads(a), leads(b)), // so that a failover can stay there
				cmp.Compare(byCell[a], byCell[b]))
		})
		byRegion[regionOf[cell]]++
		byCell[cell]++
	}
	return byCell
}

// observers says how many observers go in each cell, those of the far sites too.
func (d *draft) observers(number int) map[string]int {
	counts := map[string]int{}
	maps.Copy(counts, d.group.Observers)
	for _, region := range d.cfg.Regions() {
		if n := d.group.Sites[region.GetName()]; n > 0 {
			maps.Copy(counts, d.spreadOver(region.GetCells(), n, number, true))
		}
	}
	return counts
}

// atHome is the cohort and policy that a promoted shard would move back to, which are what the fleet
// file speaks of. A member that was lost with its region is left out, so that another is placed.
func atHome(site *api.Site, registered []*api.Registration) *api.Record {
	cohort := slices.DeleteFunc(slices.Clone(site.GetHome()), func(m *api.Member) bool {
		return !slices.ContainsFunc(registered, func(r *api.Registration) bool { return r.GetMember().GetId() == m.GetId() })
	})
	return &api.Record{Cohort: cohort, Policy: site.GetHomePolicy()}
}

// promotedWarning counts the shards that stay at a site, though the file has their cohort elsewhere.
func promotedWarning(g Group, shards []Shard) []string {
	away := slices.DeleteFunc(slices.Clone(shards), func(s Shard) bool { return s.record.GetSite() == nil || shard.Pending(s.record, s.Spec) })
	if len(away) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("group %s: %d shards were promoted in %s, and stay there until `cellmend region move-back`",
		g.Name, len(away), away[0].record.GetSite().GetRegion().GetName())}
}
