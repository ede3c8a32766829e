package pgbackrest

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// Supports returns nil if the installed pgBackRest knows the PostgreSQL whose programs are in a directory.
// An upgrade asks beforehand. A backup does not, since pgBackRest's own error says as much.
func Supports(ctx context.Context, programs string) error {
	var major, release int
	ask := func(format string, number *int, program, arg string) error {
		said, err := exec.CommandContext(ctx, program, arg).Output()
		if err == nil {
			_, err = fmt.Sscanf(string(said), format, number)
		}
		return err
	}
	if err := ask("pgBackRest 2.%d", &release, Program, "version"); err != nil {
		return fmt.Errorf("backups need pgBackRest: %w", err)
	}
	if err := ask("postgres (PostgreSQL) %d", &major, filepath.Join(programs, "postgres"), "--version"); err != nil {
		return err
	}
	if least := max(41, map[int]int{16: 46, 17: 53, 18: 55}[major]); release < least {
		return fmt.Errorf("backups of PostgreSQL %d need pgBackRest 2.%d or later, and this is 2.%d", major, least, release)
	}
	return nil
}
