// Command cellmend runs and operates a failover and repair controller for
// sharded, replicated databases.
//
//go:debug x509usefallbackroots=1
package main

import (
	"os"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
)

func main() { os.Exit(program.Run(rootFor(os.Args[1:]))) }

func newRoot(testing []*cobra.Command) *cobra.Command {
	root := program.Root("cellmend", "Repair and fail over sharded, replicated databases, with or without the global store",
		"cellmend demo")
	group := func(id, title string, sets ...[]*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, set := range sets {
			for _, command := range set {
				command.GroupID = id
				root.AddCommand(command)
			}
		}
	}
	group("run", "Running a fleet:", fleetCommands(), storeCommands(), agentCommands())
	group("operate", "Operating it:", operatorCommands())
	group("test", "Testing it:", testing)
	return root
}
