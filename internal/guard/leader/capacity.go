package leader

// hearCapacity takes a member's word on how much data it can hold, and tells the engine the least among those that still fetch.
func (l *Leader) hearCapacity(from *follower, capacity uint64) {
	keeper := l.DB.Features.CapacityKeeper
	if keeper == nil || capacity == 0 && l.capacities == nil {
		return
	}
	if l.capacities == nil {
		l.capacities = map[*follower]uint64{}
	}
	l.capacities[from] = capacity
	least := capacity
	for f, other := range l.capacities { // the outcome is the same in any order
		if f.listed && other > 0 && (least == 0 || other < least) {
			least = other
		}
	}
	keeper.CohortHolds(least)
}
