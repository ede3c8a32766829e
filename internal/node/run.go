package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"strings"
	"time"

	"cellmend/internal/replica"
	"cellmend/internal/transport/lobby"
)

// run is one run of a replica.
type run struct {
	launch replica.Launch
	began  time.Duration
	stop   context.CancelCauseFunc
	// gone is closed once the run has let go of its lock, and has left the node's list.
	gone chan struct{}
}

func (r *run) name() string { return r.launch.Identity.GetReplica() }

// note changes the run's Seat. A failure costs the replica at most a strike, or spares it one.
func (r *run) note(edit func(*Seat)) {
	if seat := ReadSeat(r.launch.WitnessPath); seat.Began == r.began {
		edit(&seat)
		_ = seat.Write(r.launch.WitnessPath)
	}
}

// start returns once a new run holds its lock, or has failed. It takes no lock after wanted has ended.
func (n *node) start(wanted context.Context, o order) error {
	launch, err := replica.ReadLaunch(o.Launch)
	if err != nil {
		return err
	}
	lobby.SharedBy(o.Guards)
	ctx, stop := context.WithCancelCause(n.life)
	r := &run{launch: launch, began: o.Began, stop: stop, gone: make(chan struct{})}
	if err := n.enter(wanted, o.Launch, r); err != nil {
		stop(nil)
		return err
	}
	outcome := make(chan error, 2)
	spare := context.AfterFunc(wanted, func() { stop(replica.ErrKilled) })
	n.running.Go(func() {
		defer close(r.gone)
		defer n.change(func() { delete(n.runs, o.Launch) })
		defer stop(nil)
		outcome <- n.run(ctx, r, func() { spare(); outcome <- nil })
	})
	return <-outcome
}

// enter lists a run. The one before may still be listed for a moment after it has let go of its lock.
func (n *node) enter(wanted context.Context, key string, r *run) error {
	for {
		var earlier *run
		n.change(func() {
			if earlier = n.runs[key]; earlier == nil {
				n.runs[key] = r
			}
		})
		if earlier == nil {
			return nil
		}
		select {
		case <-earlier.gone:
		case <-wanted.Done():
			return fmt.Errorf("%s is still running", r.name())
		}
	}
}

// run returns an error only if the replica never held its lock.
func (n *node) run(ctx context.Context, r *run, locked func()) error {
	hooks, err := n.Hooks(ctx, r.launch)
	if hooks.Ended == nil {
		hooks.Ended = func() {}
	}
	defer hooks.Ended()
	shared := &replica.Shared{Queue: n.backlog.Queue, Pulses: &n.pulses}
	if err == nil {
		shared.Links, err = n.links.of(r.launch)
	}
	if err = errors.Join(err, context.Cause(ctx)); err != nil {
		return err
	}
	lock, err := replica.Lock(r.launch.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if ReadSeat(r.launch.WitnessPath).Began != r.began {
		return errors.New("its host has since given up this start")
	}
	locked()
	hooks.Shared = shared
	pprof.Do(ctx, pprof.Labels(labelKey, r.name()), func(ctx context.Context) {
		err = replica.RunLocked(ctx, r.launch, n.Engine, hooks)
	})
	hooks.Ended()
	if replica.Killed(ctx) {
		err = nil // Whatever the kill has cut short is no fault of the replica's.
	}
	if err != nil {
		r.logf("%v", err) // Its host finds a replica's last words there.
	}
	// Shared links have goroutines that outlast the run that dialled them, and only a lab has such links.
	if shared.Links == nil {
		n.awaitRemains(r)
	}
	r.note(func(seat *Seat) {
		if seat.Taken = false; err != nil {
			words, _, _ := strings.Cut(err.Error(), "\n")
			seat.Banish("it failed in a node: " + words)
		}
	})
	return nil
}

func (r *run) logf(format string, args ...any) {
	log, err := replica.OpenLog(r.launch.Dir)
	if err != nil {
		slog.Error(fmt.Sprintf(format, args...), "replica", r.name())
		return
	}
	defer log.Close()
	fmt.Fprintf(log, format+"\n", args...)
}
