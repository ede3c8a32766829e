package pool

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// ownTransaction begins each of the port's queries. Under the session's default, one might wait for other transactions.
const ownTransaction = "/* cellmend's pool */ set transaction isolation level read committed; "

// roleID is the SQL for the OID of the present role.
const roleID = "pg_catalog.quote_ident(current_user)::pg_catalog.regrole::pg_catalog.oid::pg_catalog.text"

// surveyQuery takes the possible names of custom settings. It runs under the session's own settings and role, and gives rows of a kind,
// a name and a value. The encoding comes first, since the rest is in it, and the role last, since it may lack the right to the others.
// The numbers are those of its own operators, which a search path may hide.
//
// A fraction is shown with only six digits. The server's own just weigh plans or pace work, but a library's may decide an answer.
// Nothing shows where a custom setting's value came from, so each is reset until the query ends, and is the session's own if that changes it.
// Under a setting such as enable_sort = off the server would spend half a second compiling the query, so jit is read first and turned off.
const surveyQuery = ownTransaction + `select 'jit', '', pg_catalog.current_setting('jit'); set local jit = off;
with listed as (select name, setting, vartype, context, source, reset_val from pg_catalog.pg_settings)
select kind, name, value from (
	select case when context <> 'user' and pg_catalog.current_setting('is_superuser') = 'off' or vartype = 'real' and pg_catalog.strpos(name, '.') > 0
			then 'inexact' else 'setting' end, name, setting, case name when 'client_encoding' then 0 else 1 end
		from listed where source = 'session' and name not in ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable', 'jit')
	union all select 'default jit', name, reset_val, 1 from listed where name = 'jit'
	union all select case when given in (select pg_catalog.lower(name) from listed) then 'defined'
			when shown <> pg_catalog.set_config(given, null, true) then 'custom'
			when shown = '' or exists (select from pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) fixed,
					pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
				where setrole in (0, usesysid) and setdatabase in (0, datid) and pg_catalog.lower(pg_catalog.split_part(fixed, '=', 1)) = given)
			then 'defined' else 'configured' end, given, shown, 2
		from (select given, pg_catalog.current_setting(given, true) from pg_catalog.unnest('{%s}'::pg_catalog.text[]) given offset 0) custom (given, shown)
		where shown is not null
	union all select 'role', pg_catalog.current_setting('role'), ` + roleID + `, 3
	union all select 'user', session_user::pg_catalog.text, '', 3
	union all select 'pins', '', 'a search_path that hides an operator', 4 from pg_catalog.unnest('{93,96,98,254,531,607,608,643}'::pg_catalog.oid[]) used
		where not pg_catalog.pg_operator_is_visible(used)
	union all select 'holds', '', 'the SET ROLE of a superuser', 4 from pg_catalog.pg_roles
		where rolname = session_user and rolsuper and current_user <> session_user
	union all select case when from_sql then 'pins' else 'statement' end, name, 'a PREPARE in SQL', 4 from pg_catalog.pg_prepared_statements
	union all select 'holds', '', 'an advisory lock', 4
		where exists (select from pg_catalog.pg_lock_status() where locktype = 'advisory' and pid = pg_catalog.pg_backend_pid())
	union all select 'holds', '', 'a LISTEN', 4 where exists (select from pg_catalog.pg_listening_channels())
	union all select 'holds', '', 'a cursor WITH HOLD', 4 where exists (select from pg_catalog.pg_cursors where is_holdable)
	union all select case when exists (select from pg_catalog.pg_depend where refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass
		and refobjid = pg_catalog.pg_my_temp_schema()) then 'holds' else 'spoiled' end, '', 'a temporary object', 4
		where pg_catalog.pg_my_temp_schema() <> 0
) found (kind, name, value, rank) order by rank, name`

// maxTries bounds the failures of the port's own queries in one loan.
const maxTries = 3

// survey gathers the rows of surveyQuery.
type survey struct {
	settings   []setting
	custom     []string
	statements map[string]bool
	// configured has the custom settings whose values are those of the server's configuration.
	configured []string
	role       role
	user, jit  string
	// pinnedBy and heldBy are as in a loan.
	pinnedBy, heldBy string
	spoiled          bool
	size             int
}

func (v *survey) row(kind, name, value string) {
	const maxSettings = 1 << 20
	switch kind {
	case "setting", "custom":
		v.settings = with(v.settings, name, value)
		if strings.Contains(name, ".") { // a library's is a custom one on a backend that has not loaded that
			v.define(strings.ToLower(name))
		}
		if v.size += len(name) + len(value); v.size > maxSettings {
			v.pinnedBy = "settings that are too large"
		}
	case "jit":
		v.jit = value
	case "default jit":
		if value != v.jit {
			v.settings = append(v.settings, setting{name, v.jit})
		}
	case "configured":
		v.configured = append(v.configured, name)
		v.define(name)
	case "defined":
		v.define(name)
	case "inexact":
		v.heldBy = "the setting " + name
	case "role":
		v.role = role{name, value}
	case "user":
		v.user = name
	case "statement":
		v.statements[name] = true
	case "pins":
		v.pinnedBy = value
	case "spoiled":
		v.spoiled = true
	default:
		v.heldBy = value
	}
}

func (v *survey) define(name string) {
	if !plainName(name) {
		v.pinnedBy = "a setting with an unusual name"
	} else if !slices.Contains(v.custom, name) {
		v.custom = append(v.custom, name)
	}
}

func (l *loan) takeRow(body []byte) {
	var row pgproto3.DataRow
	switch {
	case row.Decode(body) != nil || len(row.Values) != 3:
		l.queryFailed = true
	case l.reader != nil:
		l.reader.row(string(row.Values[0]), string(row.Values[1]), string(row.Values[2]))
	default:
		l.survey.row(string(row.Values[0]), string(row.Values[1]), string(row.Values[2]))
	}
}

// ask begins the next query that must be answered before the backend can go back, and reports whether there is one.
func (s *Session) ask() bool {
	l, g := s.loan, s.kind.pool
	for !l.pinned() && l.verdict != settled && !l.effect.has(pins) && len(l.ran)+l.ranBytes > 0 {
		if !l.heard && s.awaitChanges() {
			return true
		}
		// Newer code may show a commit that has no news yet, so that is awaited once more.
		switch c := g.current(); {
		case l.verdict == rejudged || c != nil && c == l.code:
			l.verdict = settled
			l.pinIf(l.mayReach(g.all.Changes.passingNames(l.began)), "code that came and went during its transaction")
		case c == nil:
			s.readCode(reading)
			return true
		default:
			l.rejudge(c)
		}
	}
	known := effect{custom: s.state.custom}
	unknown := known.add(effect{custom: l.effect.custom})
	l.pinIf(l.effect.has(pins) || known.has(pins), cmp.Or(l.effect.why, known.why, "something that the pool can't read"))
	l.pinForEncoding()
	if l.spoiled = l.spoiled || l.effect.has(spoils); l.pinned() || !unknown && !l.effect.has(changes) {
		return false
	}
	l.verdict, l.survey = settled, &survey{statements: map[string]bool{}}
	l.query(surveying, fmt.Sprintf(surveyQuery, strings.Join(known.custom, ",")))
	return true
}

func (s *Session) readCode(as phase) {
	l, g := s.loan, s.kind.pool
	var query string
	l.reader, query = g.all.Changes.beginReading(g.code.Load(), s.logEnd, l.outdated)
	l.query(as, query)
}

func (l *loan) query(as phase, sql string) {
	l.enter(as)
	delete(l.statements, "")
	l.send(ownQuery, nil, 'Q', sql, "\x00")
}

// endOpening follows the reading of the code that comes before a transaction.
func (s *Session) endOpening() error {
	switch l := s.loan; {
	case s.canceled:
		return s.end(errCanceled)
	case l.verdict == provisional && !l.pinned():
		s.readCode(opening)
	default:
		s.begin()
	}
	return nil
}

// awaitChanges reports whether the server may show code that Changes has not been told of, as it does when a commit does not wait there.
// If so, it begins to wait for that news. A Sync then follows, whose answer ends the wait between two of the server's messages.
func (s *Session) awaitChanges() (waits bool) {
	l, all, pump := s.loan, s.kind.pool.all, s.client.Pump
	if l.heard = true; all.AwaitChanges == nil || all.AwaitChanges(all.hurried) == nil {
		return false
	}
	l.enter(hearing)
	pump.Go(func() {
		err := all.AwaitChanges(pump.Context())
		pump.Step(func() error {
			if s.loan != l {
				return nil
			}
			l.pinIf(err != nil, "changes of the catalog that the pool could not follow")
			l.send(ownQuery, nil, 'S')
			return s.advance()
		})
	})
	return true
}

// pinForEncoding pins a client whose encoding can have a backslash as part of another character, which the lexer does not know.
func (l *loan) pinForEncoding() {
	switch encoding, _ := valueOf(l.reported, "client_encoding"); encoding {
	case "SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "UHC", "GB18030", "JOHAB":
		l.pinIf(true, "the client encoding "+encoding)
	}
}

// endQuery acts on the answer to the port's own query.
func (s *Session) endQuery() {
	l := s.loan
	switch {
	case l.phase == hearing:
	case l.queryFailed:
		// A late cancel or a short statement_timeout may have ended it.
		l.failedQueries++
		l.pinIf(l.failedQueries >= maxTries, "a state that the pool's query failed to read")
	case l.phase == surveying:
		s.adopt(l.survey)
		l.effect = effect{}
	default:
		c := l.reader.finish()
		if l.outdated = c == nil; c != nil {
			s.kind.pool.learn(c)
			l.rejudge(c)
		}
	}
	l.reader, l.survey, l.queryFailed = nil, nil, false
	l.enter(serving)
}

// adopt makes what a survey has found the session's state.
func (s *Session) adopt(found *survey) {
	l := s.loan
	// Nothing shows whether the session has set such a value itself, and so whether a reload is to change it.
	for _, name := range found.configured {
		_, wasOwn := valueOf(s.state.settings, name)
		l.pinIf(wasOwn || l.effect.has(changes) && slices.Contains(l.effect.custom, name), "the setting "+name+", with the value that the server has for it")
	}
	settings := slices.DeleteFunc(found.settings, func(set setting) bool {
		return set == setting{applicationName, s.client.Application} && set.value != ""
	})
	var roleID string
	if found.role != l.firstRole {
		if settings = append(settings, setting{"role", found.role.name}); found.role.name != "none" {
			roleID = found.role.id
		}
	}
	if !slices.Equal(settings, s.state.settings) || !slices.Equal(found.custom, s.state.custom) || roleID != s.state.roleID {
		s.state.settings, s.state.custom, s.state.roleID, s.state.outdated = settings, found.custom, roleID, true
	}
	for name := range l.statements {
		if !found.statements[name] {
			s.forget(name)
		}
	}
	l.follow(&s.state)
	if l.heldBy = found.heldBy; found.user != s.user {
		l.heldBy = "SET SESSION AUTHORIZATION"
	}
	l.pinIf(found.pinnedBy != "", found.pinnedBy)
	l.spoiled = l.spoiled || found.spoiled || l.key != s.state.key()
}
