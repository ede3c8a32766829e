package drill

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// writeTimeout bounds one of a probe's writes, and writePause comes between failures.
	writeTimeout = 10 * time.Second
	writePause   = 2 * time.Millisecond
	// witnessEvery is how often a probe writes when it can't know when a fault
	// lands, and witnessFor how long it goes on if the fault has no end.
	witnessEvery = 20 * time.Millisecond
	witnessFor   = 30 * time.Second
	// usualWrite is the most that a sound shard's write is taken to need, and
	// quickFor how long writes must stay quick for a slowdown to be over.
	usualWrite = 50 * time.Millisecond
	quickFor   = time.Second
)

// A probe is given the time of its fault, takes its claims, and returns its work.
type probe func(began time.Time) (watch func())

// planProbes decides what to time after a fault.
func (k *strike) planProbes(ctx context.Context) (probes []probe) {
	if probes = k.slowdownProbes(); k.action.cause == "" {
		return probes
	}
	cause := k.action.cause
	if k.target.kind == kindCell && k.slows() == 0 {
		cause = "cell-lost"
	}
	// On real machines, a probe beside the primary would be cut off with it.
	remote := k.outside || k.roster.machines > 1 && k.action.is(splits) && !k.live(k.target)
	for _, p := range filter(k.replicas(), func(p lab.Process) bool { return k.disrupts(p.Shard) }) {
		leads, name := named(k.before[p.Name]), k.repair
		if leads && !remote {
			probes = append(probes, k.outageProbe(p.Shard, cause))
		}
		switch {
		case leads && k.action.name == doSet:
			name = history.PrimaryMisconfigured
		case leads && k.action.kind != kindMachine:
			name = "deposed-primary"
		}
		gone := k.before[p.Name] == nil || k.outside && !k.action.is(splits)
		if !gone && k.repair != "" {
			probes = append(probes, k.repairProbe(p, name))
		}
	}
	if remote {
		probes = append(probes, k.witnessProbes(ctx, cause)...)
	}
	return probes
}

// witnessProbes times, from this machine, the shards whose first replica out of
// the fault's reach is here.
func (k *strike) witnessProbes(ctx context.Context, cause string) (probes []probe) {
	for _, s := range k.roster.shards {
		replicas := k.roster.byShard[s.Name]
		hit := filter(replicas, func(p lab.Process) bool { return k.standing.targets[p.Name] })
		i := slices.IndexFunc(replicas, func(p lab.Process) bool { return !k.standing.targets[p.Name] && !slices.Contains(k.doomed, p.Machine) })
		if len(hit) == 0 || !k.disrupts(s.Name) || i < 0 || !replicas[i].Local {
			continue
		}
		primary := shard.Primary(k.ask(ctx, replicas[i]).GetRecord())
		if k.standing.targets[primary.GetId()] {
			probes = append(probes, k.witnessProbe(processOf(s.Name, primary), cause))
		}
		for _, p := range hit {
			if k.action.name == doDestroy {
				probes = append(probes, k.afterSilence(p, k.repairProbe(p, k.repair)))
			}
		}
	}
	return probes
}

func (k *strike) recordOutage(shard, cause string, began, ended time.Time, finished bool) {
	k.history.Add(history.Event{Outage: &history.Outage{
		Fault: k.id, Cause: cause, Label: k.label, Shard: shard, Began: began.UnixNano(), Ended: ended.UnixNano(), Finished: finished,
	}})
}

// outageProbe times from the fault to the first write sent after it that is acknowledged.
func (k *strike) outageProbe(shard, cause string) probe {
	return func(began time.Time) func() {
		leave := k.claims.occupy(shard, true)
		return func() {
			defer leave()
			var finished bool
			if k.fault.Action == lab.BlockPort || k.fault.Action == lab.FreezeServer {
				finished = k.enter(k.patience, shard, witnessEvery*5, func() {})
			} else {
				_, finished = k.mark(k.patience, shard)
			}
			k.recordOutage(shard, cause, began, time.Now(), finished)
		}
	}
}

// slowdownProbes times a labelled fault that slows primaries.
func (k *strike) slowdownProbes() (probes []probe) {
	if k.label == "" || k.slows() < 2*usualWrite {
		return nil
	}
	for _, p := range filter(k.replicas(), func(p lab.Process) bool { return named(k.before[p.Name]) }) {
		probes = append(probes, func(began time.Time) func() { return func() { k.timeSlowdown(p.Shard, began) } })
	}
	return probes
}

// timeSlowdown records the time until the first of an unbroken run of writes that
// each take less than half of what the fault adds.
func (k *strike) timeSlowdown(shard string, began time.Time) {
	quickFrom, finished := began, true
	for finished && time.Since(quickFrom) < quickFor {
		sent := time.Now()
		if _, finished = k.mark(k.patience, shard); time.Since(sent) > k.slows()/2 {
			quickFrom = time.Now()
		}
		time.Sleep(witnessEvery)
	}
	k.history.Add(history.Event{Outage: &history.Outage{
		Fault: k.id, Cause: k.action.cause, Label: k.label, Shard: shard, Began: began.UnixNano(), Ended: quickFrom.UnixNano(), Finished: finished, Slow: true,
	}})
}

// timeWrites writes to each target's shard without a break. It records how long each
// write took to be acknowledged, through any retries. It keeps no other step off the shard.
func (k *strike) timeWrites(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, k.lasts)
	defer cancel()
	eachUpTo(len(k.units), filter(k.units, func(u unit) bool { return u.shard != "" && u.machine == k.Machine }), func(_ int, u unit) {
		took := history.Histogram{}
		for ctx.Err() == nil {
			sent := time.Now()
			if _, acknowledged := k.mark(k.patience, u.shard); !acknowledged {
				k.problem("%s: %s took no more writes", k.where, u.shard)
				return
			}
			took.Add(time.Since(sent), 1)
			time.Sleep(time.Millisecond)
		}
		k.history.Add(history.Event{Latency: &history.Latency{Label: k.label, Writes: took}})
	})
}

// witnessProbe times a fault whose exact moment this machine can't know.
func (k *strike) witnessProbe(primary lab.Process, cause string) probe {
	return func(time.Time) func() {
		return func() {
			// If the fault lands first, the first write lasts the whole outage, and the replica may be back by then.
			var silence sync.WaitGroup
			silence.Go(func() { k.awaitSilence(primary) })
			k.timePause(primary.Shard, cause, witnessEvery, silence.Wait)
		}
	}
}

// afterSilence starts a probe from the last time that a replica answered.
func (k *strike) afterSilence(replica lab.Process, then probe) probe {
	return func(time.Time) func() {
		return func() { then(k.awaitSilence(replica))() }
	}
}

// awaitSilence returns when a replica last answered before the fault reached it.
// That is also the check that a fault from outside did happen.
func (k *strike) awaitSilence(replica lab.Process) (last time.Time) {
	ctx, cancel := context.WithTimeout(k.patience, max(k.lasts, witnessFor))
	defer cancel()
	last = time.Now()
	for first := k.ask(ctx, replica); first != nil && sched.Rest(ctx, askTimeout/4); {
		asked := time.Now()
		if k.ask(ctx, replica).GetBootId() != first.GetBootId() {
			break
		}
		last = asked
	}
	if ctx.Err() != nil && k.outside {
		k.problem("%s: %s was to be made from outside, and %s never stopped answering", k.where, k.action.name, replica.Name)
	}
	return last
}

// timePause writes to a shard, one write after another, from before during
// starts until after it ends. It records the longest time between two acknowledgements.
func (k *strike) timePause(shard, cause string, every time.Duration, during func()) {
	defer k.claims.occupy(shard, true)()
	began := time.Now()
	if _, working := k.mark(k.patience, shard); working && time.Since(began) < harmless {
		began = time.Now()
	}
	var over atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		during()
		over.Store(true)
	}()
	ended, finished := time.Now(), true
	for last, final := ended, false; finished && !final; time.Sleep(every) {
		final = over.Load()
		_, finished = k.mark(k.patience, shard)
		now := time.Now()
		if now.Sub(last) > ended.Sub(began) || !finished {
			began, ended = last, now
		}
		last = now
	}
	<-done
	k.recordOutage(shard, cause, began, ended, finished)
}
