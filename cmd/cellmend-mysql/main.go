// Command cellmend-mysql runs one stock MySQL server as a cellmend replica.
package main

import (
	"os"

	"cellmend/cmd/internal/program"
)

func main() {
	root := program.Root("cellmend-mysql", "Run a stock MySQL server under cellmend's guard",
		"cellmend lab up --dir lab --engine mysql --shards 1 --replicas 3")
	root.AddCommand(replicaCommand(), gatewayCommand(), adoptCommand(), releaseCommand(), backupCommand())
	os.Exit(program.Run(root))
}
