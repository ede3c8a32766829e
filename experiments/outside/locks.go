package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// takeover is long enough for an agent to take a lock, and too short for its lease to run out.
const takeover = 400 * time.Millisecond

// agentsNumbered names the first or second agent of every cell.
func agentsNumbered(n int) string { return fmt.Sprintf("a-agent%[1]d b-agent%[1]d c-agent%[1]d", n) }

// seizeReplicaLocks freezes agents in the middle of a repair, and lets them finish it after another has.
func (f *fleet) seizeReplicaLocks(ctx context.Context) error {
	for n, c := range []struct{ method, fault string }{
		{"MendRequest", "set --setting source --value none"}, {"MendRequest", "set --setting apply --value no"},
		{"StartRequest", "kill"}, {"StartRequest", "freeze"},
	} {
		agents := agentsNumbered(n%2 + 1)
		if err := f.inject(ctx, "hold --method "+c.method+" "+agents); err != nil {
			return err
		}
		var frozen error
		err := f.duringOutage(ctx, "freeze", func() error {
			return f.eachShard(func(i int, shard string) error {
				_, followers, err := f.roles(ctx, shard)
				if err != nil {
					return err
				}
				if i == 0 {
					done := make(chan struct{})
					time.AfterFunc(takeover, func() { frozen = f.inject(ctx, "freeze "+agents); close(done) })
					defer func() { <-done }()
				}
				return f.timeRepair(ctx, followers[n%2], c.fault)
			})
		})
		if err := errors.Join(err, frozen, f.recoverAll(ctx, "a seized lock")); err != nil {
			return err
		}
	}
	return nil
}

// seizeShardLocks freezes agents at each step of a failover, and revives them two terms later.
func (f *fleet) seizeShardLocks(ctx context.Context) error {
	for _, method := range []string{"FenceRequest", "SyncRequest", "MendRequest"} {
		for n := range 2 {
			agents := agentsNumbered(n + 1)
			if err := f.inject(ctx, "hold --method "+method+" "+agents, "kill s0001/primary s0002/primary s0003/primary"); err != nil {
				return err
			}
			sleep(ctx, takeover/4)
			if err := f.inject(ctx, "freeze "+agents); err != nil {
				return err
			}
			err := f.eachShard(func(_ int, shard string) error {
				return errors.Join(f.expectWrite(ctx, lockSeized, shard, method), f.outlive(ctx, lockSeized, shard, method))
			})
			if err := errors.Join(err, f.recoverAll(ctx, method)); err != nil {
				return err
			}
		}
	}
	return nil
}

// hangMembers leaves each shard too few answers to fail over, unless a hung member is restarted.
func (f *fleet) hangMembers(ctx context.Context) error {
	cases := [][]string{
		{"freeze FIRST", "keep-down PRIMARY"},
		{"freeze PRIMARY FIRST SECOND"},
		{"keep-down SECOND", "freeze PRIMARY"},
	}
	for _, agents := range []string{"", "kill a/agent"} {
		if agents != "" {
			if err := f.inject(ctx, agents); err != nil {
				return err
			}
		}
		err := f.eachShard(func(i int, shard string) error {
			if err := f.injectByRole(ctx, shard, cases[i]...); err != nil {
				return err
			}
			return f.expectWrite(ctx, hungRestarted, shard, fmt.Sprint(cases[i], agents))
		})
		if err := errors.Join(err, f.recoverAll(ctx, "hung members")); err != nil {
			return err
		}
	}
	return nil
}

// injectByRole is inject, with PRIMARY, FIRST and SECOND standing for a shard's replicas as they are now.
func (f *fleet) injectByRole(ctx context.Context, shard string, lines ...string) error {
	primary, followers, err := f.roles(ctx, shard)
	names := func(line string) string {
		return strings.NewReplacer("PRIMARY", primary.Name, "FIRST", followers[0].Name, "SECOND", followers[1].Name).Replace(line)
	}
	for _, line := range lines {
		if err == nil {
			err = f.inject(ctx, names(line))
		}
		// A follower may have been retired since the listing, and then nothing was injected.
		if err != nil && strings.Contains(err.Error(), "the lab has no process") {
			if _, followers, err = f.roles(ctx, shard); err == nil {
				err = f.inject(ctx, names(line))
			}
		}
	}
	return err
}

func (f *fleet) mendPrimaries(ctx context.Context) error {
	faults := []string{"read-only --value yes"}
	if !f.postgres {
		faults = append(faults, "apply --value no", "ack --value no", "fetch --value no", "source --value FIRST")
	}
	return f.duringOutage(ctx, "kill", func() error {
		return f.eachShard(func(_ int, shard string) error {
			for _, fault := range faults {
				err := f.keepingSessions(ctx, shard, fault, func() error {
					if err := f.injectByRole(ctx, shard, "set PRIMARY --setting "+fault); err != nil {
						return err
					}
					return f.expectWrite(ctx, mendedInPlace, shard, fault)
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
}
