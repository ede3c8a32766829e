package main

import (
	"context"
	"errors"
	"fmt"
)

// raiseLimits raises one limit at a time on a standby alone, and then makes that the primary.
func (f *fleet) raiseLimits(ctx context.Context) error {
	limits := []string{"max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction"}
	return f.eachShard(func(_ int, shard string) error {
		for n, name := range limits {
			if err := f.raiseLimit(ctx, shard, name, n%2); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	})
}

func (f *fleet) raiseLimit(ctx context.Context, shard, name string, follower int) error {
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	next, other := followers[follower], followers[1-follower]
	value, err := f.ask(ctx, primary, "SELECT current_setting('"+name+"')::int + 7")
	if err != nil {
		return err
	}
	raised := "SELECT current_setting('" + name + "')::int >= " + value
	if _, err := f.ask(ctx, next, "ALTER SYSTEM SET "+name+" = "+value); err != nil {
		return err
	}
	// A copy would bring the limit too, but would take this mark away.
	kept, err := f.mark(ctx, other)
	if err != nil {
		return err
	}
	if err := errors.Join(f.inject(ctx, "kill "+next.Name), f.recover(ctx, shard, name), f.awaitTrue(ctx, next, raised)); err != nil {
		return err
	}
	if _, err := f.run(ctx, "switchover", shard, "--to", next.Name); err != nil {
		return err
	}
	err = each([]process{primary, other}, func(_ int, p process) error {
		err := f.awaitTrue(ctx, p, raised)
		f.verdict.expect(limitsTaken, err == nil, "%v", err)
		return err
	})
	if err := errors.Join(err, f.recover(ctx, shard, name)); err != nil {
		return err
	}
	same, err := kept()
	f.verdict.expect(limitsTaken, same, "%s lost its own settings over %s: %v", other.Name, name, err)
	return f.outlive(ctx, limitsTaken, shard, name)
}
