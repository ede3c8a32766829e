// Command writecost measures all the CPU that an acknowledged write costs, on a real lab.
//
//	make build && sudo taskset -c 0-7 experiments/run writecost -programs bin -shards 112 -rates 12400,1344,0
//
// The clients get the last of the cores that it is given, and the fleet the rest. Root
// is needed to sample the kernel. The defaults are one machine's share of the full fleet on 32.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"cellmend/client"
	"cellmend/internal/lab"
)

// settle is how long a fleet takes to adapt to a rate, and half of what it takes to reach its idle heartbeats.
const settle = 3 * time.Second

type run struct {
	shards, hosts int
	rates         []int
	span          time.Duration
	// beside is a shell command that runs during each measurement.
	beside string
	cores  cores
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "writecost:", err)
		os.Exit(1)
	}
}

func compare(ctx context.Context) (err error) {
	var r run
	programs := flag.String("programs", "bin", "directories with cellmend and simdb, to run in turn")
	rates := flag.String("rates", "12400,1344,0", "writes a second to offer; 0 measures an idle fleet")
	flag.IntVar(&r.shards, "shards", 112, "shards, with ten replicas for each three")
	flag.IntVar(&r.hosts, "hosts", 0, "hosts in each of the four cells (default: as in any lab)")
	flag.DurationVar(&r.span, "for", 8*time.Second, "how long each rate is measured")
	flag.StringVar(&r.beside, "beside", "", "a shell command to run during each measurement, such as a profiler; $PIDS lists the replicas")
	flag.Parse()
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil || rate < 0 {
			return fmt.Errorf("%q is not a rate", text)
		}
		r.rates = append(r.rates, rate)
	}
	if r.cores, err = divideCores(); err != nil {
		return err
	}
	runtime.GOMAXPROCS(1)
	fmt.Println(heading)
	for dir := range strings.SplitSeq(*programs, ",") {
		if err := r.build(ctx, dir); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	return nil
}

// build starts a fleet of one build's programs, and measures each rate on it.
func (r run) build(ctx context.Context, name string) error {
	programs, err := filepath.Abs(name)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "writecost")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	topology, err := lab.Uniform(4, r.shards, r.shards*10/3)
	if err != nil {
		return err
	}
	for i := range topology.Cells {
		topology.Cells[i].Hosts = r.hosts
	}
	// The lab's processes inherit this one's cores.
	if err := moveTo(r.cores.fleet...); err != nil {
		return err
	}
	l, err := lab.Up(ctx, lab.Options{Dir: dir, Topology: topology, Programs: programs})
	if err != nil {
		return err
	}
	return errors.Join(r.measure(ctx, name, l), l.Down())
}

func (r run) measure(ctx context.Context, name string, l *lab.Lab) error {
	processes, err := l.Processes(ctx, "fleet")
	if err != nil {
		return err
	}
	m := meter{cores: r.cores}
	for _, p := range processes {
		if p.Kind == lab.Replica {
			m.replicas = append(m.replicas, p.PID)
		} else if p.PID != 0 {
			m.others = append(m.others, p.PID)
		}
	}
	options, err := client.LoadOptions(l.ConfigPath(), "")
	if err := errors.Join(err, moveTo(r.cores.clients)); err != nil {
		return err
	}
	fleet, err := client.New(ctx, options)
	if err != nil {
		return err
	}
	defer fleet.Close()
	offer(ctx, fleet, 20*r.shards, 2*time.Second) // This makes the connections.
	for _, rate := range r.rates {
		if offer(ctx, fleet, rate, settle); rate == 0 {
			time.Sleep(settle)
		}
		beside := exec.CommandContext(ctx, "sh", "-c", r.beside)
		beside.Env = append(os.Environ(), "PIDS="+strings.ReplaceAll(strings.Trim(fmt.Sprint(m.replicas), "[]"), " ", ","))
		beside.Stdout, beside.Stderr = os.Stdout, os.Stderr
		if err := beside.Start(); err != nil {
			return err
		}
		var writes outcome
		used, err := m.during(func() { writes = offer(ctx, fleet, rate, r.span) })
		if err := errors.Join(err, beside.Wait(), ctx.Err()); err != nil {
			return err
		}
		fmt.Println(used.row(writes, len(m.replicas)), name)
	}
	return nil
}
