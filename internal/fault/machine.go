package fault

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

const (
	// MachineSick names the fault of a shard whose primary is on a sick machine.
	MachineSick = "machine-sick"
	// MachineDrained names the one entry in the history that sums up the moves off such a machine.
	MachineDrained = "machine-drained"

	// BusyPercent is the most of their time for which the processors of a busy machine are idle.
	BusyPercent = 10
	// StolenPercent is the share of that time from which a hypervisor's taking it counts as a trouble.
	StolenPercent = 20
	// FewestDisks replicas must find their syncs slow before their machine is blamed. Fewer are judged each by itself.
	FewestDisks = 3
)

// Busy reports whether a machine has been measured to have next to no idle time.
func Busy(m *api.Machine) bool {
	return m.GetLoad() != nil && m.GetLoad().GetIdlePercent() <= BusyPercent
}

// Stolen reports whether a hypervisor takes much of a machine's processors.
func Stolen(m *api.Machine) bool { return m.GetLoad().GetStolenPercent() >= StolenPercent }

// farLessStolen reports whether a machine loses at most half as much as one that a primary would leave, if that one is robbed at all.
func farLessStolen(m, left *api.Machine) bool {
	return !Stolen(left) || 2*m.GetLoad().GetStolenPercent() <= left.GetLoad().GetStolenPercent()
}

// Short reports whether waits for a processor may inflate whatever is timed on a machine.
func Short(m *api.Machine) bool { return Busy(m) || Stolen(m) }

// Strained reports whether a machine is starved or sick.
func Strained(m *api.Machine) bool {
	return m.GetStarved() || m.GetState() == api.MachineState_MACHINE_SICK
}

// MostDisksSlow reports whether slow syncs are the rule on a machine, and so no fault of one replica's.
func MostDisksSlow(m *api.Machine) bool {
	slow := m.GetReplicas().GetSlowDisks()
	return slow >= FewestDisks && 2*slow > m.GetReplicas().GetAnswering()
}

// HasRoom reports whether a machine is known to be well, and would not be busy with so many more thousandths of a processor in use.
func HasRoom(m *api.Machine, millicores uint32) bool {
	load := m.GetLoad()
	spare := 10 * (int64(load.GetIdlePercent()) - BusyPercent) * int64(max(load.GetCapacity().GetProcessors(), 1))
	return m.GetState() == api.MachineState_MACHINE_WELL && !Stolen(m) && spare > int64(millicores)
}

// Machine returns the verdict on a member's machine, or nil. The member may be nil.
func (s *Shard) Machine(m *api.Member) *api.Machine {
	if s.Machines == nil {
		return nil
	}
	return s.Machines(m.GetHost())
}

func (s *Shard) machineOf(id string) *api.Machine { return s.Machine(shard.Member(s.Record, id)) }

func (s *Shard) primaryMachine() *api.Machine { return s.machineOf(s.Record.GetPrimary()) }

// Starved reports whether some member's machine is starved.
func (s *Shard) Starved() bool {
	return slices.ContainsFunc(s.Record.GetCohort(), func(m *api.Member) bool { return s.Machine(m).GetStarved() })
}

// sharesSlowDisk reports whether most of the primary's neighbours find their syncs about as slow as it does.
func (s *Shard) sharesSlowDisk() bool {
	common := s.NeighboursSync
	if m := s.primaryMachine(); MostDisksSlow(m) {
		common = max(common, micros(m.GetReplicas().GetSyncMicros()))
	}
	return common > s.Timing.Guard(0).SlowSync() && s.syncTime(s.Record.GetPrimary()) < margin*common
}

// CommonSync returns the time that more than half of a primary's neighbours took to sync, or zero if they are too few to say. It sorts the times.
func CommonSync(neighbours []time.Duration) time.Duration {
	if slices.Sort(neighbours); len(neighbours)+1 < FewestDisks {
		return 0
	}
	return neighbours[(len(neighbours)-1)/2]
}

// BlamesDisk reports whether a fault is that the primary is slow, and its syncs are too.
func (s *Shard) BlamesDisk(f *Finding) bool {
	return f.Name == primarySlow && SlowDisk(s.Timing, s.primary())
}

// evacuated reports whether the primary is to leave a sick machine. One that has lately left another may bring the trouble with it.
// One that has no clients loses nothing by staying, and the trouble may be over by the time that it has some.
func (s *Shard) evacuated() bool {
	return s.primaryMachine().GetDraining() && s.mayLeave(MachineSick)
}

// mayLeave reports whether the primary has clients who would gain by a move, and has not lately been moved for one of some causes.
func (s *Shard) mayLeave(causes ...string) bool {
	movedLately := slices.Contains(causes, s.Record.GetCause()) && s.TermAge < s.Timing.Machine().SickRelapse()
	return !s.primary().GetVitals().GetIdle() && !movedLately
}
