// Package collation finds out whether a standby sorts text as its indexes are sorted.
//
// An index of text is in the order that its primary's C library or ICU gives. A server with another version may miss rows in it
// and let duplicates in. The versions in the catalog can't settle that, since every replica may have outgrown them alike. So a
// standby compares its libraries with those that its primary has noted, and where they differ asks each database whether it matters.
//
// The default locale sorts by code, but takes the case and the class of letters from the C library, and each version of that knows more
// of Unicode. So there it matters only for an index or a partition key that folds or classifies text, such as one of lower(name).
package collation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
)

// askTimeout bounds the login to one database and its query.
const askTimeout = 5 * time.Second

const (
	// expendableOrder is the word in cellmend.expendable by which an operator accepts another order.
	expendableOrder = "collation"
	// unversioned matches the C library's locales that sort by code.
	unversioned = `'^(c|posix|c\..*)$'`

	// LibraryColumns select the fields of Libraries. The server tells a library's version only for a collation.
	// That of ICU's Swedish has its tailorings' version too.
	LibraryColumns = `(select coalesce(version, 'none') from (
			select pg_database_collation_actual_version(oid) from pg_database
				where datlocprovider = 'c' and datcollate !~* ` + unversioned + ` union all
			select pg_collation_actual_version(oid) from pg_collation
				where collprovider = 'c' and collcollate !~* ` + unversioned + ` union all
			select current_setting('` + server.CLibrarySetting + `', true)) v (version) limit 1),
		(select max(coalesce(pg_collation_actual_version(oid), 'none')) from pg_collation where collname = 'sv-x-icu' and collprovider = 'i')`

	// classifying matches the built-in functions, and those behind operators, that ask the C library for a letter's case or class.
	classifying = `'^(lower|upper|initcap|casefold|substring|to_date|to_timestamp)$|regex|icn?like|tsvector|tsquery|^ts_'`

	// classifies is true of a database with a stored key that rests on the C library's classes. An extension's
	// function or operator class, such as those of citext and pg_trgm, is taken to. The lowest ID of such objects is 16384.
	classifies = `(select datctype not in ('C', 'POSIX') from pg_database where datname = current_database()) and exists (select from (
			select concat(indexprs, indpred), indclass, indcollation from pg_index union all
			select partexprs::text, partclass, partcollation from pg_partitioned_table) keys (expressions, classes, collations)
		where exists (select from unnest(classes::oid[], collations::oid[]) c (class, collated) where class >= 16384 and collated <> 0)
			or exists (select from regexp_matches(expressions, 'funcid ([0-9]+)', 'g') id, pg_proc p where p.oid = id[1]::oid
				and (p.oid >= 16384 or proname ~ ` + classifying + ` and proargtypes[0] <> 'anyrange'::regtype)))`

	// sortsQuery takes providers' letters. It gives cellmend.expendable, and whether its database has any use for their collations.
	sortsQuery = `set local lock_timeout = 1000; select current_setting('` + server.ExpendableSetting + `', true), exists (select from (
			select datlocprovider, datcollate::text from pg_database where datname = current_database() union all
			select collprovider, collcollate::text from pg_collation
				where oid in (select attcollation from pg_attribute
					union select refobjid from pg_depend where refclassid = 'pg_collation'::regclass)
		) used (provider, locale) where strpos('%[1]s', provider::text) > 0 and (provider <> 'c' or locale !~* ` + unversioned + `))
		or strpos('%[1]s', 'c') > 0 and ` + classifies

	// closedQuery gives the cellmend.expendable that a session would have in a database. A database's own setting outranks that of all.
	closedQuery = server.Briefly + `select coalesce(
		(select substr(setting, strpos(setting, '=') + 1) from pg_db_role_setting, unnest(setconfig) setting
			where setrole = 0 and setdatabase in (0, %d)
				and lower(setting) like '` + server.ExpendableSetting + `=%%' order by setdatabase desc limit 1),
		(select setting from pg_show_all_file_settings()
			where lower(name) = '` + server.ExpendableSetting + `' order by seqno desc limit 1), '')`
)

// Libraries has the versions of those that sort text. One is empty if the catalog has no collation to ask about.
type Libraries struct{ C, ICU string }

// against returns the providers' letters of the libraries that are known to differ from the primary's, and says how.
func (l Libraries) against(primary Libraries) (providers, how string) {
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

// Verdict says whether this machine sorts text as the indexes are sorted.
type Verdict struct {
	// Difference is how its libraries differ from the primary's, and Mismatch is empty unless that matters.
	Difference, Mismatch string
}

// Checker has one replica's latest Verdict.
type Checker struct {
	home    *server.Home
	session *server.Session

	mu      sync.Mutex
	verdict Verdict
}

// NewChecker takes the guard's lasting session on the home's server.
func NewChecker(home *server.Home, session *server.Session) *Checker {
	return &Checker{home: home, session: session}
}

// Verdict does not wait.
func (c *Checker) Verdict() Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.verdict
}

// Judge reports whether the verdict has changed. It calls step for each database that it asks.
func (c *Checker) Judge(ctx context.Context, primary, own Libraries, step func()) (changed bool) {
	providers, difference := own.against(primary)
	now := Verdict{Difference: difference}
	if providers != "" {
		database, err := c.findSorted(ctx, providers, step)
		switch {
		case database != "":
			now.Mismatch = fmt.Sprintf("its %s may sort or fold text otherwise than the primary's did in the indexes of the database %s: "+
				"match the machines, or accept that with ALTER ROLE ALL SET %s = '%s', and REINDEX once it leads",
				difference, strings.ToValidUTF8(database, "?"), server.ExpendableSetting, expendableOrder)
		case err != nil && !errors.Is(err, context.DeadlineExceeded) && c.Verdict().Difference == difference:
			// The last answer about the same libraries stands, unless the catalog may have grown too large ever to give another in time.
			return false
		case err != nil:
			now.Mismatch = fmt.Sprintf("its %s may sort text otherwise than the primary's, and a database can't be asked whether that matters",
				difference)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	changed, c.verdict = now != c.verdict, now
	return changed
}

// findSorted names a database that may use a collation of those providers, and whose operator has not accepted another order.
func (c *Checker) findSorted(ctx context.Context, providers string, step func()) (string, error) {
	databases, err := c.session.Databases(ctx)
	for _, d := range databases {
		step()
		expendable, sorts, failed := c.askSorts(ctx, d, providers)
		if err = errors.Join(err, failed); !sorts || slices.Contains(expendable, expendableOrder) {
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
func (c *Checker) askSorts(ctx context.Context, d server.Database, providers string) (expendable []string, sorts bool, err error) {
	if !d.Open {
		row, err := c.session.Row(ctx, fmt.Sprintf(closedQuery, d.OID))
		if err != nil {
			return nil, false, err
		}
		return server.ExpendableWords(row[0]), d.Name != "template0", nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := c.home.Login(ctx, server.Local+" application_name=cellmend"+server.InDatabase(d.Name))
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
