package sessionstate

// Each query gives rows of a kind, a name, a value and a fourth column, which only a prepared statement uses.

const signature = "/* cellmend's gateway reads this session's state, so that it can outlast its primary */\n"

// markRows gives a session's Marks. Any change to a row of a catalog gives it another xmin. Languages up to 13 are compiled.
const markRows = `select 'code', '', pg_catalog.concat(pg_catalog.count(*), ' ', pg_catalog.sum(pg_catalog.hashtext(version))), '', 6 from (
		select xmin::pg_catalog.text from pg_catalog.pg_proc
			where oid >= 16384 and prolang > 13 and not pg_catalog.pg_is_other_temp_schema(pronamespace)
		union all select xmin::pg_catalog.text from pg_catalog.pg_rewrite where oid >= 16384
		union all select xmin::pg_catalog.text from pg_catalog.pg_policy
		union all select xmin::pg_catalog.text from pg_catalog.pg_trigger where not tgisinternal and tgparentid = 0
	) versions (version)
	union all select 'defaults', '', pg_catalog.concat(usesysid, ' ', datid, ' ', (
			select pg_catalog.concat(pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(setdatabase, ' ', setrole, setconfig), 0)),
				'/', pg_catalog.current_setting('server_version_num')::pg_catalog.int4 / 10000, '/', pg_catalog.sum(pg_catalog.hashtext(xmin::pg_catalog.text)))
			from pg_catalog.pg_db_role_setting where setrole in (0, usesysid) and setdatabase in (0, datid)
		)), '', 6 from pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())`

const marksQuery = `/* cellmend's gateway notes how this session began, so that it can outlast its primary */
select kind, name, value, types from (` + markRows + `) found (kind, name, value, types, rank)`

// sessionQuery takes the possible names of custom settings, and maxState. The encoding comes first, since the rest is in it,
// and the role last, since it may lack the right to the others. A role is given by its present name, not the one that was typed.
//
// Nothing shows where a custom setting's value came from. So each is reset until the survey's transaction ends, and is
// the session's own if that changes it. Any other is 'configured' if a reload could change it, and otherwise only 'defined'.
const sessionQuery = signature + `with own as (select name, setting, vartype from pg_catalog.pg_settings where source = 'session')
select kind, name, pg_catalog.left(value, $2::pg_catalog.int4), types from (
	select 'setting', name, setting, '', case name when 'client_encoding' then 0 else 1 end from own
		where name not in ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable', 'jit')
	union all select case when v <> pg_catalog.set_config(n, null, true) then 'setting'
			when v = '' or exists (select from pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) given,
					pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
				where setrole in (0, usesysid) and setdatabase in (0, datid) and pg_catalog.lower(pg_catalog.split_part(given, '=', 1)) = n)
			then 'defined' else 'configured' end, n, v, '', 2
		from (select n, pg_catalog.current_setting(n, true) from pg_catalog.unnest(pg_catalog.string_to_array($1, ' ')) n
			where n not in (select pg_catalog.lower(name) from pg_catalog.pg_settings) offset 0) custom (n, v) where v is not null
	union all select 'setting', 'session_authorization', session_user::pg_catalog.text, '', 3
	union all select 'setting', 'role', case pg_catalog.current_setting('role') when 'none' then 'none' else current_user::pg_catalog.text end, '', 4
	union all select 'roles', '', pg_catalog.concat(pg_catalog.quote_ident(session_user)::pg_catalog.regrole::pg_catalog.oid, ' ',
		pg_catalog.quote_ident(current_user)::pg_catalog.regrole::pg_catalog.oid), '', 4
	union all select case when from_sql then 'prepare' else 'parse' end, name, statement,
		pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' '), 5 from pg_catalog.pg_prepared_statements
		where name <> '` + ownStatement + `'
	union all select 'has', 'an advisory lock', '', '', 6 where exists (select from pg_catalog.pg_locks
		where locktype = 'advisory' and pid = pg_catalog.pg_backend_pid())
	union all select 'has', 'a LISTEN', '', '', 6 where exists (select from pg_catalog.pg_listening_channels())
	union all select 'has', 'a cursor', '', '', 6 where exists (select from pg_catalog.pg_cursors where is_holdable)
	union all select 'has', 'a temporary object', '', '', 6 where exists (select from pg_catalog.pg_depend
		where refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass and refobjid = pg_catalog.pg_my_temp_schema())
	union all select 'has', 'a temporary slot', '', '', 6 from pg_catalog.pg_get_replication_slots() where active_pid = pg_catalog.pg_backend_pid()
	union all select 'fraction', name, setting, '', 6 from own where vartype = 'real' and pg_catalog.strpos(name, '.') > 0
	union all select 'asynchronous', '', '', '', 6 where pg_catalog.current_setting('synchronous_commit') in ('off', 'local')
		and pg_catalog.current_setting('cellmend.commit_wait', true) is distinct from 'guard'
	union all ` + markRows + `
) found (kind, name, value, types, rank) order by rank, name collate pg_catalog."C"`

// goneQuery takes a list from CodeLog.Since. It gives a row if one of those commits, in the session's database, has left no function or rule.
// The marks judge what is still there. A temporary object counts for nothing, since only its own session can use it, whose requests show its text.
const goneQuery = signature + `select 'gone', '', '', '' from pg_catalog.unnest(pg_catalog.string_to_array($1, ' ')) change,
		pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
	where pg_catalog.split_part(change, ':', 1) = datid::pg_catalog.text and pg_catalog.split_part(change, ':', 2) not in (
		select xmin::pg_catalog.text from pg_catalog.pg_proc where oid >= 16384
		union all select xmin::pg_catalog.text from pg_catalog.pg_rewrite where oid >= 16384)
		and pg_catalog.split_part(change, ':', 3) not in (
			select oid::pg_catalog.text from pg_catalog.pg_namespace where pg_catalog.starts_with(nspname, 'pg_temp_'))
	limit 1`

// leavers matches the numbers of set_config and of the functions in unlistedCalls, which are the same in every version.
const leavers = "(2078|1599|2172|2924|2927|2930|3685|3689|3690|6006)"

// callsLeaver matches a stored expression that calls one.
const callsLeaver = "~ ':funcid " + leavers + " '"

// traceable says that a database's code is small enough for its calls to be traced while a client waits.
const traceable = "(select pg_catalog.count(*) <= 200 and pg_catalog.sum(pg_catalog.octet_length(source)) <= 300000 from code)"

// codeQuery finds the code of the database that may leave something in a session that no query shows. It takes the words with which
// the session may have called functions, or * for any. Language 14 is SQL.
//
//   - risky has the functions that keep a session from moving once it has run them.
//   - reached has those that it may have run: the ones that it has named, that a trigger, a view or the like
//     can call, or whose name is no plain word; and the ones that those name, and so on. That last step is slow,
//     so it is left out if the risky ones are few and no function names any.
//   - askers has those that ask for a draw, and the ones that name those, and so on.
//
// Where the code is not traceable, any function is taken to reach any other.
const codeQuery = signature + `with recursive code (id, name, language, source) as (
		select oid, pg_catalog.lower(proname), prolang,
			pg_catalog.lower(case when prosqlbody is null then prosrc else pg_catalog.pg_get_function_sqlbody(oid) end)
		from pg_catalog.pg_proc where oid >= 16384 and prolang > 13
	), risky as (
		select id, name, source from code where source ~ '` + unlistedCalls + `|synchronous_commit' or language <> 14 and source ~ 'execute'
	), indirect (may) as (
		select (select pg_catalog.count(*) > 20 from risky)
			or exists (select from risky join code caller on pg_catalog.strpos(caller.source, risky.name) > 0)
	), reached (id, source) as (
		select id, source from code where $1 = '*' or name in (select pg_catalog.unnest(pg_catalog.string_to_array($1, ' ')))
			or name !~ '^[a-z_][a-z0-9_]*$' or id in (select refobjid from pg_catalog.pg_depend where refclassid = 1255)
		union select id, source from code
			join (select distinct pg_catalog.regexp_split_to_table(source, '[^a-z0-9_]+') from reached) words (name) using (name)
			where ` + traceable + ` and (table indirect)
	), askers (name, language, source) as (
		select name, language, source from code where source ~ 'currval|lastval'
		union select code.name, code.language, code.source from askers join code
			on case when pg_catalog.strpos(code.source, askers.name) > 0 then code.source ~
				('(^|[^[:alnum:]_])' || pg_catalog.regexp_replace(askers.name, '[^[:alnum:]_]', '.+', 'g') || '[^[:alnum:]_]') end
			where ` + traceable + `
	)
select kind, '', pg_catalog.left(value, $2::pg_catalog.int4), '' from (
	select distinct case when language <> 14 and source ~ '` + catchesMiss + `|except[^i]|catch|eval' then 'catches' else 'asks' end, '' from (
		select language, source from askers
		union all select language, source from code where not ` + traceable + ` and exists (table askers)
	) callers
	union all select 'reached', source from risky
		where exists (select from risky) and (not ` + traceable + ` and (table indirect) or id in (select id from reached))
	union all select 'function', source from code
		where source ~ 'set_config|synchronous_commit|seed|set[[:space:]]*(--|/[*])|set[[:space:]][^;=]*[.]|[''$;][[:space:]]*set[[:space:]]'
	union all select distinct 'clause', pg_catalog.lower(pg_catalog.split_part(given, '=', 1))
		from pg_catalog.pg_proc, pg_catalog.unnest(proconfig) given where oid >= 16384
) found (kind, value)`

// versionQuery gives a digest of the rows that expressionsQuery goes by. Any change to one gives it another xmin.
// The texts come in the client's encoding, so that counts too.
const versionQuery = `select 'version', '', pg_catalog.concat_ws(' ', pg_catalog.pg_client_encoding(),
		pg_catalog.count(*), pg_catalog.sum(pg_catalog.hashtextextended(id::pg_catalog.text, 0))), '' from (
		select xmin from pg_catalog.pg_rewrite where oid >= 16384
		union all select xmin from pg_catalog.pg_operator where oid >= 16384
		union all select xmin from pg_catalog.pg_trigger where tgqual is not null
		union all select xmin from pg_catalog.pg_policy
		union all select xmin from pg_catalog.pg_attrdef
		union all select xmin from pg_catalog.pg_constraint where conbin is not null
		union all select xmin from pg_catalog.pg_type where typdefaultbin is not null
		union all select xmin from pg_catalog.pg_proc where oid >= 16384 and proargdefaults is not null
	) versions (id)`

// expressionsQuery finds the database's stored expressions that call one of leavers, and their version. It is slow in a large schema.
const expressionsQuery = signature + versionQuery + `
union all select kind, '', pg_catalog.left(value, $1::pg_catalog.int4), '' from (
	select 'expression', pg_catalog.pg_get_ruledef(oid) from pg_catalog.pg_rewrite
		where oid >= 16384 and ev_action::pg_catalog.text ` + callsLeaver + `
	union all select 'expression', pg_catalog.concat(oprcode, '(?') from pg_catalog.pg_operator
		where oid >= 16384 and oprcode::pg_catalog.oid::pg_catalog.text ~ '^` + leavers + `$'
	union all select 'expression', pg_catalog.pg_get_triggerdef(oid) from pg_catalog.pg_trigger
		where tgqual::pg_catalog.text ` + callsLeaver + `
	union all select 'expression', pg_catalog.pg_get_expr(tree, relation) from (
		select polqual, polrelid from pg_catalog.pg_policy
		union all select polwithcheck, polrelid from pg_catalog.pg_policy
		union all select adbin, adrelid from pg_catalog.pg_attrdef
		union all select conbin, conrelid from pg_catalog.pg_constraint
		union all select typdefaultbin, 0 from pg_catalog.pg_type where oid >= 16384
		union all select proargdefaults, 0 from pg_catalog.pg_proc where oid >= 16384
	) e (tree, relation) where tree::pg_catalog.text ` + callsLeaver + `
) found (kind, value)`

// unquoted has the server write those expressions alike for every session, since one reading serves others too.
const unquoted = signature + "select pg_catalog.set_config('quote_all_identifiers', 'off', true)"

// patience keeps a survey, and so its client, from waiting behind a lock on a table.
const patience = signature + "select pg_catalog.set_config('lock_timeout', '100', true)"

// jitQuery gives the row that sessionQuery leaves out.
const jitQuery = signature + "select 'setting', name, setting, '' from pg_catalog.pg_settings where name = 'jit' and source = 'session'"

// uncompiled spares the queries after it a compilation. The planner's guess at their cost may call for one, and under a setting such as
// enable_seqscan = off that takes seconds.
const uncompiled = signature + "select pg_catalog.set_config('jit', 'off', true)"

// ownIsolation begins each of the gateway's transactions. Under the session's default, one might wait for those of other sessions.
const ownIsolation = "set transaction_isolation = 'read committed'"
