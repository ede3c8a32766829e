package server

import (
	"context"
	"strings"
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
const unsafePrograms = withUnsafe + `select name from ` + storedCode + ` join unsafe on ` + definedBy + `
	where regexp_like(body, 'sql_log_bin[[:space:]]*:?=', 'i')
		or regexp_like(body, '(^|[^[:alnum:]_])set[[:space:]]+(@@)?(global|persist|persist_only)[.[:space:]]+[^[:space:]=]+[[:space:]]*:?=', 'i')`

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
