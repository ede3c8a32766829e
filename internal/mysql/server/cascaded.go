package server

import (
	"context"
	"strconv"

	"cellmend/internal/mysql/binlog"
)

// Cascaded returns the places, from 0, of a table's columns that a cascade may change while their row keeps its primary key.
// If a virtual column may read one, all virtual columns are among them.
func (s *Session) Cascaded(ctx context.Context, table binlog.Table) (places []int, _ error) {
	const its = " where table_schema = ? and table_name = ?"
	_, columns, err := Table(ctx, s.db, `select ordinal_position, lower(column_name), if(extra like 'VIRTUAL%', lower(generation_expression), ''),
		column_key <> 'PRI' and lower(column_name) in (select lower(column_name) from information_schema.key_column_usage`+its+` and constraint_name in (
			select constraint_name from information_schema.referential_constraints where constraint_schema = ? and table_name = ?
			and (delete_rule = 'SET NULL' or update_rule in ('CASCADE', 'SET NULL'))))
		from information_schema.columns`+its, table.Schema, table.Name, table.Schema, table.Name, table.Schema, table.Name)
	var names []string
	var virtual []int
	for _, column := range columns {
		position, err := strconv.Atoi(column[0])
		switch {
		case err != nil:
			return nil, err
		case column[3] == "1":
			places, names = append(places, position-1), append(names, column[1])
		case column[2] != "":
			virtual = append(virtual, position-1)
		}
	}
	for _, column := range columns {
		if column[2] != "" && mayRead(column[2], names) {
			return append(places, virtual...), err
		}
	}
	return places, err
}
