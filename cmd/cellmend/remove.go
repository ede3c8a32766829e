package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/upkeep"
	"cellmend/internal/roster"
)

type removalReport struct {
	Removed string `json:"removed"`
	Done    bool   `json:"done"`
	// Replaced names the replicas that were moved off a host.
	Replaced []string `json:"replaced"`
	// Unretired names a removed shard's replicas that are out of reach.
	Unretired []string `json:"unretired"`
}

func removeCommand() *cobra.Command {
	var yes, lost, onlyHost, onlyShard bool
	c := newJobCommand(&cobra.Command{
		Use:   "remove HOST|SHARD",
		Short: "Take a host or a shard out of the fleet for good",
		Long: `For a host, running or lost: replace its replicas on its cell's other hosts, wait until it
has been stopped, and forget it, so that it no longer counts as down.

For a shard: ask you to type its name, stop its writes, and retire its replicas. Their data stays
in their hosts' retired/ directories, and its name is never used again. It is refused if the
members that do not answer could go on taking writes, or if the shard owns a share of simdb's
keys and any such shard has had a write.

One that was cut short is finished by running it again. docs/upkeep.md says how to remove a cell.`,
		Example: "  cellmend remove b-host2\n  cellmend remove s0042",
		Args:    oneName,
	}, shardNames|placeNames, func(ctx context.Context, op *operation, job *upkeep.Job, args []string) error {
		name := args[0]
		report := removalReport{Removed: name, Replaced: []string{}, Unretired: []string{}}
		fleet, err := op.Placement(ctx)
		if err != nil {
			return err
		}
		host, shard, err := toRemove(fleet, name, onlyHost, onlyShard)
		if err != nil {
			return err
		}
		if host != nil {
			moved, err := job.RemoveHost(ctx, fleet, host)
			for _, m := range moved {
				report.Replaced = append(report.Replaced, m.Replica)
			}
			if report.Done = err == nil; err != nil {
				err = fmt.Errorf("%w. Run it again to finish, or keep the host with `cellmend undrain %s`", err, name)
			}
			summary := "Removed %s. Take it out of cellmend.yaml, and revoke its certificate with `cellmend init --revoke %[1]s`."
			if roster.Find(op.roster, name) != nil {
				summary = "Removed %s. End its key with `cellmend retire %[1]s`."
			}
			return op.conclude(report, fmt.Sprintf(summary, name), err)
		}
		if _, err := op.config.Cell(name); err == nil && !onlyShard {
			return errors.New("a cell is removed by moving its shards' members with `cellmend apply`: see \"Remove a cell\" in docs/upkeep.md")
		}
		if shard == nil {
			return fmt.Errorf("no agent that answers knows a host or shard %q, or it has been removed already: see `cellmend status`", name)
		}
		if !yes && !shard.GetRemoved() {
			fmt.Fprintf(op.notes, "This stops %s for good, and retires its %d replicas. To go on, type its name:\n", name, len(shard.GetReplicas()))
			if !strings.EqualFold(readLine(ctx, op), name) {
				return errors.New("not confirmed, and nothing was changed: type the shard's name, or give --yes in a script")
			}
		}
		left, err := job.RemoveShard(ctx, shard, lost)
		report.Done, report.Unretired = err == nil, append(report.Unretired, left...)
		summary := fmt.Sprintf("Removed %s. Its data is in its hosts' retired/ directories. Leave its group's count in the fleet file as it is.", name)
		if len(left) > 0 {
			summary += fmt.Sprintf("\nNot retired until their hosts and agents are back, and any hold has ended: %s.", strings.Join(left, ", "))
		}
		return op.conclude(report, summary, err)
	})
	c.Flags().BoolVar(&yes, "yes", false, "for a shard: don't ask")
	c.Flags().BoolVar(&lost, "lost", false, "for a shard: the members that do not answer are gone for good, so don't wait to fence them")
	c.Flags().BoolVar(&onlyHost, "host", false, "the name is a host's, where a shard has it too")
	c.Flags().BoolVar(&onlyShard, "shard", false, "the name is a shard's, where a host has it too")
	c.MarkFlagsMutuallyExclusive("host", "shard")
	return c.Command
}

// toRemove finds what a name stands for, which is one thing at most.
func toRemove(fleet *api.Placement, name string, onlyHost, onlyShard bool) (host *api.PlacedHost, shard *api.PlacedShard, err error) {
	if !onlyShard {
		host = upkeep.FindHost(fleet, name)
	}
	if !onlyHost {
		shard = upkeep.FindShard(fleet, name)
	}
	if host != nil && shard != nil {
		return nil, nil, fmt.Errorf("%s is both a host and a shard, and nothing was changed: add --host or --shard", name)
	}
	if host == nil && shard == nil && !onlyShard {
		return nil, nil, upkeep.CheckCurrent(fleet)
	}
	return host, shard, nil
}
