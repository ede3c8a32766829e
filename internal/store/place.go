package store

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Place is a region's position among the fleet's. The zero value is that of a fleet with no regions.
//
// Two regions that are cut off from each other may each restore the global store in one second, and then promote the same shard.
// So each opens the store only in epochs of its own, and their terms never meet.
type Place struct{ index, of uint64 }

// PlaceOf returns that of a cell's region, or the zero value if no region has the cell.
func PlaceOf(regions []*api.Region, cell string) Place {
	i := slices.IndexFunc(regions, func(r *api.Region) bool { return slices.Contains(r.GetCells(), cell) })
	if i < 0 {
		return Place{}
	}
	return Place{uint64(i), uint64(len(regions))}
}

// skips returns how many epochs, from the given one on, belong to other regions. An epoch keeps its region in a later era.
func (p Place) skips(epoch uint64) uint64 {
	if p.of == 0 {
		return 0
	}
	return (p.index + p.of - shard.InEra(0, epoch)%p.of) % p.of
}

// From tells an Admin in which region it works.
func (a *Admin) From(place Place) *Admin {
	a.place = place
	return a
}
