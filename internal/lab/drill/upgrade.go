package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

const doUpgrade = "upgrade"

func (s *step) upgrades() bool { return s.action.name == doUpgrade }

// upgrade follows docs/deploy.md on one machine after another, and starts on each
// no sooner than the step's delay after the one before.
func (k *strike) upgrade(ctx context.Context) error {
	if k.roster.machines > 1 || k.Topology.Packed || k.target.kind != string(lab.Host) {
		return errors.New("an upgrade takes hosts as its targets, in a lab that is on one machine and not packed")
	}
	next := time.Now()
	for _, u := range k.units {
		if !sched.Rest(ctx, time.Until(next)) {
			return ctx.Err()
		}
		next = time.Now().Add(k.fault.Delay)
		if err := k.upgradeMachine(k.roster.byName[u.host]); err != nil {
			return fmt.Errorf("%s: %w", u.host, err)
		}
	}
	return nil
}

// sharers lists what runs beside a host. Each part of a lab has an address of
// its own, so each kind of part is dealt out among its cell's hosts.
func (r *roster) sharers(host lab.Process) (names []string) {
	hosts := r.inCell(lab.Host, host.Cell)
	dealt := 0
	for _, kind := range []lab.Kind{lab.CellStore, lab.GlobalStore, lab.Agent, lab.Gateway} {
		for _, p := range r.inCell(kind, host.Cell) {
			if hosts[dealt%len(hosts)].Name == host.Name {
				names = append(names, p.Name)
			}
			dealt++
		}
	}
	return names
}

func (k *strike) upgradeMachine(host lab.Process) error {
	onHost := host.Name + "/" + string(lab.Replica)
	replicas, err := k.lab.Processes(k.life, onHost)
	if err != nil {
		return err
	}
	event := &history.Fault{ID: int(k.lastFault.Add(1)), Action: doUpgrade, Label: k.label, Target: host.Name, Lasts: true}
	for _, p := range replicas {
		event.Harmed, event.Shards = append(event.Harmed, p.Name), append(event.Shards, p.Shard)
	}
	k.history.Add(history.Event{Fault: event})
	defer k.troubles.begin(host)()
	defer k.history.Add(history.Event{Lift: &history.Lift{Fault: event.ID}})

	units := append(k.roster.sharers(host), host.Name)
	if _, err := k.injector(k.lab, k.life, lab.Fault{Action: lab.Upgrade, Targets: units}); err != nil {
		return err
	}
	// A drain is refused while another fault leaves a shard with no member to spare.
	if err := k.insist("drain", host.Name); err != nil {
		return err
	}
	before := map[string]uint64{}
	for _, p := range replicas {
		before[p.Name] = k.ask(k.life, p).GetBootId()
	}
	if err := k.command([]string{"host", "stop-replicas", "--data-dir", host.DataDir}, unit{}); err != nil {
		return err
	}
	if err := k.awaitRestarts(onHost, before); err != nil {
		return err
	}
	if err := k.insist("undrain", host.Name); err != nil {
		return err
	}
	return k.checkUpgraded(append(units, onHost))
}

// insist repeats an operator's command until it succeeds.
func (k *strike) insist(args ...string) error {
	return lab.Retry(k.life, check.RepairLimit, surveyEvery, func() error { return k.command(args, unit{}) })
}

// awaitRestarts waits until each replica that the selector now picks is healthy,
// in another run than before. One may be replaced meanwhile.
func (k *strike) awaitRestarts(selector string, before map[string]uint64) error {
	return lab.Retry(k.life, check.RepairLimit, surveyEvery, func() error {
		replicas, err := k.lab.Processes(k.life, selector)
		for _, p := range replicas {
			if now := k.ask(k.life, p); !lab.Healthy(now) || now.GetBootId() == before[p.Name] {
				return fmt.Errorf("%s is not back %v after it was stopped: %s", p.Name, check.RepairLimit, describe(now))
			}
		}
		return err
	})
}

// checkUpgraded fails if any of the processes still runs an older program.
func (k *strike) checkUpgraded(selectors []string) error {
	processes, err := k.lab.Processes(k.life, selectors...)
	if err != nil || k.From == "" {
		return err
	}
	for _, p := range processes {
		link := fmt.Sprintf("/proc/%d/exe", p.PID)
		// A process that another fault has ended has no program.
		program, _ := os.Readlink(link)
		running, err := os.Stat(link)
		if older, missing := os.Stat(filepath.Join(k.From, filepath.Base(program))); err == nil && missing == nil && os.SameFile(running, older) {
			return fmt.Errorf("%s still runs %s", p.Name, program)
		}
	}
	return nil
}
