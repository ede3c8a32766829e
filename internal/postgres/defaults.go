package postgres

import (
	"cmp"
	"context"
	"fmt"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/server"
)

// hidesLog is a pattern for the settings, as name=value, with which a session's decoding leaves no sign in the server's log.
const hidesLog = `log_min_messages=(error|log|fatal|panic)|log_error_verbosity=(terse|default)`

// defaultsQuery gives the synchronous_commit that a role has in a database, if one is set for either, whether either hides the log, when the
// server last read its files, and whether the role may have the right to hide the log. A role's setting outranks a database's.
// It takes their names in hex, so that no client's text becomes SQL.
const defaultsQuery = server.Briefly + `with defaults as (select s, setrole, setdatabase
		from pg_db_role_setting left join pg_authid r on r.oid = setrole left join pg_database d on d.oid = setdatabase, unnest(setconfig) s
		where (setrole = 0 or rolname = convert_from('\x%[1]x', current_setting('server_encoding'))::name)
			and (setdatabase = 0 or datname = convert_from('\x%[2]x', current_setting('server_encoding'))::name))
	select (select lower(split_part(s, '=', 2)) from defaults where s ~* '^synchronous_commit=' order by setrole = 0, setdatabase = 0 limit 1),
		exists (select from defaults where s ~* '^(` + hidesLog + `)$'), pg_conf_load_time(),
		exists (select from pg_authid r, pg_authid super
			where r.rolname = convert_from('\x%[1]x', current_setting('server_encoding'))::name and super.rolsuper and pg_has_role(r.oid, super.oid, 'member'))
			or exists (select from pg_parameter_acl where parname in ('log_min_messages', 'log_error_verbosity'))`

// filedCommitQuery gives the synchronous_commit of the configuration files, which the server itself ignores.
const filedCommitQuery = `select (select lower(setting) from pg_show_all_file_settings() where lower(name) = 'synchronous_commit' order by seqno desc limit 1)`

// filedCommit is the answer to that, and the server's time of loading for which it holds. The query is too slow for every login.
type filedCommit struct{ value, loaded string }

func (p port) Defaults(ctx context.Context, client front.Client) front.Defaults {
	var leading bool
	if p.e.get(func() { leading = p.e.leading }); !leading || isPeer(client) {
		return front.Defaults{}
	}
	user := client.Parameters["user"]
	// A query that is cut short closes the shared session. If this one fails, commits still wait for a write quorum.
	row, err := p.e.session.Row(context.WithoutCancel(ctx), fmt.Sprintf(defaultsQuery, user, cmp.Or(client.Parameters["database"], user)))
	if err != nil {
		return front.Defaults{}
	}
	return front.Defaults{WaitsForApply: cmp.Or(row[0], p.e.filedCommit(ctx, row[2])) == "remote_apply", HidesLog: row[1] == "t", CantHideLog: row[3] == "f"}
}

func (e *Engine) filedCommit(ctx context.Context, loaded string) string {
	var filed filedCommit
	if e.get(func() { filed = e.server.filedCommit }); filed.loaded != loaded {
		if row, err := e.session.Row(context.WithoutCancel(ctx), filedCommitQuery); err == nil { // otherwise the last answer stands
			filed = filedCommit{row[0], loaded}
			e.get(func() { e.server.filedCommit = filed })
		}
	}
	return filed.value
}
