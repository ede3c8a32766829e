package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/upkeep"
)

func rollCommand() *cobra.Command {
	var how upkeep.Rolling
	var script string
	c := newJobCommand(&cobra.Command{
		Use:   "roll [CELL|HOST]...",
		Short: "Restart or upgrade the replicas, a few hosts at a time",
		Long: `Try a restart of one of a host's replicas, drain the host, restart the others with the program
that is installed there now, undrain it, and go on to the next. A host that some shard can't do
without waits for a later turn. At the end, even out the primaries.

--exec runs a shell command on this machine once each host is drained, with CELLMEND_HOST,
CELLMEND_CELL and CELLMEND_MACHINE set. It may install a package there, or reboot it.

The roll stops when a replica does not come back, or --exec fails. Cure the cause, and give
the same command with --resume, from any machine.`,
		Example: `  cellmend roll --hosts 2
  cellmend roll b --exec 'ssh "$CELLMEND_MACHINE" sudo systemctl restart "cellmend-host@$CELLMEND_HOST"'`,
	}, placeNames, func(ctx context.Context, op *operation, job *upkeep.Job, args []string) error {
		if how.Places = args; how.AtOnce < 1 {
			return errors.New("--hosts must be at least 1")
		}
		if script != "" {
			how.Prepare = func(ctx context.Context, host *api.PlacedHost) error { return op.runFor(ctx, host, script) }
		}
		done, err := job.Roll(ctx, how)
		if err != nil && len(done.Left) > 0 {
			remedy := "run it again"
			if done.Resumable {
				remedy = "add --resume"
			}
			err = fmt.Errorf("stopped at %s, with %d hosts to go: %w. Once that is cured, %s", done.Left[0], len(done.Left), err, remedy)
		}
		summary := fmt.Sprintf("Restarted %d replicas on %d hosts.", done.Restarted, len(done.Hosts))
		if err == nil {
			var balance upkeep.Balance
			balance, err = job.Rebalance(ctx, upkeep.Balancing{})
			if n := len(balance.Skipped); n > 0 {
				summary += fmt.Sprintf("\nThe primaries may be uneven, since %d shards are held or not healthy, such as %s. Run `cellmend rebalance` later.", n, balance.Skipped[0])
			}
			if len(balance.SlowHosts) > 0 {
				summary += "\n" + describeSlow(balance)
			}
			if err != nil {
				err = fmt.Errorf("every host is done, but the primaries are uneven: %w. Run `cellmend rebalance`", err)
			}
		}
		return op.conclude(done, summary, err)
	})
	c.Flags().IntVar(&how.AtOnce, "hosts", 1, "the most hosts of one cell to take at a time")
	c.Flags().BoolVar(&how.Resume, "resume", false, "go on with the latest roll")
	c.Flags().StringVar(&script, "exec", "", "a shell `command` to run for each host, once it is drained")
	c.Flags().StringVar(&how.Build, "expect", "", "stop if a restarted replica runs any other `version`, as cellmend status names them")
	return c.Command
}

// runFor runs an operator's script for one host. Names reach it only through its environment.
func (op *operation) runFor(ctx context.Context, host *api.PlacedHost, script string) error {
	listed, _, err := op.config.Host(host.GetName())
	if err != nil {
		return err
	}
	machine, _, _ := net.SplitHostPort(listed.Addr) // the configuration has been checked
	command := exec.CommandContext(ctx, "sh", "-c", script)
	command.Env = append(os.Environ(), "CELLMEND_HOST="+host.GetName(), "CELLMEND_CELL="+host.GetCell(), "CELLMEND_MACHINE="+machine)
	command.Stdout, command.Stderr = op.notes, op.notes
	return command.Run()
}
