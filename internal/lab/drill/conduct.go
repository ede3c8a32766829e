package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/load"
	"cellmend/internal/sched"
	"cellmend/internal/trail"
)

const (
	// settleTimeout is how long the fleet has to recover once every fault is lifted.
	settleTimeout = check.RepairLimit + 10*time.Second
	// readBackTimeout bounds the reading back of one shard.
	readBackTimeout = 2 * time.Minute
	// readBacksAtOnce is high because each spends most of its time waiting for an idle follower's next fetch.
	readBacksAtOnce = 512
	progressEvery   = 10 * time.Second
)

// conduct follows the timeline, lets the fleet recover, and gathers the evidence.
func (r *run) conduct(awaitStart func(time.Time) reading) error {
	audit := &trails{
		history: r.history, since: r.rejoined, readers: map[string]*trail.Reader{}, latest: map[string]int64{},
		hosts: filter(r.roster.byKind[lab.Host], func(p lab.Process) bool { return p.Local }),
	}
	r.audit = audit
	audit.read()
	auditing, stopAudit := context.WithCancel(r.life)
	var auditor sync.WaitGroup
	auditor.Go(func() { audit.follow(auditing) })
	auditor.Go(func() { r.recordSteal(auditing) })
	auditor.Go(func() { r.recordUsage(auditing) })

	r.measure(awaitStart(r.start), "", r.play)
	r.Progress("waiting for the fleet to recover")
	r.settle()
	sched.Rest(r.life, r.scatter()) // the timeline ends on every machine at once
	r.gather("settled")
	r.Progress("reading every acknowledged write back")
	eachUpTo(readBacksAtOnce, r.roster.shards, func(_ int, s lab.Shard) { r.readBack(s.Name) })
	stopAudit()
	auditor.Wait()
	audit.read()
	r.gather("read")

	ctx, cancel := context.WithTimeout(r.life, settleTimeout)
	defer cancel()
	if err := r.global.finish(ctx); err != nil {
		r.history.Add(history.Event{Problem: &history.Problem{Text: "the global store can't be read to its end: " + err.Error(), Hole: []string{"P4"}}})
	}
	if r.Machine == 0 {
		r.recordRemedies(ctx)
	}
	r.leave()
	if err := errors.Join(r.life.Err(), r.ops.Close()); err != nil {
		return err
	}
	if r.Prepared != "" {
		tally, err := check.Ops(r.opsPath(), r.start.UnixNano())
		if err != nil {
			return err
		}
		r.history.Add(history.Event{Tally: tally})
	}
	r.history.Add(history.Event{End: &history.End{Ops: r.ops.Count(), Skipped: int(r.skipped.Load()), Late: int(r.late.Load())}})
	return nil
}

func (r *run) gather(stage string) {
	ctx, cancel := context.WithTimeout(r.life, settleTimeout+readBackTimeout)
	defer cancel()
	if err := r.meet(ctx, stage, r.survivors); err != nil && r.life.Err() == nil {
		r.problem("%v", err)
		r.survivors = 0 // they are not waited for twice
	}
}

// leave waits for the first machine to finish reading the stores. Nothing is
// left to judge by then, so it does not matter if they go down meanwhile.
func (r *run) leave() {
	ctx, cancel := context.WithTimeout(r.life, settleTimeout/2)
	defer cancel()
	if r.meet(ctx, "done", r.survivors) == nil && r.roster.machines > 1 {
		sched.Rest(ctx, 2*r.meetEvery())
	}
}

// play runs the load and the timeline, lifts every fault, and waits for the probes.
func (r *run) play() {
	var endTimeline, endPatience context.CancelFunc
	r.timeline, endTimeline = context.WithCancel(r.life)
	r.patience, endPatience = context.WithCancel(r.life)
	defer endPatience()
	var clients, stepping, striking, upgrading sync.WaitGroup
	planned, endPlan := context.WithDeadline(r.life, r.start.Add(r.Length))
	defer endPlan()
	// Each step of an upgrade has its own limit, and every machine must be upgraded under load. So the load waits for the last.
	overtime, endOvertime := context.WithCancel(r.life)
	defer endOvertime()
	loading := planned
	if slices.ContainsFunc(r.steps, (*step).upgrades) {
		loading = overtime
	}
	clients.Go(r.sampleFootprint)
	var watchdog sync.WaitGroup
	watchdog.Go(r.watchStatus)
	if r.rejoined.IsZero() {
		clients.Go(func() { r.load.Run(loading, r.start) })
		for _, s := range r.steps {
			strikes := &striking
			if s.upgrades() {
				strikes = &upgrading
			}
			stepping.Go(func() { r.follow(s, strikes) })
		}
	} else {
		r.probeReturn()
	}
	for next := time.Duration(0); sched.Rest(planned, time.Until(r.start.Add(next))); next += progressEvery {
		r.Progress(fmt.Sprintf("%v of %v: %d operations, %d faults%s", next, r.Length, r.ops.Count(), r.lastFault.Load(), r.idlers()))
	}
	stepping.Wait()
	upgrading.Wait()
	endOvertime()
	endTimeline()
	defer time.AfterFunc(settleTimeout, endPatience).Stop()
	striking.Wait()
	r.probing.Wait()
	clients.Wait()
	endPatience()
	watchdog.Wait()
}

// follow starts each occurrence of a step at its time.
func (r *run) follow(s *step, striking *sync.WaitGroup) {
	var started sync.WaitGroup
	var hit atomic.Bool
	var missed atomic.Pointer[error]
	for o := range s.occurrences(r.Seed) {
		if !sched.Rest(r.life, time.Until(r.start.Add(o.at))) {
			break
		}
		started.Go(func() {
			if made, err := r.happen(r.timeline, o); made {
				hit.Store(true)
			} else {
				missed.Store(&err)
			}
		})
	}
	striking.Go(func() {
		if started.Wait(); s.stream && !hit.Load() && r.roster.machines == 1 && r.life.Err() == nil {
			r.problem("%s: no %s of this stream was injected: %v", s.where, s.action.name, *missed.Load())
		}
	})
}

// probeReturn times the repair of this machine's replicas after a loss of power.
func (r *run) probeReturn() {
	for _, p := range filter(r.roster.all, func(p lab.Process) bool { return isReplica(p) && p.Local }) {
		r.probing.Go(r.newRepairProbe(p, history.Repair{Name: "unproven"}, nil, false, r.database.Dial(memberOf(p), ""))(time.Now()))
	}
}

// settle waits until every replica of this machine is healthy, apart from those
// that the drill has put beyond repair.
func (r *run) settle() {
	ctx, cancel := context.WithTimeout(r.life, settleTimeout)
	defer cancel()
	var selectors []string
	for _, host := range filter(r.roster.byKind[lab.Host], func(p lab.Process) bool { return p.Local }) {
		selectors = append(selectors, host.Name+"/"+string(lab.Replica))
	}
	for len(selectors) > 0 {
		replicas, err := r.lab.Processes(r.life, selectors...)
		replicas = filter(replicas, func(p lab.Process) bool {
			return !r.conditions.hostOff(p.Host) && r.roster.groups[p.Shard].Mode != "observe-only"
		})
		wrong := make([]string, len(replicas))
		each(replicas, func(i int, p lab.Process) {
			if status := r.ask(r.life, p); !lab.Healthy(status) {
				wrong[i] = p.Name + ": " + describe(status)
			}
		})
		if wrong = slices.DeleteFunc(wrong, func(text string) bool { return text == "" }); len(wrong) == 0 && err == nil || r.life.Err() != nil {
			return
		}
		if !sched.Rest(ctx, surveyEvery) {
			r.problem("%d replicas were not healthy %v after the last fault: %v (error: %v)", len(wrong), settleTimeout, wrong[:min(len(wrong), 3)], err)
			return
		}
	}
}

func (r *run) readBack(shard string) {
	if !r.load.Wrote(shard) {
		return
	}
	ctx, cancel := context.WithTimeout(r.life, readBackTimeout)
	defer cancel()
	// A move of the primary ends the sessions, and the whole shard is then read again.
	err := r.readBackOnce(ctx, shard)
	for tries := 0; err != nil && tries < 2 && sched.Rest(ctx, time.Second); tries++ {
		err = r.readBackOnce(ctx, shard)
	}
	if err != nil {
		r.history.Add(history.Event{Problem: &history.Problem{Text: fmt.Sprintf("%s could not be read back: %v", shard, err), Hole: []string{"P5"}}})
	}
}

func (r *run) readBackOnce(ctx context.Context, shard string) error {
	v := r.survey(ctx, shard)
	for tries := 0; !v.whole() && tries < 10 && sched.Rest(ctx, surveyEvery); tries++ {
		v = r.survey(ctx, shard)
	}
	// A replacement may be taking its place just now.
	for end := time.Now().Add(check.RepairLimit / 2); len(v.serving()) == 0 && time.Now().Before(end) && sched.Rest(ctx, surveyEvery); {
		v = r.survey(ctx, shard)
	}
	var replicas []load.Direct
	for _, member := range v.serving() {
		direct := r.database.Dial(member, "")
		defer direct.Close()
		replicas = append(replicas, direct)
	}
	if len(replicas) == 0 {
		return errors.New("it has no primary")
	}
	return r.load.ReadBack(ctx, shard, replicas)
}
