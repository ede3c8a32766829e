package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/collation"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// spendStatement draws the values that a sequence may have given with no record in the log, as package sequences does after a promotion.
	spendStatement = `do $$ declare s regclass; begin
		for s in select oid from pg_class where relkind = 'S' and relpersistence = 'p' loop
			begin
				execute format('select count(nextval($1)) from %s, generate_series(1, log_cnt)', s) using s;
			exception when sequence_generator_limit_exceeded then
			end;
			commit;
		end loop; end $$`
	writable = " default_transaction_read_only=off"

	// carriedQuery gives the fields of a carried. The guard keeps its notes in these three comments because no dump has them.
	carriedQuery = `select format('comment on tablespace pg_default is %L; comment on tablespace pg_global is %L; ` +
		`comment on database template0 is %L',
		shobj_description(1663, 'pg_tablespace'), shobj_description(1664, 'pg_tablespace'),
		(select shobj_description(oid, 'pg_database') from pg_database where datname = 'template0')), ` + collation.LibraryColumns
)

// carried is what the new cluster needs of the old, and pg_upgrade leaves behind.
type carried struct {
	statements string
	libraries  collation.Libraries
}

// closeOld does the last work on the staged copy's server.
func (a *attempt) closeOld(ctx context.Context) (kept carried, err error) {
	session := a.home.NewSession()
	defer session.Close()
	if err := a.findObstacle(ctx, session); err != nil {
		return kept, err
	}
	keepsVersions, err := a.newKeepsColumnVersions()
	if err != nil {
		return kept, err
	}
	ready := func(conn *pgconn.PgConn) error {
		if _, err := server.Row(ctx, conn, spendStatement); err != nil || keepsVersions {
			return err
		}
		return a.dropColumnVersions(ctx, conn)
	}
	databases, err := session.Databases(ctx)
	for _, d := range databases {
		// pg_upgrade refuses any closed database but template0.
		if d.Open && err == nil {
			err = a.inDatabase(ctx, d.Name, ready)
		}
	}
	if err != nil {
		return kept, err
	}
	row, err := session.Row(ctx, carriedQuery)
	if err != nil {
		return kept, err
	}
	return carried{row[0], collation.Libraries{C: row[1], ICU: row[2]}}, nil
}

func (a *attempt) inDatabase(ctx context.Context, database string, use func(*pgconn.PgConn) error) error {
	conn, err := a.home.Connect(ctx, server.Local+writable+server.InDatabase(database))
	if err != nil {
		return err
	}
	return errors.Join(use(conn), conn.Close(ctx))
}

// convert runs pg_upgrade, and offers the result to the other members.
func (a *attempt) convert(ctx context.Context, kept carried) error {
	a.progress.Begin("running pg_upgrade")
	if err := a.carryFiles(); err != nil {
		return err
	}
	if err := a.home.Upgrade(ctx, stagedData, resultData, a.opts.Replica.Settings(), a.superuser); err != nil {
		return err
	}
	a.progress.Begin("trying the new version")
	if err := a.withServer(ctx, resultData, func(string) {}, func(ctx context.Context) error { return a.openNew(ctx, kept) }); err != nil {
		return err
	}
	return a.offerCatalog()
}

// openNew does the first work on the new cluster. It must change no table of the user's, since the other members keep their own.
func (a *attempt) openNew(ctx context.Context, kept carried) error {
	if err := a.awaitLogin(ctx); err != nil {
		return err
	}
	session := a.home.NewSession()
	defer session.Close()
	row, err := session.Row(ctx, "select "+collation.LibraryColumns)
	if err != nil {
		return err
	}
	order := collation.NewChecker(a.home, session)
	order.Judge(ctx, kept.libraries, collation.Libraries{C: row[0], ICU: row[1]}, func() { a.progress.Reach(0) })
	if mismatch := order.Verdict().Mismatch; mismatch != "" {
		return fmt.Errorf("with the programs of PostgreSQL %d, %s", a.to, mismatch)
	}
	_, err = session.Row(ctx, "set transaction read write; "+kept.statements)
	return err
}

// serversOwn matches the entries of a data directory that PostgreSQL or the guard makes for one version.
var serversOwn = regexp.MustCompile(`^(base|global|log|pg_[a-z_]+|PG_VERSION|promote|.*\.signal|` +
	`(postmaster\.|backup_|tablespace_map|current_logfiles|pgsql_tmp|` + server.CopiesFile + `).*)$`)

// carryFiles gives the new cluster the operator's files, such as its settings and access rules, as this replica has them now.
func (a *attempt) carryFiles() error {
	present, err := fs.Sub(a.opts.Home.FS(), a.opts.Data)
	if err != nil {
		return err
	}
	err = fs.WalkDir(present, ".", func(name string, entry fs.DirEntry, err error) error {
		to := filepath.Join(resultData, name)
		switch own := serversOwn.MatchString(name); {
		case err != nil:
			return err
		case own && entry.IsDir():
			return fs.SkipDir
		case entry.IsDir():
			return a.home.MkdirAll(to, 0o700)
		case own || !entry.Type().IsRegular():
			return nil
		}
		content, err := fs.ReadFile(present, name)
		if err != nil {
			return err
		}
		return a.home.WriteFile(to, content, 0o600)
	})
	return errors.Join(err, a.home.Give(resultData))
}

// seal makes the upgraded data a stopped standby's, with a log that has only its last checkpoint, and puts it on disk.
func (a *attempt) seal(ctx context.Context) (*restore.Result, error) {
	a.progress.Begin("syncing the upgraded data")
	control, err := a.home.ReadControl(ctx, resultData)
	if err != nil || !control.Clean {
		return nil, errors.Join(errors.New("the upgraded data was not shut down cleanly"), err)
	}
	written := wal.Files{Dir: a.home.Path(filepath.Join(resultData, "pg_wal")), Size: control.SegmentSize, Timeline: control.Timeline}
	log, err := wal.CreateFrom(a.home.Path(resultLog), written, control.Checkpoint)
	if err != nil {
		return nil, err
	}
	defer log.Release()
	result := &restore.Result{
		Cluster: restore.Cluster{System: control.System, Secret: a.opts.Replica.Cluster().Secret}, SegmentSize: control.SegmentSize,
		Branches: []restore.Branch{{Timeline: control.Timeline, Begin: control.Checkpoint}}, End: log.End(),
		Upgrade: &restore.Upgrade{From: a.from, To: a.to, OldEnd: a.look().order.End, Begin: log.End()},
	}
	return result, errors.Join(a.home.Put(filepath.Join(resultData, server.StandbyFile), nil), a.home.SyncTree(resultDir))
}
