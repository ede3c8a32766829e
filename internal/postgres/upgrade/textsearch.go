package upgrade

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// Version 18 takes some words apart otherwise than earlier versions do. Its stemmers are newer, so that "added" gives "add" and no longer
// "ad". ltree folds letters beyond ASCII, and pg_trgm folds by the database's locale provider. pg_upgrade keeps what the old version
// has stored, and a search would then miss rows.

const (
	otherWordsSince = 18
	// expendableSearches is the word in server.ExpendableSetting by which an operator takes it on to rebuild what is stored.
	expendableSearches = "text_search"

	// searchedQuery gives that list, and names the columns and indexes that hold such words. 3614 and 3615 are the types tsvector
	// and tsquery, and 3760 and 3761 the functions by which @@ takes plain text.
	searchedQuery = `with recursive holders (type) as (
			values (3614::oid), (3615::oid) union select oid from pg_type, holders where type in (typbasetype, typelem))
		select current_setting('` + server.ExpendableSetting + `', true), string_agg(name, ', ' order by name) from (
			select format('the column %s.%I', c.oid::regclass, attname) from pg_attribute join pg_class c on c.oid = attrelid
			where relkind in ('r', 'm') and relpersistence <> 't' and atttypid in (select type from holders)
		union all
			select 'the index ' || indexrelid::regclass from pg_index join pg_class c on c.oid = indexrelid
			where relpersistence <> 't' and (concat(indexprs, indpred) ~ ':(funcresulttype (3614|3615)|(op)?funcid (3760|3761)) '
				or exists (select from pg_opclass where oid = any(indclass) and (opcname in ('gist_ltree_ops', 'gist__ltree_ops')
					or opcname ~ '_trgm_ops$' and (select datlocprovider <> 'c' from pg_database where datname = current_database()))))
		) searched (name)`
)

// checkSearches refuses a database of the staged copy in which a search could miss rows afterwards, unless the operator has accepted that.
func (a *attempt) checkSearches(ctx context.Context, conn *pgconn.PgConn, database string) error {
	if a.from >= otherWordsSince || a.to < otherWordsSince {
		return nil
	}
	row, err := server.Row(ctx, conn, searchedQuery)
	if err != nil || row[1] == "" {
		return err
	}
	danger := fmt.Sprintf("PostgreSQL %d stems and folds some words otherwise, so a search may miss rows by %s%s", a.to, row[1], within(database))
	if !slices.Contains(server.ExpendableWords(row[0]), expendableSearches) {
		return fmt.Errorf("%s: drop those and make them again afterwards, or accept that by adding %s to %s, and rebuild them once it is upgraded",
			danger, expendableSearches, server.ExpendableSetting)
	}
	a.note(danger + ": compute each such column again, and REINDEX each such index, once it is upgraded")
	return nil
}
