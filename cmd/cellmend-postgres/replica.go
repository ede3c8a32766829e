package main

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/guard"
	"cellmend/internal/lab/inject"
	"cellmend/internal/postgres"
	"cellmend/internal/postgres/server"
	"cellmend/internal/replica"
)

// ballast is never touched, and lets as much garbage gather. With its small heap, a
// busy replica would otherwise stop its clients many times a second to collect.
const ballast = 32 << 20

func replicaCommand(programs *programsFlag) *cobra.Command {
	var keepMiB uint32
	var options postgres.Options
	cmd := program.ReplicaCommand("cellmend-postgres replica --set shared_buffers=8GB", func() (_ replica.Engine, err error) {
		for _, setting := range options.Settings {
			if err := server.CheckSetting(setting); err != nil {
				return nil, err
			}
		}
		// A host gives a replica one thread, and this one carries every client's traffic.
		runtime.SetDefaultGOMAXPROCS()
		options.KeepLog = uint64(keepMiB) << 20
		options.Programs, err = programs.find()
		return opener(options), err
	})
	cmd.Flags().StringArrayVar(&options.Settings, "set", nil, "a server setting, as name=value; may be repeated")
	cmd.Flags().Uint32Var(&keepMiB, "keep-log-mib", postgres.DefaultKeepLog>>20, "how much WAL to keep for followers that fall behind")
	return cmd
}

func opener(options postgres.Options) replica.Engine {
	return func(env *replica.Env, gate guard.Gate) (guard.Engine, error) {
		options.Sched, options.Dir, options.Password = env.Real, env.Launch.DataDir, env.Password
		options.Creds, options.Log = env.Creds, env.Log
		options.Disk, options.FreeSpace = env.Data, postgres.FreeSpace
		var err error
		if options.ServerLog, err = logLines(env.Log); err != nil {
			return nil, err
		}
		engine, err := postgres.Open(options, gate)
		if err != nil {
			return nil, err
		}
		env.Serve(func(ctx context.Context) error {
			defer runtime.KeepAlive(make([]byte, ballast))
			listener, err := replica.Listen(ctx, env.Launch.Member.GetDbAddr())
			if err == nil {
				err = engine.Serve(ctx, listener)
			}
			return errors.Join(err, engine.Close())
		})
		return inject.Engine(engine, env.Data), nil
	}
}

// logLines returns a file whose lines go to the replica's log, which is bounded.
// It stays open for as long as the process runs.
func logLines(log *slog.Logger) (*os.File, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	go func() {
		for lines := bufio.NewReader(reader); ; {
			line, _, err := lines.ReadLine() // a long one comes in pieces
			if err != nil {
				return
			}
			log.Info("server", "line", string(line))
		}
	}()
	return writer, nil
}
