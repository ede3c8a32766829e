package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"cellmend/internal/config"
)

func fleetCommands() []*cobra.Command {
	return []*cobra.Command{initCommand(), hostCommand(), applyCommand()}
}

// configFlag adds --config to a command, and returns what loads that file.
func configFlag(command *cobra.Command) func() (*config.Config, error) {
	file := configPathFlag(command)
	return func() (*config.Config, error) {
		path, err := file()
		if err != nil {
			return nil, err
		}
		return config.Load(path)
	}
}

func configPathFlag(command *cobra.Command) func() (string, error) {
	flag := command.Flags().String("config", "", "the fleet's configuration `file` (default $CELLMEND_CONFIG)")
	return func() (string, error) {
		path := cmp.Or(*flag, os.Getenv("CELLMEND_CONFIG"))
		if path == "" {
			return "", errors.New("no configuration: give --config FILE or set CELLMEND_CONFIG")
		}
		return path, nil
	}
}

func requiredFlag(command *cobra.Command, into *string, name, usage string) {
	command.Flags().StringVar(into, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}
