// Command simdb is the small replicated key-value database that cellmend is
// tested on: its replicas, and a gateway for Redis clients.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/simdb/front"
)

func main() { os.Exit(program.Run(newRoot())) }

func newRoot() *cobra.Command {
	root := program.Root("simdb", "A sharded, replicated key-value database that speaks the Redis protocol",
		"simdb gateway --config cellmend.yaml --cell a --listen 127.0.0.1:6379")
	root.AddCommand(replicaCommand(), gatewayCommand(), dumpCommand())
	return root
}

// connectionsFlag adds the limit that a replica's port and a gateway's share.
func connectionsFlag(cmd *cobra.Command, limit *int) {
	cmd.Flags().IntVar(limit, "max-connections", front.DefaultConnections, "the most clients at once")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *limit < 1 {
			return fmt.Errorf("--max-connections must be at least 1, not %d", *limit)
		}
		return nil
	}
}
