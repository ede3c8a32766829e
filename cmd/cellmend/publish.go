package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/operator"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
)

// spreadPatience outlasts the turns in which a cell's agents take up a new configuration.
const spreadPatience = 30 * time.Second

type publicationReport struct {
	Published bool `json:"published"`
	// Added and Dropped name parts.
	Added   []string `json:"added"`
	Dropped []string `json:"dropped"`
	// Behind names the parts that do not run with it yet.
	Behind []string `json:"behind"`
}

func publishCommand() *cobra.Command {
	var dryRun, drop bool
	c := newOperatorCommand(&cobra.Command{
		Use:   "publish",
		Short: "Send your cellmend.yaml and ca.crl to every running part",
		Long: `Send this machine's cellmend.yaml, and its revocation list, to every part, and wait until they
run with it. It needs no store. Parts keep it on their disks, and prefer it to any file that they had before.

Engines and the paths of secrets are not sent, since those are each machine's own. A new agent,
store member or gateway still needs its bundle. Hosts that have joined need not be in the file.`,
		Example: "  cellmend publish --dry-run\n  cellmend publish",
		Args:    cobra.NoArgs,
	}, 0, func(ctx context.Context, op *operation, _ []string) error {
		draft, err := roster.NewDraft(ctx, op.path, op.as)
		if err != nil {
			return err
		}
		report := publicationReport{Added: draft.Added, Dropped: draft.Dropped, Behind: []string{}}
		changes := fmt.Sprintf("It adds %s, and drops %s.", namesOrNone(draft.Added), namesOrNone(draft.Dropped))
		if dryRun {
			return op.conclude(report, "Nothing was published. "+changes, nil)
		}
		if len(draft.Dropped) > 0 && !drop {
			return fmt.Errorf("%s lacks %s, so it may be an old copy, and nothing was published: add them to it, or give --drop", op.path, namesOrNone(draft.Dropped))
		}
		// The agent is one that the new file names, so that the parts can always be told of a later one.
		agents, err := operator.DialAs(draft.Config, op.as)
		if err != nil {
			return err
		}
		defer agents.Close()
		if err := agents.Publish(ctx, draft.Signed); err != nil {
			return err
		}
		draft.Remember()
		op.Client, report.Published = agents, true
		var caveat string
		report.Behind, caveat, err = awaitSpread(ctx, op)
		return op.conclude(report, "Published "+op.path+". "+changes+caveat, err)
	})
	c.Flags().BoolVar(&dryRun, "dry-run", false, "only say which parts it adds and drops")
	c.Flags().BoolVar(&drop, "drop", false, "allow it to drop parts that the fleet has now")
	return c.Command
}

func namesOrNone(names []string) string {
	if len(names) == 0 {
		return "no part"
	}
	return strings.Join(names, ", ")
}

// awaitSpread waits while parts are taking up the latest change, and returns those that are left, with a sentence about them.
func awaitSpread(ctx context.Context, op *operation) (behind []string, caveat string, err error) {
	const lookEvery = 100 * time.Millisecond
	old, err := whileWaiting(op, "the parts to learn of it", func() ([]*api.OldConfiguration, error) {
		// A part that has just been told, or an agent that starts again, is unheard of for a moment.
		const unheardPatience = 3 * time.Second
		for began, busy := time.Now(), time.Now(); ; {
			overview, err := op.Overview(ctx, false)
			old := overview.GetOldConfigurations()
			if err != nil || slices.ContainsFunc(old, (*api.OldConfiguration).GetUnderWay) {
				busy = time.Now()
			}
			if err == nil && len(old) == 0 || time.Since(busy) > unheardPatience || time.Since(began) > spreadPatience || !sched.Rest(ctx, lookEvery) {
				return old, errors.Join(err, ctx.Err())
			}
		}
	})
	behind = []string{}
	for _, part := range old {
		behind = append(behind, part.GetName())
	}
	if len(behind) > 0 {
		caveat = fmt.Sprintf("\nThese parts have not confirmed it, and `cellmend status` says why: %s.", strings.Join(behind, ", "))
	}
	if err != nil {
		err = fmt.Errorf("it is done, but it is not known which parts have learned of it: see `cellmend status` (%w)", err)
	}
	return behind, caveat, err
}
