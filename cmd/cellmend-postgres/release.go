package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/placed"
	"cellmend/internal/postgres"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

func releaseCommand(programs *programsFlag) *cobra.Command {
	release := adopt.Release{Open: postgres.OpenStopped}
	var promotion adopt.Promotion
	var promote bool
	cmd := moveCommand(programs, "release", "Move a stopped replica's data out as a plain data directory, or give up an adoption", "",
		func(cmd *cobra.Command, r placedReplica, pgdata string) error {
			if r.Running != nil {
				return fmt.Errorf("hold the shard, and end the replica's process: %w", r.Running)
			}
			if promote {
				release.Promotion = &promotion
			} else if len(promotion.Against) > 0 || promotion.AcceptDataLoss {
				return errors.New("--against and --accept-data-loss need --promote")
			}
			release.Programs, release.ReplicaDir, release.PGData, release.Replica, release.Record = r.programs, r.DataDir(), pgdata, r.Name, r.Record
			release.Abandoned, release.Reached, release.LostData = r.Abandoned != "", r.Reached, r.LostData
			released, err := release.Run(cmd.Context())
			if err != nil {
				return err
			}
			if released.DataDamage != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "Rows may be missing or wrong, since %s.\n", released.DataDamage)
			}
			if release.Abandoned {
				fmt.Fprintf(cmd.OutOrStdout(), "%s has the abandoned data, with archiving and subscriptions off: "+
					"start a server on it at a port of its own.\n", pgdata)
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", pgdata, describeData(released))
			advise(cmd.OutOrStdout(), released)
			return nil
		})
	placed.AllowAbandoned(cmd)
	flags := cmd.Flags()
	flags.StringVar(&release.PatroniConfig, "patroni-config", "",
		"Patroni's configuration, to check that it has forgotten a cluster that came from it")
	flags.BoolVar(&promote, "promote", false, "for a shard that can't fail over: make this data the primary's, if no other member has more")
	flags.StringSliceVar(&promotion.Against, "against", nil, "each other member's position, as release --promote prints it, or NAME=lost")
	flags.BoolVar(&promotion.AcceptDataLoss, "accept-data-loss", false,
		"promote though no failover has shown that the data has every acknowledged write")
	return cmd
}

func describeData(released adopt.Released) string {
	switch {
	case released.Untouched:
		return "was never moved, and the adoption is given up"
	case released.Promoted:
		return "is now the primary's: start it"
	case released.Primary && released.Term == 0:
		return "is the old primary's, as it was stopped: start it unless another directory has a term"
	case released.Primary:
		return fmt.Sprintf("is the primary's of term %s: start it if that is the shard's newest term", shard.FormatTerm(released.Term))
	case released.Position != "":
		return fmt.Sprintf("is a standby's, at the position %s: set its primary_conninfo before you start it", released.Position)
	}
	return "is a standby's: set its primary_conninfo before you start it"
}

// advise writes a line for each thing that the operator has yet to know or do.
func advise(out io.Writer, released adopt.Released) {
	say := func(when bool, format string, args ...any) {
		if when {
			fmt.Fprintf(out, format+"\n", args...)
		}
	}
	say(released.Position != "", "It may lack the last commits, so let it catch up before you promote it. "+
		"If there is no primary, use release --promote.")
	say(released.Unpassed != nil, "It may give out a transaction ID or a sequence's value again, so move its sequences on by 32 before you open it: %v.", released.Unpassed)
	say(released.Uninherited != nil, "It may lack what ALTER SYSTEM had set on the last primary, so set that again: %v.", released.Uninherited)
	say(released.SlotsGivenUp, "Its logical slots are now invalid, since their consumers may have read writes that it lacks. "+
		"Drop them, and have each consumer start again.")
	say(released.Settings > 0, "The settings that it had from outside its data directory are now in its %s.", server.OverridesFile)
	say(released.Queued > 0, "The WAL archive may lack %d files, which are queued for when this server leads. "+
		"If its archive_command refuses one that it has, rename that .ready file to .done.", released.Queued)
	say(released.Queued > 0, "If it writes or replays over 256 MiB before it leads with archive_mode on, archive them by hand from %s",
		released.Spares)
	say(released.KeepsWAL, "Its wal_keep_size is raised to keep the WAL that the archive lacks. "+
		"Once the archive has that: ALTER SYSTEM RESET wal_keep_size")
	say(released.Unarchived != "", "The WAL archive has not taken the files in this directory, "+
		"so compare them with its own, and put those right by hand: %s",
		released.Unarchived)
	say(released.Damaged != "", "The WAL archive lacks this file, which is damaged here, so take a new base backup: %s", released.Damaged)
	say(released.RoleRejectedIn != "", "Two lines that reject the guard's superuser now come first in %s", released.RoleRejectedIn)
	say(released.Failure != nil, "The guard's role is still a superuser, since a server could not run on this data: %v", released.Failure)
	const dropRole = "DROP OWNED BY " + server.GuardRole + "; DROP ROLE " + server.GuardRole
	say(released.Powerless, "The guard's role can no longer log in. To remove it: %s", dropRole)
	say(!released.Powerless && released.Role && (released.Primary || released.Untouched), "Remove the guard's superuser there: %s", dropRole)
}
