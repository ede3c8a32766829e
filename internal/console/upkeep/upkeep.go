// Package upkeep carries out an operator's long jobs: rolling, rebalancing and removing.
//
// Each is a series of commands that agents carry out under their own locks. A job keeps
// nothing but what the fleet itself shows, so one that is cut short is finished by running it again.
package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
)

const (
	// atOnce is how many switchovers, copies or restarts a job has under way. An agent runs as many elective term changes.
	atOnce = 4
	// A job looks again at what it waits for after firstLook, and then less often.
	firstLook, lastLook = 20 * time.Millisecond, time.Second
	// remindEvery is how often it says what it waits for.
	remindEvery = 5 * time.Second
)

// Job is one run of a command.
type Job struct {
	Client *operator.Client
	// Patience bounds each wait in which nothing changes.
	Patience time.Duration
	// Grace is how long each open transaction may still take when its primary moves, or zero for the default.
	Grace time.Duration
	// Progress is told of each step, one at a time.
	Progress func(line string)

	saying sync.Mutex
}

func (j *Job) say(format string, args ...any) {
	j.saying.Lock()
	defer j.saying.Unlock()
	j.Progress(fmt.Sprintf(format, args...))
}

// pending is why a wait goes on. Progress, where it has a measure, renews the patience.
type pending struct {
	reason   string
	progress uint64
}

func (p pending) Error() string { return p.reason }

func waitFor(format string, args ...any) pending {
	return pending{reason: fmt.Sprintf(format, args...)}
}

// await repeats a test while it returns pending. Progress counts only if it is the highest so far, so that a replica which keeps restarting makes none.
func (j *Job) await(ctx context.Context, test func() error) error {
	var furthest uint64
	moved, reminded := time.Now(), time.Now()
	for look := firstLook; ; look = min(look+look/2, lastLook) {
		err := test()
		wait, waits := errors.AsType[pending](err)
		if !waits {
			return err
		}
		if wait.progress > furthest {
			furthest, moved = wait.progress, time.Now()
		}
		if time.Since(moved) > j.Patience {
			return fmt.Errorf("gave up after waiting %v for %s", j.Patience, wait.reason)
		}
		if time.Since(reminded) >= remindEvery {
			reminded = time.Now()
			j.say("waiting for %s", wait.reason)
		}
		if !sched.Rest(ctx, look) {
			return fmt.Errorf("interrupted while waiting for %s", wait.reason)
		}
	}
}

// awaitFleet is await with a new look at the fleet for each test. It outlasts agents that restart.
func (j *Job) awaitFleet(ctx context.Context, test func(*api.Placement) error) (fleet *api.Placement, err error) {
	err = j.await(ctx, func() (err error) {
		if fleet, err = j.Client.Placement(ctx); err != nil {
			return waitFor("an agent's report (%v)", err)
		}
		return test(fleet)
	})
	return fleet, err
}

// awaitShard waits until the report on one shard passes a test.
func (j *Job) awaitShard(ctx context.Context, name string, test func(*api.ShardReport) error) error {
	return j.await(ctx, func() error {
		report, err := j.Client.Shard(ctx, name)
		if err != nil {
			return waitFor("a report on %s (%v)", name, err)
		}
		return test(report)
	})
}

// each does a few steps at a time, and begins no more once one has failed. It returns those that it did.
func each[T any](steps []T, do func(T) error) ([]T, error) { return eachOf(atOnce, steps, do) }

// eachOf is each, with so many at a time.
func eachOf[T any](limit int, steps []T, do func(T) error) ([]T, error) {
	var (
		running errgroup.Group
		failed  atomic.Bool
		mu      sync.Mutex
	)
	done := []T{}
	running.SetLimit(limit)
	for _, step := range steps {
		running.Go(func() error {
			if failed.Load() {
				return nil
			}
			if err := do(step); err != nil {
				failed.Store(true)
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			done = append(done, step)
			return nil
		})
	}
	err := running.Wait()
	return done, err
}

// FindHost returns nil if there is none of that name.
func FindHost(fleet *api.Placement, name string) *api.PlacedHost {
	if i := slices.IndexFunc(fleet.GetHosts(), func(h *api.PlacedHost) bool { return h.GetName() == name }); i >= 0 {
		return fleet.GetHosts()[i]
	}
	return nil
}

func sighting(report *api.ShardReport, id string) *api.Sighting {
	for _, s := range report.GetInspection().GetReplicas() {
		if s.GetMember().GetId() == id {
			return s
		}
	}
	return nil
}

// catchingUp rises while a shard's replicas copy or recover their data. Its ordinary traffic does not count.
func catchingUp(report *api.ShardReport) (progress uint64) {
	for _, s := range report.GetInspection().GetReplicas() {
		if status := s.GetStatus(); status.GetReseeding() {
			progress += status.GetVitals().GetReceivedBytes() + status.GetRecovered()
		} else if status.GetStarting() || status.GetBacklogged() {
			progress += status.GetRecovered() + status.GetAppliedIndex()
		}
	}
	return progress
}

// drain begins or ends a host's drain, and notes that in host. It is refused if anyone has changed the drain since host was seen.
func (j *Job) drain(ctx context.Context, host *api.PlacedHost, order *api.HoldRequest) error {
	if !order.GetRelease() {
		order.GraceMs = uint32(j.Grace.Milliseconds())
		for _, line := range j.Client.LongTransactionsIn(ctx, host.GetName()) {
			j.say("%s", line)
		}
	}
	return j.await(ctx, func() error {
		was := host.GetLastDrain()
		request := order.CloneVT()
		request.Kind, request.Scope, request.IfVersion = api.HoldKind_HOLD_KIND_PRIMARIES, host.GetName(), new(was.GetVersion())
		outcome, err := j.Client.Hold(ctx, request)
		if api.Refused(err, api.Code_CODE_UNAVAILABLE) || api.Refused(err, api.Code_CODE_BUSY) {
			// An order that reached too few stores is taken back, which gives the old drain a new version.
			fleet, _ := j.Client.Placement(ctx) // with no report, the next try decides
			if now := FindHost(fleet, host.GetName()).GetLastDrain(); now != nil && now.GetSinceUnixMs() == was.GetSinceUnixMs() {
				host.LastDrain = now
			}
			return waitFor("the stores to take an order about %s (%v)", host.GetName(), err)
		}
		if err == nil {
			host.LastDrain = outcome.GetHold()
		}
		return err
	})
}

// drainedItself reports whether a host has a drain of its own, whatever its cell has.
func drainedItself(host *api.PlacedHost) bool { return repair.InForce(host.GetLastDrain(), time.Now()) }

// awaitDrain returns once no primary is left on a host.
func (j *Job) awaitDrain(ctx context.Context, host string) error {
	return j.await(ctx, func() error {
		drain, err := j.Client.Drain(ctx, host)
		if err != nil {
			return waitFor("a report on %s (%v)", host, err)
		}
		if left := drain.GetShards(); len(left) > 0 {
			if err := j.stillDrained(ctx, host, drain); err != nil {
				return err
			}
			reason := fmt.Sprintf("%d primaries to leave %s, such as that of %s", len(left), host, left[0])
			for _, open := range drain.GetFaults() {
				if f := open.GetFault(); f.GetShard() == left[0] && f.GetWait() == api.Wait_WAIT_REPLICAS {
					reason += " (" + f.GetWaitsFor() + ")"
					break
				}
			}
			return pending{reason, ^uint64(len(left))}
		}
		return nil
	})
}

// stillDrained fails if neither a host nor its cell is drained any more.
func (j *Job) stillDrained(ctx context.Context, name string, drain *api.Drain) error {
	if !drain.GetEnded() {
		return nil
	}
	fleet, _ := j.Client.Placement(ctx) // with no report, the next look decides
	if host := FindHost(fleet, name); host != nil && !host.GetDrained() {
		return fmt.Errorf("%s has undrained %s meanwhile", host.GetLastDrain().GetBy(), name)
	}
	return nil
}
