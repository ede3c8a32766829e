package main

import (
	"cmp"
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

// graceFlag is the --grace of each command that moves primaries.
type graceFlag struct {
	// given is zero unless the operator has chosen one.
	given time.Duration
}

func (g *graceFlag) addTo(command *cobra.Command) {
	command.Flags().Var(g, "grace", "how long each open transaction may still take when its primary moves")
}

func (g *graceFlag) Type() string   { return "duration" }
func (g *graceFlag) String() string { return cmp.Or(g.given, timing.Default().Grace()).String() }

func (g *graceFlag) Set(value string) (err error) {
	if g.given, err = time.ParseDuration(value); err != nil || g.given < time.Millisecond || g.given > mostGrace {
		return fmt.Errorf("--grace must be from 1ms to %v", mostGrace)
	}
	return nil
}

// lengthen adds to a timeout the two stages in which a move may wait for transactions.
func (g *graceFlag) lengthen(timeout time.Duration) time.Duration { return timeout + 2*g.given }

func switchoverCommand() *cobra.Command {
	var to string
	var grace graceFlag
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
		for _, line := range op.LongTransactions(ctx, args[0]) {
			fmt.Fprintln(op.notes, text.Clean(line))
		}
		const awaited = "the shard's global lock, and for the new primary to catch up and transactions to end"
		entry, err := whileWaiting(op, awaited, func() (*api.Repair, error) {
			return op.Switchover(ctx, args[0], strings.ToLower(to), grace.given)
		})
		if err != nil {
			return err
		}
		return op.show(entry, text.TermChange(entry))
	})
	c.Flags().StringVar(&to, "to", "", "the new primary `replica` (default: by the shard's preferences)")
	grace.addTo(c.Command)
	c.completeFlag("to", replicaNames)
	return c.Command
}
