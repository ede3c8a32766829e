package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"cellmend/internal/config"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/survey"
)

func adoptCommand(programs *programsFlag) *cobra.Command {
	var passwordFile, conninfo string
	var consent survey.Consent
	cmd := moveCommand(programs, "adopt", "Check a running server, and hand its data to a replica when the shard starts", " --password-file /etc/cellmend/password",
		func(cmd *cobra.Command, r placedReplica, pgdata string) error {
			password, err := config.ReadSecret(passwordFile)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			adoption := adopt.Adoption{
				Programs: r.programs, ReplicaDir: r.DataDir(), PGData: pgdata, Conninfo: conninfo, Password: password,
				Started: r.Running != nil, HadTerm: r.Record != nil, CannotFound: r.CannotFound, Consent: consent, Progress: out,
			}
			defer adoption.Close()
			if err := adoption.Prepare(cmd.Context()); err != nil {
				return err
			}
			r.Unlock()
			fmt.Fprintln(out, "Ready. Leave this running. Once every machine of the shard is ready, end the hold with cellmend release.")
			if err := adoption.Await(cmd.Context()); err != nil {
				return err
			}
			fmt.Fprintln(out, "Adopted. The replica has the data, and cellmend status shows when the shard takes writes.")
			return nil
		})
	passwordFlag(cmd, &passwordFile)
	consentFlags(cmd, &consent)
	cmd.Flags().StringVar(&conninfo, "server", "", "a connection string for a superuser (default: postgres, at the address in postmaster.pid)")
	return cmd
}
