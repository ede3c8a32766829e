package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

func (f *fleet) lateRepair(ctx context.Context) error {
	primary, followers, err := f.roles(ctx, "s0001")
	if err != nil {
		return err
	}
	p := followers[0]
	out, err := f.lab.lab(ctx, "fault", "late", p.Cell+"/agent", "--method", "MendRequest", "--peers", p.Name, "--count", "1")
	if err != nil {
		return err
	}
	_, number, _ := strings.Cut(strings.TrimRight(string(out), ")\n"), "end it with undo ")
	if err := f.inject(ctx, "set --setting source --value none "+p.Name); err != nil {
		return err
	}
	if err := f.whole(ctx, "s0001", time.Now()); err != nil {
		return err
	}
	if _, err := f.run(ctx, "switchover", "s0001", "--to", followers[1].Name); err != nil {
		return err
	}
	if err := f.whole(ctx, "s0001", time.Now()); err != nil {
		return err
	}
	out, err = f.lab.lab(ctx, "fault", "undo", number)
	f.verdict.expect(lateRefused, strings.Contains(string(out), "stale"), "%s, which was to follow %s: %s", p.Name, primary.Name, out)
	return err
}

func (f *fleet) threeCases(ctx context.Context) error {
	cases := []func(context.Context, string) error{f.hold, f.noSafeFailover, f.blackout}
	return f.eachShard(func(i int, shard string) error { return cases[i](ctx, shard) })
}

func (f *fleet) hold(ctx context.Context, shard string) error {
	_, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	p := followers[0]
	if _, err := f.run(ctx, "hold", p.Name, "--reason", "a test"); err != nil {
		return err
	}
	if err := f.inject(ctx, "kill "+p.Name); err != nil {
		return err
	}
	if err := f.expectLeftDown(ctx, holdHolds, p); err != nil {
		return err
	}
	_, err = f.run(ctx, "release", p.Name)
	return err
}

// noSafeFailover leaves only a follower that lacks acknowledged writes.
func (f *fleet) noSafeFailover(ctx context.Context, shard string) error {
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	behind, ahead := followers[0].Name, followers[1].Name
	if err := f.inject(ctx, "keep-down "+behind); err != nil {
		return err
	}
	if _, err := f.written(ctx, shard, time.Now()); err != nil {
		return err
	}
	// Healing one target ends all of a fault, so each replica gets its own.
	if err := f.inject(ctx, "keep-down "+ahead, "keep-down "+primary.Name, "heal "+behind); err != nil {
		return err
	}
	f.expectDown(ctx, staysDown, shard, "with only a follower that is behind")
	if err := f.inject(ctx, "heal "+ahead); err != nil {
		return err
	}
	return f.expectWrite(ctx, failsOver, shard, "with the follower that has every write back")
}

func (f *fleet) blackout(ctx context.Context, shard string) error {
	for range 2 {
		if err := f.inject(ctx, "power-loss "+shard); err != nil {
			return err
		}
		if err := f.recover(ctx, shard, "a power loss of every replica"); err != nil {
			return err
		}
	}
	return nil
}

// oldDisk makes the only follower that has the last writes forget them, with its witness
// in some shards and without in others. Only the old primary can then vouch for the log.
func (f *fleet) oldDisk(ctx context.Context) error {
	forget := [][]string{{"power-loss", "disk-rollback"}, {"disk-rollback"}, {"power-loss", "disk-empty"}}
	return f.eachShard(func(i int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		behind, ahead := followers[0].Name, followers[1].Name
		if err := f.inject(ctx, "keep-down "+behind, "disk-image "+ahead); err != nil {
			return err
		}
		if _, err := f.written(ctx, shard, time.Now()); err != nil {
			return err
		}
		faults := []string{"keep-down " + ahead, "keep-down " + primary.Name}
		for _, action := range forget[i] {
			faults = append(faults, action+" "+ahead)
		}
		if err := f.inject(ctx, append(faults, "heal "+ahead+" "+behind)...); err != nil {
			return err
		}
		f.expectDown(ctx, staysDown, shard, fmt.Sprint("after ", forget[i]))
		return nil
	})
}

// hostGone expects a follower of a dead host to be built again in its cell.
func (f *fleet) hostGone(ctx context.Context) error {
	primaries, err := f.ps(ctx, "a/primary", "b/primary", "c/primary")
	if err != nil {
		return err
	}
	replicas, err := f.ps(ctx, "replica")
	if err != nil {
		return err
	}
	i := slices.IndexFunc(replicas, func(r process) bool {
		return !slices.ContainsFunc(primaries, func(p process) bool { return p.Host == r.Host })
	})
	if i < 0 {
		return errors.New("every host has a primary")
	}
	gone := replicas[i]
	return f.duringOutage(ctx, "kill", func() error {
		began := time.Now()
		if err := f.inject(ctx, "power-loss "+gone.Host); err != nil {
			return err
		}
		w, err := f.written(ctx, gone.Shard, time.Now())
		if err != nil {
			return err
		}
		err = await(ctx, began, func(ctx context.Context) error {
			rows, err := f.ps(ctx, gone.Shard)
			for _, p := range rows {
				if p.Cell == gone.Cell && p.Host != gone.Host {
					return f.follows(ctx, p, w)
				}
			}
			return errors.Join(err, errors.New("it has no replacement"))
		})
		f.verdict.expect(repaired, err == nil, "%s, whose host is gone: %v", gone.Name, err)
		f.notef("    %s: %.1f s", gone.Name, time.Since(began).Seconds())
		return err
	})
}
