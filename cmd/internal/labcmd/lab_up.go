package labcmd

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/lab"
)

// labTopologyFlags adds the flags that describe a fleet, and returns what reads them.
func labTopologyFlags(command *cobra.Command) func() (lab.Topology, error) {
	flags := command.Flags()
	cells := flags.Int("cells", 4, "how many cells")
	shards := flags.Int("shards", 12, "how many shards")
	replicas := flags.Int("replicas", 0, "how many replicas in all; a shard's are in different cells (default 10 for each 3 shards, where the cells allow)")
	engine := flags.String("engine", lab.Simdb, "the database: simdb, postgres or mysql")
	packed := flags.Bool("packed", false, "run all of a host's replicas in one node, with small buffers")
	guards := flags.Int("guards-per-node", 0, "let up to this many of a host's replicas share a process (default: as for a host)")
	declared := flags.StringArray("set", nil, "a server `setting` that every group declares, such as cellmend.expendable=unlogged; may be repeated")
	var each lab.Cell
	flags.IntVar(&each.Hosts, "hosts", 0, "hosts in each cell (default one for each 50 replicas, and at least 2)")
	flags.IntVar(&each.SpareHosts, "spare-hosts", 0, "empty hosts in each cell, for replacements")
	flags.IntVar(&each.NewHosts, "new-hosts", 0, "machines in each cell that are no part of the fleet until the fault join")
	flags.IntVar(&each.Agents, "agents", 2, "agents in each cell")
	return func() (lab.Topology, error) {
		if !flags.Changed("replicas") {
			*replicas = min(*shards*10/3, *shards**cells)
		}
		if each.Agents < 1 {
			return lab.Topology{}, errors.New("--agents must be at least 1: stop them afterwards with `lab fault kill agent`")
		}
		t, err := lab.Uniform(*cells, *shards, *replicas)
		t.Engine, t.Packed, t.GuardsPerNode = *engine, *packed, *guards
		for i := range t.Cells {
			each.Name = t.Cells[i].Name
			t.Cells[i] = each
		}
		settings := map[string]string{}
		for _, setting := range *declared {
			name, value, found := strings.Cut(setting, "=")
			if !found || *engine == lab.Simdb {
				return t, fmt.Errorf("--set %s: write name=value, and give --engine postgres or mysql", setting)
			}
			settings[name] = value
		}
		if len(settings) > 0 {
			t.Declare(settings)
		}
		return t, err
	}
}

func labUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a fleet of real processes, and wait until it is healthy",
		Long: `Start a fleet of real processes, and wait until every shard takes writes and every
follower is attached. The lab then runs until Ctrl-C or, with --detach, until
"lab down". An earlier lab's files in the directory are replaced.`,
		Example: "  cellmend lab up --dir /tmp/lab --detach\n  cellmend lab up --dir /tmp/big --shards 450 --replicas 1500 --isolated",
		Args:    cobra.NoArgs,
	}
	dir, topology := labDirFlag(command), labTopologyFlags(command)
	var options lab.Options
	flags := command.Flags()
	flags.BoolVar(&options.Isolated, "isolated", false, "use a private network, which can be partitioned, and is entered with lab exec")
	flags.BoolVar(&options.Detach, "detach", false, "return once the lab is up, and leave it running")
	flags.StringVar(&options.DataDir, "data-dir", "", "the `directory` of the stores' and replicas' data (default DIR/data)")
	flags.StringVar(&options.Prepared, "prepared", "", "start one machine's share of the lab that lab prepare wrote to this `directory`")
	flags.IntVar(&options.Machine, "machine", 0, "with --prepared, this machine's `index` in the list, from 0")
	asJSON := flags.Bool("json", false, "print one object once the lab is up")
	command.MarkFlagsRequiredTogether("prepared", "machine")
	for _, name := range []string{"cells", "shards", "replicas", "engine", "set", "packed", "guards-per-node", "hosts", "spare-hosts", "new-hosts", "agents"} {
		command.MarkFlagsMutuallyExclusive("prepared", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		began := time.Now()
		options.Dir = *dir
		options.Progress = func(stage string) {
			fmt.Fprintf(command.ErrOrStderr(), "%5.1f s  %s\n", time.Since(began).Seconds(), stage)
		}
		if options.Topology, err = topology(); err != nil {
			return err
		}
		l, err := lab.Up(command.Context(), options)
		if err != nil {
			return err
		}
		defer l.Close()
		if err := announceLab(command.OutOrStdout(), l, time.Since(began), *asJSON); err != nil || options.Detach {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), "Ctrl-C ends it.")
		l.Wait(command.Context())
		return l.Down()
	}
	return command
}

func announceLab(out io.Writer, l *lab.Lab, took time.Duration, asJSON bool) error {
	dashboard, err := l.Dashboard()
	if err != nil {
		return err
	}
	t := l.Topology()
	if asJSON {
		return program.PrintJSON(out, map[string]any{
			"dir": l.Dir(), "config": l.ConfigPath(), "dashboard": dashboard, "isolated": l.Isolated(), "engine": t.Engine,
			"cells": len(t.Cells), "shards": len(l.Shards()), "replicas": t.Replicas(), "up_ms": took.Milliseconds(),
		})
	}
	fmt.Fprintf(out, "The lab is up after %.1f s: %d cells, %d shards, %d replicas.\n", took.Seconds(), len(t.Cells), len(l.Shards()), t.Replicas())
	fmt.Fprintf(out, "  dashboard  %s\n  password   %s\n  logs       %s\n", dashboard, l.Config().PasswordFile, filepath.Join(l.Dir(), "logs"))
	if l.Isolated() {
		_, err = fmt.Fprintf(out, "  operate    cellmend lab exec --dir %s -- cellmend status\n", l.Dir())
	} else {
		_, err = fmt.Fprintf(out, "  operate    cellmend status --config %s\n", l.ConfigPath())
	}
	return err
}

func labPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare MACHINE...",
		Short: "Write the configuration and certificates of a lab on several machines",
		Long: `Write the configuration and certificates of a lab on several machines, given by name
or IPv4 address. Copy the directory to each, and run "lab up --prepared" on all of
them at about the same time.`,
		Example: "  cellmend lab prepare --dir prepared --shards 48 db1 db2 db3 db4\n  cellmend lab up --dir out --prepared prepared --machine 0 --detach",
		Args:    cobra.MinimumNArgs(1),
	}
	dir, topology := labDirFlag(command), labTopologyFlags(command)
	command.RunE = func(_ *cobra.Command, machines []string) error {
		t, err := topology()
		if err != nil {
			return err
		}
		return lab.Prepare(*dir, t, machines)
	}
	return command
}
