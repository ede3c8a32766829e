package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/text"
	"cellmend/internal/timing"
)

// mostGrace lets both stages of the wait for transactions fit in the time that a command gets.
const mostGrace = 2 * time.Minute

func switchoverCommand() *cobra.Command {
	var to string
	var grace time.Duration
	c := newOperatorCommand(&cobra.Command{
		Use:   "switchover SHARD",
		Short: "Move a healthy shard's primary, with a short pause and no lost write",
		Long: `Move a shard's primary. The old one keeps serving until the new one has caught
up. It needs the shard's global lock, so it is refused while the global store
is down.

On PostgreSQL it names the long transactions, holds new ones, and gives each
open one --grace to end. Sessions at a gateway go on at the new primary.`,
		Example: "  cellmend switchover s0007\n  cellmend switchover s0007 --to s0007-b1",
		Args:    oneName,
	}, shardNames, func(ctx context.Context, op *operation, args []string) error {
		if grace < time.Millisecond || grace > mostGrace {
			return fmt.Errorf("--grace must be from 1ms to %v", mostGrace)
		}
		for _, line := range op.LongTransactions(ctx, args[0]) {
			fmt.Fprintln(op.notes, text.Clean(line))
		}
		const awaited = "the shard's global lock, and for the new primary to catch up and transactions to end"
		entry, err := whileWaiting(op, awaited, func() (*api.Repair, error) {
			return op.Switchover(ctx, args[0], strings.ToLower(to), grace)
		})
		if err != nil {
			return err
		}
		return op.show(entry, text.TermChange(entry))
	})
	c.Flags().StringVar(&to, "to", "", "the new primary `replica` (default: by the shard's preferences)")
	c.Flags().DurationVar(&grace, "grace", timing.Default().Grace(), "how long each open transaction may still take")
	c.completeFlag("to", replicaNames)
	return c.Command
}
