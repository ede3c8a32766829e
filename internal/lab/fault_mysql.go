package lab

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/mysql"
	"cellmend/internal/mysql/server"
)

// mysqlCommand runs a server that is small enough for one machine to hold hundreds.
func mysqlCommand() []string {
	command := []string{"cellmend-mysql", "replica"}
	for _, setting := range mysql.SmallServer() {
		command = append(command, "--set", setting)
	}
	return command
}

// checkMySQL fails if a lab's replicas would find no server that they can run.
func checkMySQL() error {
	program, err := server.Find("")
	if err != nil {
		return errors.New("a MySQL lab needs the mysqld of MySQL 8.4 or 9 on PATH: docs/mysql.md says how to install one")
	}
	return program.Supported()
}

func (s *supervisor) setMySQL(p *part, setting, value string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 3*probeTimeout)
	defer cancel()
	if err := mysql.Misconfigure(ctx, p.DataDir, setting, value); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return nil
}
