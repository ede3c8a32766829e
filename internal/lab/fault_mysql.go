package lab

import (
	"context"
	"fmt"

	"cellmend/internal/mysql"
)

// mysqlCommand runs a server that is small enough for one machine to hold hundreds.
func mysqlCommand() []string {
	command := []string{"cellmend-mysql", "replica"}
	for _, setting := range mysql.SmallServer() {
		command = append(command, "--set", setting)
	}
	return command
}

func (s *supervisor) setMySQL(p *part, setting, value string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 3*probeTimeout)
	defer cancel()
	if err := mysql.Misconfigure(ctx, p.DataDir, setting, value); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return nil
}
