package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/text"
	"cellmend/internal/fault"
)

func historyCommand() *cobra.Command {
	var (
		filter       api.HistoryRequest
		since, until time.Duration
		follow       bool
	)
	c := newOperatorCommand(&cobra.Command{
		Use:   "history [NAME]",
		Short: "List repairs and commands: who, which lock, token, steps, timing, outcome",
		Long: `List every attempt at a repair and every operator command, oldest first. NAME
keeps those of a shard, replica, cell or agent, or the holds and drains of a
host. Each cell keeps its own recent history; cells that could not be read are
named on standard error. With --follow and --json, each entry is a line of JSON.`,
		Example: "  cellmend history --follow\n  cellmend history s0007 --failed --since 1h\n  cellmend history --limit 0 --json > history.json",
		Args:    cobra.MaximumNArgs(1),
	}, shardNames|replicaNames, func(ctx context.Context, op *operation, args []string) error {
		if since < 0 || until < 0 || since != 0 && since <= until {
			return errors.New("--since and --until count back from now: both must be positive, and --since the longer")
		}
		if err := checkFaultName(filter.GetFault()); err != nil {
			return err
		}
		if len(args) == 1 {
			filter.About = args[0]
		}
		if since > 0 {
			filter.AfterUnixNs = time.Now().Add(-since).UnixNano()
		}
		if until > 0 {
			filter.BeforeUnixNs = time.Now().Add(-until).UnixNano()
		}
		if follow {
			return followHistory(ctx, op, &filter)
		}
		history, err := op.History(ctx, &filter)
		if err != nil {
			return err
		}
		if err := op.show(history, text.History(history.GetRepairs(), true)); err != nil || op.asJSON {
			return err
		}
		if history.GetTruncated() {
			fmt.Fprintln(op.notes, "older entries are left out: raise --limit, or go back with --until")
		}
		noteIncomplete(op, history.GetIncompleteCells())
		return nil
	})
	flags := c.Flags()
	flags.BoolVarP(&follow, "follow", "f", false, "keep printing new entries")
	flags.StringVar(&filter.Fault, "fault", "", "only this fault or command, by `name`")
	flags.StringVar(&filter.By, "by", "", "only commands whose asker's name has this `text`")
	flags.BoolVar(&filter.FailedOnly, "failed", false, "only what failed or was refused")
	flags.DurationVar(&since, "since", 0, "only entries newer than this")
	flags.DurationVar(&until, "until", 0, "only entries older than this")
	flags.Uint32Var(&filter.Limit, "limit", 200, fmt.Sprintf("the newest `number` of entries; 0 for the most, %d", console.MaxHistory))
	c.MarkFlagsMutuallyExclusive("follow", "until")
	return c.Command
}

// checkFaultName refuses a name that no entry can have, since an empty history
// would read as "it never happened".
func checkFaultName(name string) error {
	commands := []string{"switchover", "failover", "failover-accepting-data-loss", "replace", "restart", "remove", "hold", "release", "drain", "undrain", "join", "retire", "publish", "token-create", "token-revoke"}
	if name == "" || slices.Contains(commands, name) || slices.ContainsFunc(fault.Table(), func(e fault.Entry) bool { return e.Name == name }) {
		return nil
	}
	return fmt.Errorf("--fault: %q is neither a fault that `cellmend faults` lists nor one of the commands %s", name, strings.Join(commands, ", "))
}

func noteIncomplete(op *operation, cells []string) {
	if len(cells) > 0 {
		fmt.Fprintf(op.notes, "INCOMPLETE: entries may be missing from %s, whose store could not be read\n", text.Clean(strings.Join(cells, ", ")))
	}
}

func followHistory(ctx context.Context, op *operation, filter *api.HistoryRequest) error {
	var (
		incomplete []string
		lastNote   time.Time
		first      = true
	)
	return op.Follow(ctx, filter, func(page *api.History) error {
		if !slices.Equal(incomplete, page.GetIncompleteCells()) {
			incomplete = page.GetIncompleteCells()
			noteIncomplete(op, incomplete)
		}
		if !op.asJSON {
			_, err := io.WriteString(op.out, text.History(page.GetRepairs(), first))
			first = false
			return err
		}
		for _, entry := range page.GetRepairs() {
			line, err := api.JSON(entry)
			if err == nil {
				_, err = fmt.Fprintf(op.out, "%s\n", line)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		if time.Since(lastNote) > 10*time.Second {
			lastNote = time.Now()
			fmt.Fprintln(op.notes, "still trying:", text.Clean(err.Error()))
		}
	})
}
