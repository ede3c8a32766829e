package compare

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

// table is one as a transaction sees it.
type table struct {
	binlog.Table
	tx *sql.Tx
}

const its = " where table_schema = ? and table_name = ?"

// ask takes a query that ends its conditions with its.
func (t table) ask(ctx context.Context, query string) ([][]string, error) {
	_, rows, err := server.Table(ctx, t.tx, query, t.Schema, t.Name)
	return rows, err
}

// definition returns a digest of all that decides which rows the table takes, and the version of the server that has worded it.
// It leaves out what sound replicas may have differently, such as counters, statistics and the format of rows.
func (t table) definition(ctx context.Context) (digest, version string, err error) {
	_, shown, err := server.Table(ctx, t.tx, "show create table "+t.Quoted())
	if err != nil {
		return "", "", err
	}
	// A server spells a definition anew whenever it parses one, and a follower may do that once more than its primary.
	spelling := regexp.MustCompile(`(?m)^\).*|,$| DEFAULT NULL| COMMENT '.*| (CHARACTER SET|COLLATE|TABLESPACE =) [^ ,\n]+|\b_[a-z0-9]+ ?'|[()']`)
	lines := strings.Split(spelling.ReplaceAllString(shown[0][1], ""), "\n")
	slices.Sort(lines)
	columns, err := t.ask(ctx, "select column_name, column_type, collation_name from information_schema.columns"+its+" order by ordinal_position")
	if err != nil {
		return "", "", err
	}
	var collation string
	err = t.tx.QueryRowContext(ctx, "select @@innodb_version, ifnull(table_collation, '') from information_schema.tables"+its, t.Schema, t.Name).
		Scan(&version, &collation)
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q %s", lines, columns, collation))), version, err
}

// locking is how a query treats the rows that it reads.
type locking struct {
	clause string
	// millis is the longest that it may take, or 0. Only one that keeps clients waiting needs a limit.
	millis int
}

var (
	unlocked     = locking{}
	lockedIfFree = locking{"for share nowait", 1000}
	lockedInTurn = locking{"for share", 1000}
	lockedSoon   = locking{"for share", 50}
)

// everyRow is the condition of a range with no bounds.
const everyRow = "true"

// sum returns the count of the rows in a range, and a checksum that depends on no order. A virtual column is no part of a row.
func (t table) sum(ctx context.Context, condition string, lock locking) (sum string, err error) {
	columns, err := t.ask(ctx, "select column_name, data_type from information_schema.columns"+its+
		" and extra not like '%VIRTUAL%' order by ordinal_position")
	if err != nil {
		return "", err
	}
	values := []string{"''"}
	for _, column := range columns {
		value := quoted(column[0])
		switch column[1] {
		case "float":
			value += " + 0e0" // Its own text has only six digits.
		case "vector":
			value = "hex(" + value + ")"
		}
		values = append(values, "ifnull(crc32("+value+"), '')")
	}
	err = t.tx.QueryRowContext(ctx, fmt.Sprintf(`select /*+ max_execution_time(%d) index(t primary) */
		concat(count(*), ' rows with the checksum ', ifnull(sum(crc32(concat_ws(',', %s))), 0)) from %s t where %s %s`,
		lock.millis, strings.Join(values, ", "), t.Quoted(), condition, lock.clause)).Scan(&sum)
	return sum, err
}

func quoted(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
