package inject

import (
	"path/filepath"

	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// Hooks returns the hooks of a replica that has a process of its own. They are
// empty outside a lab.
func Hooks(launch replica.Launch) (replica.Hooks, error) {
	injector, err := Open(launch.Identity.GetReplica())
	hooks := injector.Hooks()
	if injector != nil {
		hooks.MachineDir = filepath.Dir(filepath.Dir(launch.WitnessPath)) // it has every host's witnesses
	}
	return hooks, err
}

// Hooks puts a replica's data, calls and wall clock under the lab's rules.
func (i *Injector) Hooks() replica.Hooks {
	if i == nil {
		return replica.Hooks{}
	}
	return replica.Hooks{
		Sched: func(s *sched.Real) sched.Scheduler { return i.Scheduler(s) },
		Data:  i.Disk,
		Net:   i.Network,
	}
}
