// Package labcmd is the command lines of the means of testing.
package labcmd

import (
	"slices"

	"github.com/spf13/cobra"
)

// Commands returns demo, lab, drill, bench and simulate.
func Commands() []*cobra.Command {
	return slices.Concat(labCommands(), drillCommands(), simulateCommands())
}
