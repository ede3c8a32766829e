package server

import (
	"context"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
)

// Generated describes a table's generated columns. It gives no key that has one of them, since that might not find its row.
func (s *Session) Generated(ctx context.Context, table binlog.Table) (g binlog.Generated, err error) {
	const its = " where table_schema = ? and table_name = ?"
	_, columns, err := Table(ctx, s.db, `select ordinal_position, lower(column_name), column_key, extra, lower(generation_expression),
		column_name in (select column_name from information_schema.statistics`+its+`), data_type regexp 'text|blob' from information_schema.columns`+its+" order by 1",
		table.Schema, table.Name, table.Schema, table.Name)
	// A key that the server has added comes first, and a declared setting may hide it.
	if len(columns) > 0 && columns[0][0] != "1" {
		columns = slices.Insert(columns, 0, []string{2: "PRI", 6: "0"})
	}
	// These are the generated columns since the last group began, virtual ones too.
	var recent []string
	steadyKey, virtual := true, false
	for place, column := range columns {
		name, stored, expression, indexed := column[1], strings.Contains(column[3], "STORED GENERATED"), column[4], column[5] == "1"
		if column[2] == "PRI" {
			g.Key, steadyKey = append(g.Key, place), steadyKey && expression == ""
		}
		// The binlog is not known to have the right value of a long virtual column.
		if indexed && expression != "" && (stored || column[6] == "0") {
			g.Computed = append(g.Computed, place)
		}
		if stored && !indexed {
			if g.Stored == nil || mayRead(expression, recent) {
				g.Stored, recent = append(g.Stored, nil), nil
			}
			g.Stored[len(g.Stored)-1] = append(g.Stored[len(g.Stored)-1], place)
		}
		if expression != "" {
			recent, virtual = append(recent, name), virtual || !stored
		}
	}
	if g.Width = len(columns); !steadyKey {
		g.Key = nil
	}
	if !virtual || g.Stored == nil || err != nil {
		return g, err
	}
	// An applier tests a table's checks at each update, but computes no virtual column for one that only pins.
	checks, err := s.column(ctx, "select 1 from information_schema.table_constraints"+its+" and constraint_type = 'CHECK'", table.Schema, table.Name)
	if len(checks) > 0 {
		g.Computed, g.Stored = append(slices.Concat(g.Stored...), g.Computed...), nil
	}
	return g, err
}

// mayRead reports whether an expression may name any of some columns. The server garbles or escapes all but plain names there.
func mayRead(expression string, columns []string) bool {
	return slices.ContainsFunc(columns, func(name string) bool {
		return strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") != "" || strings.Contains(expression, "`"+name+"`")
	})
}
