package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/console/text"
	"cellmend/internal/console/upkeep"
)

// newJobCommand is an operator command that takes many steps.
func newJobCommand(command *cobra.Command, complete nameKinds, run func(context.Context, *operation, *upkeep.Job, []string) error) operatorCommand {
	patience := command.Flags().Duration("timeout", 2*time.Minute, "stop when a step has made no progress for this long")
	var grace graceFlag
	grace.addTo(command)
	return newOperatorCommand(command, complete, func(ctx context.Context, op *operation, args []string) error {
		if *patience <= 0 {
			return errors.New("--timeout must be a positive time, such as 2m")
		}
		if err := op.CheckLevels(ctx); err != nil {
			return err
		}
		progress := func(line string) { fmt.Fprintln(op.notes, text.Clean(line)) }
		return run(ctx, op, &upkeep.Job{Client: op.Client, Patience: grace.lengthen(*patience), Grace: grace.given, Progress: progress}, args)
	})
}

// conclude prints what a job did: as JSON even if it failed, and otherwise in words if it succeeded.
func (op *operation) conclude(report any, summary string, failure error) error {
	if op.asJSON {
		return errors.Join(failure, program.PrintJSON(op.out, report))
	}
	if failure == nil {
		_, failure = fmt.Fprintln(op.out, summary)
	}
	return failure
}

func rebalanceCommand() *cobra.Command {
	var how upkeep.Balancing
	c := newJobCommand(&cobra.Command{
		Use:   "rebalance",
		Short: "Even out the primaries, and if asked the replicas, among the hosts",
		Long: `Switch shards over, a few at a time, until the hosts lead as evenly as the shards' preferred
cells and the drains allow. With --replicas, first copy replicas from each cell's fullest hosts
to its emptiest. A shard that is held, or is not healthy, is left alone.

A shard that takes several times the usual processor time or writes counts as that many, so its
neighbours move away. With --replicas, so does one that is several times the usual size.
Nothing moves to a host that is sick or has no slack, and no replica that "replace --to" has pinned is moved.
A hot replica that shares a process is restarted in its own. A primary steps down for that, and then leads again.

It stops at the first step that fails. One that was cut short is finished by running it again.`,
		Example: "  cellmend rebalance --dry-run\n  cellmend rebalance --replicas --spare a-host3",
		Args:    cobra.NoArgs,
	}, 0, func(ctx context.Context, op *operation, job *upkeep.Job, _ []string) error {
		for i, name := range how.Spare {
			how.Spare[i] = strings.ToLower(name)
		}
		done, err := job.Rebalance(ctx, how)
		if err != nil {
			err = fmt.Errorf("%w. Run it again to finish", err)
		}
		return op.conclude(done, describeBalance(done, how.DryRun), err)
	})
	c.Flags().BoolVar(&how.Replicas, "replicas", false, "move replicas too, as after adding a host")
	c.Flags().StringSliceVar(&how.Spare, "spare", nil, "`hosts` that are to get no replica, such as the fleet file's spare-hosts")
	c.Flags().BoolVar(&how.DryRun, "dry-run", false, "list the first round of moves, and change nothing")
	c.completeFlag("spare", placeNames)
	return c.Command
}

func describeBalance(done upkeep.Balance, dryRun bool) string {
	var lines []string
	verb := "Moved"
	if dryRun {
		verb = "Would move"
		for _, m := range done.Replicas {
			lines = append(lines, fmt.Sprintf("replica %s: %s to %s", m.Replica, m.From, m.To))
		}
		for _, m := range done.Primaries {
			lines = append(lines, fmt.Sprintf("primary of %s: %s to %s", m.Shard, m.From, m.To))
		}
	}
	lines = append(lines, fmt.Sprintf("%s %d replicas and %d primaries.", verb, len(done.Replicas), len(done.Primaries)))
	if len(done.Parted) > 0 {
		lines = append(lines, fmt.Sprintf("%s these hot replicas to processes of their own: %s.", verb, strings.Join(done.Parted, ", ")))
	}
	if len(done.Skipped) > 0 {
		lines = append(lines, fmt.Sprintf("Left %d shards alone that are held or not healthy, such as %s.", len(done.Skipped), done.Skipped[0]))
	}
	if len(done.SlowHosts) > 0 {
		lines = append(lines, describeSlow(done))
	}
	if len(done.Hot) > 0 {
		lines = append(lines, fmt.Sprintf("%d shards counted as more than one, for their load or size, such as %s.", len(done.Hot), done.Hot[0]))
	}
	if len(done.FullHosts) > 0 {
		lines = append(lines, fmt.Sprintf("Gave nothing to %s, which are sick or have no slack.", strings.Join(done.FullHosts, ", ")))
	}
	for i, line := range lines {
		lines[i] = text.Clean(line)
	}
	return strings.Join(lines, "\n")
}

func describeSlow(done upkeep.Balance) string {
	return fmt.Sprintf("Left %s with too few primaries, since syncs there are slow. Run `cellmend rebalance` later.", strings.Join(done.SlowHosts, ", "))
}
