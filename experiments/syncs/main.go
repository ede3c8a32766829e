// Command syncs compares one sync for each replica with syncs shared by a
// machine's replicas, on a real lab.
//
//	make build && CGO_ENABLED=0 experiments/run syncs -programs bin -shards 15 -replicas 50 -rates 1650,20000
//
// The lab runs this program in place of simdb. Its replicas are the product's, on
// a disk that syncs logs in one of several ways.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"cellmend/internal/disk"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/simdb/server"
)

// The driver tells the processes under it these through the environment.
const (
	modeEnv     = "SYNCS_MODE"
	dirEnv      = "SYNCS_DIR"
	programsEnv = "SYNCS_PROGRAMS"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "syncs:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 1 && args[0] == "journal" {
		return runJournal(os.Getenv(dirEnv))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch {
	case len(args) == 3 && args[0] == "replica":
		return runReplica(ctx, args[2], os.Getenv(modeEnv), os.Getenv(dirEnv))
	case len(args) > 0 && args[0] == "gateway":
		return syscall.Exec(filepath.Join(os.Getenv(programsEnv), "simdb"), os.Args, os.Environ())
	}
	return compare(ctx, args)
}

func socketIn(dir string) string { return filepath.Join(dir, "journal.sock") }

// runJournal closes its output once it listens.
func runJournal(dir string) error {
	runtime.GOMAXPROCS(2) // one syncs while the other gathers the next batch
	syncs, err := sharedCounter(dir)
	if err != nil {
		return err
	}
	j, err := openJournal(dir, journalBytes, syncs)
	if err != nil {
		return err
	}
	listener, err := net.Listen("unix", socketIn(dir))
	if err := errors.Join(err, os.Stdout.Close()); err != nil {
		return err
	}
	return j.serve(listener)
}

func runReplica(ctx context.Context, launchFile, mode, dir string) error {
	launch, err := replica.ReadLaunch(launchFile)
	if err != nil {
		return err
	}
	logs, options := &logFS{mode: mode}, server.Options{}
	if logs.syncs, err = sharedCounter(dir); err != nil {
		return err
	}
	if mode != untuned {
		sched.TuneProcess()
	}
	if mode == growing || mode == shared {
		options.DB.PreallocateBytes = 1
	}
	if mode == shared {
		if logs.journal, err = net.Dial("unix", socketIn(dir)); err != nil {
			return err
		}
	}
	return replica.Run(ctx, launch, server.Engine(options), replica.Hooks{Data: func(s sched.Scheduler, inner disk.FS) disk.FS {
		logs.s, logs.FS = s, inner
		return logs
	}})
}
