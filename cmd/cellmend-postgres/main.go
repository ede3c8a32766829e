// Command cellmend-postgres runs one stock PostgreSQL server as a cellmend replica.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"cellmend/cmd/internal/program"
	"cellmend/internal/postgres/server"
)

func main() {
	root := program.Root("cellmend-postgres", "Run a stock PostgreSQL server under cellmend's guard",
		"cellmend lab up --dir lab --engine postgres --shards 1 --replicas 3")
	var programs programsFlag
	root.PersistentFlags().StringVar(&programs.dir, "bin-dir", "",
		"the directory of PostgreSQL's programs, or one for each version with colons between (default: from PATH, then pg_config)")
	root.AddCommand(replicaCommand(&programs), gatewayCommand(), execCommand(), archiveCommand(),
		inspectCommand(), adoptCommand(&programs), releaseCommand(&programs), keeperCommand())
	os.Exit(program.Run(root))
}

type programsFlag struct {
	dir string
	// found is the directory that find came upon, if the flag was not given.
	found string
}

// find returns nothing if the flag was not given, since the data's version then decides.
func (p *programsFlag) find() (string, error) {
	if p.dir == "" {
		var err error
		p.found, err = server.FindPrograms()
		return "", err
	}
	dirs := filepath.SplitList(p.dir)
	for i, given := range dirs {
		dir, err := filepath.Abs(given)
		if _, missing := os.Stat(filepath.Join(dir, "postgres")); err != nil || missing != nil {
			return "", fmt.Errorf("--bin-dir has no PostgreSQL server: %w", errors.Join(err, missing))
		}
		dirs[i] = dir
	}
	return strings.Join(dirs, string(filepath.ListSeparator)), nil
}
