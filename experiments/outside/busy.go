package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// busily runs a phase with writes always in flight.
func busily(run func(*fleet, context.Context) error) func(*fleet, context.Context) error {
	const writersPerReplica = 3
	return func(f *fleet, ctx context.Context) error {
		servers, err := f.ps(ctx)
		if err != nil {
			return err
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		loadCtx, stop := context.WithCancel(ctx)
		defer stop()
		for _, shard := range f.shards {
			for _, p := range servers {
				if p.Kind == "gateway" {
					writers.Go(func() { f.pipelines(loadCtx, p, shard, time.Millisecond) })
				}
				for n := 0; p.Shard == shard && n < writersPerReplica; n++ {
					writers.Go(func() { f.writeBusily(loadCtx, p) })
				}
			}
		}
		return run(f, ctx)
	}
}

// endPrimaries ends each shard's primary again and again. Every other time it does not wait
// for the last one to be repaired, unless that lost its disk.
func (f *fleet) endPrimaries(ctx context.Context) error {
	faults := []string{"kill", "power-loss", "freeze", "power-loss", "kill", "disk-empty"}
	if f.postgres {
		faults = append(faults, serverAlone)
	}
	return f.eachShard(func(i int, shard string) error {
		random := rand.New(rand.NewPCG(f.seed, uint64(i)))
		for n, end := 0, time.Now().Add(45*time.Second); time.Now().Before(end); n++ {
			sleep(ctx, time.Duration(random.IntN(1000))*time.Millisecond)
			fault := faults[random.IntN(len(faults))]
			if err := f.endPrimary(ctx, shard, fault); err != nil {
				return err
			}
			if n%2 == 0 && fault != "disk-empty" {
				if err := f.expectWrite(ctx, failsOver, shard, fault); err != nil {
					return err
				}
				if err := f.inject(ctx, "heal "+shard); err != nil {
					return err
				}
			} else if err := f.recover(ctx, shard, fault); err != nil {
				return err
			}
		}
		return nil
	})
}

// serverAlone kills PostgreSQL's postmaster and not its guard, which the lab has no fault for.
const serverAlone = "the server alone"

func (f *fleet) endPrimary(ctx context.Context, shard, fault string) error {
	if fault != serverAlone {
		return f.inject(ctx, fault+" "+shard+"/primary")
	}
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	return killServer(primary)
}

func killServer(primary process) error {
	text, err := os.ReadFile(filepath.Join(primary.DataDir, "postgres/current/data/postmaster.pid"))
	if err != nil {
		return err
	}
	var pid int
	if _, err := fmt.Sscan(string(text), &pid); err != nil || pid <= 0 {
		return fmt.Errorf("%s has no server: %q", primary.Name, text)
	}
	return syscall.Kill(pid, syscall.SIGKILL)
}

// writeBusily fills counters of its own on one replica, and reads every fifth write back.
func (f *fleet) writeBusily(ctx context.Context, p process) {
	db := f.open(p.Addr)
	defer db.close()
	for ctx.Err() == nil {
		for n, e := range f.history.ownCounter(p.Shard) {
			requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
			e.Via, e.Direct, e.Start = p.Name, true, time.Now()
			e = e.answered(db.increment(requestCtx, e.Key, e.Delta))
			f.history.add(e)
			if e.Kind != acknowledged {
				sleep(ctx, f.pause)
			} else if n%5 == 0 {
				f.read(requestCtx, db, p, p.Shard)
			}
			cancel()
		}
	}
}
