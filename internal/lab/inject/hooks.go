package inject

import (
	"context"
	"path/filepath"
	"sync"

	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// Hooks puts one run of a replica under the lab's rules and orders, once it may start. They are empty outside a lab.
func Hooks(ctx context.Context, launch replica.Launch) (replica.Hooks, error) {
	guard := &guard{run: ctx, orders: make(chan guardOrder)}
	server, err := listen(launch.Identity.GetReplica(), guard)
	if server == nil {
		return replica.Hooks{}, err
	}
	i := server.injector
	return replica.Hooks{
		Sched: func(s *sched.Real) sched.Scheduler { return i.Scheduler(s) },
		Data:  i.Disk,
		Net:   i.Network,
		Opened: func(env *replica.Env) {
			env.Serve(func(ctx context.Context) error { guard.obey(ctx, env.Real); return nil })
		},
		Ended:      sync.OnceFunc(server.close),
		MachineDir: filepath.Dir(filepath.Dir(launch.WitnessPath)), // it has every host's witnesses
	}, i.awaitStart(ctx)
}
