package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/console/operator"
	"cellmend/internal/cpu"
	"cellmend/internal/lab/inject"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/store/member"
)

func storeCommands() []*cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Run one member of the global store or of a cell's",
		Long: `Run one member of the global store or of a cell's.

A new store starts once all its members are running. To replace a lost member,
start it under the same name with an empty data directory: it has its old self
removed, and joins as a new member.`,
		Example: "  cellmend store --config cellmend.yaml --name global-1 --data-dir /var/lib/cellmend/store",
		Args:    cobra.NoArgs,
	}
	options := storeMemberFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		o, keeper, err := options()
		if err != nil {
			return err
		}
		if err := inject.Listen(o.Name); err != nil {
			return err
		}
		if err := member.TrustOnlyFleet(o); err != nil {
			return err
		}
		cpu.GoForemost()
		return runMember(command.Context(), keeper, o)
	}
	command.AddCommand(storeSnapshotCommand(), storeRestoreCommand(), storeReopenCommand(), storeResumeCommand())
	return []*cobra.Command{command}
}

// storeMemberFlags adds the flags that name a member, and returns what reads them.
func storeMemberFlags(command *cobra.Command) func() (member.Options, *roster.Keeper, error) {
	file := program.ConfigPathFlag(command)
	var name, dir string
	requiredFlag(command, &name, "name", "the member's `name` in the configuration")
	requiredFlag(command, &dir, "data-dir", "the `directory` for its data")
	return func() (member.Options, *roster.Keeper, error) {
		member.UseSmallSegments()
		o := member.Options{Name: name, DataDir: dir, Log: slog.With("member", name)}
		path, err := file()
		if err != nil {
			return o, nil, err
		}
		keeper, err := openMembersKeeper(path, name, o.Log)
		if err == nil {
			o.Config = keeper.Config()
		}
		return o, keeper, err
	}
}

// chosenStore is the store that --cell names, reached with the operator's certificate.
type chosenStore struct {
	*etcd.Stores
	turns *sched.Real
	cfg   *config.Config
	cell  string
}

func (c chosenStore) String() string {
	if c.cell == "" {
		return "the global store"
	}
	return "the store of cell " + c.cell
}

// onStore makes a command that acts on one running store.
func onStore(command *cobra.Command, run func(chosenStore, []string) error) *cobra.Command {
	load, as := program.FleetFlags(command)
	cell := command.Flags().String("cell", "", "act on this `cell`'s store, not the global store")
	command.RunE = func(_ *cobra.Command, args []string) error {
		cfg, err := load()
		if err != nil {
			return err
		}
		chosen := chosenStore{turns: sched.NewReal(), cfg: cfg}
		defer chosen.turns.Stop()
		if *cell != "" {
			found, err := cfg.Cell(*cell)
			if err != nil {
				return err
			}
			chosen.cell = found.Name
		}
		creds, err := pki.Load(cfg.Certs, cfg.Fleet, as())
		if err != nil {
			return err
		}
		if chosen.Stores, err = etcd.OpenAll(chosen.turns, cfg, creds, ""); err != nil {
			return err
		}
		defer chosen.Close()
		agents, err := operator.DialAs(cfg, as())
		if err != nil {
			return err
		}
		defer agents.Close()
		name := "store-" + command.Name()
		return agents.Noted(command.Context(), command.ErrOrStderr(), name, chosen.String(), func() error { return run(chosen, args) })
	}
	return command
}

func (c chosenStore) admin() *store.Admin {
	return store.NewAdmin(c.turns, c.cfg.Fleet, c.Global, c.Cells).At(c.cfg.Global.Addrs()).From(store.PlaceOf(c.cfg.Regions(), c.cfg.GlobalCell()))
}

func storeSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "snapshot FILE",
		Short:   "Save a backup of a running store",
		Example: "  cellmend store snapshot --config cellmend.yaml global.db",
		Args:    cobra.ExactArgs(1),
	}
	return onStore(command, func(s chosenStore, args []string) error {
		authorities, err := pki.Authorities(s.cfg.Certs)
		if err != nil {
			return err
		}
		// A store that is full or has no quorum must still be backed up.
		if err := s.turns.Enter(func() { _ = s.admin().NoteAuthorities(s.cell, authorities) }); err != nil {
			return err
		}
		if err := s.Clients[s.cell].Snapshot(command.Context(), args[0]); err != nil {
			return fmt.Errorf("backing up %v: %w", s, err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Saved %v in %s.\n", s, args[0])
		return err
	})
}

func storeRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Make a stopped member's data from a backup",
		Long: `Make a stopped member's data from a backup.

Stop every member of the store, move their data aside, run this for each with
the same file, and start them again. The copy has no locks, and no agent uses it
before it has been reopened in a new epoch, which the first to reach it does.`,
		Example: "  cellmend store restore --config cellmend.yaml --name global-1 --data-dir /var/lib/cellmend/store global.db",
		Args:    cobra.ExactArgs(1),
	}
	options := storeMemberFlags(command)
	earlier := command.Flags().Bool("earlier-authority", false, "take a backup from before the fleet's certificate authority was replaced")
	command.RunE = func(command *cobra.Command, args []string) error {
		o, _, err := options()
		if err != nil {
			return err
		}
		o.EarlierAuthority = *earlier
		if err := member.Restore(command.Context(), o, args[0]); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %s from %s. Start it once every member has been restored from this file.\n", o.Name, args[0])
		return err
	}
	return command
}

func storeReopenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reopen",
		Short: "Drop a store's locks and move it to a new epoch",
		Long: `Drop a store's locks and move it to a new epoch.

Run this after restoring a store by any means but "store restore", before agents
can reach it. It is safe at any time, but each shard's next term change then
needs every cell's store, and an answer from all but one of its replicas.

If the configuration has the global store at new addresses, this moves the fleet
there. Agents that still have the old ones then use no global store.`,
		Example: "  cellmend store reopen --config cellmend.yaml",
		Args:    cobra.NoArgs,
	}
	return onStore(command, func(s chosenStore, _ []string) error {
		epoch, err := s.reopen(command.Context(), command.ErrOrStderr())
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Reopened %v in epoch %d.\n", s, epoch)
		}
		return err
	})
}

// reopen waits for a store that is starting or electing a leader, as one that has just been restored is.
// It is safe to reopen a store twice, so an attempt of unknown outcome is repeated too.
func (c chosenStore) reopen(ctx context.Context, progress io.Writer) (epoch uint64, err error) {
	const patience, retryEvery = 30 * time.Second, 100 * time.Millisecond
	var members []store.KV
	for _, client := range c.Clients[""].Members() {
		defer client.Close()
		members = append(members, client)
	}
	for began, told := time.Now(), false; ; told = true {
		if stopped := c.turns.Enter(func() { epoch, err = c.admin().Through(members).Reopen(c.cell) }); stopped != nil {
			return 0, stopped
		}
		if !errors.Is(err, store.ErrUnavailable) || time.Since(began) > patience || !sched.Rest(ctx, retryEvery) {
			return epoch, err
		}
		if !told {
			_, _ = fmt.Fprintf(progress, "waiting up to %v (%v)\n", patience, err)
		}
	}
}

func storeResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume",
		Short:   "Let a store that ran out of space take writes again",
		Long:    "Compact a store, give its free space back, and clear etcd's out-of-space alarm.",
		Example: "  cellmend store resume --config cellmend.yaml --cell a",
		Args:    cobra.NoArgs,
	}
	return onStore(command, func(s chosenStore, _ []string) error {
		if err := s.Clients[s.cell].Reclaim(command.Context()); err != nil {
			return fmt.Errorf("reclaiming space in %v: %w", s, err)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Compacted %v, and cleared its alarm.\n", s)
		return err
	})
}
