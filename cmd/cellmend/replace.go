package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/text"
)

func replaceCommand() *cobra.Command {
	var to string
	c := newOperatorCommand(&cobra.Command{
		Use:   "replace REPLICA",
		Short: "Rebuild a replica on another host of its cell",
		Long: `Start a new replica on another host of the same cell, and return. Once it has
caught up, agents swap it into the cohort, which needs the global store, and
retire the old one.

With --to it goes to that host, and is pinned there: "rebalance --replicas" leaves it.
The pin ends when the replica is replaced again, by this command or because its host is lost.
To move a replica to another cell, change its group's cells or placement, and apply that.`,
		Example: "  cellmend replace s0007-b1\n  cellmend replace s0007-b1 --to b-host3",
		Args:    oneName,
	}, replicaNames, func(ctx context.Context, op *operation, args []string) error {
		entry, err := whileWaiting(op, "the replica's lock and a host", func() (*api.Repair, error) { return op.Replace(ctx, args[0], strings.ToLower(to)) })
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("%s is being replaced: %s. `cellmend status %s` shows how far it has got.", args[0], entry.GetDetail(), entry.GetShard())
		return op.show(entry, text.Clean(summary)+"\n")
	})
	c.Flags().StringVar(&to, "to", "", "the `host` to rebuild it on, in the same cell (default: the least loaded)")
	c.completeFlag("to", placeNames)
	return c.Command
}
