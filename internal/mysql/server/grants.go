package server

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
)

// OnlyMatch returns a pattern of a grant without its escapes, and reports whether it has no % that stands for other text.
// A bare _ is taken for itself, as nearly everyone who writes one means it.
func OnlyMatch(pattern string) (name string, single bool) {
	escape := regexp.MustCompile(`\\(.)`)
	return escape.ReplaceAllString(pattern, "$1"), regexp.MustCompile(`^(\\.|[^%])*$`).MatchString(pattern)
}

// SchemasLike returns the databases that have some name, or that it matches as a pattern.
func (c *Catalog) SchemasLike(ctx context.Context, pattern string) (names []string, err error) {
	_, rows, err := Table(ctx, c.db, "select schema_name from information_schema.schemata where schema_name = ? or schema_name like ?", pattern, pattern)
	for _, row := range rows {
		names = append(names, row[0])
	}
	return names, err
}

// HasGrantOn reports whether some account has a grant on a whole database, with just that spelling.
func (c *Catalog) HasGrantOn(ctx context.Context, database string) (has bool, err error) {
	err = c.db.QueryRowContext(ctx, "select exists (select 1 from mysql.db where db = ?)", database).Scan(&has)
	return has, err
}

// emptyGrants lists those whose databases are patterns, and so give nothing. A procedure may have computed one.
const emptyGrants = `select concat(db, ' to ', quote(user), '@', quote(host)) from mysql.db
	where (instr(db, '%') or instr(db, '\\')) and convert(db using binary) not in (select convert(schema_name using binary) from information_schema.schemata)
	order by 1`

// FitGrants takes the escapes out of the databases of adopted grants, and lists those that a shard would read otherwise even so.
// Literal says that the old server was told to take no patterns. One with a partial revoke took none either.
func (s *Session) FitGrants(ctx context.Context, literal bool) (unfit []string, err error) {
	const duplicate = 1062
	if err := s.Exec(ctx, "set global read_only = 0"); err != nil {
		return nil, err
	}
	revokes, err := s.column(ctx, "select 1 from mysql.user where user_attributes -> '$.Restrictions' is not null")
	if err != nil {
		return nil, err
	}
	literal = literal || len(revokes) > 0
	_, grants, err := Table(ctx, s.db, `select db, user, host, concat(db, ' to ', quote(user), '@', quote(host)),
			(select json_arrayagg(schema_name) from information_schema.schemata where schema_name collate utf8mb3_bin like db),
			exists (select 1 from information_schema.schemata where schema_name collate utf8mb3_bin = db)
		from mysql.db order by 4`)
	for _, grant := range grants {
		var matches []string
		_ = json.Unmarshal([]byte(grant[4]), &matches) // It is empty if there are none.
		name, single := OnlyMatch(grant[0])
		switch {
		case literal && (!single || grant[5] == "1"):
		case !single, !literal && slices.ContainsFunc(matches, func(match string) bool { return match != name }):
			unfit = append(unfit, grant[3])
		case name != grant[0]:
			_, err := s.db.ExecContext(ctx, "update mysql.db set db = ? where (db, user, host) = (?, ?, ?)", name, grant[0], grant[1], grant[2])
			if Refusal(err) == duplicate {
				unfit = append(unfit, grant[3])
			} else if err != nil {
				return nil, err
			}
		}
	}
	return unfit, err
}
