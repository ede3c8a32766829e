// Package server makes simdb a replica's engine, with its Redis port.
package server

import (
	"context"

	"cellmend/internal/guard"
	"cellmend/internal/replica"
	"cellmend/internal/simdb"
	"cellmend/internal/simdb/front"
)

// Options describe a replica. The zero value is the default one.
type Options struct {
	DB simdb.Options
	// NoPort leaves the Redis port closed, for a packed replica that has no clients.
	NoPort bool
	// TLSOnly turns away clients that would send the password in the clear.
	TLSOnly     bool
	Connections int
}

// Engine returns simdb as replica.Run takes it.
func Engine(options Options) replica.Engine {
	return func(env *replica.Env, gate guard.Gate) (guard.Engine, error) {
		sizes := options.DB
		sizes.Log = env.Log
		db, err := simdb.Open(env.Sched, env.Data, env.Launch.DataDir, gate, sizes)
		if err != nil {
			return nil, err
		}
		if options.NoPort {
			return db, nil
		}
		env.Serve(func(ctx context.Context) error {
			listener, err := replica.Listen(ctx, env.Launch.Member.GetDbAddr())
			if err != nil {
				return err
			}
			admitted := newAdmission(env.Real)
			return front.Serve(ctx, listener, front.Options{
				Backend:     func() front.Backend { return &backend{turns: env.Real, db: db, admission: admitted} },
				Password:    env.Password,
				TLS:         env.Creds.PublicTLS(),
				TLSOnly:     options.TLSOnly,
				Connections: options.Connections,
			})
		})
		return db, nil
	}
}
