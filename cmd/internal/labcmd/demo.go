package labcmd

import (
	"github.com/spf13/cobra"

	"cellmend/internal/lab/demo"
)

func demoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a four-cell fleet repair itself through a global outage",
		Long: `Start a four-cell fleet under write load, take its global store away, break it in
several ways, and read every acknowledged write back. The exit code is the verdict.`,
		Example: "  cellmend demo\n  cellmend demo --pause 10s   # time to follow along on the dashboard",
		Args:    cobra.NoArgs,
	}
	var options demo.Options
	command.Flags().StringVar(&options.Dir, "dir", "", "keep the fleet's logs and data in this `directory` (default a temporary one, kept only on failure)")
	command.Flags().DurationVar(&options.Pause, "pause", demo.DefaultPause, "how long to rest between steps")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return demo.Run(command.Context(), command.OutOrStdout(), options)
	}
	return command
}
