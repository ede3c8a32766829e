package fault

import (
	"slices"

	"cellmend/api"
)

const (
	// MachineCrowded names the fault of a shard whose primary shares a full machine with a hot replica.
	MachineCrowded = "machine-crowded"
	// SlackPercent is the idle time that a machine should keep for repairs. One with less is given no work by choice.
	SlackPercent = 25
)

// HasSlack reports whether a machine is known to have that, and a tenth of its disk free.
func HasSlack(m *api.Machine) bool {
	capacity := m.GetLoad().GetCapacity()
	return m.GetLoad().GetIdlePercent() >= SlackPercent && capacity.GetFreeBytes() >= capacity.GetDiskBytes()/10
}

// crowdedOut reports whether the primary is to leave a hot neighbour. The hot one stays, since it would fill the next machine too.
// A primary that has lately been moved for its machine's sake stays as well, so that none goes back and forth.
func (s *Shard) crowdedOut() bool {
	hot := s.primaryMachine().GetCrowdedBy()
	return hot != "" && hot != s.Record.GetPrimary() && s.mayLeave(MachineCrowded, MachineSick)
}

// quieterPlaces lists the members that could lead at once from a machine with slack. None is outside the preferred cells.
func (s relief) quieterPlaces() []string {
	if !s.crowdedOut() {
		return nil
	}
	preferred := s.Spec.GetPreferredCells()
	return slices.DeleteFunc(s.welcoming(), func(id string) bool {
		m := s.machineOf(id)
		return !HasSlack(m) || len(preferred) > 0 && !slices.Contains(preferred, m.GetCell())
	})
}
