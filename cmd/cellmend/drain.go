package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/text"
)

func drainCommand() *cobra.Command {
	var (
		reason  string
		timeout time.Duration
		grace   graceFlag
	)
	c := newOperatorCommand(&cobra.Command{
		Use:   "drain HOST|CELL",
		Short: "Move primaries away from a host or a cell, and keep them away",
		Long: `Move primaries away, a few at a time, and return when none is left. A drained
host's replicas are not replaced while it is down. Long transactions are named
first, and each open one gets --grace to end.

It is refused if, with this place switched off as well as any that is already
drained or unreachable, a shard would have no possible primary or write quorum,
or a store that can normally do without this place would lose its quorum.
The moves need the global store, and go on if this command is interrupted.`,
		Example: "  cellmend status --if-lost b-host1\n  cellmend drain b-host1 --reason \"kernel upgrade\"",
		Args:    oneName,
	}, placeNames, func(ctx context.Context, op *operation, args []string) error {
		if err := op.CheckLevels(ctx); err != nil {
			return err
		}
		for _, line := range op.LongTransactionsIn(ctx, args[0]) {
			fmt.Fprintln(op.notes, text.Clean(line))
		}
		drain := &api.HoldRequest{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: args[0], Reason: reason}
		drain.GraceMs = uint32(grace.given.Milliseconds())
		if err := op.order(ctx, drain); err != nil {
			return err
		}
		return awaitDrain(ctx, op, args[0], grace.lengthen(timeout))
	})
	grace.addTo(c.Command)
	c.Flags().StringVar(&reason, "reason", "", "why, for whoever finds the drain later")
	c.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "stop waiting when no primary has moved for this long")
	return c.Command
}

func undrainCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:     "undrain HOST|CELL",
		Short:   "End a drain",
		Long:    "Let a host or a cell have primaries again. None is moved back until a term change chooses it.",
		Example: "  cellmend undrain b-host1",
		Args:    oneName,
	}, heldNames, func(ctx context.Context, op *operation, args []string) error {
		return op.order(ctx, &api.HoldRequest{Kind: api.HoldKind_HOLD_KIND_PRIMARIES, Scope: args[0], Release: true})
	}).Command
}

// awaitDrain shows progress until no primary is left in the scope.
func awaitDrain(ctx context.Context, op *operation, scope string, timeout time.Duration) error {
	const firstInterval, lastInterval = 10 * time.Millisecond, 200 * time.Millisecond
	var (
		shown    string
		left     int
		progress = time.Now()
	)
	for interval := firstInterval; ; interval = min(2*interval, lastInterval) {
		drain, err := op.Drain(ctx, scope)
		if err != nil {
			return fmt.Errorf("the drain stays in force, but its progress is unknown: %w", err)
		}
		if drain.GetEnded() {
			return fmt.Errorf("someone has ended the drain of %s meanwhile: see `cellmend history %[1]s`", scope)
		}
		if len(drain.GetShards()) == 0 {
			fmt.Fprintf(op.notes, "No primary is left in %s.\n", scope)
			return nil
		}
		if len(drain.GetShards()) != left {
			left, progress = len(drain.GetShards()), time.Now()
		}
		if line := text.DrainProgress(drain); line != shown {
			shown = line
			fmt.Fprintln(op.notes, line)
		}
		if ctx.Err() != nil || time.Since(progress) > timeout {
			return fmt.Errorf("stopped waiting, with %s. The drain stays in force: see `cellmend faults`, or end it with `cellmend undrain %s`", shown, scope)
		}
		time.Sleep(interval)
	}
}
