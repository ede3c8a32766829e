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
	var small bool
	cmd := program.ReplicaCommand("simdb replica", func() (_ replica.Engine, err error) {
		if options.DB.MemoryLimit, err = memlimit.Parse(maxMemory); err != nil {
			return nil, fmt.Errorf("--max-memory: %w", err)
		}
		if small {
			options.DB.PreallocateBytes, options.DB.CacheBytes = 4<<10, 8<<10
		}
		sched.TuneProcess()
		return server.Engine(options), nil
	})
	cmd.Flags().BoolVar(&options.TLSOnly, "tls-only", false, "require TLS of clients on loopback too")
	cmd.Flags().StringVar(&maxMemory, "max-memory", "", "refuse writes that would take the data past this `size`, such as 4GiB (default: a third of the memory, or what is left)")
	// A hundred thousand logs can't each be given the usual room ahead.
	cmd.Flags().BoolVar(&small, "small", false, "keep small buffers, as in a packed lab")
	_ = cmd.Flags().MarkHidden("small") // the flag exists
	connectionsFlag(cmd, &options.Connections)
	return cmd
}
