package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

func (f *fleet) imageDisks(ctx context.Context) error { return f.inject(ctx, "disk-image replica") }

// duringOutage takes the global store down, and leaves it so.
func (f *fleet) duringOutage(ctx context.Context, action string, do func() error) error {
	if err := f.inject(ctx, action+" global-store"); err != nil {
		return err
	}
	// A term that was reserved just before has time to reach the replicas.
	sleep(ctx, time.Second)
	from := time.Now()
	err := do()
	f.outages = append(f.outages, outage{from, time.Now()})
	return err
}

// dealt gives a shard its share of a list.
func dealt[T any](all []T, shard int) (share []T) {
	for i := shard; i < len(all); i += usualShards {
		share = append(share, all[i])
	}
	return share
}

func (f *fleet) breakFollowers(ctx context.Context) error {
	faults := []string{
		"freeze", "kill", "power-loss", "set --setting fetch --value no", "disk-empty", "disk-rollback",
		"set --setting apply --value no", "disk-corrupt", "disk-tear", "set --setting source --value none", "set --setting read-only --value no",
	}
	if !f.postgres {
		faults = append(faults, "set --setting ack --value no", "set --setting source --value OTHER", "disk-empty --value live")
	}
	return f.duringOutage(ctx, "freeze", func() error {
		return f.eachShard(func(i int, shard string) error {
			_, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			for n, fault := range dealt(faults, i) {
				fault = strings.Replace(fault, "OTHER", followers[1-n%2].Name, 1)
				if err := f.timeRepair(ctx, followers[n%2], fault); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (f *fleet) timeRepair(ctx context.Context, p process, fault string) error {
	began := time.Now()
	if err := f.inject(ctx, fault+" "+p.Name); err != nil {
		return err
	}
	if strings.HasSuffix(fault, "live") {
		// The replica goes on from memory until it notices.
		sleep(ctx, 8*time.Second)
	}
	w, err := f.written(ctx, p.Shard, time.Now())
	if err == nil {
		err = await(ctx, began, func(ctx context.Context) error { return f.follows(ctx, p, w) })
	}
	f.verdict.expect(repaired, err == nil, "%s: %v", fault, err)
	f.notef("    %s, %s: %.1f s", p.Name, fault, time.Since(began).Seconds())
	return err
}

func (f *fleet) primaryInOutage(ctx context.Context) error {
	return f.duringOutage(ctx, "kill", func() error {
		if err := f.inject(ctx, "kill s0001/primary"); err != nil {
			return err
		}
		f.expectDown(ctx, staysDown, "s0001", "with no global store")
		if err := errors.Join(f.expectWrite(ctx, keepsServing, "s0002", "no global store"), f.inject(ctx, "freeze cell-store")); err != nil {
			return err
		}
		sleep(ctx, 2*time.Second)
		return errors.Join(f.expectWrite(ctx, keepsServing, "s0002", "no store"), f.expectWrite(ctx, keepsServing, "s0003", "no store"))
	})
}

func (f *fleet) breakPrimaries(ctx context.Context) error {
	faults := []string{"kill", "freeze", "power-loss", "disk-empty", "disk-rollback", "keep-down", "disk-tear", "disk-corrupt", "set --setting read-only --value yes"}
	if !f.postgres {
		faults = append(faults, "disk-stall", "disk-full", "set --setting apply --value no")
	}
	return f.eachShard(func(i int, shard string) error {
		for _, fault := range dealt(faults, i) {
			began := time.Now()
			if err := f.inject(ctx, fault+" "+shard+"/primary"); err != nil {
				return err
			}
			if err := f.expectWrite(ctx, failsOver, shard, fault); err != nil {
				return err
			}
			f.notef("    %s, %s: %.1f s", shard, fault, time.Since(began).Seconds())
			if err := f.recover(ctx, shard, fault); err != nil {
				return err
			}
		}
		return nil
	})
}

// cutOff parts a cell from the other two. The clients still reach both sides.
func cutOff(cell string) string {
	others := slices.DeleteFunc([]string{"a", "b", "c"}, func(other string) bool { return other == cell })
	return "partition " + cell + " --peers " + strings.Join(others, ",")
}

func (f *fleet) cutCell(ctx context.Context, flags string) error {
	primary, _, err := f.roles(ctx, "s0001")
	if err != nil {
		return err
	}
	if err := f.inject(ctx, cutOff(primary.Cell)+flags); err != nil {
		return err
	}
	err = f.eachShard(func(_ int, shard string) error { return f.expectWrite(ctx, failsOver, shard, "a cell cut off"+flags) })
	// The old primary's clients go on asking it.
	sleep(ctx, 2*time.Second)
	return err
}

// chaos loses no synced data, since faults that overlap could exceed the k disks allowed.
func (f *fleet) chaos(ctx context.Context) error {
	random := rand.New(rand.NewPCG(f.seed, 0))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	for end := time.Now().Add(35 * time.Second); time.Now().Before(end); sleep(ctx, time.Duration(random.IntN(700))*time.Millisecond) {
		shard, cell := pick(f.shards...), pick("a", "b", "c")
		fault := pick(
			pick("kill ", "freeze ", "power-loss ")+shard+"/primary",
			pick("kill ", "freeze ", "power-loss ")+shard+"/primary",
			pick("kill ", "power-loss ")+shard+"/primary",
			pick("kill ", "freeze ", "power-loss ")+f.nameIn(ctx, shard, cell),
			"loss "+cell+" --percent 30",
			pick("kill ", "freeze ")+pick(cell+"/agent", cell+"/cell-store", "global-store"),
			cutOff(cell)+pick("", " --one-way"),
			"heal fleet", "heal fleet",
		)
		// A fault may find its target down already.
		if err := f.inject(ctx, fault); err != nil {
			f.notef("    %v", err)
		}
	}
	return ctx.Err()
}

func (f *fleet) restoreStore(ctx context.Context) error {
	for _, fault := range []string{"store-backup global-store", "kill s0001/primary s0002/primary", "store-restore global-store", "kill s0001/primary s0003/primary"} {
		if err := errors.Join(f.inject(ctx, fault), f.recoverAll(ctx, fault)); err != nil {
			return err
		}
	}
	return nil
}

// nameIn names a shard's replica in a cell, which may be a replacement.
func (f *fleet) nameIn(ctx context.Context, shard, cell string) string {
	rows, _ := f.ps(ctx, shard) // without a listing, the first name is the best guess
	if i := slices.IndexFunc(rows, func(p process) bool { return p.Cell == cell }); i >= 0 {
		return rows[i].Name
	}
	return shard + "-" + cell + "1"
}
