package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"cellmend/internal/console/text"
)

func faultsCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "faults",
		Short: "List the open faults: scope, age, and what each waits for",
		Long: `List the open faults, shard-wide ones first and then the oldest. Stores that are
down and cells that are stale are noted on standard error. With --json it
prints the same document as status.`,
		Example: "  cellmend faults\n  cellmend faults --json | jq '.faults[].fault.shard'",
		Args:    cobra.NoArgs,
	}, 0, func(ctx context.Context, op *operation, _ []string) error {
		overview, err := op.Overview(ctx, false)
		if err != nil {
			return err
		}
		if err := op.show(overview, text.Faults(overview)); err != nil || op.asJSON {
			return err
		}
		_, err = fmt.Fprint(op.notes, text.Caveats(overview))
		return err
	}).Command
}
