package sched

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The load is measured every governEvery, and sooner if the process has had burst of processor time by a collection of garbage.
	governEvery, burst = time.Second, 50 * time.Millisecond
	// Under more than a light load it is measured every busyEvery, so that processors follow a rise quickly.
	busyEvery = 100 * time.Millisecond
	// lightLoad is the share of a processor up to which a small heap costs little.
	lightLoad = 0.15
	// headroom is how many processors a process gets for each that it uses, beyond its first. While one
	// is idle, each goroutine that wakes another wakes a thread too (journal/statement-cost.md).
	headroom, sharedHeadroom = 2, 1.4
	// busyLasts is how long it keeps them after it last needed them.
	busyLasts = 5 * time.Second
	// busyGarbage is how much may gather in a busy process. With its small heap, it would otherwise stop many times a second to collect.
	busyGarbage = 32 << 20
	// leastHeap is the size that the runtime takes any smaller heap to have.
	leastHeap = 4 << 20
	// briefSlack is the monitor's slack in a process whose calls may block unannounced. It frees their processor in about twice that.
	briefSlack = time.Millisecond
)

// CalmMonitor keeps the runtime's monitor from waking every 20 µs while the process is at work. It stops every thread for a moment,
// so it must come before anything that may wait for a disk. A thread must then call BePunctual before it starts a program.
func CalmMonitor() { slackenThreads(briefSlack) }

// Govern fits the Go runtime to the load of a process that is mostly one of hundreds of idle ones, but may have to carry a whole
// machine's traffic. It runs until ctx ends, and never uses more processors than the runtime had when it was called.
//
// Under a light load the process has one processor, since each goroutine that wakes another would otherwise wake a thread too, and
// it has a small heap. See journal/postgres-idle.md.
func Govern(ctx context.Context) { govern(ctx, headroom) }

// GovernShared is Govern for a process that many replicas share. It keeps to one processor for longer, since that is much of its gain.
func GovernShared(ctx context.Context) { govern(ctx, sharedHeadroom) }

func govern(ctx context.Context, headroom float64) {
	g := &governor{headroom: headroom, most: runtime.GOMAXPROCS(0), needed: time.Now(), loaded: time.Now()}
	g.processors = 2 // a start is busy
	collected := make(chan struct{}, 1)
	noteCollections(ctx, collected)
	timer := time.NewTimer(0)
	for at, used := time.Now(), processTime(); ; g.apply() {
		select {
		case <-ctx.Done():
			return
		case <-collected:
		case <-timer.C:
			timer.Reset(time.Until(BeatAfter(time.Now(), governEvery)))
		}
		BePunctual()
		if now, total := time.Now(), processTime(); now.Sub(at) >= busyEvery || total-used >= burst {
			g.note(now, float64(total-used)/float64(now.Sub(at)))
			if at, used = now, total; g.loaded.Equal(now) {
				timer.Reset(busyEvery)
			}
		}
	}
}

// governor decides how many processors a process has. The number rises at once, and falls only after busyLasts.
type governor struct {
	headroom         float64
	most, processors int
	// needed is when all of them were last needed, and next the most that have been since.
	needed time.Time
	next   int
	// loaded is when the load was last more than light.
	loaded time.Time
	// applied is how many the runtime has been given, and growth by how many percent it lets the heap grow.
	applied, growth int
}

// note takes the share of a processor that the process has just used.
func (g *governor) note(now time.Time, load float64) {
	needs := min(1+int(g.headroom*load), max(g.most, 2))
	if load > lightLoad {
		g.loaded = now
	}
	if g.next = max(g.next, needs); needs >= g.processors || now.Sub(g.needed) > busyLasts {
		g.processors, g.needed, g.next = g.next, now, 1
	}
}

func (g *governor) apply() {
	growth := heapGrowth
	if time.Since(g.loaded) <= busyLasts {
		growth = 100 * int(1+busyGarbage/max(measure("/gc/heap/live:bytes"), leastHeap))
	}
	// Each of these calls stops the world for a moment.
	if growth != g.growth {
		g.growth = growth
		if debug.SetGCPercent(growth); growth == heapGrowth {
			endSpareThreads()
			debug.FreeOSMemory()
		}
	}
	if g.processors != g.applied {
		g.applied = g.processors
		runtime.GOMAXPROCS(min(g.processors, g.most))
	}
}

func measure(metric string) uint64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// endSpareThreads ends those that a burst of blocking calls has left, since a machine's processes share a limited number of ids.
// The runtime ends a thread only with a goroutine that is locked to it. One whose child is to die with it is locked already.
func endSpareThreads() {
	const usualThreads = 7
	for range max(measure("/sched/threads/total:threads"), usualThreads) - usualThreads {
		locked := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			close(locked)
		}()
		<-locked
	}
}

func processTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // that clock always exists
	return time.Duration(used.Nano())
}

// noteCollections signals after each collection of garbage. With a small heap, that tells of a rise in load long before a timer would.
func noteCollections(ctx context.Context, collected chan<- struct{}) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if Nudge(collected); ctx.Err() == nil {
			noteCollections(ctx, collected)
		}
	}, struct{}{})
}
