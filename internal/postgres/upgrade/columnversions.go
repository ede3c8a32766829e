package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// Minor releases from 15.20 on give each column a version, which they keep among its options. A release of a later major version
// that is older than that, such as 18.6, rejects the option, and so could take no table. The versions only guard the values of
// composite types, which carry them too. So they can be left behind, unless such a value is stored: once the new programs had
// been updated, that would no longer match its type. See src/backend/catalog/README.attver.md in PostgreSQL's source.

const (
	versionOption = "pg_attver="
	versioned     = `attoptions::text like '%` + versionOption + `%'`

	// storedQuery names a column that stores values of a composite type with versions, be it within an array, a domain, a range or another.
	storedQuery = `with recursive holders (type) as (
			select reltype from pg_class where oid in (select attrelid from pg_attribute where ` + versioned + `)
			union select coalesce(reltype, objid) from pg_depend join holders on refobjid = type and refclassid = 'pg_type'::regclass
				left join pg_class c on classid = 'pg_class'::regclass and c.oid = objid where classid = refclassid or reltype <> 0)
		select min(attrelid::regclass || '.' || attname) from pg_attribute join pg_class c on c.oid = attrelid
		where relkind in ('r', 'm', 'i') and atttypid in (select type from holders) and not attisdropped`
	unversionStatement = `update pg_attribute
		set attoptions = (select array_agg(o) from unnest(attoptions) o where o not like '` + versionOption + `%')
		where attrelid >= 16384 and ` + versioned + ` returning 1`

	olderReleaseNote = "the new programs are of an older minor release than the present ones, and lack their latest fixes: update them soon"
)

// newKeepsColumnVersions looks in the empty cluster's pg_attribute, where initdb has put the columns of its views.
func (a *attempt) newKeepsColumnVersions() (bool, error) {
	columns, err := a.home.ReadFile(filepath.Join(resultData, "base/1/1249"))
	return bytes.Contains(columns, []byte(versionOption)), err
}

// dropColumnVersions takes them out of one database of the staged copy.
func (a *attempt) dropColumnVersions(ctx context.Context, conn *pgconn.PgConn) error {
	row, err := server.Row(ctx, conn, storedQuery)
	if err != nil {
		return err
	}
	if row[0] != "" {
		return fmt.Errorf("%s holds values of a composite type, whose version these programs of PostgreSQL %d can't keep: "+
			"install a minor release that is as recent as the present one", row[0], a.to)
	}
	if row, err = server.Row(ctx, conn, unversionStatement); row != nil {
		a.note(olderReleaseNote)
	}
	return err
}
