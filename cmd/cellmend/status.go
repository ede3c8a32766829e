package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/internal/console/text"
)

func statusCommand() *cobra.Command {
	var (
		ifLost string
		shards bool
		load   bool
		c      operatorCommand
	)
	c = newOperatorCommand(&cobra.Command{
		Use:   "status [SHARD]",
		Short: "Show the fleet by cell, or one shard's replicas, terms and lag",
		Long: `Show the fleet by cell, with its stores, groups, builds and holds; or one shard,
as its replicas describe it now. It needs only one agent that answers, and
labels whatever it could not confirm as STALE, UNREACHABLE, UNKNOWN or "?".`,
		Example: "  cellmend status\n  cellmend status s0007\n  cellmend status --load\n  cellmend status --if-lost b-host1",
		Args:    cobra.MaximumNArgs(1),
	}, shardNames, func(ctx context.Context, op *operation, args []string) error {
		switch lost := c.Flags().Changed("if-lost"); {
		case len(args) == 1 && (lost || shards || load):
			return errors.New("--if-lost, --load and --shards are about the whole fleet, and take no shard")
		case lost:
			loss, err := op.IfLost(ctx, strings.ToLower(ifLost))
			if err != nil {
				return err
			}
			return op.show(loss, text.Loss(loss))
		case len(args) == 1:
			report, err := op.Shard(ctx, args[0])
			if err != nil {
				return err
			}
			return op.show(report, text.Shard(report))
		}
		overview, err := op.Overview(ctx, shards || load)
		if err != nil {
			return err
		}
		if load {
			return op.show(overview, text.Load(overview))
		}
		return op.show(overview, text.Overview(overview))
	})
	c.Flags().StringVar(&ifLost, "if-lost", "", "say which shards and stores would stop without this `cell or host`, and whether the rest could carry the load")
	c.Flags().BoolVar(&shards, "shards", false, "list every shard too")
	c.Flags().BoolVar(&load, "load", false, "list the load of every host and every shard, the busiest first")
	c.MarkFlagsMutuallyExclusive("if-lost", "shards", "load")
	c.completeFlag("if-lost", placeNames)
	return c.Command
}
