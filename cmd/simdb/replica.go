package main

import (
	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/simdb/server"
)

func replicaCommand() *cobra.Command {
	var options server.Options
	cmd := program.ReplicaCommand("simdb replica", func() (replica.Engine, error) {
		sched.TuneProcess()
		return server.Engine(options), nil
	})
	cmd.Flags().BoolVar(&options.TLSOnly, "tls-only", false, "turn away Redis clients that do not use TLS")
	connectionsFlag(cmd, &options.Connections)
	return cmd
}
