// Command pggateway measures the outage that an application sees through the PostgreSQL gateway, and what the gateway costs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
)

type bench struct {
	*lab.Lab
	programs, addr           string
	repeats, seconds, shards int
}

func main() {
	var b bench
	flag.StringVar(&b.programs, "programs", "bin", "the directory of cellmend's programs")
	flag.StringVar(&b.addr, "listen", "127.0.0.1:6543", "the gateway's address")
	flag.IntVar(&b.repeats, "repeats", 5, "how often to make each measurement")
	flag.IntVar(&b.seconds, "seconds", 3, "the length of each run of pgbench")
	flag.IntVar(&b.shards, "upkeep", 0, "instead, roll, shrink and rebalance a fleet of this many shards")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := b.run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (b *bench) run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "pggateway")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	topology, err := lab.Uniform(3, max(b.shards, 1), 3*max(b.shards, 1))
	if err := errors.Join(err, os.Chmod(dir, 0o755)); err != nil {
		return err
	}
	topology.Engine = lab.Postgres
	for i := range topology.Cells {
		topology.Cells[i].Hosts = 3
	}
	if b.Lab, err = lab.Up(ctx, lab.Options{Dir: dir, Programs: b.programs, Topology: topology}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Down()) }()
	cfg, path := *b.Config(), filepath.Join(dir, "with-gateway.yaml")
	cfg.Gateways = []config.Gateway{{Name: "gateway1", Addr: b.addr}}
	if err := plan.Init(&cfg, path); err != nil {
		return err
	}
	gateway := exec.Command(filepath.Join(b.Programs(), "cellmend-postgres"), "gateway", "--config", path, "--name", "gateway1")
	if err := gateway.Start(); err != nil {
		return err
	}
	defer func() { _, _ = gateway.Process.Kill(), gateway.Wait() }()
	sched.Rest(ctx, time.Second)
	if b.shards > 0 {
		return b.upkeep(ctx)
	}
	if _, err := b.pgbench(ctx, "-iq", "-s", "16", conninfo(b.addr, "s0001", "disable")); err != nil {
		return err
	}
	if err := b.outages(ctx); err != nil {
		return err
	}
	return b.costs(ctx)
}

func conninfo(addr, database, sslmode string) string {
	host, port, _ := net.SplitHostPort(addr)
	return fmt.Sprintf("host=%s port=%s user=postgres dbname=%s sslmode=%s", host, port, database, sslmode)
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func (b *bench) outages(ctx context.Context) error {
	fmt.Println("| Primary | Longest pause in writes, s: median | slowest | Failed connections |\n| --- | --- | --- | --- |")
	for _, action := range []lab.Action{lab.Kill, lab.Freeze, "switchover"} {
		var pauses []float64
		failed := 0
		for range b.repeats {
			pause, refused, err := b.outage(ctx, action)
			if err != nil {
				return err
			}
			pauses, failed = append(pauses, pause.Seconds()), failed+refused
		}
		fmt.Printf("| %s | %.2f | %.2f | %d |\n", action, median(pauses), slices.Max(pauses), failed)
	}
	return nil
}

// outage returns once the shard has had time to be whole again.
func (b *bench) outage(ctx context.Context, action lab.Action) (pause time.Duration, refused int, err error) {
	writing, stop := context.WithTimeout(ctx, 6*time.Second)
	defer stop()
	written := make(chan struct{})
	go func() {
		defer close(written)
		pause, refused = b.write(writing, "s0001", 5*time.Millisecond)
	}()
	sched.Rest(ctx, time.Second)
	var injected lab.Injection
	if action == "switchover" {
		err = b.Command(ctx, "switchover", "s0001").Run()
	} else {
		injected, err = b.Inject(ctx, lab.Fault{Action: action, Targets: []string{"s0001/primary"}})
	}
	<-written
	_, undone := b.Undo(ctx, injected.ID)
	sched.Rest(ctx, 5*time.Second)
	return pause, refused, errors.Join(err, undone)
}

// write is an application with no timeout of its own, which connects again after any error.
func (b *bench) write(ctx context.Context, shard string, every time.Duration) (longest time.Duration, refused int) {
	last := time.Now()
	for ctx.Err() == nil {
		conn, err := pgx.Connect(ctx, conninfo(b.addr, shard, "require")+" password="+b.Password())
		if err != nil {
			if ctx.Err() == nil {
				refused++
			}
			continue
		}
		for err == nil {
			if _, err = conn.Exec(ctx, "insert into pgbench_history(delta) values (0)"); err == nil {
				longest, last = max(longest, time.Since(last)), time.Now()
				sched.Rest(ctx, every)
			}
		}
		_ = conn.Close(ctx) // it is broken
	}
	return max(longest, time.Since(last)), refused
}

func (b *bench) costs(ctx context.Context) error {
	primary, err := b.Processes(ctx, "s0001/primary")
	if err != nil {
		return err
	}
	fmt.Println("\n| pgbench | sslmode | At the replica's port, a second | Through the gateway | Cost |\n| --- | --- | --- | --- | --- |")
	for _, load := range []string{"-S -c1", "-S -c16 -j4", "-c1", "-c16 -j4", "-S -C -c1"} {
		for _, sslmode := range []string{"disable", "require"} {
			var rates [2][]float64
			for range b.repeats {
				for i, target := range []string{conninfo(primary[0].Addr, "postgres", sslmode), conninfo(b.addr, "s0001", sslmode)} {
					out, err := b.pgbench(ctx, append(strings.Fields(load), "-n", "-T", strconv.Itoa(b.seconds), target)...)
					match := regexp.MustCompile(`tps = ([0-9.]+)`).FindSubmatch(out)
					if match == nil || err != nil {
						return errors.Join(err, errors.New("pgbench gave no rate"))
					}
					rate, _ := strconv.ParseFloat(string(match[1]), 64) // the pattern fits only a number
					rates[i] = append(rates[i], rate)
				}
			}
			direct, through := median(rates[0]), median(rates[1])
			fmt.Printf("| %s | %s | %.0f | %.0f | %.0f%% |\n", load, sslmode, direct, through, 100*(1-through/direct))
		}
	}
	return nil
}

func (b *bench) pgbench(ctx context.Context, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, "pgbench", args...)
	cmd.Env = append(os.Environ(), "PGPASSWORD="+b.Password())
	out, err := cmd.CombinedOutput()
	if err != nil {
		return out, fmt.Errorf("pgbench: %w\n%s", err, out)
	}
	return out, nil
}
