package lab

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cellmend/internal/host/daemon"
	"cellmend/internal/sched"
)

const (
	// usualBurst is about a round trip to the worst of 32 virtual machines, which lost half of their time (journal/sick-machines.md).
	usualBurst = 50 * time.Millisecond
	// longestBurst is a multiple of the mean.
	longestBurst = 6
	// relistEvery is how long a new process can escape a theft. A listing reads several files for each process.
	relistEvery = 500 * time.Millisecond
)

func checkSteal(f Fault) error {
	if f.Percent < 1 || f.Percent > 99 || f.Delay < 0 {
		return errors.New("give the percentage to take, from 1 to 99, and perhaps the mean length of a burst as a delay")
	}
	return nil
}

// steal stops each target's machine in bursts, as a hypervisor does. Every machine has bursts of its own.
func (k *strike) steal() error {
	ctx, cancel := context.WithCancel(k.s.life)
	var thefts errgroup.Group
	for _, host := range k.targets {
		thefts.Go(func() error { return (&theft{s: k.s, host: host}).run(ctx, cmp.Or(k.Delay, usualBurst), k.Percent) })
	}
	k.onUndo(func() error {
		cancel()
		return thefts.Wait()
	})
	return nil
}

// stolenPath is the file from which a host learns what the lab has taken, since no kernel counts that.
func (s *supervisor) stolenPath(host *part) string { return filepath.Join(s.Dir, host.Name+".stolen") }

// theft is the taking of one machine's time.
type theft struct {
	s    *supervisor
	host *part
	// parts are the machine's, and processes theirs, parents first, as they were at listed.
	parts     []*part
	processes []held
	listed    time.Time
}

func (t *theft) run(ctx context.Context, meanBurst time.Duration, percent int) (err error) {
	defer t.letGo()
	path := t.s.stolenPath(t.host)
	earlier, began, taken := daemon.ReadStolen(path), time.Now(), time.Duration(0)
	for err == nil && ctx.Err() == nil {
		if time.Since(t.listed) > relistEvery {
			err = t.list()
		}
		stopped := time.Now()
		err = errors.Join(err, t.signal(unix.SIGSTOP, slices.All(t.processes)))
		sched.Rest(ctx, time.Duration(min(rand.ExpFloat64(), longestBurst)*float64(meanBurst)))
		taken += time.Since(stopped)
		// Children go on before their parents, so that no part of the machine finds another stopped.
		err = errors.Join(err, daemon.WriteStolen(path, earlier+taken), t.signal(unix.SIGCONT, slices.Backward(t.processes)))
		sched.Rest(ctx, taken*100/time.Duration(percent)-time.Since(began))
	}
	return err
}

// list finds the machine's processes. On a real machine they include whatever else of the fleet runs there.
func (t *theft) list() (err error) {
	t.letGo()
	if t.parts = t.s.withReplicas([]*part{t.host}); len(t.s.layout.Machines) > 1 {
		t.parts = append(t.parts, t.s.roster.local(GlobalStore, CellStore, Agent, Gateway)...)
	}
	for _, pid := range t.s.tree(t.parts) {
		process, found, failure := hold(pid)
		if err = errors.Join(err, failure); found {
			t.processes = append(t.processes, process)
		}
	}
	t.listed = time.Now()
	return err
}

func (t *theft) letGo() {
	for _, process := range t.processes {
		unix.Close(process.handle)
	}
	t.processes = nil
}

// signal leaves alone what another fault has frozen, or is about to kill.
func (t *theft) signal(signal unix.Signal, processes iter.Seq2[int, held]) (err error) {
	frozen := t.s.tree(filter(t.parts, t.s.isStopped))
	for _, process := range processes {
		if !slices.Contains(frozen, process.pid) && t.host.cutting.Load() == 0 {
			err = errors.Join(err, ignoring(unix.PidfdSendSignal(process.handle, signal, nil, 0), unix.ESRCH))
		}
	}
	return err
}
