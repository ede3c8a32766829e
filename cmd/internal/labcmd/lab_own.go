package labcmd

import (
	"os"

	"github.com/spf13/cobra"

	"cellmend/internal/lab"
)

// labOwnCommands are the processes that a lab starts for itself.
func labOwnCommands() []*cobra.Command {
	supervise := &cobra.Command{
		Use: "supervise", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return lab.Supervise(command.Context(), os.Stdin, os.Stdout)
		},
	}
	sweep := &cobra.Command{
		Use: "sweep", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return lab.Sweep(os.Stdin) },
	}
	return []*cobra.Command{supervise, sweep}
}
