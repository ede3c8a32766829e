package verdict

import (
	"fmt"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/timing"
)

const (
	// A host goes before its replicas, so a timer that is late by lateMs shows that the whole machine stood still.
	lateMs = 50
	// One that is late by feltMs shows that whatever wakes on the machine has to wait for its hypervisor.
	feltMs = 10
	// From pressedPercent of the time, the kernel's pressure shows that tasks queue.
	pressedPercent = 50
)

// suffers reports whether a machine's replicas show a shortage. One slow primary among several may have a cause of its own.
func suffers(m *api.Machine) bool {
	r := m.GetReplicas()
	return r.GetSlowPrimaries() >= 2 || r.GetCrowded() > 0 || 2*r.GetWaiting() > r.GetAnswering()
}

// overloaded reports whether a machine's processors are all in use, and its replicas suffer for it.
func overloaded(m *api.Machine) bool {
	return (fault.Busy(m) || m.GetLoad().GetProcessorPressurePercent() >= pressedPercent) && suffers(m)
}

// stops reports whether a machine's host runs late, though there are processors to spare.
func stops(m *api.Machine) bool { return m.GetLoad().GetLateMs() >= lateMs && !fault.Busy(m) }

// hurt reports whether some commits are slow, or the replicas show a shortage.
func hurt(m *api.Machine) bool { return m.GetReplicas().GetSlowPrimaries() > 0 || suffers(m) }

// robbed reports whether something outside a machine takes processors that it needs. A late timer by itself may be the host's alone.
func robbed(m *api.Machine) bool {
	// Only time that a machine wants can be stolen. One that loses so much may hold up many commits, though too briefly for any to be called slow.
	plundered := m.GetLoad().GetStolenPercent() >= 2*fault.StolenPercent
	return plundered || fault.Stolen(m) && (hurt(m) || fault.Busy(m)) || stops(m) && hurt(m)
}

// feels reports whether work waits on a machine. One with little to do can lose much of its time in waits that are too short to matter.
func feels(m *api.Machine) bool { return hurt(m) || fault.Busy(m) || m.GetLoad().GetLateMs() >= feltMs }

// diskAils reports whether most of a machine's replicas wait long for its disk, and neither their load nor a want of processors explains it.
// On a machine that is being emptied, the last few are believed too.
func diskAils(m *api.Machine, emptying bool) bool {
	slow := fault.MostDisksSlow(m) || emptying && 2*m.GetReplicas().GetSlowDisks() > m.GetReplicas().GetAnswering()
	diskItself := !fault.Short(m) || m.GetLoad().GetDiskPressurePercent() >= pressedPercent
	return slow && m.GetReplicas().GetCrowded() == 0 && diskItself
}

// norm is how the fleet's measured machines fare, by which each is judged.
type norm struct {
	// These are the medians.
	stolenPercent, lateMs, syncMicros uint32
	// copes is set if most have all their processors in use, and replicas that do not suffer for it.
	copes bool
}

func normOf(fleet []*api.Machine) norm {
	var stolen, late, syncs []uint32
	coping := 0
	for _, m := range fleet {
		if m.GetLoad() == nil || m.GetReplicas().GetAnswering() == 0 {
			continue
		}
		stolen, late = append(stolen, m.GetLoad().GetStolenPercent()), append(late, m.GetLoad().GetLateMs())
		if syncs = append(syncs, m.GetReplicas().GetSyncMicros()); fault.Busy(m) && !suffers(m) {
			coping++
		}
	}
	return norm{median(stolen), median(late), median(syncs), 2*coping > len(syncs)}
}

// ails reports whether a machine has a trouble that its primaries would leave behind, since most machines have far less of it.
// A theft is one only if it has lately been felt.
func (n norm) ails(m *api.Machine, felt, emptying bool, t timing.Policy) bool {
	load, sync := m.GetLoad(), m.GetReplicas().GetSyncMicros()
	robbedMost := fault.Stolen(m) && load.GetStolenPercent() > 2*n.stolenPercent || stops(m) && load.GetLateMs() > 4*n.lateMs
	slowest := sync/4 > n.syncMicros && time.Duration(sync)*time.Microsecond > t.Guard(0).SlowCommit()
	return robbed(m) && robbedMost && felt || diskAils(m, emptying) && slowest
}

// spell is a time through which something held, but for short breaks.
type spell struct{ first, last time.Time }

func (s *spell) note(holds bool, now time.Time, longestBreak time.Duration) {
	if !holds {
		return
	}
	if !s.within(longestBreak, now) {
		s.first = now
	}
	s.last = now
}

// within reports whether it has held no longer than a time ago.
func (s *spell) within(d time.Duration, now time.Time) bool {
	return !s.last.IsZero() && now.Sub(s.last) <= d
}

// lasted reports whether it holds now, and has for a time.
func (s *spell) lasted(d time.Duration, now time.Time) bool {
	return s.last.Equal(now) && now.Sub(s.first) >= d
}

// past is what the judge remembers of one machine.
type past struct {
	// These are of what was measured.
	busy, overloaded, felt, ailing spell
	// crowded is the time for which it has been full with the same hot replica.
	crowded spell
	hot     string
	// These are of what was concluded.
	full, starved, sick spell
	// emptied is set from when a sick machine has too few replicas to be judged by, until it has enough again.
	emptied bool
}

// judge adds the verdict to the evidence on a machine whose host answers.
func (p *past) judge(m *api.Machine, fleet norm, t timing.Policy, now time.Time) {
	p.busy.note(fault.Busy(m), now, 3*t.Machine().Look())
	p.felt.note(feels(m), now, t.Machine().FullLingers())
	emptying := p.sick.within(t.Machine().SickLingers(), now) && p.sick.last.Sub(p.sick.first) >= t.Machine().StaysSick()
	p.ailing.note(fleet.ails(m, p.felt.within(t.Machine().FullLingers(), now), emptying, t), now, 3*t.Machine().Look())
	p.overloaded.note(overloaded(m), now, 3*t.Machine().Look())
	p.sick.note(p.ailing.lasted(t.Machine().SickAfter(), now), now, t.Machine().SickLingers())
	// If most machines cope with as much, load is not the cause. It may be the network, which each shard's own test finds.
	unexplained := p.overloaded.lasted(t.Machine().SickAfter(), now) && fleet.copes && m.GetReplicas().GetCrowded() == 0
	starved := robbed(m) || overloaded(m) && !unexplained
	p.starved.note(starved, now, t.Machine().FullLingers())
	p.full.note(starved || p.busy.lasted(t.Machine().SickAfter(), now), now, t.Machine().FullLingers())
	m.Starved = p.starved.within(t.Machine().FullLingers(), now)
	switch {
	case p.sick.within(t.Machine().SickLingers(), now):
		m.State = api.MachineState_MACHINE_SICK
	case p.full.within(t.Machine().FullLingers(), now):
		m.State = api.MachineState_MACHINE_FULL
	default:
		m.State = api.MachineState_MACHINE_WELL
	}
	p.emptied = (p.emptied || m.GetState() == api.MachineState_MACHINE_SICK) && m.GetReplicas().GetAnswering() < fault.FewestDisks
}

// evidence words the measurements that bear on a verdict.
func evidence(m *api.Machine) string {
	load, r := m.GetLoad(), m.GetReplicas()
	parts := []string{fmt.Sprintf("its processors are %d%% idle", load.GetIdlePercent())}
	say := func(matters bool, format string, args ...any) {
		if matters {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	say(load.GetStolenPercent() > 0, "its hypervisor takes %d%% of them", load.GetStolenPercent())
	say(load.GetProcessorPressurePercent() >= pressedPercent, "tasks wait for one %d%% of the time", load.GetProcessorPressurePercent())
	say(load.GetDiskPressurePercent() >= pressedPercent, "tasks wait for a disk %d%% of the time", load.GetDiskPressurePercent())
	say(load.GetLateMs() >= lateMs, "its host's timer is %d ms late or more", load.GetLateMs())
	say(r.GetSlowPrimaries() > 0, "commits are slow on %d of %d primaries", r.GetSlowPrimaries(), r.GetPrimaries())
	say(r.GetSlowDisks() > 0, "syncs are slow on %d of %d replicas", r.GetSlowDisks(), r.GetAnswering())
	say(r.GetWaiting() > 0, "timers are slowed on %d of %d replicas", r.GetWaiting(), r.GetAnswering())
	say(r.GetCrowded() > 0, "clients crowd %d of %d replicas", r.GetCrowded(), r.GetAnswering())
	return strings.Join(parts, "; ")
}
