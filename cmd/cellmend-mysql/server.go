package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/internal/engine/kind"
	"cellmend/internal/mysql/server"
)

// serverFlags say which server a command runs, and how.
type serverFlags struct {
	dir      string
	settings []string
	// ofPlainServer says that the settings describe one, whose zone may be its host's.
	ofPlainServer bool
}

func (f *serverFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "bin-dir", "", "the directory of mysqld (default: from PATH, then /usr/sbin)")
	cmd.Flags().StringArrayVar(&f.settings, "set", nil, "a server setting, as name=value; may be repeated")
}

// find checks the settings, and returns the server.
func (f *serverFlags) find() (server.Program, error) {
	for _, setting := range f.settings {
		name, value, found := strings.Cut(setting, "=")
		if !found {
			return server.Program{}, fmt.Errorf("--set %s: write name=value", setting)
		}
		if f.ofPlainServer && name == server.ZoneVariable {
			continue
		}
		if err := kind.CheckMySQLSetting(name, value); err != nil {
			return server.Program{}, fmt.Errorf("--set: %w", err)
		}
	}
	return server.Find(f.dir)
}
