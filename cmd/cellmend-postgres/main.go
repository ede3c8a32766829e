// Command cellmend-postgres runs one stock PostgreSQL server as a cellmend replica.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"cellmend/cmd/internal/program"
	"cellmend/internal/postgres/server"
)

func main() {
	root := program.Root("cellmend-postgres", "Run a stock PostgreSQL server under cellmend's guard",
		"cellmend lab up --dir lab --engine postgres --shards 1 --replicas 3")
	var programs programsFlag
	root.PersistentFlags().StringVar(&programs.dir, "bin-dir", "", "the directory of PostgreSQL's programs (default: from PATH, then pg_config)")
	root.AddCommand(replicaCommand(&programs), gatewayCommand(), execCommand(), archiveCommand(),
		inspectCommand(), adoptCommand(&programs), releaseCommand(&programs), keeperCommand())
	os.Exit(program.Run(root))
}

type programsFlag struct{ dir string }

// find returns nothing if the flag was not given, since the data's version then decides.
func (p *programsFlag) find() (string, error) {
	if p.dir == "" {
		_, err := server.FindPrograms()
		return "", err
	}
	dir, err := filepath.Abs(p.dir)
	if _, missing := os.Stat(filepath.Join(dir, "postgres")); missing != nil {
		return "", errors.Join(err, fmt.Errorf("--bin-dir has no PostgreSQL server: %w", missing))
	}
	return dir, err
}
