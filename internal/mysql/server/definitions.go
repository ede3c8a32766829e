package server

import (
	"context"
	"database/sql"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
)

// PartKind is that of a Part. A stored program's is its keyword.
type PartKind string

// The kinds of Part.
const (
	// Kept is an expression whose value is stored, indexed or checked, and Virtual that of a column which is not stored.
	Kept    PartKind = "kept"
	Virtual PartKind = "virtual"
	// Temporal is a column that holds dates, and Padded one of the type CHAR.
	Temporal PartKind = "temporal"
	Padded   PartKind = "padded"
	// Unsigned is a column whose numbers have no sign.
	Unsigned PartKind = "unsigned"
	// Keyless says that a table has no primary key.
	Keyless PartKind = "keyless"
	// OwnDocumentIDs says that a table has a FULLTEXT index, and a column that is named DocumentID.
	OwnDocumentIDs PartKind = "documents"
	// Cascade is a foreign key by which a change to another table changes this one.
	Cascade PartKind = "cascade"
	// ForeignKey is any at all. Its Text is LooseKey unless it is known to refer to the whole of a unique key,
	// or to a table that does not exist, as in the midst of a dump.
	ForeignKey PartKind = "key"

	View            PartKind = "view"
	Trigger         PartKind = "trigger"
	StoredFunction  PartKind = "function"
	StoredProcedure PartKind = "procedure"
)

// LooseKey is the Text of a ForeignKey by which one child may have several parents.
const LooseKey = "loose"

// DocumentID is the name of the column in which InnoDB keeps the ids of a FULLTEXT index. It is hidden, unless the table declares it.
const DocumentID = "FTS_DOC_ID"

const (
	// withOwnDocumentIDs follows "from information_schema.", and has a row for each indexed column of a table with OwnDocumentIDs.
	withOwnDocumentIDs = `statistics s where index_type = 'FULLTEXT' and exists (select 1 from information_schema.columns c
		where (s.table_schema, s.table_name) = (c.table_schema, c.table_name) and c.column_name = '` + DocumentID + `')`
	tablesWithOwnDocumentIDs = "select distinct concat(table_schema, '.', table_name) from information_schema." + withOwnDocumentIDs
	ownDocumentIDsAdvice     = "a shard refuses writes to these tables, which have a FULLTEXT index and their own " + DocumentID + ", so rename that column: "
)

// Part is a piece of a definition that bears on what a statement computes.
type Part struct {
	Kind PartKind
	// Owner is the table, view or routine that it belongs to.
	Owner binlog.Table
	// Name is that of the column, of the trigger or routine, or of the table that a foreign key refers to.
	Name string
	// Text is its expression or body. A program's has lost the escapes of its strings.
	Text string
	// SQLMode is that of a stored program.
	SQLMode string
	// Event is a trigger's, such as INSERT.
	Event string
}

// Parts returns those of the owners with some names, in any schema, or of all for no names.
func (c *Catalog) Parts(ctx context.Context, names []string) (parts []Part, err error) {
	var queries []string
	var args []any
	for _, source := range []struct{ kind, schema, owner, name, text, from string }{
		{"if(extra like 'STORED%', 'kept', 'virtual')", "table_schema", "table_name", "column_name", "generation_expression",
			"columns where generation_expression <> ''"},
		{"if(data_type = 'char', 'padded', if(column_type like '%unsigned%', 'unsigned', 'temporal'))", "table_schema", "table_name", "column_name", "''",
			`columns where (data_type in ('timestamp', 'datetime', 'date', 'char') or column_type like '%unsigned%')
				and table_schema not in ('sys', 'information_schema', 'performance_schema')`},
		{"'kept'", "table_schema", "table_name", "''", "coalesce(expression, concat('`', column_name, '`'))",
			`statistics s where (expression is not null or exists (select 1 from information_schema.columns c where extra like 'VIRTUAL%'
				and (s.table_schema, s.table_name, s.column_name) = (c.table_schema, c.table_name, c.column_name)))`},
		{"'keyless'", "table_schema", "table_name", "''", "''", `tables t where engine = 'InnoDB' and table_schema <> 'mysql' and not exists (
			select 1 from information_schema.columns c where (t.table_schema, t.table_name) = (c.table_schema, c.table_name)
			having bit_or(column_key = 'PRI') or min(ordinal_position) > 1)`},
		{"'documents'", "table_schema", "table_name", "''", "''", withOwnDocumentIDs},
		{"'check'", "table_schema", "table_name", "constraint_name", "''", "table_constraints where constraint_type = 'CHECK'"},
		{"'cascade'", "constraint_schema", "table_name", "referenced_table_name", "''",
			"referential_constraints where (delete_rule in ('CASCADE', 'SET NULL') or update_rule in ('CASCADE', 'SET NULL'))"},
		{"'key'", "constraint_schema", "table_name", "referenced_table_name", `if((select count(*) from information_schema.statistics s
				where (s.table_schema, s.table_name, s.index_name, non_unique) = (unique_constraint_schema, r.referenced_table_name, unique_constraint_name, 0))
			between 1 and (select count(*) from information_schema.key_column_usage k
				where (k.table_schema, k.table_name, k.constraint_name) = (r.constraint_schema, r.table_name, r.constraint_name)
				and k.referenced_table_name is not null)
			or unique_constraint_name is null and not exists (select 1 from information_schema.tables t
				where (t.table_schema, t.table_name) = (unique_constraint_schema, r.referenced_table_name)), '', '` + LooseKey + `')`, "referential_constraints r where true"},
		{"'view'", "table_schema", "table_name", "''", "view_definition", "views where table_schema <> 'sys'"},
		{"'trigger'", "trigger_schema", "event_object_table", "trigger_name", "action_statement", "triggers where trigger_schema <> 'sys'"},
		{"lower(routine_type)", "routine_schema", "routine_name", "routine_name", "routine_definition",
			"routines where (routine_schema <> 'sys' or routine_name = 'execute_prepared_stmt')"},
	} {
		mode, event := "''", "''"
		if source.schema == "trigger_schema" {
			event = "event_manipulation"
		}
		if source.schema == "trigger_schema" || source.schema == "routine_schema" {
			mode = "sql_mode"
		}
		query := "select cast(" + strings.Join([]string{source.kind, source.schema, source.owner, source.name, source.text, mode, event}, " as binary), cast(") +
			" as binary) from information_schema." + source.from
		if len(names) > 0 {
			query += " and " + source.owner + among(names, &args)
		}
		queries = append(queries, query)
	}
	_, rows, err := Table(ctx, c.db, strings.Join(queries, " union all "), args...)
	for _, row := range rows {
		parts = append(parts, Part{PartKind(row[0]), binlog.Table{Schema: row[1], Name: row[2]}, row[3], row[4], row[5], row[6]})
	}
	if err != nil {
		return nil, err
	}
	return parts, c.spellChecks(ctx, parts)
}

// spellChecks makes each check a Kept expression. The server would take time by the square of their number to join the two.
func (c *Catalog) spellChecks(ctx context.Context, parts []Part) error {
	checks := map[binlog.Table]*Part{}
	var names []string
	for i, part := range parts {
		if part.Kind == "check" {
			parts[i].Kind, parts[i].Name = Kept, ""
			checks[binlog.Table{Schema: part.Owner.Schema, Name: part.Name}], names = &parts[i], append(names, part.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	var args []any
	query := "select constraint_schema, constraint_name, check_clause from information_schema.check_constraints where constraint_name" + among(names, &args)
	_, rows, err := Table(ctx, c.db, query, args...)
	for _, row := range rows {
		if check := checks[binlog.Table{Schema: row[0], Name: row[1]}]; check != nil {
			check.Text = row[2]
		}
	}
	return err
}

// among returns the end of a condition that a value is one of some, which it adds to a query's arguments.
func among(values []string, args *[]any) string {
	for _, value := range values {
		*args = append(*args, value)
	}
	return " in (" + strings.Join(slices.Repeat([]string{"?"}, len(values)), ", ") + ")"
}

// Variables describes the session with some id, with only some of its own variables, and the server's sql_mode.
func (c *Catalog) Variables(ctx context.Context, id uint32, names []string) (Client, error) {
	args := []any{id}
	query := `select variable_name, variable_value, @@global.sql_mode from performance_schema.variables_by_thread force index (primary)
		where thread_id = ps_thread_id(?) and variable_name` + among(names, &args)
	_, variables, err := Table(ctx, c.db, query, args...)
	client := Client{Own: map[string]string{}, Zoneless: c.zoneless}
	for _, v := range variables {
		client.Own[v[0]], client.Global = v[1], map[string]string{"sql_mode": v[2]}
	}
	if err == nil && len(variables) == 0 {
		err = sql.ErrNoRows
	}
	return client, err
}

// Executed returns the transactions that the server has committed.
func (c *Catalog) Executed(ctx context.Context) (binlog.Set, error) { return executed(ctx, c.db) }

// Schemas returns the names of all the databases.
func (c *Catalog) Schemas(ctx context.Context) (map[string]bool, error) {
	_, rows, err := Table(ctx, c.db, "select cast(schema_name as binary) from information_schema.schemata")
	schemas := map[string]bool{}
	for _, row := range rows {
		schemas[row[0]] = true
	}
	return schemas, err
}
