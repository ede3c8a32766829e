package upgrade

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// The new cluster gets PostgreSQL's own objects from its initdb. Of what an operator has done to the old ones, pg_upgrade repeats
// only the grants in pg_catalog. Two versions' objects differ anyway, so each old database is compared with its own template0,
// and only what differs goes into the census.

var (
	//go:embed catalogrows.sql
	catalogRowsQuery string
	//go:embed builtins.sql
	builtInsQuery string
)

const (
	// builtIn picks the rows of PostgreSQL's own objects. pg_dump takes the schema public for the user's, and a large object may have any OID.
	builtIn = `id < 16384 and (class, id) <> ('pg_namespace'::regclass, 2200) and class <> 'pg_largeobject'::regclass`
	// stampQuery gives the same in two databases that have the same versions of those rows, and is quick enough for the pause.
	stampQuery = `select count(*) || ' ' || sum(written) from $rows`
	// lateQuery names what was written after PL/pgSQL, which is the last thing that initdb makes. It leaves out what an earlier
	// pg_upgrade or a refresh of the collations rewrites, and the views that PostgreSQL's fix for CVE-2024-4317 replaces.
	lateQuery = `select coalesce(json_agg(format('the %s of the %s %s', part, type, identity)), '[]') from (select * from $rows) late,
		pg_identify_object(class, id, sub) where identity !~ 'pg_stats_ext'`
	initdbEnd = `(select min(xmin::text::bigint) from pg_extension where oid < 16384)`
	late      = `written > coalesce(` + initdbEnd + `, %s)
		and (id >= 16384 or sub <> 0 or part <> 'definition' or class not in ('pg_class'::regclass, 'pg_collation'::regclass))`
)

// aspect is one part of a built-in object, such as its comment.
type aspect struct {
	Object, Part, State string
	// Internal says that the object comes and goes with another, as a column does.
	Internal bool
}

func (a aspect) String() string {
	return fmt.Sprintf("the %s of the built-in %s (%s)", a.Part, a.Object, a.State)
}

// overRows completes a query with the catalogs' rows that meet a condition.
func overRows(ctx context.Context, conn *pgconn.PgConn, query, condition string) (string, error) {
	rows, err := server.Row(ctx, conn, catalogRowsQuery)
	if err != nil {
		return "", err
	}
	return strings.Replace(query, "$rows", "("+rows[0]+") rows (class, id, sub, part, written, content) where "+condition, 1), nil
}

func rowOver(ctx context.Context, conn *pgconn.PgConn, query, condition string) ([]string, error) {
	query, err := overRows(ctx, conn, query, condition)
	if err != nil {
		return nil, err
	}
	return server.Row(ctx, conn, query)
}

func stampOf(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	row, err := rowOver(ctx, conn, stampQuery, builtIn)
	return strings.Join(row, ""), err
}

func aspectsOf(ctx context.Context, conn *pgconn.PgConn) (aspects []aspect, err error) {
	query, err := overRows(ctx, conn, builtInsQuery, builtIn)
	if err == nil {
		err = askJSON(ctx, conn, query, &aspects)
	}
	return aspects, err
}

// template is a session in template0.
type template struct {
	conn  *pgconn.PgConn
	stamp string
	// aspects is nil until a database has turned out to differ.
	aspects []aspect
}

// inTemplate lets use into the staged copy's template0, which is otherwise closed.
func (a *attempt) inTemplate(ctx context.Context, session *server.Session, use func(*template) error) error {
	const allow = "set transaction read write; alter database template0 allow_connections "
	if _, err := session.Row(ctx, allow+"true"); err != nil {
		return err
	}
	return a.inDatabase(ctx, "template0", func(conn *pgconn.PgConn) error {
		_, closing := session.Row(ctx, allow+"false")
		stamp, err := stampOf(ctx, conn)
		if err := errors.Join(closing, err); err != nil {
			return err
		}
		return use(&template{conn: conn, stamp: stamp})
	})
}

// countTemplate adds whatever was done in template0, which the upgrade makes anew. If PL/pgSQL was dropped there, the originals say when initdb ended.
func (c census) countTemplate(ctx context.Context, t *template, o originals) error {
	query, err := overRows(ctx, t.conn, lateQuery, fmt.Sprintf(late, o.initdbEnd))
	if err != nil {
		return err
	}
	return c.count(ctx, t.conn, query, within("template0"))
}

// countChanges adds how a database's built-in objects differ from the template's, and reports whether they do. It follows countDatabase.
func (c census) countChanges(ctx context.Context, conn *pgconn.PgConn, name string, t *template) (changed bool, err error) {
	if stamp, err := stampOf(ctx, conn); err != nil || stamp == t.stamp {
		return false, err
	}
	if t.aspects == nil {
		if t.aspects, err = aspectsOf(ctx, t.conn); err != nil {
			return false, err
		}
	}
	aspects, err := aspectsOf(ctx, conn)
	before := len(c)
	c.addChanges(t.aspects, aspects, within(name))
	return len(c) > before, err
}

func (c census) addChanges(original, present []aspect, where string) {
	unchanged, objects, parts := map[aspect]bool{}, map[string]bool{}, map[[2]string]bool{}
	for _, a := range original {
		unchanged[a] = true
	}
	for _, a := range present {
		objects[a.Object], parts[[2]string{a.Object, a.Part}] = true, true
		if !unchanged[a] {
			c[a.String()+where] = true
		}
	}
	for _, a := range original {
		// An object that was dropped and made again counts as the user's.
		switch remade := c["the "+a.Object+where]; {
		case !objects[a.Object] && !remade && !a.Internal:
			c["the absence of the built-in "+a.Object+where] = true
		case objects[a.Object] && !parts[[2]string{a.Object, a.Part}]:
			c[fmt.Sprintf("the absence of the %s of the built-in %s%s", a.Part, a.Object, where)] = true
		}
	}
}

// countBuiltIns adds all the built-in objects of a new database, among which the old one's changes must be.
func (c census) countBuiltIns(ctx context.Context, conn *pgconn.PgConn, name string) error {
	aspects, err := aspectsOf(ctx, conn)
	for _, a := range aspects {
		c[a.String()+within(name)] = true
	}
	return err
}
