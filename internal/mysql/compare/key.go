package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
)

// key is the leading columns of a primary key, as far as they can bound a range. A table with none is one range.
type key []keyColumn

type keyColumn struct {
	// name is quoted, and literal is an expression that writes the column's value in SQL.
	name, literal string
	descending    bool
}

func (t table) key(ctx context.Context) (k key, err error) {
	parts, err := t.ask(ctx, "select column_name, collation from information_schema.statistics"+its+" and index_name = 'PRIMARY' order by seq_in_index")
	if err != nil {
		return nil, err
	}
	columns, err := t.ask(ctx, "select column_name, data_type from information_schema.columns"+its)
	types := map[string]string{}
	for _, column := range columns {
		types[column[0]] = column[1]
	}
	for _, part := range parts {
		column := keyColumn{name: quoted(part[0]), descending: part[1] == "D"}
		switch types[part[0]] {
		case "tinyint", "smallint", "mediumint", "int", "bigint", "decimal", "year", "float", "double", "bit", "enum", "set":
			column.literal = column.name + " + 0"
		case "date", "time", "datetime", "timestamp":
			column.literal = "quote(" + column.name + ")"
		case "char", "varchar", "binary", "varbinary":
			column.literal = fmt.Sprintf(`concat('_', charset(%[1]s), ' x''', hex(%[1]s), '''')`, column.name)
		default:
			return k, err
		}
		k = append(k, column)
	}
	return k, err
}

// split finds the last of the first few rows that meet a condition. It returns conditions for the rows up to that one, and for
// those after it. If there are too few, all come before.
func (t table) split(ctx context.Context, condition string, rows int) (upTo, after string, err error) {
	k, err := t.key(ctx)
	if err != nil || len(k) == 0 {
		return everyRow, "", err
	}
	var literals, order []string
	for _, column := range k {
		direction := " asc"
		if column.descending {
			direction = " desc"
		}
		literals, order = append(literals, column.literal), append(order, column.name+direction)
	}
	_, last, err := server.Table(ctx, t.tx, fmt.Sprintf("select %s from %s force index (primary) where %s order by %s limit %d, 1",
		strings.Join(literals, ", "), t.Quoted(), condition, strings.Join(order, ", "), rows-1))
	if err != nil || len(last) == 0 {
		return everyRow, "", err
	}
	upTo, after = "true", "false"
	for i, column := range slices.Backward(k) {
		before, beyond := "<", ">"
		if column.descending {
			before, beyond = beyond, before
		}
		const either = "(%[1]s %[2]s %[3]s or %[1]s = %[3]s and %[4]s)"
		upTo, after = fmt.Sprintf(either, column.name, before, last[0][i], upTo), fmt.Sprintf(either, column.name, beyond, last[0][i], after)
	}
	return upTo, after, nil
}
