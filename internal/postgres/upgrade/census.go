package upgrade

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// pg_upgrade carries over what pg_dump knows of, and says nothing of the rest, such as a table in information_schema or an index
// that is not valid. So nothing counts as carried over until the new cluster has shown it. Both clusters are asked the same
// questions, and each answer of the old one that the new one does not repeat is a refusal.

var (
	//go:embed cluster.sql
	clusterQuery string
	// databaseQuery lacks the objects, which catalogsQuery gives.
	//
	//go:embed database.sql
	databaseQuery string
)

const (
	// catalogsQuery writes a query for the user's objects in every catalog that has any, so that a kind which is new here is not overlooked.
	// The three that it leaves out have lines of their own.
	catalogsQuery = `select string_agg(format('select %s::oid, oid from %s where oid >= 16384', c.oid, c.oid::regclass), ' union all ')
		from pg_class c join pg_attribute on attrelid = c.oid and attname = 'oid'
		where relnamespace = 'pg_catalog'::regnamespace and relkind = 'r' and c.oid < 16384
			and relname not in ('pg_enum', 'pg_auth_members', 'pg_largeobject_metadata')`
	// sameSpelling is needed since each version has more keywords, which it quotes.
	sameSpelling = "set local quote_all_identifiers = on; set local timezone = 'UTC'; set local datestyle = iso; set local jit = off; "
	// noPublic is the line of database.sql for a database whose schema public was dropped or renamed. pg_upgrade makes one again.
	noPublic = "the absence of the schema public"
	// mostNamed bounds the list in a refusal.
	mostNamed = 5
)

// census is the set of things that a cluster has, each in words that an operator can act on.
type census map[string]bool

// within ends the lines of one database.
func within(database string) string { return fmt.Sprintf(" in the database %q", database) }

func askJSON(ctx context.Context, conn *pgconn.PgConn, query string, answer any) error {
	row, err := server.Row(ctx, conn, sameSpelling+query)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(row[0]), answer)
}

// count adds the lines that a query gives as a JSON array.
func (c census) count(ctx context.Context, conn *pgconn.PgConn, query, where string) error {
	var lines []string
	if err := askJSON(ctx, conn, query, &lines); err != nil {
		return err
	}
	for _, line := range lines {
		c[line+where] = true
	}
	return nil
}

// countDatabase adds what one database has, and with the first of them, what all share.
func (c census) countDatabase(ctx context.Context, conn *pgconn.PgConn, name string) error {
	if len(c) == 0 {
		if err := c.count(ctx, conn, clusterQuery, ""); err != nil {
			return err
		}
	}
	objects, err := server.Row(ctx, conn, catalogsQuery)
	if err != nil {
		return err
	}
	return c.count(ctx, conn, strings.Replace(databaseQuery, "$objects", objects[0], 1), within(name))
}

// missingFrom names what another census lacks.
func (c census) missingFrom(other census) error {
	var missing []string
	for line := range c {
		if !other[line] {
			missing = append(missing, line)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return errors.New("pg_upgrade does not carry these over, so drop, move or reset them first: " + firstOf(missing))
}

// firstOf lists the first few of some names.
func firstOf(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if more := len(names) - mostNamed; more > 0 {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, "; ")
}
