package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/console/text"
	"cellmend/internal/shard"
)

// vouchesAtOnce bounds the shards that are asked about, or changed, at one time.
const vouchesAtOnce = 32

func vouchCommand() *cobra.Command {
	var yes bool
	c := newOperatorCommand(&cobra.Command{
		Use:   "vouch [SHARD...]",
		Short: "Bring shards back after a power cut, on your word that no disk was put back",
		Long: `After a reboot, a replica can't tell its disk from an old image of it. So a shard
waits for its other members, even if most of them are back. This command says
that the disks were not restored, cloned or rolled back, and lost nothing that
they had synced. Each shard that waits only for that then elects a primary.

If you are wrong, acknowledged writes can be lost with no sign. A disk that is
empty or damaged, or is known to be old, still does not count.

It covers every shard that takes no writes, or those that you name. It lists the
replicas, and asks you to type "vouch". Your word holds only for the runs that
it lists. A group's trust-reboots gives it ahead of time.`,
		Example: "  cellmend vouch\n  cellmend vouch s0007 s0012 --yes",
	}, shardNames, func(ctx context.Context, op *operation, names []string) error {
		waiting, err := whileWaiting(op, "the shards' replicas", func() ([]vouch, error) { return findVouches(ctx, op, names) })
		if err != nil {
			return err
		}
		if len(waiting) == 0 {
			return op.show(new(api.History), "No shard waits only for rebooted replicas to be proven. `cellmend explain SHARD` says what one waits for.\n")
		}
		for _, v := range waiting {
			fmt.Fprintln(op.notes, text.Clean(v.shard+": "+strings.Join(shard.Vouched(v.waiver.GetVouched()).Replicas(), ", ")))
		}
		if !yes {
			fmt.Fprintln(op.notes, "\nIf any of these disks was put back, acknowledged writes can be lost. If none was, type \"vouch\":")
			if !strings.EqualFold(readLine(ctx, op), "vouch") {
				return errors.New("not confirmed, and nothing was changed: type \"vouch\", or give --yes in a script")
			}
		}
		done, failures := whileWaiting(op, "the term changes", func() (*api.History, error) { return giveVouches(ctx, op, waiting) })
		var plain strings.Builder
		for _, entry := range done.GetRepairs() {
			plain.WriteString(text.TermChange(entry))
		}
		return errors.Join(op.show(done, plain.String()), failures)
	})
	c.Flags().BoolVar(&yes, "yes", false, "don't ask")
	return c.Command
}

// vouch is the operator's word for one shard.
type vouch struct {
	shard  string
	waiver *api.Waiver
}

// findVouches returns those of the shards that wait only for such a word. With no names, it looks at all that may be down.
func findVouches(ctx context.Context, op *operation, names []string) ([]vouch, error) {
	if len(names) == 0 {
		overview, err := op.Overview(ctx, true)
		if err != nil {
			return nil, err
		}
		for _, line := range overview.GetShards() {
			if line.GetHealth() == api.Health_HEALTH_DOWN || line.GetHealth() == api.Health_HEALTH_UNKNOWN {
				names = append(names, line.GetName())
			}
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	found := make([]vouch, len(names))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(vouchesAtOnce)
	for i, name := range names {
		asking.Go(func() error {
			report, err := op.Shard(ctx, name)
			if err == nil && report.GetShard() != name {
				err = fmt.Errorf("%s is a replica: name its shard, %s", name, report.GetShard())
			}
			shown := report.GetInspection()
			runs := shard.ToVouchIn(shown)
			// The report does not say whether the store was reopened as a precaution. After a restore, the agent ignores the word.
			if report.GetExposed() && report.GetHealth() == api.Health_HEALTH_DOWN {
				runs = shard.ToVouchAfterPrecaution(shown)
			}
			found[i] = vouch{name, &api.Waiver{Term: shown.GetRecord().GetTerm(), Vouched: runs}}
			return err
		})
	}
	err := asking.Wait()
	return slices.DeleteFunc(found, func(v vouch) bool { return len(v.waiver.GetVouched()) == 0 }), err
}

// giveVouches returns the term changes that succeeded, and why any others failed.
func giveVouches(ctx context.Context, op *operation, vouches []vouch) (*api.History, error) {
	entries, failures := make([]*api.Repair, len(vouches)), make([]error, len(vouches))
	var changing errgroup.Group
	changing.SetLimit(vouchesAtOnce)
	for i, v := range vouches {
		changing.Go(func() error {
			if entry, err := op.Failover(ctx, v.shard, v.waiver); err != nil {
				failures[i] = fmt.Errorf("%s: %w. See `cellmend explain %[1]s`", v.shard, err)
			} else {
				entries[i] = entry
			}
			return nil
		})
	}
	err := errors.Join(changing.Wait(), errors.Join(failures...))
	return &api.History{Repairs: slices.DeleteFunc(entries, func(entry *api.Repair) bool { return entry == nil })}, err
}
