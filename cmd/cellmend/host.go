package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/cpu"
	"cellmend/internal/host"
	"cellmend/internal/host/daemon"
	"cellmend/internal/lab/inject"
)

const guardsFlag, maxGuards = "guards-per-node", 256

func hostCommand() *cobra.Command {
	var opts daemon.Options
	command := &cobra.Command{
		Use:   "host --name NAME --data-dir DIR --witness-dir DIR",
		Short: "Run a machine's host",
		Long: `Run a machine's host, which places, starts and stops replicas when a repair says so.
Stopping the host leaves its replicas running, and the next host finds them again.`,
		Example: "  cellmend host --config cellmend.yaml --name a-host1 --data-dir /var/lib/cellmend/a-host1 --witness-dir /run/cellmend/a-host1",
		Args:    cobra.NoArgs,
	}
	file := program.ConfigPathFlag(command)
	requiredFlag(command, &opts.Name, "name", "the host's `name` in the configuration")
	requiredFlag(command, &opts.Layout.Data, "data-dir", "the `directory` of its replicas")
	requiredFlag(command, &opts.Layout.Witness, "witness-dir", "a `directory` that a reboot empties, such as one under /run")
	// Nodes save processor time and memory. They are off by default, since one crash then ends many replicas. Turn them on
	// where a machine has dozens of small shards. See journal/nodes.md.
	command.Flags().IntVar(&opts.Sharing.Guards, guardsFlag, 1, "let up to this many replicas share a process; $"+daemon.GuardsEnv+" sets the default")
	command.Flags().StringSliceVar(&opts.Sharing.Alone, "alone", nil, "`shards` whose replicas never share a process")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if guards := os.Getenv(daemon.GuardsEnv); guards != "" && !command.Flags().Changed(guardsFlag) {
			if err := command.Flags().Set(guardsFlag, guards); err != nil {
				return fmt.Errorf("$%s: %w", daemon.GuardsEnv, err)
			}
		}
		if opts.Sharing.Guards < 1 || opts.Sharing.Guards > maxGuards {
			return fmt.Errorf("--%s must be from 1 to %d, not %d", guardsFlag, maxGuards, opts.Sharing.Guards)
		}
		opts.Sharing.Addr = os.Getenv(daemon.SharedAddrEnv)
		path, err := file()
		if err != nil {
			return err
		}
		faults, err := inject.Open(opts.Name)
		if err != nil {
			return err
		}
		opts.Sched = faults.Scheduler
		opts.Log = slog.With("host", opts.Name)
		cpu.GoForemost()
		return runHost(command.Context(), path, opts)
	}
	command.AddCommand(stopReplicasCommand())
	return command
}

func stopReplicasCommand() *cobra.Command {
	var layout host.Layout
	command := &cobra.Command{
		Use:   "stop-replicas --data-dir DIR",
		Short: "Stop the replicas of a host on this machine",
		Long: `Stop the replicas of a host on this machine, and kill any that is left after two minutes.
No acknowledged write is lost. If the host is running, agents start them again. Drain the
host first, or its primaries will fail over.`,
		Example: "  cellmend host stop-replicas --data-dir /var/lib/cellmend/a-host1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			stopped, err := daemon.StopReplicas(layout)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Stopped %d replicas.\n", stopped)
			}
			return err
		},
	}
	requiredFlag(command, &layout.Data, "data-dir", "the host's data `directory`")
	return command
}
