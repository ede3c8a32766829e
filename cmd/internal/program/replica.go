package program

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"cellmend/internal/lab/inject"
	"cellmend/internal/node"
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
	path := command.Flags().String(node.Flag, "", "in place of --launch: run the replicas that the host names, and keep this process's files under this `path`")
	command.MarkFlagsMutuallyExclusive("launch", node.Flag)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *file == "" && *path == "" {
			return errors.New("--launch is required: a host writes that file, and adds the flag itself")
		}
		engine, err := prepare()
		if err != nil {
			return err
		}
		if *path != "" {
			return node.Serve(command.Context(), node.Options{Path: node.Path(*path), Engine: engine, Hooks: inject.Hooks})
		}
		launch, err := replica.ReadLaunch(*file)
		if err != nil {
			return err
		}
		launch.ByHand = os.Getenv(replica.StartedByHostEnv) == ""
		hooks, err := inject.Hooks(command.Context(), launch)
		if err != nil {
			return err
		}
		return replica.Run(command.Context(), launch, engine, hooks)
	}
	return command
}
