package labcmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/lab/bench"
)

const benchJSONUsage = "print the rows as JSON"

func benchCommand() *cobra.Command {
	var o bench.Options
	var asJSON, dryRun bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run the drills that state goals, and print each goal beside its figure",
		Long: `Run each drill that has goals, and print every goal with the figure measured and a baseline's.
Every run is checked for the five promises. It exits 0 if cellmend's all passed, even if goals were missed.

A run whose verdict is already in --out is not repeated, so the same command resumes a bench.
The table covers everything in --out.`,
		Example: `  cellmend bench --runs 3 --baseline bin/baseline --out results --work /dev/shm
  cellmend bench --size small --rows failover,convoy
  cellmend bench --runs 3 --parts 4 --part 0 --out results-0`,
		Args: cobra.NoArgs,
	}
	command.AddCommand(benchReportCommand())
	flags := command.Flags()
	flags.StringVar(&o.Size, "size", "one-machine", "the drills' size")
	flags.StringVar(&o.Drills, "drills", "drills", "the `directory` of drill files")
	flags.StringVar(&o.Out, "out", "", "the `directory` for the runs' results, histories and reports (default: a new temporary one)")
	flags.StringVar(&o.Work, "work", "", "the `directory` for the labs' data and logs (default: --out)")
	flags.StringSliceVar(&o.Rows, "rows", nil, "only the drills with these `names`, or with a goal that has one in its name")
	flags.IntVar(&o.Runs, "runs", 1, "runs of each drill with cellmend's agents; 0 runs only the baseline")
	flags.Uint64Var(&o.Seed, "seed", 1, "the first run's seed; the others count up from it")
	flags.StringVar(&o.Baseline, "baseline", "", "a `command` to run in place of the agents, for comparison")
	flags.IntVar(&o.BaselineRuns, "baseline-runs", 1, "runs of each drill with --baseline")
	flags.StringVar(&o.From, "from", "", "follow each of cellmend's runs with the same on the earlier build's programs in this `directory`")
	flags.IntVar(&o.Parts, "parts", 1, "deal the runs into this many parts of about equal length, for as many machines")
	flags.IntVar(&o.Part, "part", 0, "the `index` of the part to run, from 0")
	flags.BoolVar(&dryRun, "dry-run", false, "list the runs and their timelines' lengths, but start nothing")
	flags.BoolVar(&asJSON, "json", false, benchJSONUsage)
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Runs < 0 || o.BaselineRuns < 0 || max(o.Runs, o.BaselineRuns) > maxBenchRuns || o.Part < 0 || o.Part >= o.Parts {
			return fmt.Errorf("--runs and --baseline-runs are from 0 to %d, and --part is from 0 to one less than --parts", maxBenchRuns)
		}
		if words := strings.Fields(o.Baseline); len(words) > 0 {
			if _, err := config.FindProgram(words[0]); err != nil {
				return fmt.Errorf("--baseline: %w", err)
			}
		}
		jobs, err := bench.Plan(o)
		if err != nil {
			return err
		}
		if dryRun || len(jobs) == 0 {
			listJobs(cmd.OutOrStdout(), jobs)
			return nil
		}
		if o.Program, err = os.Executable(); err == nil && o.Out == "" {
			o.Out, err = os.MkdirTemp("", "cellmend-bench-")
		}
		o.Work, o.Progress = cmp.Or(o.Work, o.Out), cmd.ErrOrStderr()
		if err = errors.Join(err, os.MkdirAll(o.Out, 0o755), os.MkdirAll(o.Work, 0o755)); err != nil {
			return err
		}
		fmt.Fprintln(o.Progress, "the results go in", o.Out)
		if err := bench.Run(cmd.Context(), o, jobs); err != nil {
			return err
		}
		return reportBench(cmd.OutOrStdout(), []string{o.Out}, asJSON)
	}
	return command
}

const maxBenchRuns = 1000

func listJobs(out io.Writer, jobs []bench.Job) {
	var total time.Duration
	for _, job := range jobs {
		total += job.Length
		fmt.Fprintf(out, "%4.0f s  %s\n", job.Length.Seconds(), job.Name())
	}
	fmt.Fprintf(out, "%d runs, with %v of timelines\n", len(jobs), total.Round(time.Second))
}

func benchReportCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "report DIR...",
		Short:   "Print the table again, from the results of one bench or of several",
		Example: "  cellmend bench report results-*",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(cmd *cobra.Command, dirs []string) error { return reportBench(cmd.OutOrStdout(), dirs, asJSON) },
	}
	command.Flags().BoolVar(&asJSON, "json", false, benchJSONUsage)
	return command
}

func reportBench(out io.Writer, dirs []string, asJSON bool) error {
	results, err := bench.Load(dirs...)
	switch {
	case err != nil:
		return err
	case asJSON:
		err = program.PrintJSON(out, bench.Rows(results))
	default:
		err = bench.Print(out, results)
	}
	if err == nil && !bench.Passed(results) {
		err = fmt.Errorf("not every run of cellmend passed: their reports are in %s", strings.Join(dirs, ", "))
	}
	return err
}
