package server

import (
	"context"
	"fmt"
	"math"
	"strings"

	"cellmend/internal/password"
)

const (
	// AdminUser has the fleet's password, and every privilege that is safe.
	AdminUser = "admin"
	// GuardUser is the guard's own account. Its password is new at each start, and is in no log.
	GuardUser = "cellmend"
)

const (
	// writePrivileges are withheld on the schema mysql, where they could grant any other.
	writePrivileges = "insert, update, delete, create, drop, references, index, alter, create temporary tables, lock tables, " +
		"create view, create routine, alter routine, event, trigger"
	adminPrivileges = writePrivileges + ", select, execute, show view, show databases, process, replication client, create user, " +
		"create role, drop role, role_admin, show_routine, set_any_definer, allow_nonexistent_definer, xa_recover_admin, " +
		"application_password_admin"
	// bypassPrivileges can change a server behind its log, or release commits that have no write quorum.
	bypassPrivileges = "'SUPER', 'SYSTEM_VARIABLES_ADMIN', 'SESSION_VARIABLES_ADMIN', 'RELOAD', 'FLUSH_TABLES', 'SHUTDOWN', 'FILE', " +
		"'TRANSACTION_GTID_TAG', 'REPLICATION SLAVE', 'REPLICATION_SLAVE_ADMIN', 'REPLICATION_APPLIER', 'BINLOG_ADMIN', " +
		"'CLONE_ADMIN', 'GROUP_REPLICATION_ADMIN', 'INNODB_REDO_LOG_ENABLE'"
	// unsafePrivileges add the one that can shut the guard out.
	unsafePrivileges = bypassPrivileges + ", 'SYSTEM_USER'"
)

func adminStatements(hash password.SHA2) string {
	return fmt.Sprintf("create user %[1]s identified with caching_sha2_password as 0x%[2]x;\n"+
		"grant %[3]s on *.* to %[1]s with grant option;\nrevoke %[4]s on mysql.* from %[1]s;\n",
		AdminUser, string(hash), adminPrivileges, writePrivileges)
}

func guardStatements(secret string) string {
	return fmt.Sprintf("set sql_log_bin = 0;\ncreate user if not exists %[1]s@localhost identified by 'first-%[2]s' account lock;\n"+
		"alter user %[1]s@localhost identified with caching_sha2_password by '%[2]s' password expire never account unlock;\n"+
		"grant all on *.* to %[1]s@localhost with grant option;\n", GuardUser, secret)
}

// withUnsafe begins a query with a table of the accounts that have unsafe privileges, themselves or by a role.
const withUnsafe = `with recursive unsafe (user, host) as (
	select user, host from mysql.user where concat('''', user, '''@''', host, '''') in (
			select convert(grantee using binary) from information_schema.user_privileges where privilege_type in (` + unsafePrivileges + `))
		or 'Y' in (insert_priv, update_priv) and json_search(user_attributes, 'one', 'mysql', null, '$.Restrictions') is null
	union select user, host from mysql.db where db = 'mysql' and 'Y' in (insert_priv, update_priv)
	union select user, host from mysql.tables_priv where db = 'mysql' and concat(table_priv, column_priv) regexp 'Insert|Update'
	union select to_user, to_host from mysql.role_edges join unsafe on (from_user, from_host) = (user, host)) `

// UnsafeAccounts returns those, other than the guard's, that can log in and go round the guard, each quoted for SQL.
func (s *Session) UnsafeAccounts(ctx context.Context) ([]string, error) {
	return s.column(ctx, withUnsafe+`select concat(quote(user), '@', quote(host)) from unsafe join mysql.user using (user, host)
		where account_locked = 'N' and (user, host) <> (?, 'localhost') order by 1`, GuardUser)
}

// DisablerID is a server id that no server has. An applier stores every event as disabled, with the id of the server that its statement
// came from. So a follower is told that a statement which disables one has come from this id.
const DisablerID = math.MaxUint32

func enabledEvents() string {
	return fmt.Sprint("select concat(event_schema, '.', event_name) from information_schema.events where status <> 'DISABLED' and originator <> ", uint32(DisablerID))
}

// Alerts says what the database has that a failover would not keep, or that could break a promise.
func (s *Session) Alerts(ctx context.Context) (alerts []string, err error) {
	accounts, err := s.UnsafeAccounts(ctx)
	if err != nil {
		return nil, err
	}
	if len(accounts) > 0 {
		alerts = append(alerts, "these accounts have privileges that can go round the guard, so revoke those: "+Some(accounts))
	}
	programs, err := s.unsafePrograms(ctx)
	if err != nil {
		return nil, err
	}
	if len(programs) > 0 {
		alerts = append(alerts, "these stored programs go round the guard with their definers' privileges, so drop them: "+Some(programs))
	}
	for _, check := range [][2]string{
		{"these grants give nothing, since a shard takes no pattern for a database, so revoke them and name each database: ", emptyGrants},
		{"the event scheduler is off, so schedule these events outside the database, and drop them: ", enabledEvents() + " order by 1"},
		{ownDocumentIDsAdvice, tablesWithOwnDocumentIDs + " order by 1"},
	} {
		names, err := s.column(ctx, check[1])
		if err != nil {
			return nil, err
		}
		if len(names) > 0 {
			alerts = append(alerts, check[0]+Some(names))
		}
	}
	return alerts, nil
}

// Some lists the first few names.
func Some(names []string) string {
	const few = 5
	if len(names) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}
