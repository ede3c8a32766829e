package labcmd

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/host/daemon"
	"cellmend/internal/lab"
	"cellmend/internal/lab/packed"
	"cellmend/internal/simdb"
	"cellmend/internal/simdb/server"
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
	return []*cobra.Command{supervise, sweep, labPackedHostCommand()}
}

func labPackedHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "packed-host", Hidden: true, Args: cobra.NoArgs}
	load := program.ConfigFlag(command)
	options := daemon.Options{Log: slog.New(slog.NewJSONHandler(os.Stderr, nil))}
	command.Flags().StringVar(&options.Name, "name", "", "the host's name")
	command.Flags().StringVar(&options.Layout.Data, "data-dir", "", "its data")
	command.Flags().StringVar(&options.Layout.Witness, "witness-dir", "", "its replicas' witnesses")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Config, err = load(); err != nil {
			return err
		}
		// A hundred thousand logs can't each be given the usual room ahead.
		return packed.Run(command.Context(), options, server.Engine(server.Options{DB: simdb.Options{PreallocateBytes: 4 << 10, CacheBytes: 8 << 10}}))
	}
	return command
}
