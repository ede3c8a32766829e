package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// What was dropped from template0 leaves no trace there, so template0 is in turn compared with a cluster that the old programs have
// just made. Minor releases define some objects otherwise, so only what template0 lacks counts.

const (
	originalData = "original"
	// expendableDrops is the word in server.ExpendableSetting by which an operator accepts that those come back. Most can't be made again.
	expendableDrops = "dropped_built_ins"

	// alwaysMade leaves out what varies with the operating system or the minor release: the imported collations, and the rows of tables.
	alwaysMade = `id < 16384 and class <> 'pg_collation'::regclass and part <> 'rows'`
	// tallyQuery is quick enough for the pause. It also gives the operator's list, and initdb's last transaction.
	tallyQuery = `select count(*), current_setting('` + server.ExpendableSetting + `', true), ` + initdbEnd + ` from $rows`
	// partsQuery counts the rows of each part of each object. An internal one can't be dropped by itself, or at all, as with the IDs below 12000.
	// So it is lacking only because an earlier minor release made the cluster, or because its name has an ID that varies.
	partsQuery = `select json_agg(json_build_object('object', type || ' ' || identity, 'part', part, 'rows', n, 'internal',
			sub <> 0 or schema is not distinct from quote_ident('pg_toast') or id < 12000 and class <> 'pg_namespace'::regclass
			or (class, id) in (select classid, objid from pg_depend where deptype = 'i')))
		from (select class, id, sub, part, count(*) n from $rows group by 1, 2, 3, 4) parts, pg_identify_object(class, id, sub)`
)

// tally is one part of a built-in object, with how many rows of the catalog it has.
type tally struct {
	Object, Part string
	Rows         int
	Internal     bool
}

// originals describes the built-in objects of the old version.
type originals struct {
	rows, initdbEnd string
	parts           []tally
}

// askOriginals makes such a cluster, and deletes it.
func (a *attempt) askOriginals(ctx context.Context) (o originals, err error) {
	a.progress.Begin("listing the built-in objects")
	if err := a.home.InitLike(ctx, stagedData, originalData, a.from, a.superuser); err != nil {
		return o, err
	}
	if err := a.home.Prepare(ctx, originalData, a.opts.Replica.Cluster().Secret.RoleStatements(false)); err != nil {
		return o, err
	}
	err = a.withServer(ctx, originalData, func(string) {}, func(ctx context.Context) error {
		if err := a.home.AwaitLogin(ctx); err != nil {
			return err
		}
		return a.inDatabase(ctx, server.UsualDatabase, func(conn *pgconn.PgConn) error {
			row, err := rowOver(ctx, conn, tallyQuery, alwaysMade)
			if err == nil {
				o.rows, o.initdbEnd = row[0], row[2]
				o.parts, err = partsOf(ctx, conn)
			}
			return err
		})
	})
	return o, errors.Join(err, a.home.RemoveAll(originalData))
}

func partsOf(ctx context.Context, conn *pgconn.PgConn) (parts []tally, err error) {
	query, err := overRows(ctx, conn, partsQuery, alwaysMade)
	if err == nil {
		err = askJSON(ctx, conn, query, &parts)
	}
	return parts, err
}

// checkDrops refuses a template0 that lacks some of the originals, unless the operator has accepted that they come back.
func (a *attempt) checkDrops(ctx context.Context, t *template) error {
	row, err := rowOver(ctx, t.conn, tallyQuery, alwaysMade)
	if err != nil || row[0] == a.originals.rows {
		return err
	}
	present, err := partsOf(ctx, t.conn)
	dropped := a.originals.lackedBy(present)
	if err != nil || len(dropped) == 0 {
		return err
	}
	danger := "these built-in objects were dropped from template0, and every database will have them again: " + firstOf(dropped)
	if !slices.Contains(server.ExpendableWords(row[1]), expendableDrops) {
		return fmt.Errorf("%s. Accept that by adding %s to %s, and drop them again once it is upgraded", danger, expendableDrops, server.ExpendableSetting)
	}
	a.note(danger + ". Drop them again once it is upgraded")
	return nil
}

func (o originals) lackedBy(present []tally) (dropped []string) {
	objects, rows := map[string]bool{}, map[[2]string]int{}
	for _, p := range present {
		objects[p.Object], rows[[2]string{p.Object, p.Part}] = true, p.Rows
	}
	for _, p := range o.parts {
		switch {
		case !objects[p.Object] && !p.Internal:
			dropped = append(dropped, "the "+p.Object)
		case objects[p.Object] && rows[[2]string{p.Object, p.Part}] < p.Rows:
			dropped = append(dropped, "the "+p.Part+" of the "+p.Object)
		}
	}
	return dropped
}
