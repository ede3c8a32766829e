package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"gopkg.in/natefinch/lumberjack.v2"

	"cellmend/cmd/internal/program"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/lab/inject"
	"cellmend/internal/node"
	"cellmend/internal/postgres"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/serverlog"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

func replicaCommand(programs *programsFlag) *cobra.Command {
	var keepMiB uint32
	var audit auditLog
	var unconfined bool
	var options postgres.Options
	var cmd *cobra.Command
	cmd = program.ReplicaCommand("cellmend-postgres replica --set shared_buffers=8GB", func() (_ replica.Engine, err error) {
		for _, setting := range options.Settings {
			if err := server.CheckSetting(setting); err != nil {
				return nil, err
			}
		}
		if audit.days > 0 && audit.mib == 0 {
			return nil, errors.New("--audit-log-days needs --audit-log-mib")
		}
		options.PasswordFile = os.Getenv("PGPASSFILE")
		if err := errors.Join(forgetClientVariables(), findSelfOnPath()); err != nil {
			return nil, err
		}
		// The host starts replicas alone if their program does not become a node, and there Landlock can confine their servers.
		if path := cmd.Flag(node.Flag).Value.String(); path != "" {
			if err := server.TryNamespaces(cmd.Context(), filepath.Dir(path)); err != nil {
				return nil, fmt.Errorf("replicas can't share a process on this machine: allow user namespaces (%w)", err)
			}
		}
		// A host gives a replica one thread, and this one carries every client's traffic.
		runtime.SetDefaultGOMAXPROCS()
		sched.CalmMonitor()
		options.KeepLog = uint64(keepMiB) << 20
		options.Keeper = []string{fmt.Sprintf("/proc/%d/exe", os.Getpid()), keeperName}
		options.Programs, err = programs.find()
		options.FoundPrograms = programs.found
		return opener(options, audit, unconfined), err
	})
	cmd.Flags().StringArrayVar(&options.Settings, "set", nil, "a server setting, as name=value; may be repeated")
	cmd.Flags().Uint32Var(&keepMiB, "keep-log-mib", postgres.DefaultKeepLog>>20, "how much WAL to keep for followers that fall behind")
	// The audit log is off by default since it takes the data's disk. Turn it on where logins must be accounted for. See journal/declared-settings.md.
	cmd.Flags().Uint32Var(&audit.mib, "audit-log-mib", 0, "keep this much of the server's log, with every login and refusal, in a log of its own")
	cmd.Flags().Uint32Var(&audit.days, "audit-log-days", 0, "delete the audit log's full files after this many days (default: only by size)")
	cmd.Flags().BoolVar(&unconfined, "allow-unconfined", false, "run even on a machine that can't keep one shard's superuser from the other shards' files")
	return cmd
}

// forgetClientVariables keeps libpq's variables, which a host may have from an administrator's shell, from the guard's own sessions.
func forgetClientVariables() (err error) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "PG") {
			err = errors.Join(err, os.Unsetenv(name))
		}
	}
	return err
}

func opener(options postgres.Options, audit auditLog, unconfined bool) replica.Engine {
	audit.files = new(sync.Map)
	return func(env *replica.Env, gate engine.Gate) (engine.Engine, error) {
		options := options
		options.Sched, options.Dir, options.Password = env.Real, env.Launch.DataDir, string(env.Password.Verifier())
		options.Shard = env.Launch.Identity.GetFleet() + "/" + env.Launch.Identity.GetShard()
		options.AbandonedDir = env.Launch.AbandonedDir
		options.HostDir = filepath.Dir(filepath.Dir(env.Launch.Dir))
		options.Walls = new(plannerOf(env.Launch, options.HostDir, options.Settings, unconfined && !env.Shared))
		options.Walls.NoLandlock = env.Shared
		options.Creds, options.Log = env.Creds, env.Log
		options.Disk, options.FreeSpace = env.Data, disk.FreeSpace
		if err := audit.logServer(env, &options); err != nil {
			return nil, err
		}
		var engine *postgres.Engine
		var err error
		closeEngine := sync.OnceValue(func() error { return engine.Close() })
		env.Steadily(func() {
			if engine, err = postgres.Open(options, gate); err == nil {
				env.Defer(func() { _ = closeEngine() }) // the service below reports it, if that has begun
			}
		})
		if err != nil {
			return nil, err
		}
		// The port has sized its loops by now, for all the processors that it may come to use.
		env.Govern()
		env.Serve(func(ctx context.Context) error {
			listener, err := env.Listen(ctx)
			if err == nil {
				err = engine.Serve(ctx, listener)
			}
			if replica.Killed(ctx) {
				engine.Abort()
			}
			return errors.Join(err, closeEngine())
		})
		return inject.Engine(engine, env.Data), nil
	}
}

// auditLog says how much of an audit log to keep. With no size there is none.
type auditLog struct {
	mib, days uint32
	// files has each replica's for all of its runs in this process, since the library's goroutine never ends.
	files *sync.Map
}

// logServer sends the server's log to the replica's, which is small, or else to an audit log beside it.
func (a auditLog) logServer(env *replica.Env, options *postgres.Options) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	to := env.Log
	if a.mib > 0 {
		const files = 8
		each := max(1, int(a.mib)/files)
		kept, _ := a.files.LoadOrStore(env.Launch.Dir, &lumberjack.Logger{
			Filename: filepath.Join(env.Launch.Dir, "audit-log", "server.log"), MaxSize: each, MaxBackups: max(1, int(a.mib)/each-1), MaxAge: int(a.days),
		})
		file := kept.(*lumberjack.Logger)
		env.Real.Outside(func() {
			var opening sync.WaitGroup
			opening.Go(func() { sched.Apart(func() { _, _ = file.Write(nil) }) }) // this starts that goroutine
			opening.Wait()
		})
		env.Defer(func() { _ = file.Close() }) // it has no buffer
		to = slog.New(slog.NewJSONHandler(file, nil))
	}
	lines := serverlog.New(reader, to, a.mib > 0)
	env.Defer(func() { writer.Close(); lines.Close(); reader.Close() })
	options.ServerLog, options.Logins = writer, lines.Watch
	return nil
}
