package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"cellmend/internal/postgres"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

func releaseCommand(programs *programsFlag) *cobra.Command {
	return moveCommand(programs, "release", "Move a stopped replica's data out as a plain data directory, or give up an adoption", "",
		func(cmd *cobra.Command, r placedReplica, pgdata string) error {
			if r.running != nil {
				return fmt.Errorf("hold the shard, and end the replica's process: %w", r.running)
			}
			released, err := postgres.Release(r.programs, r.dataDir, pgdata)
			if err != nil {
				return err
			}
			result := "is a standby's: set its primary_conninfo before you start it"
			switch {
			case released.Untouched:
				result = "was never moved, and the adoption is given up"
			case released.Primary && released.Term == 0:
				result = "is the old primary's, as it was stopped"
			case released.Primary:
				result = fmt.Sprintf("is the primary's of term %s: start it if that is the shard's newest term", shard.FormatTerm(released.Term))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", pgdata, result)
			if released.Role && (released.Primary || released.Untouched) {
				fmt.Fprintf(cmd.OutOrStdout(), "Remove the guard's superuser there: DROP OWNED BY %s; DROP ROLE %[1]s\n", server.GuardRole)
			}
			return nil
		})
}
