package sim

import (
	"math/rand/v2"
	"slices"
	"strings"

	"cellmend/api"
)

// These hit every cell of the target's region.
const (
	CutRegion      Action = "cut the region off"
	PowerOffRegion Action = "cut the region's power"
)

// spannedRegion names a cell's region in a shape whose quorum spans regions: a and b share one, and any other cell has its own.
func spannedRegion(cell string) string { return strings.ReplaceAll(cell, "b", "a") }

// counts reports whether a follower in one cell may acknowledge for a primary in another.
func counts(durability api.Durability, primary, follower string) bool {
	if durability == api.Durability_DURABILITY_CROSS_REGION {
		return spannedRegion(primary) != spannedRegion(follower)
	}
	return primary != follower || durability == api.Durability_DURABILITY_ANY
}

// spannedRegions are the policy's regions in such a shape.
func spannedRegions() []*api.Region {
	return []*api.Region{{Name: "a", Cells: []string{"a", "b"}}, {Name: "c", Cells: []string{"c"}}, {Name: "d", Cells: []string{"d"}}}
}

// withRegions has one seed in sixteen lose its region and promote a site. As many more span regions, if their shapes allow.
func withRegions(s Scenario) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 0x4e610)), Scenario: s}
	switch n := g.IntN(16); {
	case n == 0:
		return siteScenario(s.Seed)
	case n == 1 && s.Shape.FarCells == "" && workable(s.Shape.Cohort, s.Shape.K, api.Durability_DURABILITY_CROSS_REGION):
		g.Shape.Durability, g.Events = api.Durability_DURABILITY_CROSS_REGION, slices.Clone(s.Events)
		g.add(Event{At: g.between(bootstrapped, g.Storm), Action: oneOf(g.Rand, CutRegion, PowerOffRegion), For: g.long(), Stands: g.IntN(2) == 0})
		slices.SortStableFunc(g.Events, byTime)
	}
	return g.Scenario
}

func (s strike) onRegion() (undo func()) {
	inside := func(c *cell) bool { return spannedRegion(c.name) == spannedRegion(s.r.machine.cell.name) }
	switch s.Action {
	case CutRegion:
		return s.cutCells(inside, 0)
	case PowerOffRegion:
		return s.powerOffCells(inside)
	default:
		return nil
	}
}

// powerOffCells stops the machines and agents of some cells.
func (f *fleet) powerOffCells(inside func(*cell) bool) (undo func()) {
	var starts []func()
	for _, m := range f.machines {
		if inside(m.cell) {
			m.powerOff()
			starts = append(starts, m.startHost)
		}
	}
	for _, a := range f.agents {
		if inside(a.cell) {
			a.process.Stop()
			starts = append(starts, a.start)
		}
	}
	return func() {
		for _, start := range starts {
			start()
		}
	}
}

// nearAndFar returns the two regions of a shape that has far cells.
func (f *fleet) nearAndFar() []*api.Region {
	near, far := &api.Region{Name: "near"}, &api.Region{Name: "far"}
	for _, c := range f.cells {
		if strings.Contains(f.shape.FarCells, c.name) {
			far.Cells = append(far.Cells, c.name)
		} else {
			near.Cells = append(near.Cells, c.name)
		}
	}
	return []*api.Region{near, far}
}
