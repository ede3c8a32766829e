package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// keepingSessions tests that a change leaves the primary where it is and, on PostgreSQL, ends none of its sessions.
func (f *fleet) keepingSessions(ctx context.Context, shard, what string, change func() error) error {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	intact := func() error { return nil }
	if f.postgres {
		conn, err := f.session(ctx, primary, true)
		if err != nil {
			return err
		}
		defer hangUp(conn)
		if err := conn.Exec(ctx, "BEGIN READ WRITE; CREATE TEMPORARY TABLE mine AS SELECT 1 AS n").Close(); err != nil {
			return err
		}
		intact = func() error { return conn.Exec(ctx, "UPDATE mine SET n = 2; COMMIT").Close() }
	}
	if err := change(); err != nil {
		return err
	}
	dropped := intact()
	now, _, err := f.roles(ctx, shard)
	f.verdict.expect(sessionsKept, dropped == nil && now.Name == primary.Name, "%s, %s: the primary is %s, and the session got %v", primary.Name, what, now.Name, dropped)
	return err
}

// replaced waits until another replica in a cell has a new write, which P1 times, and then until the old one is retired.
func (f *fleet) replaced(ctx context.Context, p process, since time.Time) error {
	w, err := f.written(ctx, p.Shard, time.Now())
	if err != nil {
		return err
	}
	err = await(ctx, since, func(ctx context.Context) error {
		rows, err := f.ps(ctx, p.Shard)
		for _, r := range rows {
			if r.Cell == p.Cell && r.Name != p.Name && f.holds(ctx, r, w) == nil {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("%s has no replacement with %v", p.Name, w))
	})
	if err != nil {
		return err
	}
	if err := f.retired(ctx, p); err != nil {
		return err
	}
	return f.whole(ctx, p.Shard, time.Now())
}

func (f *fleet) retired(ctx context.Context, p process) error {
	return await(ctx, time.Now(), func(ctx context.Context) error {
		rows, err := f.ps(ctx, p.Shard)
		if err == nil && (len(rows) != 3 || slices.ContainsFunc(rows, func(r process) bool { return r.Name == p.Name })) {
			err = fmt.Errorf("%s is not retired", p.Name)
		}
		return err
	})
}

func (f *fleet) replaceFollower(ctx context.Context, shard string, n int) error {
	_, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	p := followers[n%2]
	if _, err := f.run(ctx, "replace", p.Name); err != nil {
		return err
	}
	return f.replaced(ctx, p, time.Now())
}

func (f *fleet) replaceFollowers(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		for n := range 2 {
			if err := f.keepingSessions(ctx, shard, "a replacement", func() error { return f.replaceFollower(ctx, shard, n) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// interruptKept holds up a term change that keeps each primary at one of its steps, and adds faults while clients wait.
func interruptKept(step string) func(*fleet, context.Context) error {
	return func(f *fleet, ctx context.Context) error {
		for _, round := range []struct {
			fleet  string
			shards [3][]string
		}{
			{"", [3][]string{{"kill PRIMARY"}, {"freeze PRIMARY"}, {"power-loss PRIMARY", "kill FIRST"}}},
			{"kill agent", [3][]string{{"disk-empty PRIMARY"}, {"kill FIRST SECOND"}, nil}},
			{"freeze global-store", [3][]string{{"partition PRIMARY"}, {"disk-empty SECOND"}, nil}},
		} {
			if err := f.interruptRound(ctx, step, round.fleet, round.shards); err != nil {
				return fmt.Errorf("%v: %w", round, err)
			}
		}
		return nil
	}
}

func (f *fleet) interruptRound(ctx context.Context, step, fleetFault string, faults [3][]string) error {
	// With no global store the new replicas wait, so the step can be held up for them too.
	if err := f.inject(ctx, "freeze global-store"); err != nil {
		return err
	}
	var leaving [3]process
	err := f.eachShard(func(i int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		leaving[i] = followers[0]
		if _, err := f.run(ctx, "replace", leaving[i].Name); err != nil {
			return err
		}
		var others []string
		err = await(ctx, time.Now(), func(ctx context.Context) error {
			rows, err := f.ps(ctx, shard)
			others = nil
			for _, p := range rows {
				if p.Name != primary.Name {
					others = append(others, p.Name)
				}
			}
			if err == nil && len(others) < 3 {
				err = fmt.Errorf("%s has no new replica", shard)
			}
			return err
		})
		if err != nil {
			return err
		}
		// The fence must reach the primary, and the announcement must not.
		if step == "MendRequest" {
			others = []string{primary.Name}
		}
		return f.inject(ctx, "hold agent --method "+step+" --peers "+strings.Join(others, ","))
	})
	if err := errors.Join(err, f.inject(ctx, "heal global-store")); err != nil {
		return err
	}
	err = f.eachShard(func(i int, shard string) error {
		// A replica that is level with the primary at the fence needs no copy.
		if f.stalls(ctx, shard) {
			f.verdict.expect(keptHeldUp, true, "")
		}
		return f.injectByRole(ctx, shard, faults[i]...)
	})
	if err == nil && fleetFault != "" {
		err = f.inject(ctx, fleetFault)
	}
	if err != nil {
		return err
	}
	sleep(ctx, time.Second)
	if err := f.inject(ctx, "heal agent"); err != nil {
		return err
	}
	sleep(ctx, time.Second)
	if err := f.inject(ctx, "heal fleet"); err != nil {
		return err
	}
	return f.eachShard(func(i int, _ string) error {
		err := f.replaced(ctx, leaving[i], time.Now())
		f.verdict.expect(keptResumes, err == nil, "%v and %q at %s: %v", faults[i], fleetFault, step, err)
		return err
	})
}

// stalls waits a few seconds for a shard's writes to stop.
func (f *fleet) stalls(ctx context.Context, shard string) bool {
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end) && sleep(ctx, pace); {
		if time.Since(f.history.newest(shard).End) > takeover {
			return true
		}
	}
	return false
}
