package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"cellmend/internal/lab"
	"cellmend/internal/sched"
)

// A shard has few accounts, so that a hundred fit on one machine.
const (
	schema = `create table accounts as select n as id, 0::bigint as balance from generate_series(1, 100) n; create table pgbench_history(delta int)`
	script = `\set id random(1, 100)
\set delta random(1, 5000)
begin;
update accounts set balance = balance + :delta where id = :id;
insert into pgbench_history values (:delta);
commit;
`
	audit = `select (select sum(balance) from accounts) = sum(delta) and current_setting('max_files_per_process') = '999', count(*) filter (where delta <> 0) from pgbench_history`
)

// upkeep takes a fleet through its routine work, with pgbench on every shard.
func (b *bench) upkeep(ctx context.Context) error {
	file := filepath.Join(b.Dir(), "transfer.sql")
	err := os.WriteFile(file, []byte(script), 0o644)
	for _, s := range b.Shards() {
		err = errors.Join(err, b.session(ctx, s.Name, func(conn *pgx.Conn) error { _, err := conn.Exec(ctx, schema); return err }))
	}
	if err != nil {
		return err
	}
	loaded, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	var committed atomic.Int64
	for _, s := range b.Shards() {
		load.Go(func() {
			for sched.Rest(loaded, 100*time.Millisecond) { // pgbench ends with its session
				out, _ := b.pgbench(ctx, "-n", "-f", file, "-R", "2", "-T", "10", conninfo(b.addr, s.Name, "require"))
				var n int64
				if match := regexp.MustCompile(`actually processed: (\d+)`).FindSubmatch(out); match != nil {
					_, _ = fmt.Sscan(string(match[1]), &n) // the pattern fits only a number
				}
				committed.Add(n)
			}
		})
	}
	fmt.Println("| Step | Took, s | Longest pause of any shard, s | Failed connections |\n| --- | --- | --- | --- |")
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"`apply` a setting, and `roll`", func() error {
			return errors.Join(b.configure(ctx, "max_files_per_process: 999"), b.operate(ctx, "roll"))
		}},
		{"lose a host, and `remove` it", func() error {
			_, err := b.Inject(ctx, lab.Fault{Action: lab.PowerLoss, Targets: []string{"b-host1"}})
			sched.Rest(ctx, 10*time.Second)
			return errors.Join(err, b.operate(ctx, "remove", "b-host1"))
		}},
		{"lose a cell for 10 s", func() error {
			lost, err := b.Inject(ctx, lab.Fault{Action: lab.PowerLoss, Targets: []string{"c/all"}})
			sched.Rest(ctx, 10*time.Second)
			_, undone := b.Undo(ctx, lost.ID)
			return errors.Join(err, undone)
		}},
		{"`rebalance`", func() error { return b.operate(ctx, "rebalance") }},
	} {
		if err := b.watch(ctx, step.name, step.do); err != nil {
			return err
		}
	}
	stop()
	load.Wait()
	return b.check(ctx, committed.Load())
}

func (b *bench) session(ctx context.Context, shard string, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, conninfo(b.addr, shard, "require")+" password="+b.Password())
	if err != nil {
		return err
	}
	return errors.Join(use(conn), conn.Close(ctx))
}

func (b *bench) operate(ctx context.Context, args ...string) error {
	if out, err := b.Command(ctx, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", args, err, out)
	}
	return nil
}

// configure declares a setting for every shard.
func (b *bench) configure(ctx context.Context, setting string) error {
	path := filepath.Join(b.Dir(), "declared.yaml")
	file := fmt.Appendf(nil, "groups: [{name: cohort-of-3, shards: %d, engine: postgres, postgres: {settings: {%s}}}]\n", len(b.Shards()), setting)
	return errors.Join(os.WriteFile(path, file, 0o600), b.operate(ctx, "apply", path))
}

// watch prints the pauses in every shard's writes, from the start of a step until all are healthy.
func (b *bench) watch(ctx context.Context, name string, do func() error) error {
	writing, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	var failed atomic.Int64
	pauses := make([]time.Duration, len(b.Shards()))
	for i, s := range b.Shards() {
		writers.Go(func() {
			pause, refused := b.write(writing, s.Name, 100*time.Millisecond)
			pauses[i] = pause
			failed.Add(int64(refused))
		})
	}
	sched.Rest(ctx, 2*time.Second)
	start, healthy := time.Now(), regexp.MustCompile(fmt.Sprintf(`"healthy": %d,`, len(pauses)))
	err := do()
	for status := []byte(nil); err == nil && !healthy.Match(status); sched.Rest(ctx, 500*time.Millisecond) {
		if status, _ = b.Command(ctx, "status", "--json").Output(); ctx.Err() != nil || time.Since(start) > 30*time.Minute {
			err = errors.New("the fleet did not become healthy")
		}
	}
	stop()
	writers.Wait()
	fmt.Printf("| %s | %.0f | %.2f | %d |\n", name, time.Since(start).Seconds(), slices.Max(pauses).Seconds(), failed.Load())
	return err
}

func (b *bench) check(ctx context.Context, committed int64) error {
	var kept int64
	for _, s := range b.Shards() {
		var sound bool
		var n int64
		if err := b.session(ctx, s.Name, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, audit).Scan(&sound, &n) }); err != nil || !sound {
			return errors.Join(err, fmt.Errorf("%s has the wrong balance or setting", s.Name))
		}
		kept += n
	}
	if kept < committed {
		return fmt.Errorf("pgbench committed %d transfers, and only %d are there", committed, kept)
	}
	fmt.Printf("\nEvery shard's balances add up, and it has the new setting. pgbench counted %d transfers, and %d are there.\n", committed, kept)
	return nil
}
