package timing

import "time"

// Machine has the waits by which a whole machine is judged.
type Machine struct{ policy Policy }

// Machine returns them.
func (p Policy) Machine() Machine { return Machine{p} }

// Look is the time between measurements of a machine, and between verdicts on it.
func (t Machine) Look() time.Duration { return t.policy.Pause / 2 }

// Weigh is the time between measurements of what each of a machine's replicas takes.
func (t Machine) Weigh() time.Duration { return 5 * t.policy.Pause }

// CrowdedAfter is how long one hot replica must keep a machine full before its neighbours are moved away.
func (t Machine) CrowdedAfter() time.Duration { return t.policy.Repair }

// Probe is the least time between an agent's searches for a machine that is silent.
func (t Machine) Probe() time.Duration { return t.policy.Turn / 2 }

// SickAfter is how long a machine's trouble must last before it is taken for more than a shortage that passes.
func (t Machine) SickAfter() time.Duration { return 5 * t.policy.Pause }

// FullLingers is how long a machine stays full after the last sign of it. That outlasts a guard's memory of slow commits.
func (t Machine) FullLingers() time.Duration { return 3 * t.policy.Pause }

// SickLingers is the same for a sick machine, which looks better as soon as it has been drained.
func (t Machine) SickLingers() time.Duration { return t.policy.Repair }

// StaysSick is how long a machine is sick before the followers that still work there are replaced. A copy costs far more than a switchover.
func (t Machine) StaysSick() time.Duration { return 2 * t.policy.Repair }

// SickRelapse is how long a primary that has left a sick machine stays where it went. If that sickens too, the load is the likely cause.
// A machine that was emptied as sick is avoided for as long.
func (t Machine) SickRelapse() time.Duration { return 20 * t.policy.Repair }

// SlackLasts is how long an agent goes by the slack that a replica last reported.
func (t Machine) SlackLasts() time.Duration { return 5 * t.policy.Pause }
