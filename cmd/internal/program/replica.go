package program

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"cellmend/internal/lab/inject"
	"cellmend/internal/replica"
)

// ReplicaCommand is the command by which a host starts an engine's replica.
// The example is its command line up to --launch, and prepare runs once the flags are read.
func ReplicaCommand(example string, prepare func() (replica.Engine, error)) *cobra.Command {
	command := &cobra.Command{
		Use:     "replica --launch FILE",
		Short:   "Run one replica, as a host does",
		Example: "  " + example + " --launch /var/lib/cellmend/replicas/s0001-a1/launch.json",
		Args:    cobra.NoArgs,
	}
	file := command.Flags().String("launch", "", "the file in which the host describes this replica")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *file == "" {
			return errors.New("--launch is required: a host writes that file, and adds the flag itself")
		}
		engine, err := prepare()
		if err != nil {
			return err
		}
		launch, err := replica.ReadLaunch(*file)
		if err != nil {
			return err
		}
		launch.ByHand = os.Getenv(replica.StartedByHostEnv) == ""
		hooks, err := inject.Hooks(launch)
		if err != nil {
			return err
		}
		return replica.Run(command.Context(), launch, engine, hooks)
	}
	return command
}
