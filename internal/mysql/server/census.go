package server

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"cellmend/internal/mysql/binlog"
)

// Census finds the counters that a primary must hand on. Followers have any that the committed rows account for, and it takes a query of
// each table to know that. So most of those run before clients are held. A counter that it has had no time for is handed on.
//
// The server's list gives a table's next number while InnoDB has the table open, and otherwise its last. It does not say which.
// So only a query that opens the table gives a counter, and the list only shows that one has not moved since.
type Census struct {
	writer  *Writer
	columns map[binlog.Table]string
	seen    map[binlog.Table]reading
	// staysOpen says that the server has had room to keep every table open since the census began.
	staysOpen bool

	mu sync.Mutex
	// redefined has the names in the statements that have been logged since it began. It is nil once they are too many, and may be any.
	redefined map[string]bool
}

// reading is a table's next number, and whether that may be ahead of its rows.
type reading struct {
	next  uint64
	ahead bool
}

// NewCensus begins one. It must be given each statement that is logged from now on.
func (w *Writer) NewCensus() *Census {
	return &Census{writer: w, columns: map[binlog.Table]string{}, seen: map[binlog.Table]reading{}, redefined: map[string]bool{}}
}

// Note may be called beside the other methods.
func (c *Census) Note(statement string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	const most = 10_000
	if c.redefined == nil {
		return
	}
	for _, name := range namesIn(statement) {
		c.redefined[strings.Clone(name)] = true
	}
	if len(c.redefined) > most {
		c.redefined = nil
	}
}

// Prepare works beside clients, and looks at no table after some time. It only makes Log quicker.
func (c *Census) Prepare(ctx context.Context, until time.Time) {
	c.staysOpen = c.hasRoomForAll(ctx)
	_, columns, _ := Table(ctx, c.writer.db, numberedColumns+ofClients)
	for _, row := range columns {
		c.columns[binlog.Table{Schema: row[1], Name: row[2]}] = row[0]
	}
	_, _ = c.ahead(ctx, until)
}

// Log logs every counter that may be ahead of its table's rows, as after a rollback. No client may be writing.
func (c *Census) Log(ctx context.Context, lookUntil time.Time) error {
	// Only DDL makes more tables.
	c.mu.Lock()
	redefined := c.redefined == nil || len(c.redefined) > 0
	c.mu.Unlock()
	c.staysOpen = c.staysOpen && (!redefined || c.hasRoomForAll(ctx))
	ahead, err := c.ahead(ctx, lookUntil)
	if err != nil || len(ahead) == 0 {
		return err
	}
	if err := c.checkWritable(ctx, ahead); err != nil {
		return err
	}
	list, _ := json.Marshal(ahead) // Any counters can be.
	_, err = c.writer.db.ExecContext(ctx, countersHead+base64.StdEncoding.EncodeToString(list)+countersTail)
	return err
}

// hasRoomForAll reports whether InnoDB is sure to close no table. It counts each partition as one, and a FULLTEXT index as up to eleven.
// The rest of the margin is for the server's own tables.
func (c *Census) hasRoomForAll(ctx context.Context) (room bool) {
	err := c.writer.db.QueryRowContext(ctx, `select @@table_definition_cache > 100
		+ (select count(*) from information_schema.partitions where true`+ofClients+`)
		+ (select 11 * count(*) from information_schema.statistics where index_type = 'FULLTEXT')`).Scan(&room)
	return err == nil && room
}

// checkWritable fails if the next primary could not raise one of some counters, since its database is read-only.
func (c *Census) checkWritable(ctx context.Context, ahead []counter) error {
	_, schemas, err := Table(ctx, c.writer.db, "select schema_name from information_schema.schemata_extensions where options like '%READ ONLY=1%'")
	var stuck []string
	for _, schema := range schemas {
		for _, one := range ahead {
			if one.Table.Schema == schema[0] {
				stuck = append(stuck, one.Table.Quoted())
			}
		}
	}
	if len(stuck) > 0 {
		return fmt.Errorf("no server can raise one in a READ ONLY database, so make that writable during the move: %s", Some(stuck))
	}
	return err
}

func (c *Census) ahead(ctx context.Context, lookUntil time.Time) (ahead []counter, _ error) {
	_, tables, err := Table(ctx, c.writer.db,
		"select table_schema, table_name, auto_increment from information_schema.tables where table_type = 'BASE TABLE'"+ofClients)
	for _, row := range tables {
		table := binlog.Table{Schema: row[0], Name: row[1]}
		listed, _ := strconv.ParseUint(row[2], 10, 64)
		if listed == 0 {
			continue // It has no counter, or is closed and has given no number.
		}
		r, known := c.recall(table, listed)
		if !known && time.Now().Before(lookUntil) {
			if r, known = c.read(ctx, table); known {
				c.seen[table] = r
			}
		}
		if !known {
			// If the table is open, this only skips a number.
			r = reading{next: min(listed, math.MaxUint64-1) + 1, ahead: true}
		}
		if r.ahead {
			ahead = append(ahead, counter{table, r.next})
		}
	}
	return ahead, err
}

// recall returns a table's earlier reading, and whether the number that is now listed for it shows that to be still right.
func (c *Census) recall(table binlog.Table, listed uint64) (reading, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, known := c.seen[table]
	same := listed == r.next-1 || listed == r.next && c.staysOpen
	return r, known && same && c.redefined != nil && !c.redefined[strings.ToLower(table.Name)]
}

// read asks for a table's counter within a query that has the table open. A table whose column is not known counts as having no rows.
func (c *Census) read(ctx context.Context, table binlog.Table) (r reading, ok bool) {
	highest := "select 0 from " + table.Quoted() + " limit 1"
	if column := c.columns[table]; column != "" {
		highest = fmt.Sprintf("select max(`%s`) from %s", column, table.Quoted())
	}
	// The driver would take a question mark in the table's name for an argument's place.
	query := fmt.Sprintf(`select next, coalesce((%s), 0) < next - 1 from (select greatest(coalesce(auto_increment, 1), 1) next
		from information_schema.tables where table_schema = _utf8mb4 x'%x' and table_name = _utf8mb4 x'%x' limit 1) counter`, highest, table.Schema, table.Name)
	err := c.writer.db.QueryRowContext(ctx, query).Scan(&r.next, &r.ahead)
	return r, err == nil
}
