package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/postgres/server"
)

// An index of text is in the order that its primary's C library or ICU gives. A server with another version may miss
// rows in it and let duplicates in. The versions in the catalog can't settle that, since every replica may have outgrown them alike.

const (
	// expendableOrder is the word in cellmend.expendable by which an operator accepts another order.
	expendableOrder = "collation"
	// unversioned matches the C library's locales that sort by code.
	unversioned = `'^(c|posix|c\..*)$'`

	// The server tells a library's version only for a collation. That of ICU's Swedish has its tailorings' version too.
	librariesColumns = `(select coalesce(version, 'none') from (
			select pg_database_collation_actual_version(oid) from pg_database where datlocprovider = 'c' and datcollate !~* ` + unversioned + ` union all
			select pg_collation_actual_version(oid) from pg_collation where collprovider = 'c' and collcollate !~* ` + unversioned + `) v (version) limit 1),
		(select max(coalesce(pg_collation_actual_version(oid), 'none')) from pg_collation where collname = 'sv-x-icu' and collprovider = 'i')`

	// sortsQuery takes providers' letters. It gives cellmend.expendable, and whether its database has any use for their collations.
	sortsQuery = `set local lock_timeout = 1000; select current_setting('` + server.ExpendableSetting + `', true), exists (select from (
			select datlocprovider, datcollate::text from pg_database where datname = current_database() union all
			select collprovider, collcollate::text from pg_collation
				where oid in (select attcollation from pg_attribute union select refobjid from pg_depend where refclassid = 'pg_collation'::regclass)
		) used (provider, locale) where strpos('%s', provider::text) > 0 and (provider <> 'c' or locale !~* ` + unversioned + `))`

	// closedQuery gives the cellmend.expendable that a session would have in a database. A database's own setting outranks that of all.
	closedQuery = server.Briefly + `select coalesce(
		(select substr(setting, strpos(setting, '=') + 1) from pg_db_role_setting, unnest(setconfig) setting
			where setrole = 0 and setdatabase in (0, %d) and lower(setting) like '` + server.ExpendableSetting + `=%%' order by setdatabase desc limit 1),
		(select setting from pg_show_all_file_settings() where lower(name) = '` + server.ExpendableSetting + `' order by seqno desc limit 1), '')`
)

// libraries has the versions of those that sort text. One is empty if the catalog has no collation to ask about.
type libraries struct {
	C   string `json:"c,omitempty"`
	ICU string `json:"icu,omitempty"`
}

// against returns the providers' letters of the libraries that are known to differ from the primary's, and says how.
func (l libraries) against(primary libraries) (providers, how string) {
	var parts []string
	compare := func(provider, name, own, other string) {
		if own != other && own != "" && other != "" {
			providers, parts = providers+provider, append(parts, fmt.Sprintf("%s (%s, not %s)", name, own, other))
		}
	}
	compare("c", "C library", l.C, primary.C)
	compare("i", "ICU", l.ICU, primary.ICU)
	return providers, strings.Join(parts, " and ")
}

// order is the last verdict on whether this machine sorts text as the indexes are sorted.
type order struct {
	// difference is how its libraries differed, and why is empty unless that matters.
	difference, why string
}

// judgeOrder calls step for each database that it asks.
func (e *Engine) judgeOrder(ctx context.Context, primary, own libraries, step func()) {
	providers, difference := own.against(primary)
	var was order
	e.get(func() { was = e.health.order })
	now := order{difference: difference}
	if providers != "" {
		database, err := e.findSorted(ctx, providers, step)
		switch {
		case database != "":
			now.why = fmt.Sprintf("its %s may sort text otherwise than the primary's did in the indexes of the database %s: match the machines, "+
				"or accept that with ALTER ROLE ALL SET %s = '%s', and REINDEX once it leads", difference, strings.ToValidUTF8(database, "?"), server.ExpendableSetting, expendableOrder)
		case err != nil && was.difference == difference:
			return
		case err != nil:
			now.why = fmt.Sprintf("its %s may sort text otherwise than the primary's, and a database can't be asked whether that matters", difference)
		}
	}
	if now == was {
		return
	}
	var leading bool
	if e.announce(func() { e.health.order, leading = now, e.leading }); now.why != "" && !leading {
		e.front.Drop()
	}
}

// findSorted names a database that may use a collation of those providers, and whose operator has not accepted another order.
func (e *Engine) findSorted(ctx context.Context, providers string, step func()) (string, error) {
	databases, err := e.session.Databases(ctx)
	for _, d := range databases {
		step()
		expendable, sorts, failed := e.askSorts(ctx, d, providers)
		if err = cmp.Or(err, failed); !sorts || slices.Contains(expendable, expendableOrder) {
			continue
		}
		if !d.Open {
			return d.Name + ", which is closed to connections and so can't be asked", nil
		}
		return d.Name, nil
	}
	return "", err
}

// askSorts takes a closed database to use every provider, since any of its columns may have a collation. The exception is template0.
func (e *Engine) askSorts(ctx context.Context, d server.Database, providers string) (expendable []string, sorts bool, err error) {
	if !d.Open {
		row, err := e.session.Row(ctx, fmt.Sprintf(closedQuery, d.OID))
		if err != nil {
			return nil, false, err
		}
		return server.ExpendableWords(row[0]), d.Name != "template0", nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*probeTimeout)
	defer cancel()
	conn, err := e.home.Login(ctx, server.Local+" application_name=cellmend"+server.InDatabase(d.Name))
	if err != nil {
		return nil, false, err
	}
	defer conn.Close(ctx)
	row, err := server.Row(ctx, conn, fmt.Sprintf(sortsQuery, providers))
	if err != nil {
		return nil, false, err
	}
	return server.ExpendableWords(row[0]), row[1] == "t", nil
}
