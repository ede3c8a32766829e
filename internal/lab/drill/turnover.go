package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/console/upkeep"
	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

const doReplaceHost = "replace-host"

// replaceHosts follows docs/upkeep.md for one host after another: a new machine joins its cell, and it is retired.
// It starts on each no sooner than the step's delay after the one before.
func (k *strike) replaceHosts(ctx context.Context) error {
	if k.roster.machines > 1 || k.target.kind != string(lab.Host) {
		return errors.New("it takes hosts as its targets, in a lab that is on one machine")
	}
	next := time.Now()
	for i, u := range k.units {
		if !sched.Rest(ctx, time.Until(next)) || time.Since(k.start) > k.Length {
			return fmt.Errorf("the load ended with %d hosts left: give the drill a longer length", len(k.units)-i)
		}
		next = time.Now().Add(k.fault.Delay)
		if err := k.replaceHost(k.roster.byName[u.host]); err != nil {
			return fmt.Errorf("%s: %w", u.host, err)
		}
	}
	return nil
}

func (k *strike) replaceHost(old lab.Process) error {
	hosts := k.roster.inCell(lab.Host, old.Cell)
	listed, fresh := filter(hosts, func(p lab.Process) bool { return !p.New }), filter(hosts, func(p lab.Process) bool { return p.New })
	place := slices.IndexFunc(listed, func(p lab.Process) bool { return p.Name == old.Name })
	if place >= len(fresh) {
		return errors.New("its cell needs as many new-hosts as hosts")
	}
	successor := fresh[place].Name
	replicas, err := k.lab.Processes(k.life, old.Name+"/"+string(lab.Replica))
	if err != nil {
		return err
	}
	event := &history.Fault{ID: int(k.lastFault.Add(1)), Action: doReplaceHost, Label: k.label, Target: old.Name, Lasts: true}
	for _, p := range replicas {
		event.Harmed, event.Shards = append(event.Harmed, p.Name), append(event.Shards, p.Shard)
	}
	k.history.Add(history.Event{Fault: event})
	defer k.troubles.begin(old)()
	defer k.history.Add(history.Event{Lift: &history.Lift{Fault: event.ID}})

	if _, err := k.injector(k.lab, k.life, lab.Fault{Action: lab.Join, Targets: []string{successor}}); err != nil {
		return err
	}
	if err := lab.Retry(k.life, check.RepairLimit, surveyEvery, func() error {
		fleet, err := k.operator.Placement(k.life)
		if err == nil && !upkeep.FindHost(fleet, successor).GetAlive() {
			err = fmt.Errorf("%s has joined, but agents do not see it run", successor)
		}
		return err
	}); err != nil {
		return err
	}
	// The drain is refused while another fault leaves a shard with no member to spare.
	if err := k.insist("retire", old.Name); err != nil {
		return err
	}
	return lab.Retry(k.life, check.RepairLimit, surveyEvery, func() error {
		left, err := k.lab.Processes(k.life, old.Name+"/all")
		if i := slices.IndexFunc(left, func(p lab.Process) bool { return p.PID != 0 }); i >= 0 {
			return fmt.Errorf("%s still runs after the retirement", left[i].Name)
		}
		return err
	})
}
