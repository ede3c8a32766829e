package sim

import (
	"cmp"

	"cellmend/api"
	"cellmend/internal/cpu"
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
	return counts
}
