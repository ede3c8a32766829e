package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The ticks of journal/simdb.md.
const shortTick, longTick = 14 * time.Millisecond, 28 * time.Millisecond

// ticksSuite crowds primaries onto two processors, so that they tick, and keeps their logs on a real disk.
func ticksSuite(shards int, tick time.Duration) suite {
	expectTicks := inLockstep(func(f *fleet, ctx context.Context) error { return f.expectTicks(ctx, tick) })
	s := suiteOf([]claim{ticking},
		phase{"ticks are looked for", expectTicks},
		phase{"primaries die under ticks", inLockstep((*fleet).endSomePrimaries)},
		phase{"cells are cut off, and all replicas lose power", inLockstep((*fleet).shakeFleet)},
		phase{"random faults overlap", inLockstep((*fleet).chaos)},
		phase{"ticks are looked for again", expectTicks})
	s.shards, s.replicas, s.processors, s.pause, s.onDisk = shards, fmt.Sprint(3*shards), 2, 25*pace, true
	return s
}

// onProcessors confines the programs that run starts to the first few of this one's processors, or to the rest if there are any.
// With a count of 0 they get all.
func onProcessors(count int, rest bool, run func() error) error {
	if count == 0 {
		return run()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, few unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	others := all
	for cpu := 0; few.Count() < min(count, all.Count()); cpu++ {
		if all.IsSet(cpu) {
			few.Set(cpu)
			others.Clear(cpu)
		}
	}
	if rest && others.Count() > 0 {
		few = others
	}
	if err := unix.SchedSetaffinity(0, &few); err != nil {
		return err
	}
	return errors.Join(run(), unix.SchedSetaffinity(0, &all))
}

// widen lets a lab's processes use all of this one's processors, so that it can tick and not be starved. A replica counts
// its processors as it starts, so the hosts stay confined, and this must be repeated for the replicas that they start.
func (l lab) widen(ctx context.Context) error {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	rows, err := l.ps(ctx)
	for _, p := range rows {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID)) // one that is down has none
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && p.Kind != "host" {
				_ = unix.SchedSetaffinity(id, &all) // it may have ended
			}
		}
	}
	return err
}

// inLockstep runs a phase with a writer on each replica, and a pipeline to each shard, that send as soon as they are answered.
func inLockstep(run func(*fleet, context.Context) error) func(*fleet, context.Context) error {
	return func(f *fleet, ctx context.Context) error {
		replicas, err := f.ps(ctx, "replica")
		if err != nil {
			return err
		}
		gateways, err := f.ps(ctx, "gateway")
		if err != nil {
			return err
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		loadCtx, stop := context.WithCancel(ctx)
		defer stop()
		for _, p := range replicas {
			writers.Go(func() { f.writeBusily(loadCtx, p) })
		}
		for i, shard := range f.shards {
			writers.Go(func() { f.pipelines(loadCtx, gateways[i%len(gateways)], shard, time.Millisecond) })
		}
		return run(f, ctx)
	}
}

// expectTicks shows that the suite tests what it means to. A reader that never pauses must get no more than an answer
// in each tick, and at about the same point of each, which slowness alone would not bring about.
func (f *fleet) expectTicks(ctx context.Context, tick time.Duration) error {
	const span = 2 * time.Second
	counts, beats := make([]float64, len(f.shards)), make([]float64, len(f.shards))
	err := f.eachShard(func(i int, shard string) error {
		primary, _, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		db := f.open(primary.Addr)
		defer db.close()
		// Each answer adds a unit vector, turned by its place in the tick. They cancel out unless there is a beat.
		var sum complex128
		for from := time.Now().Add(span); time.Since(from) < span; {
			f.read(ctx, db, primary, shard)
			if at := time.Since(from); at > 0 {
				sum += cmplx.Rect(1, 2*math.Pi*float64(at)/float64(tick))
				counts[i]++
			}
		}
		beats[i] = cmplx.Abs(sum) / counts[i]
		return nil
	})
	count, beat := median(counts), median(beats)
	f.notef("    an answer in each %v, with a beat of %.2f", span/time.Duration(max(count, 1)), beat)
	// Chance gives a beat of about 1/√count.
	f.verdict.expect(ticking, count <= float64(span/tick+2) && beat > 2/math.Sqrt(count), "answers in %v: %v, with the beats %.2f", span, counts, beats)
	return err
}

func median(all []float64) float64 { return slices.Sorted(slices.Values(all))[len(all)/2] }

// expectDirect shows that the logs were written directly. It is for the program that started the lab, which may list its files.
func (l lab) expectDirect(ctx context.Context) error {
	replicas, err := l.ps(ctx, "replica")
	if plain := slices.DeleteFunc(replicas, writesDirectly); len(plain) > 0 {
		return fmt.Errorf("%d replicas, such as %s, do not write their logs directly", len(plain), plain[0].Name)
	}
	return err
}

func writesDirectly(p process) bool {
	const wanted = unix.O_DIRECT | unix.O_DSYNC
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.PID)) // the pattern is valid
	return slices.ContainsFunc(files, func(file string) bool {
		// A file that has been closed meanwhile has no name and no flags.
		name, _ := os.Readlink(file)
		info, _ := os.ReadFile(strings.Replace(file, "/fd/", "/fdinfo/", 1))
		var offset, flags int
		_, _ = fmt.Sscanf(string(info), "pos: %d\nflags: %o", &offset, &flags)
		return strings.Contains(name, "/log-") && flags&wanted == wanted
	})
}

// endSomePrimaries hits a quarter of the primaries at a time, so that the rest keep the machine ticking.
func (f *fleet) endSomePrimaries(ctx context.Context) error {
	random := rand.New(rand.NewPCG(f.seed, 1))
	faults := []string{"kill", "power-loss", "freeze", "partition", "power-loss", "disk-empty"}
	for end := time.Now().Add(25 * time.Second); time.Now().Before(end); {
		hit := random.Perm(len(f.shards))[:len(f.shards)/4]
		err := each(hit, func(i, n int) error {
			shard, fault := f.shards[n], faults[(i+hit[0])%len(faults)]
			if err := f.inject(ctx, fault+" "+shard+"/primary"); err != nil {
				return err
			}
			return errors.Join(f.expectWrite(ctx, failsOver, shard, fault), f.recover(ctx, shard, fault))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) shakeFleet(ctx context.Context) error {
	for _, flags := range []string{"", " --one-way"} {
		if err := errors.Join(f.cutCell(ctx, flags), f.recoverAll(ctx, "a cut"), f.inject(ctx, "power-loss replica"), f.recoverAll(ctx, "a power loss")); err != nil {
			return err
		}
	}
	return nil
}
