// Package server makes simdb a replica's engine, with its Redis port.
package server

import (
	"context"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"cellmend/internal/engine"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/simdb"
	"cellmend/internal/simdb/front"
)

// demandFile has a machine's count of requests. No replica's name, and so no witness's, begins with a dot.
const demandFile = ".demand"

// Options describe a replica. The zero value is the default one.
type Options struct {
	DB simdb.Options
	// NoPort leaves the Redis port closed, for a packed replica that has no clients.
	NoPort bool
	// TLSOnly turns away plain text from loopback addresses too.
	TLSOnly     bool
	Connections int
}

// Engine returns simdb as replica.Run takes it.
func Engine(options Options) replica.Engine {
	return func(env *replica.Env, gate engine.Gate) (engine.Engine, error) {
		sizes := options.DB
		sizes.Log, sizes.Owner = env.Log, env.Launch.Identity.GetFleet()+"/"+env.Launch.Identity.GetShard()
		db, err := simdb.Open(env.Sched, env.Data, env.Launch.DataDir, gate, sizes)
		if err != nil {
			return nil, err
		}
		if options.NoPort {
			return db, nil
		}
		env.Serve(func(ctx context.Context) error {
			listener, err := env.Listen(ctx)
			if err != nil {
				return err
			}
			counters, free, err := sched.Counters(filepath.Join(env.MachineDir, demandFile))
			if err != nil {
				env.Log.Warn("this replica gathers no requests when its machine is busy", "error", err)
				counters, free = new([2]atomic.Uint64), func() {}
			}
			env.Defer(free)
			admitted := newAdmission(env.Real)
			ticking := &ticks{s: env.Real, gather: db.Gather, demand: demand{machine: counters, processors: runtime.NumCPU()}}
			return front.Serve(ctx, listener, front.Options{
				Backend:     func() front.Backend { return &backend{turns: env.Real, db: db, admission: admitted, ticks: ticking} },
				Password:    env.Password,
				TLS:         env.Creds.PublicTLS(),
				TLSOnly:     options.TLSOnly,
				Connections: options.Connections,
			})
		})
		return db, nil
	}
}
