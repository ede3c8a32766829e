package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/text"
)

func holdCommand() *cobra.Command {
	var (
		reason string
		span   time.Duration
		c      operatorCommand
	)
	c = newOperatorCommand(&cobra.Command{
		Use:   "hold SCOPE --reason R",
		Short: "Stop automatic repairs in a replica, shard, host, cell or the fleet",
		Long: `Stop automatic repairs in a SCOPE: a replica, shard, host or cell, or "fleet".
It returns once no repair is running there. The hold is written to every store
that answers, so it outlasts restarts and outages. Cells that could not be
reached are named, and hear of it when they can be. It exits non-zero if agents
there could still begin a repair in SCOPE; the hold then stands elsewhere.`,
		Example: "  cellmend hold s0007 --reason \"checking its disks\" --for 30m",
		Args:    oneName,
	}, shardNames|replicaNames|placeNames|fleetName, func(ctx context.Context, op *operation, args []string) error {
		if c.Flags().Changed("for") && span < time.Millisecond {
			return errors.New("--for must be a positive time, such as 30m")
		}
		return op.order(ctx, &api.HoldRequest{Scope: args[0], Reason: reason, ForMs: span.Milliseconds()})
	})
	c.Flags().StringVar(&reason, "reason", "", "why, for whoever finds the hold later (required)")
	c.Flags().DurationVar(&span, "for", 0, "how long (default: until it is released)")
	cobra.CheckErr(c.MarkFlagRequired("reason"))
	return c.Command
}

func releaseCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:     "release SCOPE",
		Short:   "End a hold",
		Long:    "End the hold on exactly this SCOPE. Holds on wider or narrower scopes stay.",
		Example: "  cellmend release s0007",
		Args:    oneName,
	}, heldNames, func(ctx context.Context, op *operation, args []string) error {
		return op.order(ctx, &api.HoldRequest{Scope: args[0], Release: true})
	}).Command
}

// order gives a hold, a drain or the end of one, and reports how far it got.
func (op *operation) order(ctx context.Context, request *api.HoldRequest) error {
	outcome, err := whileWaiting(op, "the stores, and for the agents to finish the repairs under way", func() (*api.HoldOutcome, error) {
		return op.Hold(ctx, request)
	})
	if err != nil {
		return err
	}
	if err := op.show(outcome, text.HoldOutcome(outcome)); err != nil {
		return err
	}
	if len(outcome.GetStored()) == 0 {
		return errors.New("no store took it, so only the running agents know of it: give the command again when a store is back")
	}
	if cells := outcome.GetUnboundCells(); len(cells) > 0 {
		return fmt.Errorf("the hold stands, but agents in %s may go on repairing until they hear of it: give the command again from there, or once they are back", text.Clean(strings.Join(cells, ", ")))
	}
	return nil
}
