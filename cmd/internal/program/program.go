// Package program is what the programs' command lines share.
package program

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"cellmend/internal/logqueue"
	"cellmend/internal/version"
)

// Run executes a program's root command, whose context ends at SIGINT or
// SIGTERM, and returns the exit status.
func Run(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// Every part logs through this, so that none hangs if nobody reads standard error.
	lines := logqueue.New(os.Stderr)
	slog.SetDefault(slog.New(slog.NewJSONHandler(lines, nil)))
	defer lines.Flush() // on a panic too
	err := root.ExecuteContext(ctx)
	if lines.Flush(); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		return 1
	}
	return 0
}

// Root returns a root command that leaves its errors to Run.
func Root(name, short, example string) *cobra.Command {
	root := &cobra.Command{Use: name, Short: short, Example: "  " + example, Version: version.String(), SilenceUsage: true, SilenceErrors: true}
	root.PersistentPreRunE = refuseEmpty
	root.Flags().Bool("version", false, "print the version and the commit")
	return root
}
