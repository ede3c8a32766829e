package labcmd

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/lab/sim"
)

// simulationGCPercent trades memory, of which a run keeps little, for speed.
const simulationGCPercent = 1000

func simulateCommands() []*cobra.Command {
	var sweep sim.Sweep
	var seed uint64
	var asJSON, whole bool
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Test the five promises on a simulated network, disk, clock and store",
		Long: `Each seed is a small fleet of the product's own replicas, hosts and agents, under
faults of its own. The promises are checked throughout. Whatever could be repaired
must be, while the faults still stand, and every shard must recover once they end.
A seed replays exactly: --seed prints its trace, and first shrinks it to a few
faults if it fails.`,
		Example: "  cellmend simulate --seeds 10000\n  cellmend simulate --seed 42",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			debug.SetGCPercent(simulationGCPercent)
			if cmd.Flags().Changed("seed") {
				return replaySeed(cmd.OutOrStdout(), seed, whole, asJSON)
			}
			if sweep.Seeds == 0 || sweep.Workers < 1 {
				return errors.New("--seeds and --workers must be at least 1")
			}
			return sweepSeeds(cmd, sweep, asJSON)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&sweep.From, "from", 1, "the first seed")
	flags.Uint64Var(&sweep.Seeds, "seeds", 1000, "how many seeds to run")
	flags.IntVar(&sweep.Workers, "workers", runtime.GOMAXPROCS(0), "how many to run at once")
	flags.Uint64Var(&seed, "seed", 0, "run only this seed, and print its trace")
	flags.BoolVar(&whole, "no-shrink", false, "with --seed, print a failure as it happened")
	flags.BoolVar(&asJSON, "json", false, "print one JSON document")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	cmd.MarkFlagsMutuallyExclusive("seed", "from")
	return []*cobra.Command{cmd}
}

func replaySeed(out io.Writer, seed uint64, whole, asJSON bool) error {
	scenario := sim.Generate(seed)
	result := sim.Run(scenario, true)
	if result.Violation != nil && !whole {
		scenario = sim.Shrink(scenario, result.Violation.Check)
		result = sim.Run(scenario, true)
	}
	var err error
	if asJSON {
		err = program.PrintJSON(out, map[string]any{"seed": seed, "scenario": scenario, "trace": result.Trace, "violation": result.Violation})
	} else {
		_, err = fmt.Fprintf(out, "%v\n\n%s\n", scenario, strings.Join(result.Trace, "\n"))
	}
	if v := result.Violation; v != nil {
		return fmt.Errorf("seed %d violates %s: %s", seed, v.Check, v.Detail)
	}
	return err
}

func sweepSeeds(cmd *cobra.Command, sweep sim.Sweep, asJSON bool) error {
	start := time.Now()
	shown := start
	sweep.Progress = func(done, failed uint64) {
		if time.Since(shown) >= 10*time.Second {
			shown = time.Now()
			cmd.PrintErrf("%d of %d seeds, %d failed\n", done, sweep.Seeds, failed)
		}
	}
	summary := sweep.Run(cmd.Context())
	if asJSON {
		if err := program.PrintJSON(cmd.OutOrStdout(), summary); err != nil {
			return err
		}
	} else {
		printSweep(cmd.OutOrStdout(), summary, time.Since(start))
	}
	switch {
	case summary.Failed > 0:
		return fmt.Errorf("%d of %d seeds failed; `cellmend simulate --seed %d` shrinks the first", summary.Failed, summary.Seeds, summary.Failures[0].Seed)
	case summary.Seeds < sweep.Seeds:
		return fmt.Errorf("interrupted after %d of %d seeds", summary.Seeds, sweep.Seeds)
	}
	return nil
}

func printSweep(out io.Writer, s sim.Summary, took time.Duration) {
	fmt.Fprintf(out, "%d seeds from %d in %v: %d failed\n", s.Seeds, s.From, took.Round(100*time.Millisecond), s.Failed)
	fmt.Fprintf(out, "%.0f simulated seconds, %d terms, %d replica repairs, %d acknowledged writes\n\nSeeds that reached:\n", s.SimulatedSeconds, s.Terms, s.Repairs, s.Writes)
	for _, state := range slices.Sorted(maps.Keys(s.Reached)) {
		fmt.Fprintf(out, "%9d  %s\n", s.Reached[state], state)
	}
	for _, f := range s.Failures {
		fmt.Fprintf(out, "seed %d: %s: %s\n", f.Seed, f.Check, f.Detail)
	}
}
