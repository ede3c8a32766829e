package drill

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/internal/host"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

// pausePerReplica spaces a large machine's samples, so that they cost it little.
// A SQL server has a thousand files, so it counts for more, but a run still has leastSamples.
const pausePerReplica, pausePerServer, leastSamples = 10 * time.Millisecond, 100 * time.Millisecond, 12

// sampleFootprint records what this machine's processes hold, at even points of
// the load that are the same on every machine.
func (r *run) sampleFootprint() {
	every := max(r.Length/history.MaxSamples, time.Second)
	replicas := time.Duration(r.Topology.Replicas() / r.roster.machines)
	if !r.Topology.Packed {
		every = max(every, replicas*pausePerReplica)
	}
	if r.speaksSQL() {
		every = max(every, min(replicas*pausePerServer, r.Length/leastSamples))
	}
	for due := every; due <= r.Length && sched.Rest(r.life, time.Until(r.start.Add(due))); due += every {
		if time.Since(r.start) < due+every {
			r.history.Add(history.Event{Sample: &history.Sample{Due: due, Kinds: r.footprint()}})
		}
	}
}

// running lists this machine's processes, and the drill's own.
func (r *run) running(ctx context.Context) []lab.Process {
	all, _ := r.lab.Processes(ctx) // with no lab, there is nothing to meter
	all = filter(all, func(p lab.Process) bool { return p.PID != 0 })
	return append(all, lab.Process{Kind: ownKind, PID: os.Getpid()})
}

// oneForEachProcess keeps one replica of each node, which then stands for the whole process.
func oneForEachProcess(all []lab.Process) []lab.Process {
	seen := map[int]bool{}
	return filter(all, func(p lab.Process) bool {
		first := !seen[p.PID]
		seen[p.PID] = true
		return first
	})
}

// ownKind is the drill's own process, with its clients and probes.
const ownKind lab.Kind = "drill"

func (r *run) footprint() map[string]history.Footprint {
	kinds := map[string]history.Footprint{}
	add := func(kind lab.Kind, f history.Footprint) { kinds[string(kind)] = kinds[string(kind)].Plus(f) }
	add(ownKind, history.Footprint{Goroutines: runtime.NumGoroutine()})
	for _, p := range oneForEachProcess(r.running(r.life)) {
		add(p.Kind, history.Footprint{MemoryBytes: anonymousBytes(p.PID), Goroutines: r.lab.Goroutines(p)})
	}
	// A process that is down still has its files.
	all, _ := r.lab.Processes(r.life) // as above
	for _, p := range filter(all, func(p lab.Process) bool { return p.Local && !isReplica(p) }) {
		replicas := host.Layout{Data: p.DataDir}.Dir("")
		add(p.Kind, history.Footprint{DiskBytes: diskBytes(p.DataDir, replicas) + diskBytes(p.Log)})
		if p.Kind == lab.Host {
			add(lab.Replica, history.Footprint{DiskBytes: diskBytes(replicas)})
		}
	}
	return kinds
}

// anonymousBytes is a process's resident memory apart from mapped files, which count as disk.
func anonymousBytes(pid int) int64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus() // zero for a process that has just ended
	return int64(status.RssAnon)
}

// diskBytes is the space that is allocated under a path, apart from some directories.
func diskBytes(root string, except ...string) (total int64) {
	const block = 512
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
		if slices.Contains(except, path) {
			return fs.SkipDir
		}
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += info.Sys().(*syscall.Stat_t).Blocks * block
			}
		}
		return nil
	})
	return total
}
