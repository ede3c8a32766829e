package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/collation"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	writable = " default_transaction_read_only=off"

	// carriedQuery gives the fields of a carried. The guard keeps its notes in these three comments because no dump has them.
	// Nor has one the defaults of all roles. The other defaults are copied too, since a session moves only if they are the same to the byte.
	carriedQuery = `select format('comment on tablespace pg_default is %L; comment on tablespace pg_global is %L; ` +
		`comment on database template0 is %L; delete from pg_db_role_setting; %s',
		shobj_description(1663, 'pg_tablespace'), shobj_description(1664, 'pg_tablespace'),
		(select shobj_description(oid, 'pg_database') from pg_database where datname = 'template0'),
		(select 'insert into pg_db_role_setting values ' || string_agg(format('(%s, %s, %L)', setdatabase, setrole, setconfig), ', ')
			from pg_db_role_setting)), ` + collation.LibraryColumns
)

// carried is what the new cluster needs of the old, and pg_upgrade leaves behind. had is all that it must end up with.
type carried struct {
	statements string
	libraries  collation.Libraries
	had        census
	// altered has the databases whose built-in objects have been changed.
	altered map[string]bool
}

// readyOld does the last work on the staged copy's server, which has just been promoted.
func (a *attempt) readyOld(ctx context.Context, session *server.Session) (kept carried, err error) {
	if err := a.findObstacle(ctx, session); err != nil {
		return kept, err
	}
	keepsVersions, err := a.newKeepsColumnVersions()
	if err != nil {
		return kept, err
	}
	databases, err := openDatabases(ctx, session)
	if err != nil {
		return kept, err
	}
	if err := sequences.PassPrivately(ctx, a.home, session, func() { a.progress.Reach(0) }, a.opts.Log); err != nil {
		return kept, err
	}
	had, altered := census{}, map[string]bool{}
	err = a.inTemplate(ctx, session, func(t *template) error {
		for _, d := range databases {
			err := a.inDatabase(ctx, d.Name, func(conn *pgconn.PgConn) (err error) {
				if err := errors.Join(a.checkSearches(ctx, conn, d.Name), had.countDatabase(ctx, conn, d.Name)); err != nil {
					return err
				}
				if altered[d.Name], err = had.countChanges(ctx, conn, d.Name, t); err != nil || keepsVersions {
					return err
				}
				return a.dropColumnVersions(ctx, conn)
			})
			if err != nil {
				return err
			}
		}
		return errors.Join(a.checkDrops(ctx, t), had.countTemplate(ctx, t, a.originals))
	})
	if err != nil {
		return kept, err
	}
	row, err := session.Row(ctx, carriedQuery)
	if err != nil {
		return kept, err
	}
	return carried{row[0], collation.Libraries{C: row[1], ICU: row[2]}, had, altered}, nil
}

// openDatabases leaves out template0. pg_upgrade refuses any other that is closed.
func openDatabases(ctx context.Context, session *server.Session) ([]server.Database, error) {
	databases, err := session.Databases(ctx)
	return slices.DeleteFunc(databases, func(d server.Database) bool { return !d.Open }), err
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
	if err := a.home.AwaitLogin(ctx); err != nil {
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
	if _, err := session.Row(ctx, "set transaction read write; "+kept.statements); err != nil {
		return err
	}
	databases, err := openDatabases(ctx, session)
	if err != nil {
		return err
	}
	has := census{}
	for _, d := range databases {
		err := a.inDatabase(ctx, d.Name, func(conn *pgconn.PgConn) error {
			if kept.had[noPublic+within(d.Name)] {
				if err := dropPublic(ctx, conn); err != nil {
					return err
				}
			}
			if err := has.countDatabase(ctx, conn, d.Name); err != nil || !kept.altered[d.Name] {
				return err
			}
			return has.countBuiltIns(ctx, conn, d.Name)
		})
		if err != nil {
			return err
		}
	}
	return kept.had.missingFrom(has)
}

// eventTriggersQuery gives the statements that turn the event triggers off, and those that put each back as it was.
const eventTriggersQuery = `select string_agg(format('alter event trigger %I disable;', evtname), ''),
	string_agg(format('alter event trigger %I enable %s;', evtname, case evtenabled when 'A' then 'always' when 'R' then 'replica' end), '')
	from pg_event_trigger where evtenabled <> 'D'`

// dropPublic fires no event trigger, which could change a table. No setting prevents that before version 17.
func dropPublic(ctx context.Context, conn *pgconn.PgConn) error {
	triggers, err := server.Row(ctx, conn, eventTriggersQuery)
	if err == nil {
		_, err = server.Row(ctx, conn, triggers[0]+"drop schema if exists public;"+triggers[1])
	}
	return err
}

// serversOwn matches the entries of a data directory that PostgreSQL or the guard makes for one version.
var serversOwn = regexp.MustCompile(`^(base|global|PG_VERSION|promote|(standby|recovery)\.signal|log|` +
	`pg_(commit_ts|dynshmem|logical|multixact|notify|replslot|serial|snapshots|stat|stat_tmp|subtrans|tblspc|twophase|wal|xact)|` +
	`(postmaster\.|backup_label|backup_manifest|tablespace_map|current_logfiles|pgsql_tmp|pg_upgrade_output|` + server.CopiesFile + `).*)$`)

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
		case own:
			return nil
		case !entry.Type().IsRegular():
			return fmt.Errorf("%s in the data directory is no plain file, so it can't be carried over: move it, or put a copy in its place", name)
		}
		content, err := fs.ReadFile(present, name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // it was a draft, which has since taken another file's place
		} else if err != nil {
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
