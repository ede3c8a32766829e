package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/console/text"
)

const (
	// progressEvery is how often a move back says what it still waits for.
	progressEvery = 5 * time.Second
	// promotionPatience is how long a promotion goes on with no shard promoted. It outlasts the restart of a replica or an agent.
	promotionPatience = 10 * time.Second
)

func regionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "region",
		Short:   "Promote a far site when a region is lost, and move back",
		Example: "  cellmend region promote west --lost east\n  cellmend region move-back",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(promoteCommand(), moveBackCommand())
	return command
}

// promotion is the flags of `region promote`.
type promotion struct {
	lost, group string
	dryRun, yes bool
}

func promoteCommand() *cobra.Command {
	var p promotion
	c := newOperatorCommand(&cobra.Command{
		Use:   "promote SITE --lost REGION",
		Short: "Have a site's replicas take over from a lost region, accepting data loss",
		Long: `Make the replicas in the region SITE the cohort of each shard that can't go on
without the lost region. Writes that had not reached them are lost. It shows
what may be lost, and asks you to attest that the lost region is stopped, or
closed to clients: one that is only cut off may still be acknowledging writes.

It needs the global store. If that was lost too, restore it at the site first.
Each shard is promoted in one step, so the command can be run again at any time.`,
		Example: "  cellmend region promote west --lost east --dry-run\n  cellmend region promote west --lost east --group ledger",
		Args:    oneName,
	}, 0, p.run)
	c.Flags().StringVar(&p.lost, "lost", "", "the `region` that is lost, or several with commas between")
	c.Flags().StringVar(&p.group, "group", "", "promote only this `group`'s shards")
	c.Flags().BoolVar(&p.dryRun, "dry-run", false, "show what may be lost, and change nothing")
	c.Flags().BoolVar(&p.yes, "yes", false, "attest that the lost region is stopped or closed to clients, without being asked")
	return c.Command
}

func (p *promotion) run(ctx context.Context, op *operation, args []string) error {
	request, err := p.request(op.config, args[0])
	if err != nil {
		return err
	}
	survey, err := op.SurveySite(ctx, request)
	if err != nil {
		return err
	}
	if p.dryRun {
		return op.show(survey, text.SiteStakes(request, survey))
	}
	run := op.NewPromotion(request, survey, promotionPatience)
	for stakes := survey; len(operator.InState(stakes, api.SiteState_SITE_STATE_PROMOTABLE)) > 0; {
		fmt.Fprintln(op.notes, text.SiteStakes(request, stakes))
		if !p.attested(ctx, op) {
			if stakes == survey {
				return errors.New("not confirmed, and nothing was changed: type the lost region's name, or give --yes in a script")
			}
			break
		}
		stakes, err = whileWaiting(op, "the shards' new primaries", func() (*api.SiteSurvey, error) { return run.Continue(ctx) })
		if err != nil {
			return err
		}
	}
	if err := run.Finish(ctx); err != nil {
		return err
	}
	if err := op.show(survey, text.SiteOutcome(survey, api.SiteState_SITE_STATE_PROMOTED, "Promoted in "+args[0])); err != nil {
		return err
	}
	if failed := operator.Unpromoted(survey); failed > 0 {
		return fmt.Errorf("%d shards were not promoted: see to the reasons given, and run the command again", failed)
	}
	if down := operator.Unfinished(survey); len(down) > 0 {
		return fmt.Errorf("%d promoted shards take no writes yet, such as %s: %s. See `cellmend explain %[2]s`, and run the command again",
			len(down), down[0].GetShard(), text.Clean(down[0].GetReason()))
	}
	return nil
}

// request takes several lost regions as one.
func (p *promotion) request(cfg *config.Config, siteName string) (*api.SiteRequest, error) {
	lost := &api.Region{Name: strings.ToLower(p.lost)}
	site, err := cfg.Region(siteName)
	for name := range strings.SplitSeq(lost.GetName(), ",") {
		if name == "" || name == siteName {
			return nil, errors.New("name the region that is lost with --lost; it must not be the site")
		}
		region, missing := cfg.Region(name)
		lost.Cells, err = append(lost.Cells, region.GetCells()...), cmp.Or(err, missing)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: give each cell its region there, and keep the lost cells listed", err)
	}
	return &api.SiteRequest{Site: site, Lost: lost, Group: strings.ToLower(p.group)}, nil
}

func (p *promotion) attested(ctx context.Context, op *operation) bool {
	if p.yes {
		return true
	}
	fmt.Fprintf(op.notes, "To attest that %s is stopped or closed to clients, and go on, type its name:\n", text.Clean(p.lost))
	return strings.EqualFold(readLine(ctx, op), p.lost)
}

func moveBackCommand() *cobra.Command {
	var (
		group string
		wait  time.Duration
	)
	c := newOperatorCommand(&cobra.Command{
		Use:   "move-back",
		Short: "Return promoted shards to their own region, with no loss",
		Long: `Give each promoted shard the cohort and policy that it had before, or those of a
fleet file that was applied since. It waits until those replicas have caught up,
and then makes a planned move, which loses no write. The site's replicas observe
again afterward. The command can be run again at any time.`,
		Example: "  cellmend region move-back\n  cellmend region move-back --group ledger --wait 2h",
		Args:    cobra.NoArgs,
	}, 0, func(ctx context.Context, op *operation, _ []string) error {
		var shown time.Time
		survey, err := op.MoveBack(ctx, strings.ToLower(group), wait, func(survey *api.SiteSurvey) {
			if away := operator.InState(survey, api.SiteState_SITE_STATE_PROMOTED); time.Since(shown) >= progressEvery {
				shown = time.Now()
				fmt.Fprintf(op.notes, "waiting for %d of %d shards (%s)\n",
					len(away), len(survey.GetShards()), text.Clean(away[0].GetShard()+": "+away[0].GetReason()))
			}
		})
		if err == nil {
			err = op.show(survey, text.SiteOutcome(survey, api.SiteState_SITE_STATE_MOVED_BACK, "Moved back"))
		}
		if away := len(operator.InState(survey, api.SiteState_SITE_STATE_PROMOTED)); err == nil && away > 0 {
			return fmt.Errorf("%d shards are still at their site: see to the reasons given, and run the command again", away)
		}
		return err
	})
	c.Flags().StringVar(&group, "group", "", "move only this `group`'s shards")
	c.Flags().DurationVar(&wait, "wait", 5*time.Minute, "how long to wait for replicas to catch up")
	return c.Command
}
