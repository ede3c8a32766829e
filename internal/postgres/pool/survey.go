package pool

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// ownTransaction begins each of the port's queries. Under the session's default, one might wait for other transactions.
const ownTransaction = "/* cellmend's pool */ set transaction isolation level read committed; "

// surveyQuery takes the possible names of custom settings. It runs under the session's own settings and role, and gives rows of a kind,
// a name and a value. The encoding comes first, since the rest is in it, and the role last, since it may lack the right to the others.
// The numbers are those of its own operators, which a search path may hide.
const surveyQuery = ownTransaction + `with listed as (select name, setting, vartype, context, source from pg_catalog.pg_settings)
select kind, name, value from (
	select case when context <> 'user' and pg_catalog.current_setting('is_superuser') = 'off' then 'holds'
			when vartype = 'real' then 'fraction' else 'setting' end, name, setting, case name when 'client_encoding' then 0 else 1 end
		from listed where source = 'session' and name not in ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
	union all select case when given in (select pg_catalog.lower(name) from listed) then 'listed' else 'custom' end,
			given, pg_catalog.current_setting(given, true), 2
		from pg_catalog.unnest('{%s}'::pg_catalog.text[]) given where pg_catalog.current_setting(given, true) is not null
	union all select 'role', pg_catalog.current_setting('role'), session_user::pg_catalog.text, 3
	union all select 'pins', '', '', 4 from pg_catalog.unnest('{93,96,98,254,531,607,608,643}'::pg_catalog.oid[]) used
		where not pg_catalog.pg_operator_is_visible(used)
	union all select 'superuser', '', '', 4 from pg_catalog.pg_roles where rolname = session_user and rolsuper and current_user <> session_user
	union all select case when from_sql then 'pins' else 'statement' end, name, '', 4 from pg_catalog.pg_prepared_statements
	union all select 'holds', '', '', 4 where exists (select from pg_catalog.pg_lock_status() where locktype = 'advisory' and pid = pg_catalog.pg_backend_pid())
		or exists (select from pg_catalog.pg_listening_channels()) or exists (select from pg_catalog.pg_cursors where is_holdable)
	union all select case when exists (select from pg_catalog.pg_depend where refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass
		and refobjid = pg_catalog.pg_my_temp_schema()) then 'holds' else 'spoiled' end, '', '', 4 where pg_catalog.pg_my_temp_schema() <> 0
) found (kind, name, value, rank) order by rank, name`

// maxTries bounds the failures of the port's own queries in one loan.
const maxTries = 3

// survey gathers the rows of surveyQuery.
type survey struct {
	settings   []setting
	custom     []string
	statements map[string]bool
	// role is the value of that setting, and user is the session's.
	role, user           string
	holds, spoiled, pins bool
	size                 int
}

func (v *survey) row(kind, name, value string) {
	// A fraction is shown with six digits, so one that fills them may have had more.
	const exactDigits, maxSettings = 5, 1 << 20
	v.size += len(name) + len(value)
	switch kind {
	case "setting", "fraction":
		v.settings = append(v.settings, setting{name, value})
		if strings.Contains(name, ".") { // a library's, which is a custom one on a backend that has not loaded that
			v.define(strings.ToLower(name))
		}
		v.pins = v.pins || v.size > maxSettings || kind == "fraction" && len(strings.TrimLeft(strings.Replace(value, ".", "", 1), "-0")) > exactDigits
	case "custom":
		v.settings = with(v.settings, name, value)
		v.define(name)
		v.pins = v.pins || v.size > maxSettings
	case "listed": // a library's, which is among the other settings if the session has changed it
		v.define(name)
	case "role":
		v.role, v.user = name, value
	case "statement":
		v.statements[name] = true
	case "pins": // the port does not know what a later EXECUTE would do
		v.pins = true
	case "spoiled":
		v.spoiled = true
	default: // that includes a setting which its role can't give again, and a superuser under a role which can't see them all
		v.holds = true
	}
}

func (v *survey) define(name string) {
	if !plainName(name) {
		v.pins = true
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
	for !l.pinned && !l.settled && !l.effect.has(pins) && len(l.ran)+l.ranBytes > 0 {
		if !l.heard && s.awaitChanges() {
			return true
		}
		// Newer code may show a commit that has no news yet, so that is awaited once more.
		switch c := g.current(); {
		case l.judged || c != nil && c == l.code:
			l.settled, l.pinned = true, l.mayReach(g.all.Changes.passingNames(l.began))
		case c == nil:
			s.readCode()
			return true
		default:
			l.rejudge(c)
			l.judged, l.heard = true, false
		}
	}
	l.pinned = l.pinned || l.effect.has(pins) || hidesQuotes(l.reported)
	l.spoiled, l.varied = l.spoiled || l.effect.has(spoils), l.varied || l.effect.has(varies)
	l.doubted, l.drew = l.doubted || l.effect.has(changes|runsCode), l.drew || l.effect.has(draws)
	l.planned, l.folded = l.planned || l.effect.has(runsCode), l.folded || l.effect.has(folds)
	l.became, l.resolved = l.became || l.effect.has(becomes), l.resolved || l.effect.has(resolves)
	l.spoiled = l.spoiled || l.resolved && l.effect.has(varies|becomes)
	if l.effect.has(copies) {
		l.noteCopies()
	}
	known := effect{custom: s.state.custom}
	if unknown := known.add(effect{custom: l.effect.custom}); l.pinned || !unknown && !l.effect.has(changes) {
		l.effect, l.ran, l.ranBytes, l.began = effect{}, nil, 0, l.code
		l.judged, l.heard, l.settled, l.madeCode = false, false, false, false
		return false
	}
	l.pinned, l.settled, l.doubted = known.has(pins), true, true
	l.survey = &survey{statements: map[string]bool{}}
	l.query(fmt.Sprintf(surveyQuery, strings.Join(known.custom, ",")))
	return true
}

func (s *Session) readCode() {
	l, g := s.loan, s.kind.pool
	var query string
	l.reader, query = g.all.Changes.beginReading(g.code.Load(), s.logEnd, l.outdated)
	l.query(query)
}

func (l *loan) query(sql string) {
	delete(l.statements, "")
	l.send(ownQuery, nil, 'Q', sql, "\x00")
}

// endOpening follows the reading of the code that comes before a transaction.
func (s *Session) endOpening() error {
	switch l := s.loan; {
	case s.canceled:
		s.kind.pool.discard(s.endLoan())
		return s.refuse(errCanceled)
	case !l.judged && !l.pinned:
		s.readCode()
	default:
		l.began, l.opening, l.judged = l.code, false, false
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
	l.hearing = true
	pump.Go(func() {
		err := all.AwaitChanges(pump.Context())
		pump.Step(func() error {
			if s.loan != l {
				return nil
			}
			l.pinned = l.pinned || err != nil
			l.send(ownQuery, nil, 'S')
			return s.advance()
		})
	})
	return true
}

// hidesQuotes reports whether a client's encoding can have a backslash as part of another character, which the lexer does not know.
func hidesQuotes(reported []setting) bool {
	switch encoding, _ := valueOf(reported, "client_encoding"); encoding {
	case "SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "UHC", "GB18030", "JOHAB":
		return true
	}
	return false
}

// endQuery acts on the answer to the port's own query.
func (s *Session) endQuery() {
	l, reader, found := s.loan, s.loan.reader, s.loan.survey
	failed := l.queryFailed
	switch l.reader, l.survey, l.queryFailed = nil, nil, false; {
	case l.hearing:
		l.hearing = false
	case failed:
		// A late cancel or a short statement_timeout may have ended it.
		l.failedQueries++
		l.pinned = l.pinned || l.failedQueries >= maxTries
	case reader != nil:
		c := reader.finish()
		if l.outdated, l.judged = c == nil, c != nil; c != nil {
			s.kind.pool.learn(c)
			l.rejudge(c)
			l.heard = false
		}
	default:
		s.adopt(found)
		l.effect = effect{}
	}
}

// adopt makes what a survey has found the session's state.
func (s *Session) adopt(found *survey) {
	l := s.loan
	settings := slices.DeleteFunc(found.settings, func(set setting) bool {
		return set == setting{applicationName, s.client.Application} && set.value != ""
	})
	if found.role != l.firstRole {
		settings = append(settings, setting{"role", found.role})
	}
	if !slices.Equal(settings, s.state.settings) || !slices.Equal(found.custom, s.state.custom) {
		s.state.settings, s.state.custom, s.state.outdated = settings, found.custom, true
	}
	l.settings, l.custom = s.state.settings, s.state.custom
	for name := range l.statements {
		if !found.statements[name] {
			s.forget(name)
		}
	}
	l.holding = found.holds || found.user != s.user
	l.pinned, l.spoiled = l.pinned || found.pins, l.spoiled || found.spoiled
}
