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
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
)

// bench is one build's lab, with a gateway.
type bench struct {
	*lab.Lab
	options
	addr    string
	gateway *exec.Cmd
}

type options struct {
	repeats, seconds, shards int
	loads                    string
	hold, slot               bool
	rows                     int
}

func main() {
	var o options
	programs := flag.String("programs", "bin", "the directory of cellmend's programs; with -costs, several may be given, with commas between")
	costs := flag.Bool("costs", false, "instead, compare pgbench at the port and through the gateway with a plain server")
	flag.IntVar(&o.repeats, "repeats", 5, "how often to make each measurement")
	flag.IntVar(&o.seconds, "seconds", 3, "the length of each run of pgbench")
	flag.IntVar(&o.shards, "upkeep", 0, "instead, roll, shrink and rebalance a fleet of this many shards")
	flag.StringVar(&o.loads, "loads", "-S -c16 -j4,-S -c16 -j4 tls,-S -c1,-c16 -j4,-c1,-S -C -c1 tls", "with -costs, pgbench's flags for each load, and tls to use that")
	flag.BoolVar(&o.hold, "hold", false, "with -costs, print the connection strings and wait for Ctrl-C, to let a profiler in")
	flag.BoolVar(&o.slot, "slot", false, "give the shard a logical slot before its outages")
	flag.IntVar(&o.rows, "rows", 0, "how many rows of 1 kB to write before each outage")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o, strings.Split(*programs, ","), *costs)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options, builds []string, costs bool) (err error) {
	dir, err := os.MkdirTemp("", "pggateway")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := os.Chmod(dir, 0o755); err != nil {
		return err
	}
	var benches []*bench
	for i, programs := range builds {
		b := &bench{options: o}
		defer func() { err = errors.Join(err, b.stop()) }()
		if err := b.start(ctx, filepath.Join(dir, strconv.Itoa(i)), programs); err != nil {
			return err
		}
		benches = append(benches, b)
	}
	switch {
	case costs:
		return o.costs(ctx, filepath.Join(dir, "plain"), benches)
	case o.shards > 0:
		return benches[0].upkeep(ctx)
	}
	return benches[0].outages(ctx)
}

func (b *bench) start(ctx context.Context, dir, programs string) (err error) {
	topology, err := lab.Uniform(3, max(b.shards, 1), 3*max(b.shards, 1))
	if err := errors.Join(err, os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	topology.Engine = lab.Postgres
	for i := range topology.Cells {
		if b.shards > 0 {
			topology.Cells[i].Hosts = 3 // so that one can be removed
		}
	}
	if b.Lab, err = lab.Up(ctx, lab.Options{Dir: dir, Programs: programs, Topology: topology}); err != nil {
		return err
	}
	if b.addr, err = freeAddr(); err != nil {
		return err
	}
	cfg, path := *b.Config(), filepath.Join(dir, "with-gateway.yaml")
	cfg.Gateways = []config.Gateway{{Name: "gateway1", Addr: b.addr}}
	if err := plan.Init(&cfg, path); err != nil {
		return err
	}
	gateway := exec.Command(filepath.Join(b.Programs(), "cellmend-postgres"), "gateway", "--config", path, "--name", "gateway1")
	if err := gateway.Start(); err != nil {
		return err
	}
	b.gateway = gateway
	if sched.Rest(ctx, time.Second); b.shards == 0 {
		_, err = b.pgbench(ctx, "-iq", "-s", scale, conninfo(b.addr, "s0001", "disable"))
	}
	return err
}

func (b *bench) stop() error {
	if b.gateway != nil {
		_, _ = b.gateway.Process.Kill(), b.gateway.Wait()
	}
	if b.Lab == nil {
		return nil
	}
	return b.Down()
}

func freeAddr() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

func conninfo(addr, database, sslmode string) string {
	host, port, _ := net.SplitHostPort(addr)
	return fmt.Sprintf("host=%s port=%s user=postgres dbname=%s sslmode=%s", host, port, database, sslmode)
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func (b *bench) exec(ctx context.Context, sql string) error {
	return b.session(ctx, "s0001", func(conn *pgx.Conn) error { _, err := conn.Exec(ctx, sql); return err })
}

func (b *bench) outages(ctx context.Context) error {
	err := b.exec(ctx, "create table bulk(v text)")
	if b.slot {
		err = errors.Join(err, b.configure(ctx, "wal_level = logical"), b.operate(ctx, "roll"), b.exec(ctx, "select pg_create_logical_replication_slot('cdc', 'pgoutput')"))
	}
	if err != nil {
		return err
	}
	fmt.Println("| Primary | Longest pause in writes, s: median | slowest | Failed connections |\n| --- | --- | --- | --- |")
	for _, action := range []lab.Action{lab.Kill, lab.Freeze, "switchover"} {
		var pauses []float64
		failed := 0
		for range b.repeats {
			if err := b.exec(ctx, fmt.Sprintf("truncate bulk; insert into bulk select repeat('x', 1000) from generate_series(1, %d)", b.rows)); err != nil {
				return err
			}
			sched.Rest(ctx, time.Duration(b.rows)*10*time.Microsecond) // for the standbys to replay them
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
		err = b.operate(ctx, "switchover", "s0001")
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

func (b *bench) pgbench(ctx context.Context, args ...string) ([]byte, error) {
	return pgbench(ctx, b.Password(), args...)
}

func pgbench(ctx context.Context, password string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, "pgbench", args...)
	cmd.Env = append(os.Environ(), "PGPASSWORD="+password)
	out, err := cmd.CombinedOutput()
	if err != nil {
		return out, fmt.Errorf("pgbench: %w\n%s", err, out)
	}
	return out, nil
}
