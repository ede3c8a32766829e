package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// errVanished means that other trouble reached a target between its pick and its fault.
var errVanished = errors.New("other trouble reached its target first")

// errShutOut means that the one replica that was to be set let the lab open no session, though no other fault explains that.
var errShutOut = errors.New("its target was left unchanged")

// overtaken reports whether a fault failed on a replica that had just stopped answering, has
// restarted or changed terms, or that let no client in and has ceased to be healthy.
func overtaken(before, now *api.Status, failure error) bool {
	return before == nil || now.GetBootId() != before.GetBootId() || now.GetToken().GetTerm() != before.GetToken().GetTerm() ||
		now.GetRecord().GetTerm() > before.GetRecord().GetTerm() || lab.NoSession(failure) && lab.Healthy(before) && !lab.Healthy(now)
}

// strike is one occurrence of a step, with its targets.
type strike struct {
	*run
	occurrence
	id int
	// others are the peers' units.
	units, others []unit
	// parts are the processes that it hits, and before has the status of those
	// that are this machine's replicas.
	parts    []lab.Process
	before   map[string]*api.Status
	standing *standing
	outside  bool
	fault    lab.Fault
	// repair names what it does to a follower.
	repair string
	caught int
	probes sync.WaitGroup
}

// happen carries out one occurrence, and returns once its fault is lifted.
func (r *run) happen(ctx context.Context, o occurrence) (hit bool, err error) {
	clock := attemptClock{last: time.Now()}
	for hit, err = r.attempt(ctx, o); r.triesAgain(o, err, clock.note(time.Now(), err, r.timeline.Err() == nil)); hit, err = r.attempt(ctx, o) {
		r.skipped.Add(1)
	}
	switch {
	case errors.Is(err, errNoTarget) && o.stream:
		r.skipped.Add(1)
	case err != nil && r.life.Err() == nil:
		r.problem("%s: %s at %v failed: %v", o.where, o.action.name, o.at.Round(time.Millisecond), err)
	}
	return hit, err
}

// triesAgain reports, after a pause, whether an attempt that other trouble defeated is to be made again.
// A stream whose target dies just as it is hit picks again for as long as a step would wait for one, and an order has as long as a repair.
func (r *run) triesAgain(o occurrence, err error, spent time.Duration) bool {
	if errors.Is(err, errHindered) {
		return spent < check.RepairLimit && sched.Rest(r.life, orderPause)
	}
	return errors.Is(err, errVanished) && o.stream && spent < pickPatience && sched.Rest(r.life, pickPause)
}

func (r *run) attempt(ctx context.Context, o occurrence) (hit bool, err error) {
	if o.action.name == doMeasure {
		r.measure(r.read(ctx), o.label, func() { sched.Rest(ctx, time.Until(r.start.Add(o.at+o.lasts))) })
		return true, nil
	}
	k := &strike{run: r, occurrence: o, id: int(r.lastFault.Add(1)), fault: o.fault, repair: o.action.repair, outside: slices.Contains(r.Outside, o.action.name)}
	switch {
	case k.outside:
		k.units, err = r.roster.outsideTargets(o)
	case o.target != nil:
		k.units, err = r.pick(ctx, o, o.target)
	}
	release := sync.OnceFunc(func() {
		if o.target != nil && o.live(o.target) && o.target.counted() {
			r.claims.release(k.units)
		}
	})
	defer release()
	if o.as != "" {
		r.sets[o.as].units = k.units
		close(r.sets[o.as].ready)
	}
	if err == nil && o.action.name == doTimeWrites {
		k.timeWrites(ctx)
		return true, nil
	}
	if err == nil && o.peers != nil {
		if k.others, err = r.pick(ctx, o, o.peers); o.live(o.peers) && o.peers.counted() {
			r.claims.release(k.others)
		}
	}
	if err != nil || o.target != nil && len(k.units) == 0 || o.peers != nil && len(k.others) == 0 || o.fault.Action == "" && len(o.args) == 0 {
		return err == nil, err
	}
	if o.action.name == doUpgrade {
		return true, k.upgrade(ctx)
	}
	if o.action.name == doReplaceHost {
		return true, k.replaceHosts(ctx)
	}
	return k.make(ctx, release)
}

// make gives the strike's order, or injects its fault. A replica that does not let the lab in fails the drill, since it would
// keep a client out too. It is still tried for as long as a repair may take, or the figures would leave out the worst machines.
func (k *strike) make(ctx context.Context, release func()) (hit bool, err error) {
	began := time.Now()
	hit, err = k.makeOnce(ctx, release)
	for first := true; errors.Is(err, errShutOut) && time.Since(began) < check.RepairLimit && sched.Rest(k.life, orderPause); first = false {
		if k.id = int(k.lastFault.Add(1)); first {
			k.late.Add(1)
			k.problem("%s: %s let no client in at %v, and no fault explains that: %v", k.where, k.describe(), k.at.Round(time.Millisecond), err)
		}
		hit, err = k.makeOnce(ctx, release)
	}
	return hit, err
}

func (k *strike) makeOnce(ctx context.Context, release func()) (hit bool, err error) {
	r, o := k.run, k.occurrence
	k.prepare(r.life)
	if o.stream && o.target != nil && o.target.role == roleFollower && slices.ContainsFunc(k.parts, func(p lab.Process) bool { return named(k.before[p.Name]) }) {
		return false, errVanished // it has been promoted since its pick
	}
	if o.amidFaults {
		err := k.orderAmidFaults(ctx)
		return err == nil, err
	}
	defer r.troubles.begin(k.parts...)()
	if len(o.args) > 0 {
		return true, k.order(ctx)
	}
	return true, k.inject(ctx, release)
}

// prepare learns all that the fault and its probes need, before the clock starts.
func (k *strike) prepare(ctx context.Context) {
	k.parts = k.partsNow(ctx, k.target, k.units)
	if k.fault.Action == lab.PowerLoss || len(k.args) > 0 {
		for _, u := range k.units {
			if k.target.kind == string(lab.Host) {
				k.parts = append(k.parts, k.roster.byHost[u.name]...)
			}
		}
	}
	if k.action.is(spreads) {
		k.parts = k.withNeighbours(ctx, k.parts)
	}
	if info, err := k.fault.Action.Info(); err == nil && k.action.kind != kindMachine {
		k.parts = filter(k.parts, func(p lab.Process) bool { return slices.Contains(info.Kinds, p.Kind) })
	}
	k.standing = &standing{action: k.action, fault: k.fault, flaps: k.flap > 0, outside: k.outside, targets: namesOf(k.parts)}
	if k.peers != nil {
		k.standing.peers = namesOf(k.partsNow(ctx, k.peers, k.others))
	}
	k.saveCounts(ctx)
	k.before = map[string]*api.Status{}
	var mu sync.Mutex
	each(k.replicas(), func(_ int, p lab.Process) {
		status := k.ask(ctx, p)
		mu.Lock()
		defer mu.Unlock()
		k.before[p.Name] = status
	})
	k.fault.Targets, k.fault.Peers = selectorsOf(k.units), selectorsOf(k.others)
	if len(k.settings) > 0 {
		wrong := k.settings[k.random.IntN(len(k.settings))]
		if k.fault.Setting, k.fault.Value, k.repair = wrong.setting, wrong.value, wrong.repair; wrong.value == otherReplica {
			k.fault.Value = k.wrongSource()
		}
	}
}

// partsNow lists the processes of some units, with the replicas that have been placed in them since the start.
func (k *strike) partsNow(ctx context.Context, t *target, units []unit) []lab.Process {
	parts := partsOf(units)
	if t == nil || !t.composite() || k.outside {
		return parts
	}
	now, _ := k.lab.Processes(ctx, selectorsOf(units)...) // if the lab is gone, the injection says so
	return append(parts, filter(now, func(p lab.Process) bool { return isReplica(p) && k.roster.byName[p.Name].Name == "" })...)
}

// withNeighbours adds this machine's replicas that share a process with any of parts.
func (k *strike) withNeighbours(ctx context.Context, parts []lab.Process) []lab.Process {
	all, _ := k.lab.Processes(ctx, string(lab.Replica)) // if the lab is gone, the injection says so
	named, shared := namesOf(parts), map[int]bool{}
	for _, p := range all {
		shared[p.PID] = shared[p.PID] || p.PID != 0 && named[p.Name]
	}
	return append(parts, filter(all, func(p lab.Process) bool { return shared[p.PID] && !named[p.Name] })...)
}

// wrongSource is a replica of the first target's shard that is not its primary:
// another follower if there is one, and else the target itself.
func (k *strike) wrongSource() string {
	first := k.parts[0]
	for _, p := range k.roster.byShard[first.Shard] {
		if p.Name != first.Name && p.Name != k.before[first.Name].GetRecord().GetPrimary() {
			return p.Addr
		}
	}
	return first.Addr
}

// replicas lists this machine's replicas that the fault reaches. A network fault
// reaches one only if it comes between it and another of its shard.
func (k *strike) replicas() []lab.Process {
	return filter(k.parts, func(p lab.Process) bool {
		return isReplica(p) && p.Local && (!k.action.is(splits) ||
			slices.ContainsFunc(k.roster.byShard[p.Shard], func(other lab.Process) bool { return k.standing.separates(p.Name, other.Name) }))
	})
}

// performs reports whether this machine is the one to do what is done only once.
func (k *strike) performs() bool {
	return len(k.units) == 0 && k.Machine == 0 || slices.ContainsFunc(k.units, func(u unit) bool { return u.machine == k.Machine })
}

func (k *strike) describe() string {
	const shown = 3
	var names []string
	for _, u := range k.units[:min(len(k.units), shown)] {
		names = append(names, u.name)
	}
	text := strings.Join(names, ", ")
	if len(k.units) > shown {
		text += fmt.Sprintf(" and %d more", len(k.units)-shown)
	}
	if k.fault.Setting != "" {
		text += fmt.Sprintf(": %s %s", k.fault.Setting, k.fault.Value)
	}
	return cmp.Or(text, strings.Join(k.args, " "))
}

// inject makes the fault, probes what follows, and lifts it in time.
func (k *strike) inject(ctx context.Context, release func()) error {
	onlyReplicas := !slices.ContainsFunc(k.parts, func(p lab.Process) bool { return !isReplica(p) })
	lasts := k.action.is(stands) && (!k.action.is(exits) || !onlyReplicas)
	probes := k.planProbes(k.life)
	k.announce(lasts, len(probes))
	if lasts {
		k.conditions.add(k.standing)
	}
	landed := k.claims.land(k.replicas())
	defer landed()
	shut, tried := k.shutByOthers(nil), time.Now()
	injection, err := k.land()
	if err != nil {
		return k.void(err, probes, tried, shut)
	}
	k.followStore()
	k.startProbes(probes, injection.At)
	k.standByToWaive()
	landed()
	release()
	switch {
	case k.action.name == doDestroy:
		return nil
	case !lasts && k.action.is(stands):
		_, err = k.lab.Undo(k.life, injection.ID)
		return err
	case !lasts:
		return nil
	case k.lasts == 0 && onlyReplicas && k.action.freezes():
		// It ends when an agent kills the replica, or else with the timeline.
		var repaired context.CancelFunc
		ctx, repaired = context.WithCancel(ctx)
		defer repaired()
		k.probing.Go(func() { k.probes.Wait(); repaired() })
	}
	injection.ID, err = k.stand(ctx, injection)
	return errors.Join(err, k.lift(injection.ID))
}

func (k *strike) startProbes(probes []probe, began time.Time) {
	for _, start := range probes {
		watch := start(began)
		k.probes.Add(1)
		k.probing.Go(func() {
			defer k.probes.Done()
			watch()
		})
	}
}

// shutByOthers reports whether another fault can keep a client from logging in to the
// one replica that is to be set. A primary holds logins while it has no write quorum.
// ill, if set, says which of its followers have yet to recover from an earlier fault.
func (k *strike) shutByOthers(ill func(id string) bool) bool {
	if k.action.name != doSet || len(k.parts) != 1 {
		return false
	}
	target := k.parts[0]
	down := func(name string) bool { return k.conditions.has(name, silences|afflicts) }
	record := k.before[target.Name].GetRecord()
	return down(target.Name) || named(k.before[target.Name]) && !shard.HasQuorum(record, func(id string) bool {
		return !down(id) && !k.conditions.cut(target.Name, id) && (ill == nil || id == target.Name || !ill(id))
	})
}

// void records that the injection failed. If other trouble explains that, the drill
// can still pass, so a fault that may have landed first keeps its probes.
func (k *strike) void(failure error, probes []probe, tried time.Time, wasShut bool) error {
	k.conditions.remove(k.standing)
	replicas := k.replicas()
	explained := len(replicas) == 1 && overtaken(k.before[replicas[0].Name], k.ask(k.life, replicas[0]), failure)
	// A primary that loses its write quorum lets no session in, and ends those that it has.
	if !explained && len(replicas) == 1 && (lab.NoSession(failure) || strings.HasSuffix(failure.Error(), io.ErrUnexpectedEOF.Error())) {
		v := k.survey(k.life, replicas[0].Shard)
		explained = wasShut || k.shutByOthers(func(id string) bool { return !v.healthy(id) || v.statuses[id].GetUnready() != "" })
	}
	probed := explained && !lab.NoSession(failure)
	k.history.Add(history.Event{Lift: &history.Lift{Fault: k.id, Void: true, Probed: probed}})
	if probed {
		k.startProbes(probes, tried)
	}
	if explained {
		return fmt.Errorf("%w: %w", errVanished, failure)
	}
	if len(replicas) == 1 && lab.NoSession(failure) {
		return fmt.Errorf("%w: %w", errShutOut, failure)
	}
	return failure
}

func (k *strike) hitsGlobalStore() bool {
	return slices.ContainsFunc(k.parts, func(p lab.Process) bool { return p.Kind == lab.GlobalStore })
}

// followStore notes whether the global store is down. One that flaps is never surely so.
func (k *strike) followStore() {
	if k.hitsGlobalStore() && k.flap == 0 {
		k.global.follow(k.conditions.globalDown())
	}
}

func (k *strike) land() (injection lab.Injection, err error) {
	switch {
	case k.outside:
		return lab.Injection{At: time.Now()}, nil
	case k.action.is(rewinds) && k.hitsGlobalStore():
		k.global.across(func() { injection, err = k.injector(k.lab, k.life, k.fault) })
		return injection, err
	}
	return k.injector(k.lab, k.life, k.fault)
}

// stand waits out a fault, flapping it if asked, and returns what is left to undo.
func (k *strike) stand(ctx context.Context, injection lab.Injection) (id uint64, err error) {
	if k.lasts > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, injection.At.Add(k.lasts))
		defer cancel()
	}
	// An agent that is killed forgets what it caught, so that is asked meanwhile.
	for k.mustCatch() && k.caught == 0 && sched.Rest(ctx, pickPause/2) {
		k.caught, _ = k.lab.Caught(ctx, injection.ID) // lift asks again
	}
	for k.flap > 0 && !k.outside && sched.Rest(ctx, k.flap) {
		_, err := k.lab.Undo(k.life, injection.ID)
		if k.conditions.rest(k.standing); err != nil || !sched.Rest(ctx, k.gap) {
			return 0, err
		}
		k.standing.resting.Store(false)
		if injection, err = k.injector(k.lab, k.life, k.fault); err != nil {
			return 0, err
		}
	}
	if k.fault.Action == lab.Steal {
		k.recordTheft(ctx, injection.Hit)
	}
	<-ctx.Done()
	return injection.ID, nil
}

// mustCatch reports whether the fault fails the drill if it catches no request.
func (k *strike) mustCatch() bool {
	return slices.Contains([]lab.Action{lab.Hold, lab.Late, lab.Repeat}, k.fault.Action) && !k.mayFail && k.roster.machines == 1
}

func (k *strike) lift(id uint64) error {
	// The store can take writes before Undo returns, but P1's clock must not start before it does.
	k.standing.ending.Store(true)
	k.followStore()
	if k.fault.Action == lab.HostEmpty {
		defer k.audit.restart(k.standing.targets)()
	}
	undone, err := k.lab.Undo(k.life, id)
	k.conditions.remove(k.standing)
	k.history.Add(history.Event{Lift: &history.Lift{Fault: k.id}})
	if err == nil && k.mustCatch() && k.caught+undone.Caught == 0 {
		err = errors.New("no request was caught")
	}
	return err
}
