package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cellmend/internal/console/upkeep"
)

// upgradeFlags are those of the command upgrade.
type upgradeFlags struct {
	consent
	to                       uint32
	atOnce                   int
	dryRun, back, discardOld bool
}

func upgradeCommand() *cobra.Command {
	var f upgradeFlags
	c := newJobCommand(&cobra.Command{
		Use:   "upgrade SHARD|GROUP --to VERSION",
		Short: "Take a shard to a later major version of PostgreSQL, under the same name",
		Long: `First every replica upgrades a copy of its data and deletes it, while the shard goes on serving.
Nothing more happens unless that works for every shard. You are then asked to type the name. A few
shards at a time are fenced, converted by pg_upgrade, and started on the new version. No acknowledged
write is lost. The pause depends on the number of tables, and not on their size.

The replicas keep their old data until you give --discard-old. Until then --back returns to it, which
GIVES UP EVERY WRITE SINCE THE UPGRADE.

One that was cut short is finished by running it again.`,
		Example: "  cellmend upgrade payments --to 18 --dry-run\n  cellmend upgrade s0042 --to 18\n" +
			"  cellmend upgrade s0042 --back\n  cellmend upgrade payments --discard-old",
		Args: oneName,
	}, shardNames, f.run)
	c.Flags().Uint32Var(&f.to, "to", 0, "the major `version`, whose programs every host of the shard must have beside the old ones")
	c.Flags().BoolVar(&f.dryRun, "dry-run", false, "only check, and say how long each shard would pause, or what --back would give up")
	c.Flags().IntVar(&f.atOnce, "at-once", 2, "how many shards to check or upgrade at a time")
	c.Flags().BoolVar(&f.yes, "yes", false, "don't ask")
	c.Flags().BoolVar(&f.back, "back", false, "return to the version and the data from before the last upgrade")
	c.Flags().BoolVar(&f.discardOld, "discard-old", false, "delete the data that upgrades and restores replaced, and with it the way back")
	c.MarkFlagsOneRequired("to", "back", "discard-old")
	c.MarkFlagsMutuallyExclusive("to", "back", "discard-old")
	c.MarkFlagsMutuallyExclusive("dry-run", "discard-old")
	return c.Command
}

func (f *upgradeFlags) run(ctx context.Context, op *operation, job *upkeep.Job, args []string) error {
	name := args[0]
	shards, err := job.ShardsOf(ctx, name)
	switch {
	case err != nil:
		return err
	case f.discardOld:
		return f.discardOldData(ctx, op, job, name, shards)
	case f.back:
		return f.goBack(ctx, op, job, name, shards)
	case f.to == 0:
		return errors.New("--to must be a major version, such as 18")
	case f.atOnce < 1:
		return errors.New("--at-once must be 1 or more")
	}
	return f.upgrade(ctx, op, &upkeep.Upgrading{Job: job, Version: f.to, AtOnce: f.atOnce}, name, shards)
}

func (f *upgradeFlags) upgrade(ctx context.Context, op *operation, job *upkeep.Upgrading, name string, shards []string) error {
	report, err := job.Check(ctx, shards)
	if err != nil {
		return op.conclude(report, "", fmt.Errorf("nothing was changed. %w", err))
	}
	for _, s := range report {
		if pause := time.Duration(s.RehearsedMs) * time.Millisecond; !s.Already {
			fmt.Fprintf(op.notes, "%s can go from %d to %d. It will pause for about %v\n",
				s.Shard, s.From, s.To, pause.Round(100*time.Millisecond))
		}
		for _, note := range s.Notes {
			fmt.Fprintf(op.notes, "%s: %s\n", s.Shard, note)
		}
	}
	summary := fmt.Sprintf("%s serves PostgreSQL %d already.", name, f.to)
	if slices.ContainsFunc(report, func(s *upkeep.ShardUpgrade) bool { return !s.Already }) {
		if f.dryRun {
			return op.conclude(report, fmt.Sprintf("%s can be upgraded to PostgreSQL %d. Nothing was changed.", name, f.to), nil)
		}
		if err := f.confirm(ctx, op, name, "Once "+name+" is upgraded, the way back gives up every later write."); err != nil {
			return op.conclude(report, "", err)
		}
		const upgraded = "Upgraded %s to PostgreSQL %d. Its replicas keep the old data until `cellmend upgrade %[1]s --discard-old`."
		summary = fmt.Sprintf(upgraded, name, f.to)
	}
	if f.dryRun {
		return op.conclude(report, summary, nil)
	}
	// A shard that an earlier run upgraded may still lack its statistics.
	if err = job.Upgrade(ctx, report); err != nil {
		err = fmt.Errorf("%w. No write was lost. Run the same command again to finish", err)
	}
	return op.conclude(report, summary, err)
}

func (f *upgradeFlags) goBack(ctx context.Context, op *operation, job *upkeep.Job, name string, shards []string) error {
	ways, err := job.FindWaysBack(ctx, shards)
	if err != nil {
		return op.conclude(ways, "", fmt.Errorf("nothing was changed. %w", err))
	}
	if len(ways) == 0 {
		return op.conclude(ways, name+" has no upgrade to go back from.", nil)
	}
	for _, way := range ways {
		fmt.Fprintf(op.notes, "%s can go back from %d to %d. That gives up all that it has written since %s (%v ago): %.1f MiB of WAL\n",
			way.Shard, way.From, way.To, way.UpgradedAt.Format(time.RFC3339), time.Since(way.UpgradedAt).Round(time.Second),
			float64(way.LogBytes)/(1<<20))
	}
	if f.dryRun {
		return op.conclude(ways, "Nothing was changed.", nil)
	}
	warning := "This GIVES UP every write that " + name + " has acknowledged since its upgrade, and drops its replication slots."
	if err := f.confirm(ctx, op, name, warning); err != nil {
		return op.conclude(ways, "", err)
	}
	if err = job.GoBack(ctx, ways); err != nil {
		err = fmt.Errorf("%w. Run the same command again to finish", err)
	}
	const summary = "%s is back on its old version. Its replicas keep the upgraded data until `cellmend upgrade %[1]s --discard-old`."
	return op.conclude(ways, fmt.Sprintf(summary, name), err)
}
