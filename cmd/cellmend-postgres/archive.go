package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"cellmend/internal/postgres/archive"
)

func archiveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "archive DIR FILE",
		Short: "Put a WAL file in an archive's folder, whole or not at all; it is meant as an archive_command",
		Long: "Put a WAL file in an archive's folder, whole or not at all. It succeeds once the file is on disk there.\n" +
			"It accepts a file that the folder has already, completes one that was cut short, and overwrites no other.",
		Example: "  archive_command = 'cellmend-postgres archive /mnt/archive/s0001 %p'",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			folder, file := args[0], args[1]
			if _, err := os.Stat(folder); err != nil {
				return fmt.Errorf("mount or make the archive's folder, and let the server's user write to it: %w", err)
			}
			content, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			return archive.Store(folder, filepath.Base(file), content)
		},
	}
}

// findSelfOnPath lets a server's archive_command name this program with no directory, wherever it is installed.
func findSelfOnPath() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return os.Setenv("PATH", os.Getenv("PATH")+string(os.PathListSeparator)+filepath.Dir(self))
}
