package labcmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/lab"
)

func labCommands() []*cobra.Command {
	command := &cobra.Command{
		Use:   "lab",
		Short: "Run a whole fleet on this machine, and break it",
		Example: `  cellmend lab up --dir /tmp/lab --detach
  cellmend lab fault --dir /tmp/lab kill s0001/primary
  cellmend status --config /tmp/lab/cellmend.yaml
  cellmend lab down --dir /tmp/lab`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(labUpCommand(), labPsCommand(), labFaultCommand(), labExecCommand(), labDownCommand(), labPrepareCommand())
	command.AddCommand(labOwnCommands()...)
	return []*cobra.Command{demoCommand(), command}
}

// labDirFlag adds the required --dir to a command.
func labDirFlag(command *cobra.Command) *string {
	dir := command.Flags().String("dir", "", "the lab's `directory`")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return dir
}

// runsOnLab makes a command run with a handle on the lab in --dir.
func runsOnLab(command *cobra.Command, run func(l *lab.Lab, args []string) error) *cobra.Command {
	dir := labDirFlag(command)
	command.RunE = func(_ *cobra.Command, args []string) error {
		l, err := lab.Attach(*dir)
		if err != nil {
			return err
		}
		defer l.Close()
		return run(l, args)
	}
	return command
}

func labPsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ps [TARGET...]",
		Short:   "List a lab's processes",
		Long:    "List a lab's processes, or those that the targets select.\n\n" + labTargetsHelp,
		Example: "  cellmend lab ps --dir /tmp/lab --json\n  cellmend lab ps --dir /tmp/lab s0001",
	}
	asJSON := command.Flags().Bool("json", false, "print an array with an object for each process")
	return runsOnLab(command, func(l *lab.Lab, selectors []string) error {
		processes, err := l.Processes(command.Context(), selectors...)
		if err != nil {
			return err
		}
		if *asJSON {
			return program.PrintJSON(command.OutOrStdout(), append([]lab.Process{}, processes...))
		}
		return printProcesses(command.OutOrStdout(), processes)
	})
}

func printProcesses(out io.Writer, processes []lab.Process) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tKIND\tCELL\tHOST\tPID\tADDR")
	for _, p := range processes {
		pid := strconv.Itoa(p.PID)
		switch {
		case !p.Local:
			pid = fmt.Sprintf("on machine %d", p.Machine)
		case p.PID == 0:
			pid = "down"
		case p.Frozen:
			pid += " (frozen)"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", p.Name, p.Kind, p.Cell, cmp.Or(p.Host, "-"), pid, p.Addr)
	}
	return table.Flush()
}

func labExecCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "exec -- COMMAND [ARG...]",
		Short:   "Run a command on a lab's network, with CELLMEND_CONFIG set",
		Example: "  cellmend lab exec --dir /tmp/lab -- cellmend status",
		Args:    cobra.MinimumNArgs(1),
	}
	command.Flags().SetInterspersed(false)
	return runsOnLab(command, (*lab.Lab).Exec)
}

func labDownCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "down",
		Short:   "End a lab's processes, and keep its directory",
		Example: "  cellmend lab down --dir /tmp/lab",
		Args:    cobra.NoArgs,
	}
	dir := labDirFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		err := lab.Down(*dir)
		if errors.Is(err, lab.ErrNotRunning) {
			return fmt.Errorf("%w: give the directory that `lab up` was given", err)
		}
		return err
	}
	return command
}
