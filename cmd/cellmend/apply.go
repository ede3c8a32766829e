package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/cmd/internal/program"
	"cellmend/internal/console/operator"
	"cellmend/internal/console/text"
	"cellmend/internal/console/upkeep"
	"cellmend/internal/plan"
	"cellmend/internal/version"
	"cellmend/internal/weight"
)

// trialPatience is the least that a replica may make no progress with new settings, as by default in a roll.
const trialPatience = 2 * time.Minute

func applyCommand() *cobra.Command {
	var opts plan.Options
	var asJSON bool
	var groups []string
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Create or change shards from a fleet file",
		Long: `Create or change shards from a fleet file. It shows its plan, places replicas on hosts,
stores what each shard should be, and waits for the agents to make it so. A change to a
group's PostgreSQL settings is first tried on one follower, with a restart, and undone if that fails.

It can be repeated, and one that was cut short is finished by running it again. It never
removes a shard, and retires a replica only if --retire names it, its shard or its group.

After every store has been emptied it writes the shards' specs again. Where the replicas
can't tell it something, it changes nothing, and asks for --key-shards, --group or --removed.`,
		Example: "  cellmend apply --config cellmend.yaml --dry-run shards.yaml",
		Args:    cobra.ExactArgs(1),
	}
	load, as := program.FleetFlags(command)
	flags := command.Flags()
	flags.BoolVar(&opts.DryRun, "dry-run", false, "show the plan, fail if a real run would refuse it, and change nothing")
	flags.StringSliceVar(&opts.Retire, "retire", nil, "let the plan retire this replica, or those of this shard or group (`name`s)")
	flags.StringSliceVar(&opts.GiveUp, "give-up", nil, "if apply or explain asks: let a new shard start without what these `replicas` may have adopted")
	flags.DurationVar(&opts.Wait, "wait", 5*time.Minute, "how long to wait for the agents; 0 returns once the plan is stored")
	flags.DurationVar(&opts.Patience, "timeout", 30*time.Second, "how long a store or host may fail to answer")
	flags.IntVar(&opts.Told.KeyShards, "key-shards", 0, "if apply asks: the `number` of shards that the fleet's first apply made")
	flags.StringSliceVar(&groups, "group", nil, "if apply asks: a group and some of its `shards`, as main=s0001 or main=s0004-s0100")
	flags.StringSliceVar(&opts.Told.Removed, "removed", nil, "if apply asks: the `shards` that were removed")
	flags.BoolVar(&asJSON, "json", false, "print the plan as JSON")
	command.RunE = func(command *cobra.Command, args []string) error {
		cfg, err := load()
		if err != nil {
			return err
		}
		file, err := plan.Load(args[0], cfg)
		if err != nil {
			return err
		}
		if opts.Told.Groups, err = plan.ParseGroups(groups); err != nil {
			return fmt.Errorf("--group: %w", err)
		}
		for _, names := range [][]string{opts.Retire, opts.GiveUp, opts.Told.Removed} {
			for i, name := range names {
				names[i] = strings.ToLower(name)
			}
		}
		var printErr error
		opts.Planned = func(p *plan.Plan) {
			if asJSON {
				printErr = program.PrintJSON(command.OutOrStdout(), p.Summarize())
			} else {
				printErr = p.Summarize().Print(command.OutOrStdout())
			}
		}
		opts.Progress = stageProgress(command.ErrOrStderr())
		opts.As = as()
		client, err := operator.DialAs(cfg, opts.As)
		if err != nil {
			return err
		}
		defer client.Close()
		// No agent need answer, since an apply goes to the stores and the hosts.
		if err := client.CheckLevels(command.Context()); errors.As(err, new(*version.TooOld)) {
			return err
		} else if err == nil {
			fleet, _ := client.Placement(command.Context()) // With no measurements, every replica weighs the same.
			opts.Excess = weight.Excess(fleet)
		}
		job := &upkeep.Job{Client: client, Patience: opts.Patience, Progress: func(line string) { fmt.Fprintln(command.ErrOrStderr(), text.Clean(line)) }}
		// A trial must be judged, even if the rest is not waited for.
		trial := job.NewTrial(command.Context())
		job.Patience, opts.Tester, opts.Vetter = max(opts.Patience, trialPatience), trial, trial
		var applied *plan.Plan
		apply := func() (err error) {
			if applied, err = plan.Apply(command.Context(), cfg, file, opts); err == nil && !opts.DryRun && opts.Wait > 0 {
				err = awaitDeclared(command.Context(), job, applied)
			}
			return err
		}
		if opts.DryRun {
			err = apply()
		} else {
			err = client.Noted(command.Context(), command.ErrOrStderr(), "apply", withChecksum(args[0]), apply)
		}
		if err != nil {
			return errors.New(text.Clean(err.Error()))
		}
		for _, line := range applied.Undone {
			job.Progress(line)
		}
		switch out := command.OutOrStdout(); {
		case asJSON:
		case opts.DryRun:
			fmt.Fprintln(out, "Dry run: nothing was changed.")
		case opts.Wait <= 0:
			fmt.Fprintln(out, "Stored. The agents will carry it out.")
		default:
			fmt.Fprintln(out, "Applied.")
		}
		return printErr
	}
	return command
}

// withChecksum names a file for the history. A pipe gets no checksum, since it can't be read again.
func withChecksum(path string) string {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if content, err := os.ReadFile(path); err == nil {
			return fmt.Sprintf("%s, SHA-256 %x", path, sha256.Sum256(content))
		}
	}
	return path
}

// awaitDeclared waits for the replicas to take what their groups declare, and says what is left to do.
func awaitDeclared(ctx context.Context, job *upkeep.Job, applied *plan.Plan) error {
	specs := map[string]*api.Spec{}
	for _, s := range applied.Shards {
		if s.Spec.GetDeclaration() != nil {
			specs[s.Spec.GetShard()] = s.Spec
		}
	}
	if len(specs) == 0 {
		return nil
	}
	spread, err := job.AwaitDeclared(ctx, specs)
	if err != nil {
		return fmt.Errorf("the plan is stored, but: %w", err)
	}
	if spread.Later > 0 {
		job.Progress(fmt.Sprintf("%d replicas are held or do not answer, and will take their settings later.", spread.Later))
	}
	if n := len(spread.LaterShards); n > 0 {
		job.Progress(fmt.Sprintf("%d of them are primaries, such as that of %s, so those shards MAY NOT BE AS DECLARED yet.", n, spread.LaterShards[0]))
	}
	if spread.AwaitRestart > 0 {
		job.Progress(fmt.Sprintf("On %d replicas, a restart is needed for %s: run `cellmend roll`.", spread.AwaitRestart, strings.Join(spread.Settings, ", ")))
	}
	return nil
}

// stageProgress prints a line a second at most, and none for quick work.
func stageProgress(w io.Writer) func(stage string, done, total int) {
	last := time.Now()
	return func(stage string, done, total int) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			fmt.Fprintf(w, "%s: %d of %d\n", stage, done, total)
		}
	}
}
