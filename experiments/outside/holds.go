package main

import (
	"context"
	"errors"
	"slices"
	"time"
)

// holdShards holds each shard by a different scope. Two are then failed over by hand, and one by a release.
func (f *fleet) holdShards(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		primary, _, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		scope := []string{shard, primary.Name, shard}[i]
		if _, err := f.run(ctx, "hold", scope, "--reason", "a test"); err != nil {
			return err
		}
		if err := f.inject(ctx, "kill "+primary.Name); err != nil {
			return err
		}
		f.expectDown(ctx, holdStopsFailover, shard, "with a hold on "+scope)
		if i < 2 {
			if _, err := f.run(ctx, "failover", shard); err != nil {
				return err
			}
			if err := f.expectWrite(ctx, holdStopsFailover, shard, "after an operator's failover"); err != nil {
				return err
			}
		}
		_, err = f.run(ctx, "release", scope)
		return err
	})
}

// holdInOutage holds a follower of each shard. One hold runs out, and two are released.
func (f *fleet) holdInOutage(ctx context.Context) error {
	const duration = 12 * time.Second
	held := make([]process, usualShards)
	return f.duringOutage(ctx, "kill", func() error {
		err := f.eachShard(func(i int, shard string) error {
			_, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			_, err = f.run(ctx, []string{"switchover", "failover", "switchover"}[i], shard)
			f.verdict.expect(needsGlobal, err != nil, "%s changed its term", shard)
			held[i] = followers[0]
			return nil
		})
		if err != nil {
			return err
		}
		err = f.eachShard(func(i int, _ string) error {
			args := []string{"hold", held[i].Name, "--reason", "a test"}
			if i == 0 {
				args = append(args, "--for", duration.String())
			}
			_, err := f.run(ctx, args...)
			return err
		})
		if err := errors.Join(err, f.inject(ctx, "kill agent", "kill "+held[0].Name+" "+held[1].Name+" "+held[2].Name, "start agent")); err != nil {
			return err
		}
		return f.eachShard(func(i int, shard string) error {
			if err := f.expectLeftDown(ctx, holdLasts, held[i]); err != nil {
				return err
			}
			if i > 0 {
				if _, err := f.run(ctx, "release", held[i].Name); err != nil {
					return err
				}
			}
			err := f.whole(ctx, shard, time.Now())
			f.verdict.expect(holdLasts, err == nil, "after its hold: %v", err)
			return err
		})
	})
}

// whileDrained tests that no replica in a place acknowledges a write between its drain and its undrain.
func (f *fleet) whileDrained(ctx context.Context, place string, do func() error) error {
	inside, err := f.ps(ctx, place+"/replica")
	if err != nil {
		return err
	}
	if _, err := f.run(ctx, "drain", place); err != nil {
		return err
	}
	from := time.Now()
	if err := errors.Join(f.recoverAll(ctx, "a drain"), do(), f.recoverAll(ctx, "faults in a drain")); err != nil {
		return err
	}
	for _, w := range f.history.acknowledgedSince(from) {
		f.verdict.expect(drainMoves, !slices.ContainsFunc(inside, func(p process) bool { return p.Name == w.Via }), "%v, in %s", w, place)
	}
	_, err = f.run(ctx, "undrain", place)
	return err
}

// drainCell drains the cell of the primary of the cohort of three, which then can't spare another.
func (f *fleet) drainCell(ctx context.Context) error {
	var primary, follower process
	for _, shard := range f.shards {
		p, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		if len(followers) == 2 {
			primary, follower = p, followers[0]
		}
	}
	err := f.whileDrained(ctx, primary.Cell, func() error {
		_, err := f.run(ctx, "drain", follower.Cell)
		f.verdict.expect(drainRefused, err != nil, "%s was drained after %s", follower.Cell, primary.Cell)
		for range 3 {
			if err := errors.Join(f.inject(ctx, "kill s0001/primary s0002/primary s0003/primary"), f.recoverAll(ctx, "a failover in a drain")); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	_, err = f.run(ctx, "switchover", primary.Shard, "--to", primary.Name)
	return err
}

func (f *fleet) drainHost(ctx context.Context) error {
	// Any other host's replicas are replaced after 20 s.
	const off = 25 * time.Second
	primary, _, err := f.roles(ctx, "s0001")
	if err != nil {
		return err
	}
	before, err := f.ps(ctx, "replica")
	if err != nil {
		return err
	}
	return f.whileDrained(ctx, primary.Host, func() error {
		if err := f.inject(ctx, "power-loss "+primary.Host); err != nil {
			return err
		}
		sleep(ctx, off)
		after, err := f.ps(ctx, "replica")
		f.verdict.expect(drainKeeps, slices.EqualFunc(before, after, func(a, b process) bool { return a.Name == b.Name }), "%v became %v", before, after)
		return err
	})
}
