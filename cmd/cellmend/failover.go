package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/text"
	"cellmend/internal/shard"
)

func failoverCommand() *cobra.Command {
	var acceptLoss, yes bool
	c := newOperatorCommand(&cobra.Command{
		Use:   "failover SHARD",
		Short: "Replace a shard's primary without its help",
		Long: `Replace a shard's primary without waiting for it. It needs the shard's global
lock, and is refused unless enough replicas answer to keep every acknowledged
write.

--accept-data-loss goes on without the answers that are missing. It shows what
may be lost, and asks you to type the shard's name. It waives only the replicas
and cells' stores shown, and only for the record shown. It keeps the longest log
of any replica that answers, and is refused if that is shorter than it showed.`,
		Example: "  cellmend failover s0007\n  cellmend failover s0007 --accept-data-loss",
		Args:    oneName,
	}, shardNames, func(ctx context.Context, op *operation, args []string) error {
		var (
			waiver *api.Waiver
			err    error
		)
		if acceptLoss {
			if waiver, err = askForWaiver(ctx, op, args[0], yes); err != nil {
				return err
			}
		}
		entry, err := whileWaiting(op, "the shard's global lock and its replicas", func() (*api.Repair, error) {
			return op.Failover(ctx, args[0], waiver)
		})
		switch {
		case api.Refused(err, api.Code_CODE_FAILED) && waiver != nil:
			return fmt.Errorf("%w. If too few replicas are left, first `cellmend replace` a lost one: its replacement will join", err)
		case api.Refused(err, api.Code_CODE_FAILED):
			return fmt.Errorf("%w. See `cellmend explain %s`", err, args[0])
		case err != nil:
			return err
		}
		shown := slices.ContainsFunc(waiver.GetShown(), func(m *api.Member) bool { return m.GetId() == entry.GetOldPrimary() })
		if slices.Contains(waiver.GetReplicas(), entry.GetOldPrimary()) && !shown {
			fmt.Fprintf(op.notes, "P3 and P5 do not hold until the old primary, %s, is stopped.\n", text.Clean(entry.GetOldPrimary()))
		}
		return op.show(entry, text.TermChange(entry))
	})
	c.Flags().BoolVar(&acceptLoss, "accept-data-loss", false, "go on without the replicas that a safe failover waits for")
	c.Flags().BoolVar(&yes, "yes", false, "with --accept-data-loss: don't ask")
	return c.Command
}

// askForWaiver returns what the operator agrees to waive, or nil if a safe failover will do.
func askForWaiver(ctx context.Context, op *operation, name string, yes bool) (*api.Waiver, error) {
	report, err := op.Shard(ctx, name)
	if err != nil {
		return nil, err
	}
	if report.GetShard() != name {
		return nil, fmt.Errorf("%s is a replica: name its shard, %s", name, report.GetShard())
	}
	inspection := report.GetInspection()
	if len(inspection.GetAwaited()) == 0 {
		fmt.Fprintln(op.notes, "Enough replicas answer for a safe failover, so nothing is waived.")
		return nil, nil
	}
	fmt.Fprint(op.notes, text.Stakes(report, func(name string) bool {
		_, err := op.config.Cell(name)
		return err == nil
	}))
	if !yes {
		fmt.Fprintln(op.notes, "\nTo go on, type the shard's name:")
		if typed := readLine(ctx, op); !strings.EqualFold(typed, name) {
			return nil, errors.New("not confirmed, and nothing was changed: type the shard's name, or give --yes in a script")
		}
	}
	return shard.WaiverOf(inspection), nil
}

// readLine returns "" at the end of input, or on an interrupt.
func readLine(ctx context.Context, op *operation) string {
	typed := make(chan string, 1)
	// A read of a terminal can't be cancelled, so after an interrupt this ends with the process.
	go func() {
		lines := bufio.NewScanner(op.in)
		lines.Scan()
		typed <- strings.TrimSpace(lines.Text())
	}()
	select {
	case line := <-typed:
		return line
	case <-ctx.Done():
		return ""
	}
}
