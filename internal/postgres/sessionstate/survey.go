package sessionstate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// maxState bounds the text of a session's settings and statements.
const maxState = 2 << 20

// ownStatement has a name, so that the client's unnamed statement stays as it is.
const ownStatement = "cellmend gateway"

// callsSetConfig matches a stored expression by the number of that function or of setseed, which is the same in every version.
const callsSetConfig = "like any (array['%:funcid 2078 %', '%:funcid 1599 %'])"

// callersQuery finds the functions that seed random() or ask for a draw, and those that name one of them, and so on.
// One that seeds is given with no name if a trigger, a view or the like can call it. Languages up to 13 are compiled, and 14 is SQL.
const callersQuery = `with recursive code (id, name, language, source) as (
		select oid, pg_catalog.lower(proname), prolang,
			pg_catalog.lower(case when prosqlbody is null then prosrc else pg_catalog.pg_get_function_sqlbody(oid) end)
		from pg_catalog.pg_proc where oid >= 16384 and prolang > 13
	), callers (kind, id, name, language, source) as (
		select kind, code.* from code, (values ('seeds', 'setseed'), ('asks', 'currval'), ('asks', 'lastval')) v (kind, word)
			where pg_catalog.strpos(source, word) > 0
		union select kind, code.* from callers join code on case when pg_catalog.strpos(code.source, callers.name) > 0 then code.source ~
			('(^|[^[:alnum:]_])' || pg_catalog.regexp_replace(callers.name, '[^[:alnum:]_]', '.+', 'g') || '[^[:alnum:]_]') end
	)`

// surveyQuery takes the possible names of custom settings, and maxState. The encoding comes first, since the rest is in it,
// and the role last, since it may lack the right to the others.
const surveyQuery = `/* cellmend's gateway reads this session's state, so that it can outlast its primary */
` + callersQuery + `
select kind, name, pg_catalog.left(value, $2::pg_catalog.int4), types from (
	select 'setting', name, setting, '', case name when 'client_encoding' then 0 else 1 end from pg_catalog.pg_settings
		where source = 'session' and name not in ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
	union all select 'setting', n, pg_catalog.current_setting(n, true), '', 2
		from pg_catalog.unnest(pg_catalog.string_to_array($1, ' ')) n
		where case when n in (select pg_catalog.lower(name) from pg_catalog.pg_settings) then false
			else pg_catalog.current_setting(n, true) is not null end
	union all select 'setting', 'session_authorization', pg_catalog.current_setting('session_authorization'), '', 3
	union all select 'setting', 'role', pg_catalog.current_setting('role'), '', 4
	union all select case when from_sql then 'prepare' else 'parse' end, name, statement,
		pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' '), 5 from pg_catalog.pg_prepared_statements
	union all select 'has', 'an advisory lock', '', '', 6 where exists (select from pg_catalog.pg_locks
		where locktype = 'advisory' and pid = pg_catalog.pg_backend_pid())
	union all select 'has', 'a LISTEN', '', '', 6 where exists (select from pg_catalog.pg_listening_channels())
	union all select 'has', 'a cursor', '', '', 6 where exists (select from pg_catalog.pg_cursors where is_holdable)
	union all select 'has', 'a temporary object', '', '', 6 where exists (select from pg_catalog.pg_depend
		where refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass and refobjid = pg_catalog.pg_my_temp_schema())
	union all select 'asynchronous', '', '', '', 6 where pg_catalog.current_setting('synchronous_commit') in ('off', 'local')
	union all select case when kind = 'asks' and language <> 14 and source ~ '` + catchesMiss + `|except[^i]|catch|eval'
			then 'catches' else kind end,
		case when exists (select from pg_catalog.pg_depend where refclassid = 1255 and refobjid = id)
			then '' else name end, '', '', 7 from callers
	union all select 'function', '', source, '', 7 from code
		where source ~ 'set_config|synchronous_commit|set[[:space:]][^;=]*[.]|[''$;][[:space:]]*set[[:space:]]'
	union all select 'function', '', pg_catalog.pg_get_ruledef(oid), '', 7 from pg_catalog.pg_rewrite
		where oid >= 16384 and ev_action::pg_catalog.text ` + callsSetConfig + `
	union all select 'function', '', pg_catalog.pg_get_triggerdef(oid), '', 7 from pg_catalog.pg_trigger
		where tgqual::pg_catalog.text ` + callsSetConfig + `
	union all select 'function', '', pg_catalog.pg_get_expr(tree, relation), '', 7 from (
		select polqual, polrelid from pg_catalog.pg_policy
		union all select polwithcheck, polrelid from pg_catalog.pg_policy
		union all select adbin, adrelid from pg_catalog.pg_attrdef
		union all select conbin, conrelid from pg_catalog.pg_constraint
		union all select typdefaultbin, 0 from pg_catalog.pg_type where oid >= 16384
		union all select proargdefaults, 0 from pg_catalog.pg_proc where oid >= 16384
	) e (tree, relation) where tree::pg_catalog.text ` + callsSetConfig + `
) found (kind, name, value, types, rank) order by rank`

// patience keeps a survey, and so its client, from waiting behind a lock on a table.
const patience = "/* cellmend's gateway reads this session's state */ select pg_catalog.set_config('lock_timeout', '100', true)"

var (
	errLarge          = errors.New("its settings and prepared statements are too large")
	errReadsOtherwise = errors.New("its time zone or a like setting has changed since it prepared a statement with a literal")
	errLongUnnamed    = errors.New("it is about to use a long unnamed statement")
	errManyCommands   = errors.New("it has a statement that was prepared together with other commands")
)

// Survey is one reading of a session's state. The server must be sent nothing else while it lasts.
type Survey struct {
	tracker *Tracker
	state   State
	// asked is how many names of custom settings were asked about, and size counts toward maxState.
	asked, size int
	// begun says that the server has begun to answer.
	begun bool
	// shapes is set once the statements are being described.
	shapes hash.Hash
	stays  error
}

// Survey begins one, in a session that is between transactions. It returns what to send the server.
func (t *Tracker) Survey() (*Survey, []byte) {
	s := &Survey{tracker: t}
	return s, s.list()
}

func (s *Survey) list() []byte {
	names := slices.Sorted(maps.Keys(s.tracker.names.found))
	s.state, s.asked, s.size = State{unnamed: bytes.Clone(s.tracker.unnamed)}, len(names), 0
	return encode(appendQuery(nil, surveyQuery, strings.Join(names, " "), strconv.Itoa(maxState)), &pgproto3.Sync{})
}

// Take is given each message that it expects. It returns what to send next, if anything, and whether the survey has ended.
func (s *Survey) Take(kind byte, body []byte) (questions []byte, done bool) {
	s.begun = s.begun || kind != 'N'
	var row pgproto3.DataRow
	switch kind {
	case 'D':
		if row.Decode(body) == nil && len(row.Values) == 4 && s.stays == nil {
			s.stays = s.takeRow(string(row.Values[0]), string(row.Values[1]), string(row.Values[2]), string(row.Values[3]))
		}
	case 'T':
		s.shapes.Write(body)
	case 'E':
		s.stays = fmt.Errorf("its state could not be read (%w)", decodeError(body))
	case 'Z':
		questions = s.next()
		return questions, questions == nil
	}
	return nil, false
}

// Expects reports whether a message of some kind can be the next of the answer. The first question is a Close.
func (s *Survey) Expects(kind byte) bool {
	among := func(kinds string) bool { return strings.IndexByte(kinds, kind) >= 0 }
	return among("3EN") || s.begun && among("12DCZ") || s.shapes != nil && among("tTn")
}

func (s *Survey) takeRow(kind, name, value, types string) error {
	if s.size += len(name) + len(value); s.size >= maxState {
		return errLarge
	}
	if (kind == "prepare" || kind == "parse") && s.tracker.readsOtherwise && hasSensitiveLiteral.MatchString(value) {
		return errReadsOtherwise
	}
	switch kind {
	case "has":
		return errors.New("it has " + name)
	case "asynchronous":
		s.state.Asynchronous = true
	case "function":
		if s.tracker.scanSettings(appendLower(nil, []byte(value))) {
			return errComputedName
		}
	case "seeds":
		if s.tracker.calls.mayHave(name) {
			return errSeeded
		}
	case "asks":
		s.tracker.draws.asks = true
	case "catches":
		return ErrDrawsLost
	case "setting":
		s.state.settings = append(s.state.settings, setting{name, value})
	case "prepare":
		if !beginsWithPrepare.MatchString(value) {
			return errManyCommands
		}
		s.state.statements = append(s.state.statements, statement{name: name, text: value, inSQL: true})
	case "parse":
		if name != ownStatement {
			s.state.statements = append(s.state.statements, statement{name: name, text: value, types: parseTypes(types)})
		}
	}
	return nil
}

func parseTypes(list string) (types []uint32) {
	for word := range strings.FieldsSeq(list) {
		oid, _ := strconv.ParseUint(word, 10, 32) // the server wrote it
		types = append(types, uint32(oid))
	}
	return types
}

func (s *Survey) next() []byte {
	switch s.stays = cmp.Or(s.stays, s.tracker.names.unknowable); {
	case s.stays != nil || s.shapes != nil:
	case s.tracker.HidesMissedDraws():
		s.stays = ErrDrawsLost
	case s.tracker.unnamedLost:
		s.stays = errLongUnnamed
	case len(s.tracker.names.found) > s.asked:
		return s.list() // a function has named more
	case len(s.state.statements) > 0:
		s.shapes = sha256.New()
		return encode(s.state.appendDescribe(appendQuery(nil, patience)), &pgproto3.Sync{})
	}
	return nil
}

// Result returns the state of a survey that has ended, or why the session can't move.
func (s *Survey) Result() (*State, error) {
	if s.stays != nil {
		return nil, s.stays
	}
	if s.shapes != nil {
		s.state.shapes = s.shapes.Sum(nil)
	}
	s.state.Asynchronous = s.state.Asynchronous || s.tracker.asynchronous
	return &s.state, nil
}
