package pool

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"cellmend/internal/postgres/wal"
)

// recentChanges is how many commits are kept one by one.
const recentChanges = 256

// Changes counts the commits in a replica's log that change a database's catalog. The zero value is ready, and is safe for concurrent use.
type Changes struct {
	catalogs wal.Catalogs
	// lastAdd is the count after the last one that adds a route to code.
	count, lastAdd atomic.Uint64

	mu     sync.Mutex
	recent [recentChanges]wal.CatalogChange
	// forgottenAdd is lastAdd for those that are no longer recent.
	forgottenAdd uint64
	end          uint64
}

// Take is given the log's next whole records, which begin at the boundary at, before the server can show their commits.
func (c *Changes) Take(size wal.SegmentSize, records []byte, at wal.LSN, version func() int) {
	c.catalogs.Take(size, records, at, version, c.note)
}

func (c *Changes) note(change wal.CatalogChange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.count.Load()
	if c.recent[n%recentChanges].Adds {
		c.forgottenAdd = n - recentChanges + 1
	}
	if c.recent[n%recentChanges], c.end = change, uint64(change.End); change.Adds {
		c.lastAdd.Store(n + 1)
	}
	c.count.Add(1)
}

// pendingQuery gives a row for each commit that the server does not show yet, whose transaction still holds the lock on its ID.
// On a standby it gives one with no ID, which has the position of its replay.
const pendingQuery = ownTransaction + `set local search_path = pg_catalog, pg_temp; set local jit = off; set local statement_timeout = 0;
select 'pending', '', (pg_last_wal_replay_lsn() - '0/0')::text where pg_is_in_recovery() and pg_last_wal_replay_lsn() < '%X/%X'
union all select 'pending', id, '' from (select case when pid is null then '0' else transactionid::text end from pg_lock_status()
	where locktype = 'transactionid' and not pg_is_in_recovery()) held (id) where id = any ('{%s}');
`

// lastingQuery takes some changed relations and a code's horizon. It says "lasting" if a row that codeQuery or a compiled function goes by may be newer than that.
// TRUNCATE, ANALYZE and plain temporary tables make no such row. A table's type is renamed with it. It takes a small part of the time of codeQuery.
const lastingQuery = `with touched as (select oid, relname, reltype from pg_class where oid = any ('{%[1]s}') and relpersistence <> 't')
select 'touched', relname::text, '' from touched
union all select 'lasting', '', '' where age('%[2]d'::xid) not between 0 and 1000000000 or exists (select from (
	select xmin from pg_type where oid = any (array(select reltype from touched))
	union all select xmin from pg_type where typdefaultbin is not null or typtype not in ('b', 'c')
	union all select xmin from pg_attribute where attrelid = any (array(select oid from touched))
	union all select xmin from pg_namespace where not nspname::text ^@ 'pg_'
	union all select xmin from pg_trigger where tgrelid = any ('{%[1]s}')
	union all select xmin from pg_policy where polrelid = any ('{%[1]s}')
	union all select xmin from pg_attrdef where adrelid = any (array(select oid from touched))
	union all select xmin from pg_constraint where conrelid = any (array(select oid from touched) || 0::oid)
	union all select xmin from pg_index where indrelid = any (array(select oid from touched))
	union all select xmin from pg_inherits where inhrelid = any ('{%[1]s}')
	union all select xmin from pg_depend where refclassid = 'pg_proc'::regclass
	union all select xmin from pg_operator where oid >= 16384
	union all select xmin from pg_cast where oid >= 16384
	union all select xmin from pg_collation where oid >= 16384
) written (id) where age(id) between 0 and age('%[2]d'::xid))`

// objectsQuery continues codeQuery. It gives the names of what the log knows by number, and the files of the catalogs that have been rewritten.
var objectsQuery = `
union all select 'database', '', oid::text from pg_database where datname = current_database()
union all select 'function', proname, oid::text from pg_proc where oid >= 16384
union all select 'relation', case when relpersistence = 't' or relkind in ('i', 'I', 't', 'S') then '' else relname end, oid::text from pg_class where oid >= 16384
union all select 'moved', oid::text, pg_relation_filenode(oid)::text from unnest(array` +
	strings.ReplaceAll(fmt.Sprint(wal.FollowedCatalogs), " ", ",") + `::oid[]) oid where pg_relation_filenode(oid) <> oid`

// beginReading returns a query that brings some code up to date, and the reader for its rows. With no code, a standby must also have
// replayed up to floor. With inFull it reads all of the code, even if only relations have changed.
func (c *Changes) beginReading(known *code, floor uint64, inFull bool) (*codeReader, string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	count, since := c.count.Load(), uint64(0)
	if known != nil {
		since, floor = known.count, 0
	}
	reader := newCodeReader(count)
	reader.catalogs = &c.catalogs
	inFull = inFull || known == nil || count-since > recentChanges
	var ids, relations []string
	for n := count; n > max(since, count-min(count, recentChanges)); n-- {
		change := c.recent[(n-1)%recentChanges]
		id := strconv.FormatUint(uint64(change.Transaction), 10)
		ids, reader.before[id] = append(ids, id), n-1
		inFull = inFull || change.Wide && (change.Database == known.database || change.Database == 0)
		reader.ends = append(reader.ends, change.End)
		for _, relation := range change.Relations {
			relations = append(relations, strconv.FormatUint(uint64(relation), 10))
		}
	}
	end := max(c.end, floor)
	query := fmt.Sprintf(pendingQuery, end>>32, uint32(end), strings.Join(ids, ","))
	if inFull {
		return reader, query + codeQuery + objectsQuery
	}
	reader.known = known
	return reader, query + fmt.Sprintf(lastingQuery, strings.Join(relations, ","), known.horizon)
}
