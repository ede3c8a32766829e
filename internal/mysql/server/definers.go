package server

import (
	"context"
	"slices"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// A stored program or a view runs with its definer's privileges, even if that account is locked.

// storedCode has the name, definer and text of each that is not MySQL's own.
const storedCode = `(select concat(routine_schema, '.', routine_name) name, definer, routine_definition body
			from information_schema.routines where routine_schema <> 'sys' and security_type = 'DEFINER'
		union all select concat(trigger_schema, '.', trigger_name), definer, action_statement
			from information_schema.triggers where trigger_schema <> 'sys'
		union all select concat(table_schema, '.', table_name), definer, ''
			from information_schema.views where table_schema <> 'sys' and security_type = 'DEFINER') code`

const definedBy = "convert(definer using binary) = convert(concat(user, '@', host) using binary)"

// unsafePrograms lists those that plainly go round the guard, and whose definers have the privileges for it.
func (s *Session) unsafePrograms(ctx context.Context) (names []string, err error) {
	_, programs, err := Table(ctx, s.db, withUnsafe+"select name, body from "+storedCode+" join unsafe on "+definedBy+" order by 1")
	for _, program := range programs {
		if goesRoundGuard(program[1]) {
			names = append(names, program[0])
		}
	}
	return names, err
}

// goesRoundGuard reports whether a body sets sql_log_bin or anything global.
func goesRoundGuard(body string) bool {
	dialect := syntax.Dialect{NoBackslashEscapes: true}
	pieces := slices.Collect(dialect.Statements(body))
	// Its strings have lost their escapes, so a quote within one may seem to open another.
	if all := slices.Concat(pieces...); all.At(len(all)-1).Kind == syntax.Unclosed {
		pieces = slices.Collect(dialect.Statements(strings.NewReplacer("'", " ", `"`, " ").Replace(body)))
	}
	return slices.ContainsFunc(dialect.Targets(pieces), func(target syntax.Phrase) bool {
		scoped := target.Skip("@@")
		return target.SessionVariable() == "sql_log_bin" || scoped.At(0).Is("global", "persist", "persist_only") && len(scoped) > 1
	})
}

// weakenDefiners takes the unsafe privileges from locked accounts that define stored code, and from their roles.
// They keep SYSTEM_USER, which stops the administrator from unlocking them, or defining more in their name.
func (s *Session) weakenDefiners(ctx context.Context) error {
	accounts, err := s.column(ctx, `with recursive definers (user, host) as (
			select user, host from mysql.user join `+storedCode+` on `+definedBy+`
			union select from_user, from_host from mysql.role_edges join definers on (to_user, to_host) = (user, host))
		select concat(quote(user), '@', quote(host)) from definers join mysql.user using (user, host)
		where account_locked = 'Y' and user not in ('mysql.sys', 'mysql.session', 'mysql.infoschema')`)
	if err != nil || len(accounts) == 0 {
		return err
	}
	return s.Exec(ctx, "revoke "+strings.ReplaceAll(bypassPrivileges, "'", "")+" on *.* from "+strings.Join(accounts, ", "))
}
