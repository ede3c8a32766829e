// Command cellmend-lab tests cellmend, on real processes and in simulation. The
// program cellmend runs it for its commands demo, lab, drill, bench and simulate.
package main

import (
	"os"

	"cellmend/cmd/internal/labcmd"
	"cellmend/cmd/internal/program"
)

func main() {
	root := program.Root("cellmend", "Test cellmend, on real processes and in simulation", "cellmend demo")
	root.PersistentPreRunE = nil // a bench gives its drills empty flags for their defaults
	root.AddCommand(labcmd.Commands()...)
	os.Exit(program.Run(root))
}
