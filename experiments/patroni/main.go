// Command patroni puts cellmend and Patroni through the same faults, on the same
// PostgreSQL, machine and load. It needs a built bin/, and runs the patroni and etcd on PATH.
//
//	experiments/run patroni
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"
)

// system is one shard of three servers under some controller.
type system interface {
	// addrs are the database ports, and nodes are numbered by them.
	addrs() []string
	password() string
	// dataDir is a node's PostgreSQL data directory.
	dataDir(node int) string
	// processes are a node's controller and its whole server.
	processes(node int) []int
	// kill and freeze hit a node's controller and its whole server.
	kill(ctx context.Context, node int) (undo func() error, err error)
	freeze(ctx context.Context, node int) (undo func() error, err error)
	// silenceStore freezes the store that holds the shard's leader.
	silenceStore(ctx context.Context) (undo func() error, err error)
	// settled reports whether the controller could fail over now.
	settled(ctx context.Context) bool
	stop() error
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "patroni:", err)
		os.Exit(1)
	}
}

type options struct {
	systems, loaded []string
	runs, clusters  int
	bin             string
	keep            bool
}

func run(ctx context.Context) error {
	var o options
	systems := flag.String("systems", "cellmend,patroni-default,patroni-fastest", "which controllers to run, in turn")
	underLoad := flag.String("loaded", "cellmend,cellmend-lease,patroni-quorum", "which controllers pgbench compares")
	cases := flag.String("cases", "killed,frozen,server-killed,standby,standby-store-down,pgbench", "which measurements to take")
	flag.IntVar(&o.runs, "runs", 3, "how often to inject each fault")
	flag.IntVar(&o.clusters, "clusters", 3, "how many clusters share each fault's runs")
	flag.StringVar(&o.bin, "bin", "bin", "the directory of cellmend's programs")
	flag.BoolVar(&o.keep, "keep", false, "leave the clusters' files, to read the logs of a slow run")
	flag.Parse()
	o.systems, o.loaded = strings.Split(*systems, ","), strings.Split(*underLoad, ",")
	if o.runs < 1 || o.clusters < 1 {
		return errors.New("--runs and --clusters must be at least 1")
	}
	var chosen []fault
	var loaded bool
	for name := range strings.SplitSeq(*cases, ",") {
		switch i := slices.IndexFunc(faults(), func(f fault) bool { return f.name == name }); {
		case i >= 0:
			chosen = append(chosen, faults()[i])
		case name == "pgbench":
			loaded = true
		default:
			return fmt.Errorf("there is no case %q", name)
		}
	}
	var loadTable, faultTable [][]string
	var err error
	if loaded {
		loadTable, err = compareLoad(ctx, o)
	}
	if len(chosen) > 0 && err == nil {
		faultTable, err = compareFaults(ctx, o, chosen)
	}
	for _, program := range []string{"patroni", "pg_config"} {
		version, _ := exec.CommandContext(ctx, program, "--version").Output() // cellmend alone needs no Patroni
		fmt.Print(string(version))
	}
	for _, table := range [][][]string{loadTable, faultTable} {
		out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		for _, row := range table {
			fmt.Fprintln(out, strings.Join(row, "\t"))
		}
		err = errors.Join(err, out.Flush())
	}
	return err
}

// cluster is a system that has a primary.
type cluster struct {
	system
	name, dir string
	primary   int
}

// with starts fresh clusters for use, all at once. A failure leaves their files to look at.
func with(ctx context.Context, names []string, o options, use func([]cluster) error) error {
	clusters := make([]cluster, len(names))
	var starting, stopping errgroup.Group
	for i, name := range names {
		starting.Go(func() error { return clusters[i].start(ctx, name, o.bin) })
	}
	err := starting.Wait()
	if err == nil {
		syscall.Sync() // or the first runs would pay for the set-up's writes
		err = use(clusters)
	}
	for _, c := range clusters {
		if c.system != nil {
			stopping.Go(c.stop)
		}
	}
	if err := errors.Join(err, stopping.Wait()); err != nil {
		return fmt.Errorf("%w (logs are in %s/versus-*)", err, os.TempDir())
	}
	for _, c := range clusters {
		if !o.keep {
			err = errors.Join(err, os.RemoveAll(c.dir))
		}
	}
	return err
}

func (c *cluster) start(ctx context.Context, name, bin string) (err error) {
	if c.dir, err = os.MkdirTemp("", "versus-"); err != nil {
		return err
	}
	switch c.name = name; name {
	case "cellmend":
		c.system, err = startCellmend(ctx, c.dir, bin, "")
	case "cellmend-lease":
		c.system, err = startCellmend(ctx, c.dir, bin, "lease")
	case "patroni-default":
		c.system, err = startPatroni(c.dir, timing{ttl: 30, loopWait: 10, retryTimeout: 10, startTimeout: 300, walRetry: "5s", mode: "true"})
	case "patroni-fastest":
		c.system, err = startPatroni(c.dir, fastest("true"))
	case "patroni-quorum": // from Patroni 4 on
		c.system, err = startPatroni(c.dir, fastest("quorum"))
	default:
		return errors.Join(fmt.Errorf("there is no system %q", name), os.Remove(c.dir))
	}
	if err == nil {
		c.primary, err = prepare(ctx, c)
	}
	return err
}
