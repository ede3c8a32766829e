package main

import (
	"github.com/spf13/cobra"

	"cellmend/cmd/internal/placed"
	"cellmend/internal/postgres/survey"
)

// placedReplica is a replica on this machine, and the directory of its programs if that was given.
type placedReplica struct {
	placed.Replica
	programs string
}

// moveCommand returns a command that moves data between PGDATA and a replica on this machine.
func moveCommand(programs *programsFlag, name, short, flags string, move func(cmd *cobra.Command, r placedReplica, pgdata string) error) *cobra.Command {
	cmd := &cobra.Command{
		Use:     name + " PGDATA --data-dir DIR --replica NAME",
		Short:   short,
		Example: "  cellmend-postgres " + name + " /var/lib/postgresql/15/main --data-dir /var/lib/cellmend/a-host1 --replica s0001-a1" + flags,
	}
	placed.RunOn(cmd, func(r placed.Replica, pgdata string) error {
		dir, err := programs.find()
		if err != nil {
			return err
		}
		return move(cmd, placedReplica{r, dir}, pgdata)
	})
	return cmd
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
