package server

import (
	"context"
	"fmt"
	"time"

	"cellmend/internal/mysql/binlog"
)

// loadForeignKeys opens, one at a time, every table that has a foreign key or is the parent of one. Nothing else may use the server yet.
//
// InnoDB learns of a parent's keys only as it opens the children. It lets other threads use the parent meanwhile, and their changes
// are then neither checked nor cascaded. Once it has joined two tables by a key, it keeps them.
func (p *Process) loadForeignKeys(ctx context.Context, patience time.Duration, advanced func()) error {
	ask := func(query string) ([][]string, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, rows, err := Table(ctx, p.db, query)
		advanced()
		return rows, err
	}
	tables, err := ask(`select constraint_schema, table_name from information_schema.referential_constraints
		union select unique_constraint_schema, referenced_table_name from information_schema.referential_constraints`)
	if err != nil {
		return fmt.Errorf("listing its foreign keys: %w", err)
	}
	for _, row := range tables {
		// The server refuses a parent that does not exist, and a table whose tablespace has been discarded.
		table := binlog.Table{Schema: row[0], Name: row[1]}
		if _, err := ask("select 1 from " + table.Quoted() + " limit 0"); err != nil && Refusal(err) == 0 {
			return fmt.Errorf("opening %s: %w", table, err)
		}
	}
	return nil
}
