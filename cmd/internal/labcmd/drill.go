package labcmd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/drill"
	"cellmend/internal/lab/report"
)

func drillCommands() []*cobra.Command {
	run := drillCommand()
	run.AddCommand(drillCheckCommand(), drillPrepareCommand())
	return []*cobra.Command{run, benchCommand()}
}

// drillFlags adds the flags that change a drill file, and returns what reads one with them.
func drillFlags(command *cobra.Command) func(path string) (*drill.Drill, error) {
	var o drill.Overrides
	flags := command.Flags()
	seed := flags.Uint64("seed", 0, "the seed of every random choice (default: the file's)")
	agent := flags.String("agent", "", "a `command` to run in place of the agents, such as a baseline to compare with")
	flags.StringVar(&o.Size, "size", "small", "small (12 shards), one-machine (450), full (3,600) or ten-times (36,000, packed)")
	flags.IntVar(&o.Shards, "shards", 0, "this many standard shards, with the load and the faults in proportion (default: the size's)")
	flags.IntVar(&o.Hosts, "hosts-per-cell", 0, "this many hosts in each cell; on several machines, stores and agents get those left over (default: the file's)")
	flags.IntVar(&o.Agents, "agents-per-cell", 0, "this many agents in each cell (default: the file's)")
	flags.Float64Var(&o.Rate, "rate", 0, "writes a second (default: the file's, or else the size's)")
	flags.StringVar(&o.Engine, "engine", "", "simdb, postgres or mysql (default: the file's)")
	flags.BoolVar(&o.Packed, "packed", false, "run all of a host's replicas in one node, with small buffers")
	flags.DurationVar(&o.Length, "length", 0, "how long the load, and each step with no end of its own, goes on (default: the file's)")
	return func(path string) (*drill.Drill, error) {
		if o.Agent = strings.Fields(*agent); flags.Changed("seed") {
			o.Seed = seed
		}
		return drill.Read(path, o)
	}
}

const outsideUsage = "`faults` that you make yourself at the timeline's times: any of partition, power-loss and destroy"

func drillCommand() *cobra.Command {
	var o drill.Options
	var asJSON, dryRun, keep bool
	var startAt float64
	command := &cobra.Command{
		Use:   "drill FILE",
		Short: "Run a fleet under load and faults, and check the five promises",
		Long: `Run a drill: a fleet, a load, a timeline of faults and what to expect, from one file.
It exits 0 only if every promise and expectation held, and writes the history and report.html.`,
		Example: `  cellmend drill drills/global-outage.yaml
  cellmend drill drills/failover.yaml --size one-machine --seed 7 --out /tmp/failover --json`,
		Args: cobra.ExactArgs(1),
	}
	read, flags := drillFlags(command), command.Flags()
	flags.StringVar(&o.Out, "out", "", "the `directory` for the history and the report (default: a new temporary one)")
	flags.StringVar(&o.Work, "work", "", "the `directory` to make the lab's own in, for its data and logs (default: --out)")
	flags.StringVar(&o.From, "from", "", "start the fleet on the older programs in this `directory`, which an upgrade step replaces")
	flags.StringVar(&o.MadeBy, "made-by", "", "make the fleet with the still older programs in this `directory`, and roll it to those of --from before the drill")
	flags.BoolVar(&keep, "keep", false, "keep the lab's data and logs even if the drill passes")
	flags.BoolVar(&o.Timetable, "timetable", false, "also record and report where the machines' time goes in each labelled phase")
	flags.BoolVar(&asJSON, "json", false, "print the summary as one JSON object")
	flags.BoolVar(&dryRun, "dry-run", false, "check the file and say what it would run, but start nothing")
	flags.StringVar(&o.Prepared, "prepared", "", "run one machine's part, from a copy of the `directory` that \"drill prepare\" wrote")
	flags.IntVar(&o.Machine, "machine", 0, "with --prepared: this machine's `index` in the list, from 0")
	flags.Float64Var(&startAt, "start-at", 0, "with --prepared: when the timeline starts, in Unix `seconds` (default: once all are ready)")
	flags.StringSliceVar(&o.Outside, "outside", nil, "with --prepared: "+outsideUsage)
	clientCores := flags.Uint8("client-cores", 0, "keep the fleet off this many processors, for the clients "+
		"(default: one for each 16,000 writes a second, or 1,500 in SQL, or 800 shards, and a quarter at most)")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := read(args[0])
		if err != nil {
			return err
		}
		if flags.Changed("client-cores") {
			o.ClientCores = new(int(*clientCores))
		}
		if o.Prepared == "" && (flags.Changed("machine") || startAt != 0 || len(o.Outside) > 0) {
			return errors.New("--machine, --start-at and --outside go with --prepared: see `cellmend drill prepare --help`")
		}
		if dryRun {
			return program.PrintJSON(cmd.OutOrStdout(), d.Outline())
		}
		if startAt != 0 {
			o.StartAt = time.UnixMilli(int64(startAt * 1000))
		}
		o.GoesFirst = o.Prepared != ""
		if o.Isolated = o.Prepared == "" && d.NeedsNetwork(); o.Isolated {
			inside, exit, err := lab.Isolate()
			if err != nil {
				return err
			}
			if !inside {
				os.Exit(exit)
			}
		}
		return runDrill(cmd, d, o, asJSON, keep)
	}
	return command
}

func runDrill(cmd *cobra.Command, d *drill.Drill, o drill.Options, asJSON, keep bool) (err error) {
	if o.Out == "" {
		o.Out, err = os.MkdirTemp("", "cellmend-drill-"+d.Name+"-")
	}
	if o.Work == "" {
		o.Work = o.Out
	}
	o.Work = filepath.Join(o.Work, "cellmend-lab")
	// A failed drill leaves its lab, for its logs. Only a machine of a prepared one may come back to that.
	if _, missing := os.Lstat(o.Work); missing == nil && o.Prepared == "" {
		o.Work += "-" + strings.ToLower(rand.Text()[:4])
	}
	if err = errors.Join(err, os.MkdirAll(o.Out, 0o755), os.MkdirAll(o.Work, 0o755)); err != nil {
		return err
	}
	began := time.Now()
	o.Progress = func(text string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%6.1fs  %s\n", time.Since(began).Seconds(), text)
	}
	if err := d.Run(cmd.Context(), o); err != nil {
		return fmt.Errorf("%w\nthe lab's logs are in %s", err, o.Work)
	}
	if o.Prepared != "" {
		o.Progress("this machine's history is in " + o.Out + ": gather them all, and run `cellmend drill check` on them")
		return nil
	}
	if err := judgeDrill(cmd.OutOrStdout(), []string{o.Out}, filepath.Join(o.Out, reportFile), asJSON); err != nil {
		return fmt.Errorf("%w; the lab's logs are in %s", err, o.Work)
	}
	o.Progress("the report is " + filepath.Join(o.Out, reportFile))
	if keep {
		return nil
	}
	return os.RemoveAll(o.Work)
}

const reportFile = "report.html"

// judgeDrill prints the summary of one run's histories, and fails unless it passed.
func judgeDrill(out io.Writer, dirs []string, reportPath string, asJSON bool) error {
	summary, err := check.Dirs(dirs...)
	if err != nil {
		return err
	}
	if asJSON {
		err = program.PrintJSON(out, summary)
	} else {
		err = report.Text(out, summary)
	}
	where := "add --report FILE for a timeline"
	if err == nil && reportPath != "" {
		where, err = "see "+reportPath, writeReport(reportPath, summary)
	}
	if err == nil && !summary.Passed {
		err = fmt.Errorf("the drill's verdict is %q: %s", summary.Verdict, where)
	}
	return err
}

func writeReport(path string, summary *check.Summary) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(report.HTML(file, summary), file.Close())
}

func drillCheckCommand() *cobra.Command {
	var asJSON bool
	var reportPath string
	command := &cobra.Command{
		Use:     "check DIR...",
		Short:   "Judge a recorded run again, from one machine's history or from several",
		Example: "  cellmend drill check /tmp/failover\n  cellmend drill check gathered/* --report report.html --json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			return judgeDrill(cmd.OutOrStdout(), dirs, reportPath, asJSON)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print the summary as one JSON object")
	command.Flags().StringVar(&reportPath, "report", "", "also write an HTML report to this `file`")
	return command
}

func drillPrepareCommand() *cobra.Command {
	var dir string
	var machines, outside []string
	command := &cobra.Command{
		Use:   "prepare FILE --dir DIR --machines LIST",
		Short: "Write what several machines need to run a drill together",
		Long: `Write a fleet's layout, configuration and certificates for a drill on several machines, and
print the plan as JSON. Copy the directory to each machine, and there run the same file with the
same flags, and --prepared and --machine.`,
		Example: "  cellmend drill prepare drills/failover.yaml --size full --dir prepared --machines m0,m1,m2,m3",
		Args:    cobra.ExactArgs(1),
	}
	read, flags := drillFlags(command), command.Flags()
	flags.StringVar(&dir, "dir", "", "the `directory` to write")
	flags.StringSliceVar(&machines, "machines", nil, "the machines' `names` or IPv4 addresses, in order")
	flags.StringSliceVar(&outside, "outside", nil, outsideUsage)
	flags.Bool("json", true, "print the plan as JSON, as it always is")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := read(args[0])
		if err != nil {
			return err
		}
		if dir == "" || len(machines) == 0 {
			return errors.New("give --dir and --machines")
		}
		plan, err := d.Prepare(dir, machines, outside)
		if err != nil {
			return err
		}
		return program.PrintJSON(cmd.OutOrStdout(), plan)
	}
	return command
}
