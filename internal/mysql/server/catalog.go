package server

import (
	"context"
	"database/sql"
	"encoding/json"
	"slices"

	"cellmend/internal/mysql/binlog"
)

// Catalog asks about a server's sessions and definitions. It has one connection of its own, so it never takes a probe's.
//
// A login waits while a statement on accounts commits, and so may each of its methods but KeptWaiting.
type Catalog struct {
	db       *sql.DB
	zoneless bool
}

// OpenCatalog logs in. The caller must Close it.
func (s *Session) OpenCatalog(ctx context.Context) (*Catalog, error) {
	db, err := s.apart(map[string]string{"lock_wait_timeout": "1", "group_concat_max_len": "16777216"})
	if err != nil {
		return nil, err
	}
	c := &Catalog{db: db}
	if err := c.db.QueryRowContext(ctx, "select "+shardZone+" = 'SYSTEM'").Scan(&c.zoneless); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends its connection.
func (c *Catalog) Close() { c.db.Close() }

// KeptWaiting reports whether a statement on accounts holds up any of the guard's.
func (c *Catalog) KeptWaiting(ctx context.Context) (bool, error) {
	_, threads, err := Table(ctx, c.db, "show processlist")
	return slices.ContainsFunc(threads, func(thread []string) bool {
		return thread[threadUser] == GuardUser && thread[threadState] == "Waiting for acl cache lock"
	}), err
}

// Client is the state of a client's session.
type Client struct {
	// Schema is its default, or "".
	Schema string
	// Own has its variables, and Global the server's, with which an applier begins.
	Own, Global map[string]string
	// Zoneless says that the shard has no time zone of its own, and so needs all its hosts to have the same.
	Zoneless bool
}

// Client describes the session with some id.
func (c *Catalog) Client(ctx context.Context, id uint32) (Client, error) {
	_, variables, err := Table(ctx, c.db, `select variable_name, variable_value, processlist_db, 'own'
		from performance_schema.threads t straight_join performance_schema.variables_by_thread v force index (primary)
			on v.thread_id = t.thread_id where processlist_id = ?
		union all select variable_name, variable_value, '', 'global' from performance_schema.global_variables`, id)
	client := Client{Own: map[string]string{}, Global: map[string]string{}, Zoneless: c.zoneless}
	for _, v := range variables {
		if v[3] == "own" {
			client.Own[v[0]], client.Schema = v[1], v[2]
		} else {
			client.Global[v[0]] = v[1]
		}
	}
	if err == nil && len(client.Own) == 0 {
		err = sql.ErrNoRows
	}
	return client, err
}

// UserVariable returns the value of one in the session with some id, or "".
func (c *Catalog) UserVariable(ctx context.Context, id uint32, name string) (string, error) {
	_, values, err := Table(ctx, c.db, `select variable_value from performance_schema.threads
		join performance_schema.user_variables_by_thread using (thread_id) where processlist_id = ? and variable_name = ?`, id, name)
	if len(values) == 0 {
		return "", err
	}
	return values[0][0], err
}

// Shape is what matters of a table when it is rebuilt. It is zero if there is no such table.
type Shape struct {
	// Numbered is its AUTO_INCREMENT column, or "".
	Numbered          string
	Keyless, FullText bool
	// Expressions has the text of all that is computed for a row, and is then stored, indexed or checked.
	Expressions string
}

const expressions = `(select table_schema, table_name, generation_expression as text from information_schema.columns c
		where generation_expression <> '' and (extra like 'STORED%' or exists (select 1 from information_schema.statistics s
			where (s.table_schema, s.table_name, s.column_name) = (c.table_schema, c.table_name, c.column_name)))
	union all select table_schema, table_name, expression from information_schema.statistics where expression is not null
	union all select table_schema, table_name, check_clause from information_schema.table_constraints
		join information_schema.check_constraints using (constraint_schema, constraint_name)) expressions`

// Shape returns a table's as it was last committed.
func (c *Catalog) Shape(ctx context.Context, table binlog.Table) (shape Shape, err error) {
	const its = " where table_schema = ? and table_name = ?"
	err = c.db.QueryRowContext(ctx, `select coalesce(numbered, ''), width > 0 and not keyed, texts, coalesce(computed, '') from
		(select max(if(extra like '%auto_increment%', column_name, null)) numbered, count(*) width from information_schema.columns`+its+`) c,
		(select bit_or(index_name = 'PRIMARY') keyed, bit_or(index_type = 'FULLTEXT') texts from information_schema.statistics`+its+`) i,
		(select group_concat(text) computed from `+expressions+its+`) e`,
		table.Schema, table.Name, table.Schema, table.Name, table.Schema, table.Name,
	).Scan(&shape.Numbered, &shape.Keyless, &shape.FullText, &shape.Expressions)
	return shape, err
}

// Steady waits a moment for any change to a table's definition to commit. It reports whether the table is there, with none under way.
func (c *Catalog) Steady(ctx context.Context, table binlog.Table) bool {
	_, err := c.db.ExecContext(ctx, "show create table "+table.Quoted())
	return err == nil
}

// Column is one of a table or a view.
type Column struct {
	Name, Type, Default, Comment string
}

// Columns returns those of every table whose name and schema are both among some names in lower case.
func (c *Catalog) Columns(ctx context.Context, names []string) (columns []Column, err error) {
	list, _ := json.Marshal(names) // Any strings can be.
	_, rows, err := Table(ctx, c.db, `select column_name, column_type, column_default, column_comment
		from information_schema.columns where lower(table_name) member of (?) and lower(table_schema) member of (?)`, string(list), string(list))
	for _, row := range rows {
		columns = append(columns, Column{row[0], row[1], row[2], row[3]})
	}
	return columns, err
}

// HasRoutine reports whether there is a PROCEDURE or a FUNCTION with a name.
func (c *Catalog) HasRoutine(ctx context.Context, kind, schema, name string) (found bool, err error) {
	err = c.db.QueryRowContext(ctx, `select exists (select 1 from information_schema.routines
		where routine_type = upper(?) and routine_schema = ? and routine_name = ?)`, kind, schema, name).Scan(&found)
	return found, err
}

// Procedure is a stored one. Its Text is the statement that would create it.
type Procedure struct{ Schema, SQLMode, Text string }

// Procedures returns those with a name, in any schema.
func (c *Catalog) Procedures(ctx context.Context, name string) (procedures []Procedure, err error) {
	_, rows, err := Table(ctx, c.db, "select routine_schema from information_schema.routines where routine_name = ? and routine_type = 'PROCEDURE'", name)
	for _, row := range rows {
		// The body in information_schema has lost the escapes of its strings.
		_, shown, err := Table(ctx, c.db, "show create procedure "+binlog.Table{Schema: row[0], Name: name}.Quoted())
		if err != nil && Refusal(err) == 0 {
			return nil, err
		}
		for _, definition := range shown {
			procedures = append(procedures, Procedure{Schema: row[0], SQLMode: definition[1], Text: definition[2]})
		}
	}
	return procedures, err
}
