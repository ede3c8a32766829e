package program

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"cellmend/internal/config"
	"cellmend/internal/roster"
)

// FleetFlags adds --config and --as to an operator's command. The first function returns the configuration with all that the agents have learned.
func FleetFlags(command *cobra.Command) (load func() (*config.Config, error), as func() string) {
	file, as := ConfigPathFlag(command), AsFlag(command)
	return func() (*config.Config, error) {
		path, err := file()
		if err != nil {
			return nil, err
		}
		known, err := roster.Load(command.Context(), path, as())
		if err != nil {
			return nil, err
		}
		return known.Config, nil
	}, as
}

// ConfigPathFlag adds --config to a command, and returns what gives that file's path.
func ConfigPathFlag(command *cobra.Command) func() (string, error) {
	flag := command.Flags().String("config", "", "the fleet's configuration `file` (default $CELLMEND_CONFIG)")
	return func() (string, error) {
		path := cmp.Or(*flag, os.Getenv("CELLMEND_CONFIG"))
		if path == "" {
			return "", errors.New("no configuration: give --config FILE or set CELLMEND_CONFIG")
		}
		return path, nil
	}
}
