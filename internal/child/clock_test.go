package child

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/cpu"
)

func TestAServerHasOnlyTheTimeThatNoWaitExplains(t *testing.T) {
	t.Parallel()
	const s = time.Second
	type each = map[int]cpu.Counts
	asleep := cpu.Counts{Ran: s, Waited: s}
	blocked, queued := cpu.Counts{Ran: s, Waited: s, Blocked: true}, cpu.Counts{Ran: s, Waited: s, Runnable: true}
	last := look{own: each{1: asleep, 2: asleep}, clients: each{3: blocked, 4: queued, 5: asleep}}
	for name, c := range map[string]struct {
		now  look
		want Account
	}{
		"deadlocked":                 {look{own: each{1: asleep, 2: asleep}}, Account{Had: 8 * s}},
		"spinning":                   {look{own: each{1: {Ran: 9 * s, Runnable: true}}}, Account{Had: 8 * s}},
		"one starved, one at work":   {look{own: each{1: {Ran: 9 * s, Runnable: true}, 2: queued}}, Account{Processor: 8 * s}},
		"one waited, and one ended":  {look{own: each{1: {Ran: s, Waited: 7 * s}}}, Account{Had: 2 * s, Processor: 6 * s}},
		"its own waits for a disk":   {look{own: each{1: blocked}}, Account{Had: s, Disk: 7 * s}},
		"a client waits for a disk":  {look{clients: each{3: blocked}}, Account{Had: s, Disk: 7 * s}},
		"a client reads on":          {look{clients: each{3: {Ran: 2 * s, Blocked: true}, 5: blocked}}, Account{Had: 8 * s}},
		"a client is starved":        {look{clients: each{4: queued}}, Account{Had: s, Processor: 7 * s}},
		"a client is stopped":        {look{clients: each{5: {Ran: s, Stopped: true}}}, Account{Had: 8 * s}},
		"the disk has stalled":       {look{diskStalled: true, own: each{1: blocked}}, Account{Disk: 8 * s}},
		"the guard is busy":          {look{guardBusy: true}, Account{Had: s, Guard: 7 * s}},
		"the guard was starved":      {look{guard: cpu.Counts{Waited: 6 * s}}, Account{Had: 2 * s, Guard: 6 * s}},
		"stopped, whatever else too": {look{diskStalled: true, guardBusy: true, own: each{1: {Stopped: true}, 2: queued}}, Account{Had: 8 * s}},
	} {
		c.now.at = last.at.Add(8 * s)
		if got := c.now.since(last); got != c.want {
			t.Errorf("%s: %v, but want that %v", name, got, c.want)
		}
	}
}

// sleeper is a server of one process that does nothing, on a stalled disk.
type sleeper struct {
	pid   int
	looks atomic.Int64
}

func (s *sleeper) PID() int                        { return s.pid }
func (s *sleeper) Processes() (own, clients []int) { s.looks.Add(1); return []int{s.pid}, nil }
func (s *sleeper) AwaitsGuard() bool               { return false }
func (s *sleeper) DiskStalled() bool               { return true }

func TestTimeoutStandsStillOnAStalledDiskUntilTheServerIsStopped(t *testing.T) {
	t.Parallel()
	process := exec.CommandContext(t.Context(), "sleep", "600")
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Wait() })
	server := &sleeper{pid: process.Process.Pid}
	ctx, cancel := WithTimeout(t.Context(), server, 50*time.Millisecond)
	defer cancel()
	for server.looks.Load() < 3*lapsPerTimeout {
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			t.Fatal(context.Cause(ctx))
		}
	}
	if err := process.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	<-ctx.Done()
	if cause := context.Cause(ctx); !errors.Is(cause, context.DeadlineExceeded) || !strings.Contains(cause.Error(), "for its disk") {
		t.Errorf("it ended with %v", cause)
	}
}
