package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/cpu"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/load"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/store/etcd"
)

// Options say where and how a drill runs.
type Options struct {
	// Out gets the history, and Work the lab. Both must exist.
	Out, Work string
	// Programs, From, MadeBy and Isolated are as for a lab.
	Programs, From, MadeBy string
	Isolated               bool
	// Prepared is a directory that Prepare wrote, and Machine this one's index.
	Prepared string
	Machine  int
	// StartAt is the zero of the timeline. If unset, that is when all are ready.
	StartAt time.Time
	// Outside names the faults that the operator makes, at the timeline's times.
	Outside []string
	// ClientCores is how many processors the fleet leaves to the clients. If it is nil, the load decides.
	ClientCores *int
	// GoesFirst gives this process a gateway's weight for the rest of its life. It is all of a machine's clients and
	// probes, so with the weight of one backend it starves on a full machine, and then times its own waits.
	GoesFirst bool
	// Timetable records where the machine's time goes, for the report. It is off by default, because reading every thread's
	// counts takes time from the fleet. Turn it on to choose what to speed up. journal/where-the-time-goes.md has its cost.
	Timetable bool
	// Progress is told of each stage.
	Progress func(string)
}

// run is one machine's part of a drill.
type run struct {
	*Drill
	Options
	lab      *lab.Lab
	injector func(*lab.Lab, context.Context, lab.Fault) (lab.Injection, error)
	probe    *lab.Probe
	operator *operator.Client
	stores   *etcd.Stores
	database load.Database
	load     *load.Load
	roster   *roster
	global   *global
	history  *history.Writer
	ops      *history.OpWriter
	start    time.Time
	// earlySteal stops gathering the steal from before the history, and returns it.
	earlySteal func() []*history.Steal
	// rejoined is when this machine was started again, after a loss of power.
	rejoined time.Time
	// doomed are the machines that faults from outside take down, and survivors
	// is how many run at the end.
	doomed    []int
	survivors int

	// life ends with the run, timeline with its last fault, and patience when
	// what has not recovered since is not waited for any longer.
	life, timeline, patience context.Context
	probing                  sync.WaitGroup

	conditions               *conditions
	claims                   *claims
	troubles                 *troubles
	sets                     map[string]*chosen
	counts                   storeCounts
	matches                  map[*target]func() candidates
	audit                    *trails
	lastFault, skipped, late atomic.Int64
	// forgotten has the names of the replicas whose tokens a fault has harmed.
	forgotten sync.Map
	// watching counts the repair probes that are under way.
	watching atomic.Int64
}

func (r *run) dataDir() string { return filepath.Join(r.Work, "data") }

func (r *run) problem(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	r.Progress("problem: " + text)
	r.history.Add(history.Event{Problem: &history.Problem{Text: text}})
}

// Run runs this machine's part of the drill, and leaves no process behind. What
// goes wrong once the timeline has started is in the history, not in the error.
//
// If Out has the history of a machine that lost power in a run that is still
// going on, that machine rejoins the run.
func (d *Drill) Run(ctx context.Context, options Options) error {
	return d.newRun(options).perform(ctx)
}

func (d *Drill) newRun(options Options) *run {
	r := &run{
		Drill: d, Options: options, injector: (*lab.Lab).Inject,
		claims: newClaims(), troubles: newTroubles(), sets: map[string]*chosen{}, matches: map[*target]func() candidates{},
	}
	r.counts.runs = map[string]map[string]etcd.Usage{}
	return r
}

func (r *run) perform(ctx context.Context) (err error) {
	if err := CheckOutside(r.Outside); err != nil {
		return err
	}
	if err := r.findEarlierRun(); err != nil {
		return err
	}
	removeRepository, err := r.lendRepository()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeRepository()) }()
	r.earlySteal = gatherSteal(ctx, filepath.Dir(r.Work))
	defer r.earlySteal()
	r.lab, err = lab.Up(ctx, lab.Options{
		Dir: r.Work, DataDir: r.dataDir(), Topology: r.Topology, Isolated: r.Isolated, Programs: r.Programs, From: r.From, MadeBy: r.MadeBy,
		Prepared: r.Prepared, Machine: r.Machine, Progress: r.Progress, SparedCores: r.clientCores(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.lab.Down()) }()
	if r.GoesFirst {
		cpu.GoFirst() // only now, so that the fleet does not inherit it
	}
	if !slices.Equal(r.lab.Shards(), r.Topology.Shards()) {
		return fmt.Errorf("%s was prepared for another fleet: give the same file, size and shards", r.Prepared)
	}
	disconnect, err := r.connect(ctx)
	defer disconnect()
	if err != nil {
		return err
	}
	return r.record(ctx)
}

func (r *run) findEarlierRun() error {
	if r.Prepared == "" {
		return nil
	}
	earlier, err := history.Open(r.Out)
	if err != nil {
		// With no run to rejoin, the lab would restart on data that no history accounts for.
		if entries, _ := os.ReadDir(r.dataDir()); len(entries) > 0 {
			return fmt.Errorf("%s has the data of an earlier run: remove it, or give a new directory", r.Work)
		}
		return nil
	}
	defer earlier.Close()
	start := time.Unix(0, earlier.Begin.Start)
	if !slices.Contains(earlier.Begin.Doomed, r.Machine) || time.Since(start) > r.Length+settleTimeout {
		return fmt.Errorf("%s has the history of an earlier run: give a new directory", r.Out)
	}
	r.start, r.rejoined = start, time.Now()
	r.Out, err = os.MkdirTemp(r.Out, history.RejoinedPrefix)
	return err
}

// connect opens everything that the drill talks to the fleet through.
func (r *run) connect(ctx context.Context) (disconnect func(), err error) {
	var closers []func()
	disconnect = func() {
		for _, closer := range slices.Backward(closers) {
			closer()
		}
	}
	processes, err := r.lab.Processes(ctx)
	if err != nil {
		return disconnect, err
	}
	r.roster = newRoster(r.lab.Topology(), processes)
	r.conditions = &conditions{roster: r.roster, on: map[string][]*standing{}}
	cfg, turns := r.lab.Config(), sched.NewReal()
	closers = append(closers, turns.Stop)
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, pki.Operator)
	if err != nil {
		return disconnect, err
	}
	if r.stores, err = etcd.OpenAll(turns, cfg, creds, ""); err != nil {
		return disconnect, err
	}
	closers = append(closers, r.stores.Close)
	r.global = &global{turns: turns, kv: r.stores.Global, records: r.Machine == 0}
	if r.probe, err = r.lab.Probe(); err != nil {
		return disconnect, err
	}
	closers = append(closers, r.probe.Close)
	if r.operator, err = operator.Dial(cfg); err != nil {
		return disconnect, err
	}
	closers = append(closers, r.operator.Close)
	if r.database, err = openDatabase(r.lab, r.roster, r.profile.Connections); err != nil {
		return disconnect, err
	}
	return disconnect, r.foresee()
}

func (r *run) opsPath() string {
	if r.Prepared != "" {
		return filepath.Join(r.Work, history.OpsFile)
	}
	return filepath.Join(r.Out, history.OpsFile)
}

// startLoad connects the clients, and writes what must be there before the start.
func (r *run) startLoad(ctx context.Context) (err error) {
	var shards []string
	for _, s := range r.roster.shards {
		shards = append(shards, s.Name)
	}
	if r.ops, err = history.CreateOps(r.opsPath(), history.Names{Shards: shards}); err != nil {
		return err
	}
	drivers, cells := r.drivers()
	if len(drivers) == 0 {
		return errors.New("every machine that could drive the load is to be taken down")
	}
	options := load.Options{
		Database: r.database, Profile: r.profile, Seed: r.Seed, Machine: r.Machine, Shards: shards, Record: r.ops.Add,
		Owns:    func(shard int) bool { return drivers[shard%len(drivers)] == r.Machine },
		Primary: func(ctx context.Context, name string) *api.Member { return shard.Primary(r.survey(ctx, name).record) },
	}
	if options.Profile.Cells = cells; !r.rejoined.IsZero() {
		options.Machine = int(r.rejoined.UnixMicro()) // its earlier keys' history is gone
	}
	err = r.persist(ctx, func() (err error) {
		r.load, err = load.New(ctx, options)
		return err
	})
	if err != nil {
		return err
	}
	errs := make([]error, len(shards))
	each(r.roster.shards, func(i int, s lab.Shard) {
		probed := r.rejoined.IsZero() && slices.ContainsFunc(r.roster.byShard[s.Name], func(p lab.Process) bool { return p.Local })
		if options.Owns(i) || probed {
			errs[i] = r.persist(ctx, func() error { return r.load.Warm(ctx, s.Name, options.Owns(i)) })
		}
		for _, bulk := range r.preload[s.Group] {
			if options.Owns(i) && errs[i] == nil {
				errs[i] = r.load.Preload(ctx, s.Name, bulk)
			}
		}
	})
	if err := cmp.Or(errs...); err != nil || !r.rejoined.IsZero() {
		return err
	}
	return r.load.Gather(ctx)
}

// awaitFleet returns once every machine is up, and every shard that needs a table has one.
func (r *run) awaitFleet(ctx context.Context) error {
	database, needsTables := r.database.(sqlDatabase)
	if err := r.awaitAll(ctx, "up"); err != nil || !needsTables {
		return err
	}
	if err := makeTables(ctx, database, r.roster, r.Machine); err != nil {
		return err
	}
	return r.awaitAll(ctx, "tables")
}

// ordinary counts this machine's agents, hosts and stores that have no priority over its replicas.
func (r *run) ordinary() int {
	return len(filter(r.roster.all, func(p lab.Process) bool {
		const usual = 20 // The kernel reports this less the niceness.
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, p.PID)
		return p.PID != 0 && slices.Contains([]lab.Kind{lab.Agent, lab.Host, lab.CellStore, lab.GlobalStore}, p.Kind) && err == nil && priority <= usual
	}))
}

// record is the whole of a history, from the load's start to the last reading.
func (r *run) record(ctx context.Context) (err error) {
	if r.rejoined.IsZero() {
		if err := r.awaitFleet(ctx); err != nil {
			return err
		}
	}
	var end context.CancelFunc
	r.life, end = context.WithCancel(ctx)
	defer end()
	r.expectTargets()
	r.Progress("connecting the clients")
	err = r.startLoad(ctx)
	if r.ops != nil {
		defer r.ops.Close()
	}
	if r.load != nil {
		defer r.load.Close()
	}
	if err != nil {
		return err
	}
	awaitStart := readAhead(r.life, r.read)
	if r.start.IsZero() {
		if r.start, err = r.agreeStart(ctx); err != nil {
			return err
		}
	}
	r.history, err = history.Create(r.Out, history.Begin{
		Drill: r.Name, About: r.About, Seed: r.Seed, Size: r.Size, Engine: r.lab.Topology().Engine, Packed: r.lab.Topology().Packed,
		Shards: len(r.roster.shards), Replicas: r.Topology.Replicas(), Machine: r.Machine, Machines: r.roster.machines,
		Start: r.start.UnixNano(), Doomed: r.doomed, Rejoined: !r.rejoined.IsZero(), Ordinary: r.ordinary(),
		Timetable: r.Timetable, Expect: r.expect, Goals: r.goals,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.history.Close()) }()
	r.history.Flush()

	r.global.history, r.global.life = r.history, r.life
	if r.MadeBy != "" {
		if r.global.rolledThrough, err = r.global.revision(ctx); err != nil {
			return err
		}
	}
	r.global.start(0)
	defer r.global.close()
	defer end()
	return r.conduct(awaitStart)
}
