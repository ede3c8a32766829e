package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"cellmend/internal/console/upkeep"
	"cellmend/internal/roster"
)

type retirementReport struct {
	Retired string `json:"retired"`
	Done    bool   `json:"done"`
	// Replaced names the replicas that were moved off the host.
	Replaced []string `json:"replaced"`
	// Behind names the parts that have not confirmed the news, and so may still admit the host's key.
	Behind []string `json:"behind"`
}

func retireCommand() *cobra.Command {
	var atOnce, force bool
	c := newJobCommand(&cobra.Command{
		Use:   "retire HOST",
		Short: "Drain a host, move its replicas away, and end its key for good",
		Long: `Drain a host, replace its replicas on its cell's other hosts, and then have every part refuse its
key. A host that is running stops by itself, and one that is lost is refused if it returns. Its
name is never used again, so the machine can only join afresh. Its data stays on its disk.

It serves for a host that has joined and for one in cellmend.yaml. One that was cut short is
finished by running it again, and one that has finished can be repeated.`,
		Example: "  cellmend retire b-host2\n  cellmend retire b-host2 --at-once",
		Args:    oneName,
	}, placeNames, func(ctx context.Context, op *operation, job *upkeep.Job, args []string) error {
		report := retirementReport{Retired: args[0], Replaced: []string{}, Behind: []string{}}
		moved, err := retire(ctx, op, job, args[0], atOnce, force)
		for _, m := range moved {
			report.Replaced = append(report.Replaced, m.Replica)
		}
		summary := fmt.Sprintf("Retired %s, and replaced %d replicas.", args[0], len(moved))
		if report.Done = err == nil; report.Done {
			var caveat string
			report.Behind, caveat, err = awaitSpread(ctx, op)
			summary += caveat
		}
		return op.conclude(report, summary, err)
	})
	c.Flags().BoolVar(&atOnce, "at-once", false, "for a stolen machine: end its key first, so that its primaries fail over, and replace its replicas afterwards")
	c.Flags().BoolVar(&force, "force", false, "with --at-once: go on though a shard would stop, or though that can't be told")
	return c.Command
}

func retire(ctx context.Context, op *operation, job *upkeep.Job, name string, atOnce, force bool) (moved []upkeep.Move, err error) {
	// A stolen key must end even while the stores are down, and agents can't say where the replicas are.
	fleet, unseen := op.Placement(ctx)
	host, cell := upkeep.FindHost(fleet, name), cellOf(op, name)
	if host == nil && cell == "" && !roster.Find(op.roster, name).GetRetired() {
		return nil, cmp.Or(unseen, fmt.Errorf("the fleet has no host %q: see `cellmend status --json`", name))
	}
	if atOnce && !force && !roster.Find(op.roster, name).GetRetired() {
		if err := checkSpare(ctx, op, name); err != nil {
			return nil, fmt.Errorf("refused: %w. A retirement can't be undone, so nothing was changed: see `cellmend status --if-lost %s`, or add --force", err, name)
		}
		if err := job.Reserve(ctx, host); err != nil {
			return nil, fmt.Errorf("%w. Its key has not ended: run this again, or add --force", err)
		}
	}
	if atOnce {
		if err := op.RetireHost(ctx, cell, name, true); err != nil {
			return nil, err
		}
	}
	switch {
	case unseen != nil:
		err = unseen
	case host != nil:
		moved, err = job.RetireHost(ctx, fleet, host, atOnce)
	case slices.Contains(fleet.GetStaleCells(), cell):
		err = upkeep.CheckCurrent(fleet)
	case !atOnce && !roster.Find(op.roster, name).GetRetired():
		// It has never run, or its cell has forgotten it.
		err = op.RetireHost(ctx, cell, name, false)
	}
	switch {
	case err == nil:
		return moved, nil
	case atOnce:
		return moved, fmt.Errorf("its key has ended, but its replicas have not all been replaced: %w. Run it again to finish", err)
	}
	return moved, fmt.Errorf("%w. Run it again to finish. Until the key has ended, `cellmend undrain %s` keeps the host", err, name)
}

// checkSpare fails unless every shard is known to go on without a host.
func checkSpare(ctx context.Context, op *operation, host string) error {
	loss, err := op.IfLost(ctx, host)
	if err != nil {
		return fmt.Errorf("agents can't tell whether a shard needs %s (%w)", host, err)
	}
	if casualties := slices.Concat(loss.GetStop(), loss.GetUnknown()); len(casualties) > 0 {
		return fmt.Errorf("without %s, %s may stop (%s)", host, casualties[0].GetName(), casualties[0].GetWhy())
	}
	return nil
}

// cellOf returns the cell of a host that is listed or has joined, or "".
func cellOf(op *operation, host string) string {
	_, cell, _ := op.config.Host(host) // a retired one is only in the roster
	return cmp.Or(cell.Name, roster.Find(op.roster, host).GetCell())
}
