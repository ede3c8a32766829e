package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

const (
	defaultPatience = 30 * time.Second
	placeTimeout    = 10 * time.Second
	placeWorkers    = 256
	specsAtOnce     = 2048
)

// Options adjust Apply. The zero value is usable.
type Options struct {
	DryRun bool
	// Retire names the replicas, shards or groups whose replicas may be retired.
	Retire []string
	// GiveUp names the replicas without which a new shard may start, though they may have adopted data.
	GiveUp []string
	// Excess is how much each host's replicas are measured to weigh beyond one each. It may be nil.
	Excess map[string]int
	// Told is needed only after the stores have lost specs.
	Told Recollection
	// Sampler is needed only with Told.KeyShards. Apply sets it.
	Sampler KeySampler
	// Notary signs placements. Apply sets it.
	Notary transport.Notary
	// Password reads the fleet's. Apply sets it.
	Password func() (string, error)
	// As names the operator's certificate. The default is the shared one.
	As string
	// Patience is how long a store or host may fail to answer. The default is 30 s.
	Patience time.Duration
	// Wait is how long to wait for the agents to commit every shard's record.
	Wait time.Duration
	// Tester may be nil if no group's declaration changes.
	Tester Tester
	// Vetter may be nil. A dry run then asks no server about new settings.
	Vetter Vetter
	// Planned is called before the first change.
	Planned  func(*Plan)
	Progress func(stage string, done, total int)
}

// Apply makes a fleet what a file says, with the operator's certificate.
func Apply(ctx context.Context, cfg *config.Config, file File, opts Options) (plan *Plan, err error) {
	if err := Check(file, cfg); err != nil {
		return nil, err
	}
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, cmp.Or(opts.As, pki.Operator))
	if err != nil {
		return nil, err
	}
	opts.Sampler, opts.Notary, opts.Password = portSampler(ctx, cfg, creds), creds, cfg.Password
	turns := sched.NewReal()
	stores, err := etcd.OpenAll(turns, cfg, creds, "")
	if err != nil {
		return nil, err
	}
	defer stores.Close()
	dialer := mtls.NewDialer(creds, mtls.Options{})
	defer dialer.Close()
	defer turns.Stop()
	defer context.AfterFunc(ctx, turns.Stop)()
	admin := store.NewAdmin(turns, cfg.Fleet, stores.Global, stores.Cells).At(cfg.Global.Addrs()).From(store.PlaceOf(cfg.Regions(), cfg.GlobalCell()))
	if turns.Enter(func() { plan, err = Carry(turns, dialer.Network(turns), admin, cfg, file, opts) }) != nil {
		return nil, fmt.Errorf("%w: run it again to finish", context.Cause(ctx))
	}
	return plan, err
}

type applier struct {
	Options
	sched sched.Scheduler
	net   transport.Network
	admin *store.Admin
	cfg   *config.Config
	edit  *store.Edit
	// trials are the shards with a replica that is trying a declaration which is not stored yet.
	trials []*Shard
}

// Carry is Apply of a checked file, as deterministic code that has the turn.
func Carry(s sched.Scheduler, net transport.Network, admin *store.Admin, cfg *config.Config, file File, opts Options) (*Plan, error) {
	a := &applier{Options: opts, sched: s, net: net, admin: admin, cfg: cfg}
	if a.Progress == nil {
		a.Progress = func(string, int, int) {}
	}
	if !a.DryRun {
		// This comes first, since it brings the specs back to a store that was emptied.
		if err := a.prepareStore(file); err != nil {
			return nil, err
		}
	}
	state, err := a.read()
	if err != nil {
		return nil, err
	}
	plan, err := Make(cfg, file, state)
	if err == nil {
		// Only a plan shows which groups grow.
		if state.Locales, err = a.inheritedLocales(file, plan, state); len(state.Locales) > 0 {
			plan, err = Make(cfg, file, state)
		}
	}
	if err == nil {
		err = a.checkKeyShards(plan, state)
	}
	if err != nil {
		return nil, err
	}
	if a.Planned != nil {
		a.Planned(plan)
	}
	if err := plan.CheckRetirements(a.Retire); err != nil {
		return plan, err
	}
	if err := a.checkAdoptionsKept(plan); err != nil {
		return plan, err
	}
	if err := a.checkCertificatesKnown(plan, state); err != nil {
		return plan, err
	}
	if a.DryRun {
		return plan, a.vetDeclarations(plan)
	}
	if err := a.tryDeclarations(plan); err != nil {
		return plan, a.undoTrials(err)
	}
	a.saltPassword(plan)
	a.requireProofs(plan, state)
	endorse := func(plan *Plan) error { return a.endorse(plan, state) }
	placeBefore := func(plan *Plan) error { return a.place(plan, (*Shard).beforeSpec) }
	placeAfter := func(plan *Plan) error { return a.place(plan, (*Shard).afterSpec) }
	steps := []func(*Plan) error{a.withdraw, placeBefore, endorse, a.writeSpecs, placeAfter}
	if !state.couldHideShard(file) {
		steps = append(steps, func(*Plan) error { return a.persist("writing to the global store", a.edit.Settle) })
	}
	for _, step := range steps {
		if err := step(plan); err != nil {
			return plan, a.undoTrials(fmt.Errorf("%w; run it again to finish", err))
		}
	}
	a.spreadModes(plan)
	return plan, a.await(plan)
}

// spreadModes writes the specs that limit repairs, or have just ceased to, to the cells' own stores. An agent that
// is cut off from the global store goes on repairing, so it must hear of a mode there. One that hears nothing may repair until its lease ends.
func (a *applier) spreadModes(plan *Plan) {
	var specs []*api.Spec
	for _, s := range plan.Shards {
		if s.was.GetRevision() > 0 && (s.was.GetMode() != api.Mode_MODE_EVERYTHING || s.Spec.GetMode() != api.Mode_MODE_EVERYTHING) {
			specs = append(specs, s.Spec)
		}
	}
	if len(specs) == 0 {
		return
	}
	for _, cell := range a.admin.MirrorSpecs(specs) {
		plan.Undone = append(plan.Undone, fmt.Sprintf("the store of cell %s did not answer, so an agent there that can't reach the global store keeps to the earlier mode until it can", cell))
	}
	if slices.ContainsFunc(specs, func(s *api.Spec) bool { return s.GetMode() != api.Mode_MODE_EVERYTHING }) {
		a.sched.Sleep(timing.Default().Store().HoldBinds())
	}
}

// persist repeats a step while it gets no answer.
func (a *applier) persist(what string, step func() error) error {
	for start := a.sched.Now(); ; a.sched.Sleep(100 * time.Millisecond) {
		err := step()
		if err == nil {
			return nil
		}
		unreached := errors.Is(err, transport.ErrDown) || errors.Is(err, transport.ErrSilent) || errors.Is(err, store.ErrUnavailable) || errors.As(err, new(*unheard))
		passing := unreached || errors.Is(err, store.ErrReopening) || api.Refused(err, api.Code_CODE_BUSY)
		if !passing || a.sched.Now().Sub(start) > cmp.Or(a.Patience, defaultPatience) {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}

// withdraw takes back what an earlier apply placed and never used. That apply is ended first, in case it still runs.
// A host that is down keeps its part until the next apply.
func (a *applier) withdraw(plan *Plan) error {
	if len(plan.Withdraw) == 0 {
		return nil
	}
	if err := a.persist("writing to the global store", a.edit.Interrupt); err != nil {
		return err
	}
	silent := map[string]bool{}
	inParallel(a.sched, plan.Withdraw, func(r *api.Registration) {
		request := &api.WithdrawRequest{Target: shard.Identity(a.cfg.Fleet, r.GetShard(), r.GetMember()), OriginId: plan.fleetID}
		if err := a.callHost(r.GetMember().GetHost(), request, new(api.Empty), placeTimeout, silent); err != nil {
			plan.Undone = append(plan.Undone, fmt.Sprintf("%s stays on %s until a later apply: %v", r.GetMember().GetId(), r.GetMember().GetHost(), err))
		}
	})
	return nil
}

// place tells the hosts, and stops at the first that fails.
func (a *applier) place(plan *Plan, part func(*Shard) []*api.Registration) error {
	addrs := map[string]string{}
	for _, h := range a.cfg.Hosts() {
		addrs[h.GetName()] = h.GetAddr()
	}
	var queue []*api.Registration
	specs, records, created := map[string]*api.Spec{}, map[string]*api.Record{}, map[string]bool{}
	for _, s := range plan.Shards {
		queue, specs[s.Spec.GetShard()] = append(queue, part(&s)...), s.Spec
		records[s.Spec.GetShard()], created[s.Spec.GetShard()] = s.record, slices.Contains(s.Changes, Created)
	}
	var failure error
	done, total := 0, len(queue)
	sched.Each(a.sched, make([]struct{}, min(total, placeWorkers)), func(struct{}) {
		for len(queue) > 0 && failure == nil {
			replica := queue[0]
			queue = queue[1:]
			member, placed := replica.GetMember(), new(api.Registration)
			to := transport.Endpoint{Name: member.GetHost(), Addr: addrs[member.GetHost()]}
			call := func() error {
				name := replica.GetShard()
				request := &api.PlaceRequest{Fleet: a.cfg.Fleet, Replica: replica.CloneVT(), NewShard: created[name]}
				if err := a.signer().Sign(request.GetReplica(), member.GetHost(), records[name], specs[name]); err != nil {
					return err
				}
				return a.net.Call(to, request, placed, placeTimeout)
			}
			err := a.persist("placing "+member.GetId(), call)
			if api.Refused(err, api.Code_CODE_FORBIDDEN_CHANGE) && member.GetAddr() == "" {
				a.rename(member, specs[replica.GetShard()])
				err = a.persist("placing "+member.GetId(), call)
			}
			if api.Refused(err, api.Code_CODE_WRONG_IDENTITY) && created[replica.GetShard()] {
				err = fmt.Errorf("%w (if `cellmend remove` took it and the stores have forgotten, add --removed %s)", err, replica.GetShard())
			}
			if err != nil {
				failure = cmp.Or(failure, err)
				return
			}
			// The spec shares the member. One that was retired meanwhile has new ports, as a new one has.
			member.Addr, member.DbAddr = placed.GetMember().GetAddr(), placed.GetMember().GetDbAddr()
			done++
			a.Progress("placing replicas", done, total)
		}
	})
	return failure
}

// rename names a new member as a replacement is named. Its host has refused the
// usual name, which was once that of a replica whose token was lost.
func (a *applier) rename(member *api.Member, spec *api.Spec) {
	id := config.ReplacementName(spec.GetShard(), member.GetCell(), a.sched.Rand().Uint32N(1<<16))
	if spec.GetFirstPrimary() == member.GetId() {
		spec.FirstPrimary = id
	}
	member.Id = id
}

// writeSpecs is the step that changes the fleet. Nothing before it does, so an apply that fails earlier leaves the list of cells alone.
func (a *applier) writeSpecs(plan *Plan) error {
	if err := a.persist("listing the cells", a.admin.ListCells); err != nil {
		return err
	}
	for _, name := range plan.removals {
		if err := a.persist("noting the removal of "+name, func() error { return a.edit.PutRemoval(name) }); err != nil {
			return err
		}
	}
	specs := slices.Clone(plan.removed)
	for _, s := range plan.Shards {
		if s.Spec.GetRevision() > s.was.GetRevision() {
			specs = append(specs, s.Spec)
		}
	}
	done := 0
	for batch := range slices.Chunk(specs, specsAtOnce) {
		if err := a.persist("writing specs", func() error { return a.edit.PutSpecs(batch) }); err != nil {
			return err
		}
		a.trials = slices.DeleteFunc(a.trials, func(s *Shard) bool { return slices.Contains(batch, s.Spec) })
		done += len(batch)
		a.Progress("writing specs", done, len(specs))
	}
	return nil
}

// carriedOut reports whether a record has what a spec asks for. The generation alone could be that of another apply's spec.
func carriedOut(spec *api.Spec, record *api.Record) bool {
	if record.GetSite() != nil {
		return !shard.Pending(record, spec) // the rest waits for the move back
	}
	// An apply waits for no observer to be retired, which a hold may put off for long.
	retires := func(r *api.RetiredObserver) bool { return r.GetGeneration() == spec.GetGeneration() }
	joins := func(m *api.Member) bool { return shard.Member(record, m.GetId()) == nil }
	sameCohort := len(spec.GetCohort()) == len(record.GetCohort()) && !slices.ContainsFunc(spec.GetCohort(), joins)
	onlyRetires := sameCohort && slices.ContainsFunc(spec.GetRetiredObservers(), retires)
	return (record.GetGeneration() >= spec.GetGeneration() || onlyRetires) && record.GetPolicy().EqualVT(spec.GetPolicy())
}

func (a *applier) await(plan *Plan) error {
	for start := a.sched.Now(); a.Wait > 0; a.sched.Sleep(min(100*time.Millisecond+a.sched.Now().Sub(start)/4, 2*time.Second)) {
		records, _ := a.admin.Records() // a store that is down shows as shards not done
		byShard := map[string]*api.Record{}
		for _, record := range records {
			byShard[record.GetShard()] = record
		}
		waiting := slices.DeleteFunc(slices.Clone(plan.Shards), func(s Shard) bool { return carriedOut(s.Spec, byShard[s.Spec.GetShard()]) })
		a.Progress("committing shards", len(plan.Shards)-len(waiting), len(plan.Shards))
		if len(waiting) == 0 {
			break
		}
		if a.sched.Now().Sub(start) > a.Wait {
			return fmt.Errorf("the plan is stored, but after %v the agents have yet to carry it out for %d shards: see `cellmend explain %s`", a.Wait, len(waiting), waiting[0].Spec.GetShard())
		}
	}
	return nil
}
