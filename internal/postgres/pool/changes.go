package pool

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// recentChanges is how many commits are kept one by one.
const recentChanges = 256

// Changes counts the commits in a replica's log that change a database's catalog. The zero value is ready, and is safe for concurrent use.
type Changes struct {
	// wide counts those that are not just to relations.
	count, wide atomic.Uint64

	mu     sync.Mutex
	recent [recentChanges]change
	end    uint64
}

type change struct {
	transaction uint32
	relations   []uint32
}

// Note takes such a commit, and the position after it, before the server can show it. The ID is 0 for a prepared transaction.
// The relations are nil unless it has changed only those.
func (c *Changes) Note(transaction uint32, end uint64, relations []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent[c.count.Load()%recentChanges], c.end = change{transaction, relations}, end
	if relations == nil {
		c.wide.Add(1)
	}
	c.count.Add(1)
}

// pendingQuery gives a row for each commit that the server does not show yet, whose transaction still holds the lock on its ID.
// On a standby it gives one with no ID.
const pendingQuery = ownTransaction + `set local search_path = pg_catalog, pg_temp; set local jit = off; set local statement_timeout = 0;
select 'pending', '', '' where pg_is_in_recovery() and pg_last_wal_replay_lsn() < '%X/%X'
union all select 'pending', id, '' from (select case when pid is null then '0' else transactionid::text end from pg_lock_status()
	where locktype = 'transactionid' and not pg_is_in_recovery()) held (id) where id = any ('{%s}');
`

// lastingQuery takes some changed relations and a code's horizon. It says "lasting" if a row that codeQuery goes by may be newer than that.
// TRUNCATE, ANALYZE and plain temporary tables make no such row. A table's type is renamed with it. It takes a small part of the time of codeQuery.
const lastingQuery = `with touched as (select oid, relname, reltype from pg_class where oid = any ('{%[1]s}') and relpersistence <> 't')
select 'touched', relname::text, '' from touched
union all select 'lasting', '', '' where age('%[2]d'::xid) not between 0 and 1000000000 or exists (select from (
	select xmin from pg_type where oid = any (array(select reltype from touched))
	union all select xmin from pg_type where typdefaultbin is not null
	union all select xmin from pg_trigger where tgrelid = any ('{%[1]s}')
	union all select xmin from pg_policy where polrelid = any ('{%[1]s}')
	union all select xmin from pg_attrdef where adrelid = any (array(select oid from touched))
	union all select xmin from pg_constraint where conrelid = any (array(select oid from touched) || 0::oid)
	union all select xmin from pg_index where indrelid = any (array(select oid from touched))
	union all select xmin from pg_inherits where inhrelid = any ('{%[1]s}')
	union all select xmin from pg_depend where refclassid = 'pg_proc'::regclass
	union all select xmin from pg_operator where oid >= 16384
	union all select xmin from pg_cast where oid >= 16384
) written (id) where age(id) between 0 and age('%[2]d'::xid))`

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
	reader.wide = c.wide.Load()
	inFull = inFull || known == nil || count-since > recentChanges
	var ids, relations []string
	for n := count; n > max(since, count-min(count, recentChanges)); n-- {
		change := c.recent[(n-1)%recentChanges]
		id := strconv.FormatUint(uint64(change.transaction), 10)
		ids, reader.before[id], inFull = append(ids, id), n-1, inFull || change.relations == nil
		for _, relation := range change.relations {
			relations = append(relations, strconv.FormatUint(uint64(relation), 10))
		}
	}
	end := max(c.end, floor)
	query := fmt.Sprintf(pendingQuery, end>>32, uint32(end), strings.Join(ids, ","))
	if inFull {
		return reader, query + codeQuery
	}
	reader.known = known
	return reader, query + fmt.Sprintf(lastingQuery, strings.Join(relations, ","), known.horizon)
}
