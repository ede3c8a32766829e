package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"cellmend/internal/config"
)

// labProgram has the means of testing, so that agents, hosts and stores link no simulator, checker, packet filter or engine.
const labProgram = "cellmend-lab"

// labSummaries are its commands, as this program's help lists them.
var labSummaries = map[string]string{
	"bench":    "Run the drills that state goals, and print each goal beside its figure",
	"demo":     "Watch a four-cell fleet repair itself through a global outage",
	"drill":    "Run a fleet under load and faults, and check the five promises",
	"lab":      "Run a whole fleet on this machine, and break it",
	"simulate": "Test the five promises on a simulated network, disk, clock and store",
}

// rootFor returns the command for a command line. One that is the lab's goes to it whole, also for help and completion.
func rootFor(args []string) *cobra.Command {
	if len(args) > 1 && slices.Contains([]string{"help", cobra.ShellCompRequestCmd, cobra.ShellCompNoDescRequestCmd}, args[0]) {
		args = args[1:]
	}
	if len(args) > 0 && labSummaries[args[0]] != "" {
		root := &cobra.Command{Use: "cellmend", DisableFlagParsing: true, SilenceUsage: true, SilenceErrors: true, RunE: becomeLab}
		root.SetArgs([]string{})
		return root
	}
	var listed []*cobra.Command
	for _, name := range slices.Sorted(maps.Keys(labSummaries)) {
		listed = append(listed, &cobra.Command{Use: name, Short: labSummaries[name], RunE: becomeLab})
	}
	return newRoot(listed)
}

// becomeLab returns only if it fails.
func becomeLab(*cobra.Command, []string) error {
	path, err := config.FindProgram(labProgram)
	if err != nil {
		return fmt.Errorf("this command needs %s beside cellmend or on PATH, and `make build` makes both: %w", labProgram, err)
	}
	return syscall.Exec(path, os.Args, os.Environ())
}
