package config

import (
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
)

// Regions lists the regions that the cells name. They and their cells are sorted, so that reordering the file changes no policy.
func (c *Config) Regions() (regions []*api.Region) {
	for _, cell := range c.Cells {
		switch i := slices.IndexFunc(regions, func(r *api.Region) bool { return r.GetName() == cell.Region }); {
		case i >= 0:
			regions[i].Cells = append(regions[i].Cells, cell.Name)
			slices.Sort(regions[i].Cells)
		case cell.Region != "":
			regions = append(regions, &api.Region{Name: cell.Region, Cells: []string{cell.Name}})
		}
	}
	slices.SortFunc(regions, func(a, b *api.Region) int { return strings.Compare(a.GetName(), b.GetName()) })
	return regions
}

// GlobalCell is the cell of the global store's first member, or "" if that store is external.
func (c *Config) GlobalCell() string {
	if len(c.Global.Members) == 0 {
		return ""
	}
	return c.Global.Members[0].Cell
}

// Region finds a region by name.
func (c *Config) Region(name string) (*api.Region, error) {
	for _, region := range c.Regions() {
		if strings.EqualFold(region.GetName(), name) {
			return region, nil
		}
	}
	return nil, c.missing("region", name)
}

func (k *checker) regions(cells []Cell) {
	named := slices.IndexFunc(cells, func(cell Cell) bool { return cell.Region != "" })
	if named < 0 {
		return
	}
	for i, cell := range cells {
		if cell.Region == "" {
			k.fail(fmt.Sprintf("cells[%d]", i), "cell %s needs a region, since cell %s has one", cell.Name, cells[named].Name)
		} else if err := CheckName(cell.Region); err != nil {
			k.fail(fmt.Sprintf("cells[%d].region", i), "%v", err)
		}
	}
}
