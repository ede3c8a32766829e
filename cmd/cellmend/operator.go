package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"cellmend/api"
	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/console/text"
	"cellmend/internal/roster"
)

func operatorCommands() []*cobra.Command {
	return []*cobra.Command{
		statusCommand(), faultsCommand(), explainCommand(), historyCommand(), routesCommand(),
		switchoverCommand(), failoverCommand(), vouchCommand(), regionCommand(), replaceCommand(),
		holdCommand(), releaseCommand(), drainCommand(), undrainCommand(),
		rollCommand(), rebalanceCommand(), removeCommand(), backupCommand(), restoreCommand(), upgradeCommand(),
		tokenCommand(), retireCommand(), publishCommand(),
	}
}

// operation is one run of an operator command. Reports go to out, and progress
// and caveats to notes, so that a pipe gets only the report.
type operation struct {
	*operator.Client
	config *config.Config
	roster *api.Roster
	// path is that of the configuration, and as names the certificate.
	path, as   string
	asJSON     bool
	in         io.Reader
	out, notes io.Writer
}

// operatorCommand gives a command the flags that all of them share, and
// completion of its first argument.
type operatorCommand struct {
	*cobra.Command
	path   func() (string, error)
	as     func() string
	asJSON *bool
}

func newOperatorCommand(command *cobra.Command, complete nameKinds, run func(context.Context, *operation, []string) error) operatorCommand {
	c := operatorCommand{
		Command: command,
		path:    program.ConfigPathFlag(command),
		as:      program.AsFlag(command),
		asJSON:  command.Flags().Bool("json", false, "print JSON"),
	}
	command.ValidArgsFunction = func(_ *cobra.Command, args []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
		if len(args) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return c.complete(complete, prefix)
	}
	command.RunE = func(_ *cobra.Command, args []string) error {
		op, err := c.open()
		if err != nil {
			return err
		}
		defer op.Close()
		for i, arg := range args {
			if args[i] = strings.ToLower(arg); arg == "" {
				return errors.New("a name can't be empty")
			}
		}
		if err := run(command.Context(), op, args); err != nil {
			return errors.New(text.Clean(err.Error()))
		}
		return nil
	}
	return c
}

func (c operatorCommand) open() (*operation, error) {
	path, err := c.path()
	if err != nil {
		return nil, err
	}
	known, err := roster.Load(c.Context(), path, c.as())
	if err != nil {
		return nil, err
	}
	client, err := operator.DialAs(known.Config, c.as())
	if err != nil {
		return nil, err
	}
	return &operation{client, known.Config, known.Roster, path, c.as(), *c.asJSON, c.InOrStdin(), c.OutOrStdout(), c.ErrOrStderr()}, nil
}

// oneName accepts exactly one argument, and names it if it is missing.
func oneName(command *cobra.Command, args []string) error {
	if len(args) != 1 {
		return fmt.Errorf("usage: cellmend %s (one name is needed, and %d were given)", command.Use, len(args))
	}
	return nil
}

// show prints a report: as JSON if that was asked for, else as plain.
func (op *operation) show(report proto.Message, plain string) error {
	if op.asJSON {
		return program.PrintJSON(op.out, report)
	}
	_, err := io.WriteString(op.out, plain)
	return err
}

// whileWaiting runs a command, and says from time to time that it still waits.
func whileWaiting[T any](op *operation, what string, run func() (T, error)) (T, error) {
	var ticker sync.WaitGroup
	defer ticker.Wait()
	done := make(chan struct{})
	defer close(done)
	ticker.Go(func() {
		start := time.Now()
		for wait := 500 * time.Millisecond; ; wait = min(4*wait, 5*time.Second) {
			select {
			case <-done:
				return
			case <-time.After(wait):
				fmt.Fprintf(op.notes, "waiting for %s (%s)\n", what, text.Span(time.Since(start)))
			}
		}
	})
	return run()
}
