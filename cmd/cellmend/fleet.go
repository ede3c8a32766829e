package main

import (
	"github.com/spf13/cobra"
)

func fleetCommands() []*cobra.Command {
	return []*cobra.Command{initCommand(), protectCommand(), joinCommand(), hostCommand(), applyCommand()}
}

func requiredFlag(command *cobra.Command, into *string, name, usage string) {
	command.Flags().StringVar(into, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}
