package main

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/engine"
	"cellmend/internal/lab/inject"
	"cellmend/internal/mysql"
	"cellmend/internal/mysql/server"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// An idle follower hears from its primary too seldom to meet a bound below leastStaleness.
const leastStaleness = 2 * time.Second

func replicaCommand() *cobra.Command {
	var keepMiB uint32
	var staleness time.Duration
	var flags serverFlags
	cmd := program.ReplicaCommand("cellmend-mysql replica --set innodb_buffer_pool_size=8G", func() (replica.Engine, error) {
		if staleness != 0 && staleness < leastStaleness {
			return nil, fmt.Errorf("--max-staleness must be 0, or at least %v", leastStaleness)
		}
		mysqld, err := flags.find()
		// A host gives a replica one thread, and this one carries every client's traffic.
		runtime.SetDefaultGOMAXPROCS()
		sched.CalmMonitor()
		return opener(mysql.Options{Program: mysqld, Settings: flags.settings, KeepLog: uint64(keepMiB) << 20, MaxStaleness: staleness}, flags.find), err
	})
	flags.addTo(cmd)
	cmd.Flags().Uint32Var(&keepMiB, "keep-log-mib", mysql.DefaultKeepLog>>20, "how much log to keep for followers that fall behind")
	cmd.Flags().DurationVar(&staleness, "max-staleness", 5*time.Second, "how old the rows that a follower shows may be, or 0 for no bound")
	return cmd
}

// ownerOf names a replica's fleet and shard, as its log does.
func ownerOf(launch replica.Launch) string {
	return launch.Identity.GetFleet() + "/" + launch.Identity.GetShard()
}

func opener(options mysql.Options, find func() (server.Program, error)) replica.Engine {
	return func(env *replica.Env, gate engine.Gate) (_ engine.Engine, err error) {
		options := options
		if env.Shared { // The server's program may have been upgraded since the node started.
			if env.Real.Outside(func() { options.Program, err = find() }); err != nil {
				return nil, err
			}
		}
		options.Sched, options.Dir, options.Disk, options.Shard = env.Real, env.Launch.DataDir, env.Data, ownerOf(env.Launch)
		options.TLS, options.Log, options.AbandonedDir = env.Creds.PublicTLS(), env.Log, env.Launch.AbandonedDir
		if options.Password, err = config.LoadSHA2(env.Launch.PasswordFile, env.Launch.Identity.GetHost()); err != nil {
			return nil, err
		}
		var database *mysql.Engine
		closeDatabase := sync.OnceFunc(func() { database.Close() })
		env.Steadily(func() {
			if database, err = mysql.Open(options, gate); err == nil {
				env.Defer(closeDatabase)
			}
		})
		if err != nil {
			return nil, err
		}
		env.Govern()
		env.Serve(func(ctx context.Context) error {
			defer closeDatabase()
			listener, err := env.Listen(ctx)
			if err != nil {
				return err
			}
			return database.Serve(ctx, listener)
		})
		return inject.Engine(database, env.Data), nil
	}
}
