package upgrade

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/server"
)

// obstaclesQuery names a prepared transaction, a subscription, a replication origin and a slot, if there are any.
const obstaclesQuery = `select (select quote_literal(min(gid)) from pg_prepared_xacts), (select min(subname::text) from pg_subscription),
	(select quote_literal(min(roname)) from pg_replication_origin),
	(select min(slot_name::text) from pg_replication_slots where not temporary and slot_name <> '` + server.CatalogSlot + `'),
	current_setting('track_commit_timestamp')`

const ownArchiveNote = "it archives its WAL by a command of your own: take a new base backup afterwards, " +
	"and first tell the tool of the upgrade if it must be told, as by `pgbackrest stanza-upgrade`"

// check refuses what it can before anything is copied.
func (a *attempt) check(ctx context.Context) error {
	switch a.first = a.opts.Replica.Log(); {
	case a.first.Files == nil || !a.first.Sound:
		return errors.New("it has no sound data: wait until it has been reseeded")
	case a.to <= a.from:
		return fmt.Errorf("its data is of PostgreSQL %d, and an upgrade leads only to a later version", a.from)
	}
	if err := server.CheckVersion(a.to); err != nil {
		return err
	}
	programs, err := a.home.ProgramsOf(ctx, a.to)
	if err != nil {
		return err
	}
	plan, err := backupplan.In(a.opts.Replica.Settings())
	if plan != nil {
		err = pgbackrest.Supports(ctx, programs)
	} else if a.first.Stored.Kept() {
		a.note(ownArchiveNote)
	}
	if err != nil {
		return err
	}
	session := a.opts.Home.NewSession()
	defer session.Close()
	row, err := session.Row(ctx, "select rolname from pg_roles where oid = 10")
	if err != nil {
		return err
	}
	// A standby may be hours behind, and still show what has been put right.
	if a.superuser = row[0]; !a.first.Leading {
		return nil
	}
	return a.findObstacle(ctx, session)
}

// findObstacle looks for what pg_upgrade would refuse or drop. It is asked again once the clients are held, and of the data as the fence has left it.
func (a *attempt) findObstacle(ctx context.Context, session *server.Session) error {
	row, err := session.Row(ctx, obstaclesQuery)
	switch {
	case err != nil:
		return err
	case row[0] != "":
		return fmt.Errorf("the transaction %s is prepared, and no upgrade can keep that: commit it or roll it back", row[0])
	case row[1] != "":
		return fmt.Errorf("the subscription %s would lose its place: drop it, and make it again afterwards", row[1])
	case row[2] != "":
		return fmt.Errorf("the replication origin %s would be lost: drop it, and make it again afterwards", row[2])
	case row[3] != "":
		return fmt.Errorf("the slot %s would be lost: let its consumer finish, drop it, and make it again afterwards", row[3])
	case row[4] == "on":
		return errors.New("the times of past commits would be lost: turn track_commit_timestamp off, and on again afterwards")
	}
	return a.opts.Replica.Objection(ctx)
}
