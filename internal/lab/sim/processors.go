package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/host/gauge"
	"cellmend/internal/sched"
)

// controlWeight is an agent's or a host's weight on a processor, where a replica's is 1.
const controlWeight = 9

// runOn puts a new process on the fleet's processor if it has only one, or else on its own, which may be nil.
func (f *fleet) runOn(own *sched.Processor, p *sched.Process, weight int) {
	if processor := cmp.Or(f.processor, own); processor != nil {
		p.RunOn(processor, weight)
	}
}

// hosts lists the hosts, as a configuration would.
func (f *fleet) hosts() (all []*api.Host) {
	for _, m := range f.machines {
		all = append(all, m.self)
	}
	return all
}

// queueOf is what a kernel would say of a process's waits for its processor.
func queueOf(p *sched.Process) cpu.Queue {
	_, waited, _ := p.ProcessorUse()
	return cpu.Queue{Waits: p.Turns(), Waited: waited}
}

// ProcessorUse implements host.Machine.
func (m *machine) ProcessorUse(id string) (counts cpu.Counts) {
	counts.Ran, counts.Waited, counts.Runnable = m.fleet.replica(id).process.ProcessorUse()
	counts.Stopped = m.fleet.replica(id).process.Paused()
	return counts
}

// Totals is what a kernel would say of the machine.
func (m *machine) Totals() (cpu.Totals, error) {
	now := m.fleet.world.Elapsed()
	return cpu.Totals{All: now, Idle: now - cmp.Or(m.fleet.processor, m.processor).Busy(), Stolen: m.stolen}, nil
}

// Capacity is one processor, and a disk of no known size.
func (m *machine) Capacity() *api.Capacity { return &api.Capacity{Processors: 1} }

// Processes gives each replica the share of a processor that a test has said it takes.
func (m *machine) Processes() []gauge.Process {
	used := map[string]time.Duration{}
	for _, r := range m.placed() {
		used[r.id()] = m.fleet.world.Elapsed() * time.Duration(r.millicores) / 1000
	}
	return []gauge.Process{{Replicas: used}}
}

// These actions keep a machine's replicas waiting for its processor, again and again.
const (
	RobMachine   Action = "have a hypervisor take the machine's processor"
	FillMachine  Action = "fill the machine's processor"
	FillMachines Action = "fill every machine's processor"
)

// withShortages gives an eighth of the scenarios a sick or a full machine. It has a random stream of its own.
func withShortages(s Scenario) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 0x51c4)), Scenario: s}
	if g.IntN(8) > 0 {
		return s
	}
	for range 1 + g.IntN(2) {
		e := Event{At: g.between(bootstrapped, s.Storm), For: g.between(2*time.Second, 12*time.Second)}
		e.Action, e.Target = oneOf(g.Rand, RobMachine, RobMachine, FillMachine, FillMachines), oneOf(g.Rand, Primary, Primary, Follower)
		g.add(e)
		g.Storm = max(g.Storm, e.At+e.For)
	}
	slices.SortStableFunc(g.Events, byTime)
	return g.Scenario
}

func (s strike) onProcessors() (undo func()) {
	wait := nth([]time.Duration{5 * time.Millisecond, 15 * time.Millisecond, 30 * time.Millisecond}, s.Variant)
	switch s.Action {
	case RobMachine, FillMachine:
		return s.press(s.Action, wait, s.r.machine)
	case FillMachines:
		return s.press(s.Action, wait, s.machines...)
	default:
		return nil
	}
}

// press lets the machines' replicas run only for an instant after each wait. It leaves out a machine that is pressed already.
func (f *fleet) press(action Action, wait time.Duration, machines ...*machine) (undo func()) {
	machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.pressedBy != "" })
	for _, m := range machines {
		m.pressedBy = action
	}
	var occupy func()
	occupy = func() {
		for _, m := range machines {
			if f.world.Elapsed() <= m.pressedUntil {
				continue // an earlier fault's last wait would close the gap after this one
			}
			m.pressedUntil = f.world.Elapsed() + wait
			if m.processor.Occupy(wait); action == RobMachine {
				m.rob(wait)
			}
		}
		if len(machines) > 0 {
			f.world.After(wait+time.Microsecond, occupy)
		}
	}
	occupy()
	return func() {
		for _, m := range machines {
			m.pressedBy = ""
		}
		machines = nil
	}
}

// rob counts a wait as stolen. Thefts with only short breaks between them are one spell.
func (m *machine) rob(wait time.Duration) {
	now := m.fleet.world.Elapsed()
	if m.stolen == 0 || now-m.lastRobbed > 3*time.Second {
		m.robbedSince = now
	}
	m.stolen, m.lastRobbed = m.stolen+wait, now
}

// sick reports whether a machine has been robbed for longer than a shortage that passes, with a margin for the agents' sampling.
func (m *machine) sick() bool {
	return m.pressedBy == RobMachine && m.fleet.world.Elapsed()-m.robbedSince > 3*time.Second
}

// NoteHot has nothing to note, since no simulated replicas share a process.
func (*machine) NoteHot([]string) {}
