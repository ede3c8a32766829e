package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/guard/promise"
	"cellmend/internal/host"
	"cellmend/internal/postgres/survey"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// placedReplica is a replica on this machine.
type placedReplica struct {
	name, programs, dataDir string
	// record is the newest that it has of its shard, or nil if it has been in no term.
	record *api.Record
	// running is why it could not be locked. If that is nil, it can't start until unlock is called.
	running error
	unlock  func()
}

// moveCommand returns a command that moves data between PGDATA and a replica on this machine.
func moveCommand(programs *programsFlag, name, short, flags string, move func(cmd *cobra.Command, r placedReplica, pgdata string) error) *cobra.Command {
	var layout host.Layout
	var id string
	cmd := &cobra.Command{
		Use:     name + " PGDATA --data-dir DIR --replica NAME",
		Short:   short,
		Example: "  cellmend-postgres " + name + " /var/lib/postgresql/15/main --data-dir /var/lib/cellmend/a-host1 --replica s0001-a1" + flags,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if _, err := os.Stat(layout.PromiseDir(id)); err != nil || id != filepath.Base(id) {
				return fmt.Errorf("%s has no replica %q: place it with cellmend apply first", layout.Data, id)
			}
			r := placedReplica{name: id, dataDir: layout.DataDir(id), unlock: func() {}}
			if r.programs, err = programs.find(); err != nil {
				return err
			}
			lock, err := replica.Lock(layout.Dir(id))
			if r.running = err; err == nil {
				r.unlock = func() { _ = lock.Close() } // nothing was written to it
			}
			defer r.unlock()
			r.record = readRecord(layout.PromiseDir(id))
			return move(cmd, r, args[0])
		},
	}
	cmd.Flags().StringVar(&layout.Data, "data-dir", "", "the host's data directory")
	cmd.Flags().StringVar(&id, "replica", "", "the replica's name, such as s0001-a1")
	_, _ = cmd.MarkFlagRequired("data-dir"), cmd.MarkFlagRequired("replica") // both exist
	return cmd
}

// readRecord returns nil if a replica's promise is lost, since its data can still be released.
func readRecord(promiseDir string) (record *api.Record) {
	turns := sched.NewReal()
	defer turns.Stop()
	_ = turns.Enter(func() { // it has not been stopped
		promise, _ := promise.Read(disk.NewOS(turns), promiseDir)
		record = promise.GetRecord()
	})
	return record
}

// passwordFlag adds the flag that names the file of a superuser's password.
func passwordFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "password-file", "", "a file with the superuser's password, used unless the connection string leads to another")
	_ = cmd.MarkFlagRequired("password-file") // it exists
}

// consentFlags adds the flags by which an operator accepts what would otherwise block an adoption.
func consentFlags(cmd *cobra.Command, consent *survey.Consent) {
	cmd.Flags().BoolVar(&consent.EmptyUnlogged, "empty-unlogged", false,
		"accept that the cut-over empties unlogged tables, and restarts unlogged sequences")
	cmd.Flags().BoolVar(&consent.TrustArchive, "trust-archive-command", false,
		"vouch that the server's own way of archiving never leaves half a file")
}
