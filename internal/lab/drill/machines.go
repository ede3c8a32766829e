package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

const (
	// startTimeout is how long a machine that is ready waits for the others.
	startTimeout = 5 * time.Minute
	// noticeRounds is how many times the others look for the start before it comes.
	noticeRounds = 4
)

// OutsideFault is a fault that the operator is to make.
type OutsideFault struct {
	Action string `json:"action"`
	// At is in seconds from the start. For is 0 if the fault has no end.
	At  float64 `json:"at_s"`
	For float64 `json:"for_s"`
	// Machines are indexes into the list of machines.
	Machines []int `json:"machines"`
	OneWay   bool  `json:"one_way,omitempty"`
}

// Plan is what an operator needs to run a drill on several machines.
type Plan struct {
	// Length is in seconds. Reading back takes some more.
	Length float64 `json:"length_s"`
	// Cells lists each cell's machines.
	Cells   map[string][]int `json:"cells"`
	Outside []OutsideFault   `json:"outside"`
}

// Prepare writes into dir what every machine needs a copy of.
func (d *Drill) Prepare(dir string, machines, outside []string) (*Plan, error) {
	if err := errors.Join(CheckOutside(outside), lab.Prepare(dir, d.Topology, machines)); err != nil {
		return nil, err
	}
	cfg, err := config.Load(filepath.Join(dir, "cellmend.yaml"))
	if err != nil {
		return nil, err
	}
	plan := &Plan{Length: d.Length.Seconds(), Cells: map[string][]int{}}
	var parts []lab.Process
	add := func(name string, kind lab.Kind, cell, addr string) {
		address, _, _ := net.SplitHostPort(addr) // the configuration has been checked
		p := lab.Process{Name: name, Kind: kind, Cell: cell, Machine: slices.Index(machines, address)}
		parts, plan.Cells[cell] = append(parts, p), append(plan.Cells[cell], p.Machine)
	}
	for _, cell := range cfg.Cells {
		for _, host := range cell.Hosts {
			add(host.Name, lab.Host, cell.Name, host.Addr)
		}
		for _, agent := range cell.Agents {
			add(agent.Name, lab.Agent, cell.Name, agent.Addr)
		}
		for _, member := range cell.Store.Members {
			add(member.Name, lab.CellStore, cell.Name, member.Addr)
		}
	}
	for _, member := range cfg.Global.Members {
		add(member.Name, lab.GlobalStore, member.Cell, member.Addr)
	}
	for cell, indexes := range plan.Cells {
		plan.Cells[cell] = slices.Compact(slices.Sorted(slices.Values(indexes)))
	}
	plan.Outside, err = d.outsideFaults(newRoster(d.Topology, parts), outside)
	return plan, err
}

func (d *Drill) outsideFaults(r *roster, outside []string) ([]OutsideFault, error) {
	faults := []OutsideFault{}
	for _, s := range filter(d.steps, func(s *step) bool { return slices.Contains(outside, s.action.name) }) {
		for o := range s.occurrences(d.Seed) {
			units, err := r.outsideTargets(o)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", s.where, err)
			}
			machines := map[int]bool{}
			for _, p := range partsOf(units) {
				machines[p.Machine] = true
			}
			faults = append(faults, OutsideFault{s.action.name, o.at.Seconds(), o.lasts.Seconds(), slices.Sorted(maps.Keys(machines)), s.fault.OneWay})
		}
	}
	return faults, nil
}

// outsideTargets picks whole machines. It spares the first from what would end
// its process, since that one records the global store's revisions.
func (r *roster) outsideTargets(o occurrence) ([]unit, error) {
	t := o.target
	if t.kind != kindCell && t.kind != kindMachine || t.set != "" || t.except != "" || o.peers != nil || o.flap > 0 {
		return nil, errors.New("a fault from outside takes cells or machines as its target, with no sets, peers or flapping")
	}
	onFirst := func(p lab.Process) bool { return p.Machine == 0 }
	units := filter(r.matching(t, r.units(t.kind)), func(u unit) bool { return o.action.is(splits) || !slices.ContainsFunc(u.parts, onFirst) })
	units, err := draw(o.random, t, units)
	if err != nil {
		return nil, fmt.Errorf("%w; only a partition may take in the first machine", err)
	}
	for i, u := range units {
		if t.kind == kindMachine {
			units[i].parts = filter(r.all, func(p lab.Process) bool { return p.Machine == u.machine })
		}
	}
	return units, nil
}

// foresee works out which machines will be taken down, and which for good.
func (r *run) foresee() error {
	faults, err := r.outsideFaults(r.roster, r.Outside)
	gone := map[int]bool{}
	for _, f := range filter(faults, func(f OutsideFault) bool { return f.Action != string(lab.Partition) }) {
		for _, machine := range f.Machines {
			gone[machine] = gone[machine] || f.For == 0
		}
	}
	r.doomed, r.survivors = slices.Sorted(maps.Keys(gone)), r.roster.machines
	for _, forGood := range gone {
		if forGood {
			r.survivors--
		}
	}
	return err
}

// drivers lists the machines that drive load, with the cells of this one's clients.
// A machine with no host is left to its store or agent.
func (r *run) drivers() (machines []int, cells []string) {
	for _, p := range r.roster.byKind[lab.Host] {
		if slices.Contains(r.profile.Cells, p.Cell) && !slices.Contains(r.doomed, p.Machine) {
			if machines = append(machines, p.Machine); p.Local && !slices.Contains(cells, p.Cell) {
				cells = append(cells, p.Cell)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(machines))), cells
}

// clientCores is how many of this machine's processors the fleet leaves to the clients. The kernel gives the clients'
// one process no more than it gives one of a thousand replicas, so on a full machine they would send only part of the load.
func (r *run) clientCores() int {
	// When most shards fail together, each takes the clients a handshake and several probes.
	const mostShare, shardsPerCore = 4, 800
	if r.ClientCores != nil {
		return *r.ClientCores
	}
	writesPerCore := 1500 // a SQL driver sends each by itself
	if !r.speaksSQL() {
		writesPerCore = 16000
	}
	cores := max(int(r.profile.Rate)/writesPerCore, len(r.Topology.Shards())/shardsPerCore)
	return min(cores/lab.PreparedMachines(r.Prepared), runtime.NumCPU()/mostShare)
}

// persist repeats a step before the start. A machine that gave up would take its
// replicas with it, and so make others give up too.
func (r *run) persist(ctx context.Context, step func() error) error {
	return lab.Retry(ctx, min(time.Duration(r.roster.machines)*time.Second, startTimeout/2), r.meetEvery(), step)
}

// meetEvery keeps all the machines together under 500 requests a second.
func (r *run) meetEvery() time.Duration {
	return 300*time.Millisecond + time.Duration(r.roster.machines)*2*time.Millisecond
}

// scatter is a random wait that keeps all the machines together to about 70 new
// connections a second. Many more at once would time out, be made again, and never end.
func (r *run) scatter() time.Duration {
	return rand.N(time.Duration(r.roster.machines) * 14 * time.Millisecond)
}

// meet waits until a number of machines have reached a stage.
func (r *run) meet(ctx context.Context, stage string, machines int) error {
	if r.roster.machines == 1 {
		return nil
	}
	prefix := drillPrefix + stage + "/"
	count := store.Get(prefix).Prefix()
	count.Kind = store.OpCount
	ops := []store.Op{store.Put(prefix+strconv.Itoa(r.Machine), nil), count}
	for arrived := int64(0); ; {
		pause := r.meetEvery()
		if result, err := r.global.txn(ops...); err != nil {
			pause += r.scatter()
		} else {
			if arrived, ops = result.Results[len(ops)-1].Count, []store.Op{count}; arrived >= int64(machines) {
				return nil
			}
		}
		if !sched.Rest(ctx, pause) {
			return fmt.Errorf("only %d of %d machines were %s in time", arrived, machines, stage)
		}
	}
}

func (r *run) awaitAll(ctx context.Context, stage string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return r.meet(ctx, stage, r.roster.machines)
}

// agreeStart returns the zero of the timeline, once this machine is ready.
func (r *run) agreeStart(ctx context.Context) (time.Time, error) {
	if late := time.Since(r.StartAt); !r.StartAt.IsZero() && late > 0 {
		return time.Time{}, fmt.Errorf("the fleet was ready %v after the start time: give a later one", late.Round(time.Second))
	}
	if !r.StartAt.IsZero() {
		return r.StartAt, nil
	}
	if r.roster.machines == 1 {
		return time.Now(), nil
	}
	if err := r.awaitAll(ctx, "ready"); err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	const key = drillPrefix + "start"
	ops := []store.Op{store.Get(key)}
	if r.Machine == 0 {
		ops = []store.Op{store.Put(key, strconv.AppendInt(nil, time.Now().Add(time.Second+noticeRounds*r.meetEvery()).UnixNano(), 10)), store.Get(key)}
	}
	for {
		if result, err := r.global.txn(ops...); err == nil && result.Results[len(ops)-1].Value() != nil {
			nanos, err := strconv.ParseInt(string(result.Results[len(ops)-1].Value()), 10, 64)
			return time.Unix(0, nanos), err
		}
		if !sched.Rest(ctx, r.meetEvery()) {
			return time.Time{}, errors.New("the first machine announced no start time")
		}
	}
}
