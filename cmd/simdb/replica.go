package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/simdb/memlimit"
	"cellmend/internal/simdb/server"
)

func replicaCommand() *cobra.Command {
	var options server.Options
	var maxMemory string
	cmd := program.ReplicaCommand("simdb replica", func() (_ replica.Engine, err error) {
		if options.DB.MemoryLimit, err = memlimit.Parse(maxMemory); err != nil {
			return nil, fmt.Errorf("--max-memory: %w", err)
		}
		sched.TuneProcess()
		return server.Engine(options), nil
	})
	cmd.Flags().BoolVar(&options.TLSOnly, "tls-only", false, "require TLS of clients on loopback too")
	cmd.Flags().StringVar(&maxMemory, "max-memory", "", "refuse writes that would take the data past this `size`, such as 4GiB (default: a third of the memory, or what is left)")
	connectionsFlag(cmd, &options.Connections)
	return cmd
}
