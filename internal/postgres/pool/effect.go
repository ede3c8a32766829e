package pool

import (
	"cmp"
	"slices"
	"strings"
)

// traits are what some SQL may do to its backend, beyond its transaction.
type traits uint32

const (
	// changes says that it may leave something which a survey shows.
	changes traits = 1 << iota
	// pins says that it may leave, or depend on, something which no survey shows.
	pins
	// spoils says that the backend may keep a trace which means nothing to this session, but which no other should find.
	spoils
	// namesStatements says that it runs, makes or drops prepared statements by name, and listsStatements that it shows them all.
	namesStatements
	listsStatements
	// runsCode says that it may run a function of the database's own, and draws that it may draw from a sequence.
	runsCode
	draws
	// resets says that it may put application_name back to its default.
	resets
	// consults says that it may read a setting, the role, a table or the time, and folds that it may do so in an IMMUTABLE function, whose value stays in a plan.
	consults
	folds
	// readsName says that it may read application_name, and readsResetName that it may do so after a reset in the same text.
	readsName
	readsResetName
	// showsOthers says that it reads counts to which a backend's earlier sessions have added.
	showsOthers
	// catchesNoDraw says that it asks for a draw which it has not made, and may catch the error if the backend has none.
	catchesNoDraw
	// freezes says that it has a literal such as 'now', which is read as it is prepared.
	freezes
	// dated says that it has a literal which may be a date, and rezones that it may change one of zoneSettings.
	dated
	rezones
	// temporary says that it may make a temporary object, and takesTypeName that it may give something the name of a variable's type.
	temporary
	takesTypeName
)

// A scanner shows these to its visitor as names: for a command that may fire an event trigger, for a function of the database's own,
// and for a command that resets application_name.
const anyDDL, ownSetConfig, nameReset = "(ddl)", "(set_config)", "(reset)"

// A scanner also shows these, before the name of a sequence that is drawn from, or whose earlier draw is asked for. With no name, that may be any.
const drawFrom, askFor = "(draw)", "(ask)"

const (
	// maxCustom bounds the custom settings that a session may have and be pooled.
	maxCustom = 64
	// maxNesting bounds the DO blocks within each other that are read.
	maxNesting = 4
)

// effect is all that is known of some SQL. The zero value is for SQL that leaves nothing behind.
type effect struct {
	traits
	// custom has the names, such as app.tenant, that it may define. Even SET LOCAL defines one for good, and no query lists them.
	custom []string
	// why says what pins, for the log.
	why string
	// bound is only for a client's own statement, and is left out by add. Each Bind of it must be judged too.
	bound []boundCall
}

func (t traits) has(some traits) bool { return t&some != 0 }

// pinning returns the effect of something that pins.
func pinning(why string) effect { return effect{traits: pins, why: why} }

func (e *effect) pin(why string) { e.traits, e.why = e.traits|pins, cmp.Or(e.why, why) }

// add reports whether the other effect has anything new.
func (e *effect) add(other effect) (grown bool) {
	before, known := e.traits, len(e.custom)
	e.traits, e.why = e.traits|other.traits, cmp.Or(e.why, other.why)
	for _, name := range other.custom {
		switch {
		case slices.Contains(e.custom, name):
		case len(e.custom) >= maxCustom:
			e.pin("too many custom settings")
		default:
			e.custom = append(slices.Clip(e.custom), name)
		}
	}
	return e.traits != before || len(e.custom) != known
}

// builtinTraits covers the commands that write, and the server's own functions and views that are not simply safe or unsafe by their volatility. See codeQuery.
func builtinTraits(name string) (t traits, known bool) {
	switch name {
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared",
		"pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all", "set_limit": // the last is pg_trgm's
		return changes, true
	case "nextval", "setval", "insert", "update", "delete", "merge", "copy", "truncate":
		return draws, true
	case "pg_settings", "pg_show_all_settings":
		return consults | readsName, true
	case "pg_stat_activity", "pg_stat_get_activity", applicationName:
		return readsName, true
	case "current_setting", "show", "current_user", "current_role", "user",
		"now", "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp", "clock_timestamp", "statement_timestamp",
		"transaction_timestamp", "random", "gen_random_uuid", "txid_current", "pg_current_xact_id":
		return consults, true
	case "pg_prepared_statements", "pg_prepared_statement":
		return listsStatements, true
	case "pg_backend_pid", "set_config", "table_to_xml", "table_to_xml_and_xmlschema", "schema_to_xml", "schema_to_xml_and_xmlschema",
		"database_to_xml", "database_to_xml_and_xmlschema":
		return pins, true
	}
	if strings.HasPrefix(name, "pg_stat_xact_") || strings.HasPrefix(name, "pg_stat_get_xact_") {
		return showsOthers, true
	}
	return 0, false
}

// scanner finds the effect of a text's own commands, and shows its names to a visitor, which knows what those stand for.
type scanner struct {
	effect
	visit func(name string)
}

// scan reads a client's request, or with inCode the source of a function.
func scan(text string, inCode bool, visit func(name string)) effect {
	s := scanner{visit: visit}
	// Which way the server reads a backslash depends on a setting, so both are tried.
	if s.read(lexer{rest: text}, inCode, 0); strings.Contains(text, `\`) {
		s.read(lexer{rest: text, escapes: true}, inCode, 0)
	}
	return s.effect
}

func (s *scanner) read(l lexer, inCode bool, depth int) {
	last := token{sign, ";"}
	var updates, defines, declares, drew, asked bool
	var before token
	for t := l.next(); t.kind != end; before, last, t = last, t, l.next() {
		if t.kind == literal || t.kind == body {
			s.literal(t.text, inCode, before.is("set_config"))
		}
		if t.kind != word {
			continue
		}
		if last.is(";") || inCode && slices.ContainsFunc([]string{"begin", "then", "else", "loop"}, last.is) {
			s.command(t.text, l, inCode, depth)
			defines = t.is("create") || t.is("alter")
		}
		if declares = inCode && (t.is("declare") || declares && !t.is("begin")); !declares {
			s.hiding(last, t, l, defines)
		} else if !last.is(";") && !last.is(".") {
			s.visit(declared + t.text)
		}
		switch t.text {
		case "set_config":
			s.setConfig(l, inCode)
			s.visit(ownSetConfig)
			continue
		case "set":
			// To check a SET clause defines a custom setting, even if the command then fails.
			if ahead := l; defines {
				if name := ahead.dotted(ahead.next()); strings.Contains(name, ".") {
					s.setting(name, true)
				}
			}
		case applicationName:
			if slices.ContainsFunc([]string{"set", "reset", "local", "session"}, last.is) {
				continue
			}
		case "all":
			if last.is("show") {
				s.visit(applicationName)
			}
		case "nextval", "setval":
			drew = true
			s.visit(drawFrom + l.sequence())
		case "insert":
			drew = true
		case "currval", "lastval":
			if !drew {
				asked = true
				s.visit(askFor + l.sequence())
			}
		case "others", "object_not_in_prerequisite_state", "sqlstate":
			if asked && inCode && (last.is("when") || last.is("or")) && (!t.is("sqlstate") || strings.HasPrefix(l.peek().text, "55")) {
				s.traits |= catchesNoDraw
			}
		case "update":
			updates = true
		case "pg_settings":
			if updates {
				s.traits |= changes | rezones
			}
		case "into":
			// It may make a temporary table. In PL/pgSQL it fills a variable.
			if !last.is("insert") && !last.is("merge") && (!inCode || namesTable(l.peek())) {
				s.traits |= changes
				s.visit(anyDDL)
			}
		case "type":
			// The backend keeps the column's present type. DDL may come when its next session is pinned, or amid a transaction, and so can't leave it.
			if inCode && last.is("%") {
				s.traits |= spoils
			}
		case "hold":
			if last.is("with") {
				s.traits |= changes
			}
		case "execute":
			if inCode {
				s.pin("an EXECUTE in PL/pgSQL, whose SQL the pool can't read")
			} else {
				s.traits |= namesStatements
			}
		case "explain":
			if inCode { // a loop or a cursor may run one, and that may make a table
				s.traits |= changes
				s.visit(anyDDL)
			}
		case "u":
			if strings.HasPrefix(l.rest, `&"`) {
				s.pin("a name in Unicode escapes")
			}
		}
		s.visit(t.text)
	}
}

// sequence returns the name that is a call's first argument, without its schema, or "" if that is no plain literal.
func (l lexer) sequence() (name string) {
	if !l.next().is("(") || l.peek().kind != literal {
		return ""
	}
	inner := lexer{rest: l.next().text}
	for t := inner.next(); t.kind != end; t = inner.next() {
		if name = t.text; t.kind != word && !t.is(".") {
			return ""
		}
	}
	after := l.next()
	if after.is(":") && l.next().is(":") && l.next().kind == word {
		after = l.next()
	}
	if !after.is(")") && !after.is(",") {
		return ""
	}
	return name
}

// literal takes one that is in single quotes or between dollar signs. isSet says that it names the setting of a set_config.
func (s *scanner) literal(text string, inCode, isSet bool) {
	if strings.EqualFold(text, applicationName) && !isSet {
		s.visit(applicationName)
	}
	if !inCode && mayBeDate(text) {
		s.traits |= dated
	}
	if !inCode && mayBeNow(text) {
		s.traits |= freezes
	}
}

// namesTable reports whether a word after INTO shows that a temporary table may follow.
func namesTable(t token) bool {
	return slices.ContainsFunc([]string{"temp", "temporary", "local", "global", "table", "pg_temp"}, t.is)
}

// command takes the first word of a command, and a lexer for the rest.
func (s *scanner) command(first string, l lexer, inCode bool, depth int) {
	switch first {
	case "reset":
		if l.peek().is("all") || l.peek().is(applicationName) {
			s.resetName()
		}
		s.set(l)
	case "set":
		s.set(l)
	case "discard":
		if s.traits |= changes; l.peek().is("all") {
			s.traits |= rezones
			s.resetName()
		}
	case "listen", "unlisten", "explain":
		s.traits |= changes
	case "close":
		if !inCode {
			s.traits |= changes
		}
	case "prepare", "deallocate":
		switch {
		case inCode:
			s.pin("a PREPARE or DEALLOCATE in a function")
		case first == "deallocate" || !l.next().is("transaction") || l.next().kind == word || l.peek().is("("):
			s.traits |= changes | namesStatements
		}
	case "create", "alter":
		if l.peek().is("system") {
			return // it only writes a file
		}
		s.traits |= changes | spoils
		if inCode && makesCode(l) {
			s.pin("a function that makes code") // no tag will tell of it
		}
		s.visit(anyDDL)
	case "drop", "comment", "grant", "revoke", "import", "refresh", "reindex", "security":
		s.visit(anyDDL)
	case "load":
		s.pin("LOAD")
	case "do":
		s.block(l, depth)
	}
}

func (s *scanner) resetName() {
	s.traits |= resets
	s.visit(nameReset)
}

// makesCode reads what follows CREATE or ALTER.
func makesCode(l lexer) bool {
	t := l.next()
	if t.is("or") && l.next().is("replace") {
		t = l.next()
	}
	return slices.ContainsFunc([]string{"function", "procedure", "extension"}, t.is)
}

// dotted takes the rest of a name that may have dots.
func (l *lexer) dotted(first token) string {
	name := first.text
	for l.peek().is(".") {
		l.next()
		name += "." + l.next().text
	}
	return name
}

// block reads a DO command, which must be plain PL/pgSQL between dollar signs.
func (s *scanner) block(l lexer, depth int) {
	s.traits |= changes
	for t := l.next(); t.kind != end && !t.is(";"); t = l.next() {
		switch {
		case t.is("language") && l.next().text == "plpgsql":
		case t.kind == body && depth < maxNesting:
			s.read(lexer{rest: t.text, escapes: l.escapes}, true, depth+1)
		default:
			s.pin("a DO block that the pool can't read")
		}
	}
}

// set reads what follows SET or RESET.
func (s *scanner) set(l lexer) {
	t := l.next()
	local := t.is("local") && l.peek().kind == word && !l.peek().is("to")
	if local || t.is("session") && l.peek().kind == word && !l.peek().is("to") {
		t = l.next()
	}
	name := l.dotted(t)
	if l.next(); l.next().is("default") && name == applicationName {
		s.resetName()
	}
	if name != "transaction" && name != "constraints" {
		s.setting(name, local)
	}
}

// setConfig reads the arguments of set_config. The name must be a plain literal, or a parameter of the client's.
func (s *scanner) setConfig(l lexer, inCode bool) {
	opens := l.next()
	call, name := boundCall{name: l.parameter()}, token{}
	if call.name == 0 {
		name = l.next()
	}
	after := l.next()
	if after.is(":") && l.next().is(":") && l.next().is("text") {
		after = l.next()
	}
	if !opens.is("(") || !after.is(",") || name.kind != literal && (call.name == 0 || inCode || len(s.bound) == maxBoundCalls) {
		s.pin("a set_config whose name is computed")
		return
	}
	for depth, t := 0, l.next(); t.kind != end && (depth > 0 || !t.is(",")); t = l.next() {
		if t.is("(") || t.is("[") {
			depth++
		} else if t.is(")") || t.is("]") {
			depth--
		}
	}
	if call.local = l.parameter(); call.local == 0 {
		call.isLocal = !strings.HasPrefix(l.rest, `"`) && l.next().is("true")
	}
	if !l.next().is(")") {
		call.local, call.isLocal = 0, false
	}
	if call.name == 0 {
		s.setting(strings.ToLower(name.text), call.isLocal)
	} else {
		s.bound = append(s.bound, call)
	}
}

func (s *scanner) setting(name string, local bool) {
	if !local {
		s.traits |= changes
	}
	switch name {
	case "seed", "dynamic_library_path", "extension_control_path", "session_preload_libraries", "temp_buffers":
		s.pin("the setting " + name)
	case "time", "timezone", "datestyle", "intervalstyle", "all":
		s.traits |= rezones
	default:
		if !plainName(name) {
			s.pin("a setting with an unusual name")
		} else if strings.Contains(name, ".") {
			s.add(effect{custom: []string{name}})
		}
	}
}

// plainName reports whether a setting's name is in lower case, and needs no quoting or conversion.
func plainName(name string) bool {
	return name != "" && len(name) <= 4*maxName && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_.$") == ""
}

// tagTraits judges a command by the tag with which the server completes it. The words of the listed ones show all that they may do.
func tagTraits(tag string) traits {
	switch strings.TrimRight(tag, " 0123456789\x00") {
	case "SELECT", "INSERT", "UPDATE", "DELETE", "MERGE", "COPY", "CALL", "DO", "SHOW", "EXPLAIN", "SET", "RESET", "SET CONSTRAINTS",
		"BEGIN", "START TRANSACTION", "COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE", "PREPARE TRANSACTION", "COMMIT PREPARED", "ROLLBACK PREPARED",
		"DECLARE CURSOR", "FETCH", "MOVE", "CLOSE CURSOR", "CLOSE CURSOR ALL", "LOCK TABLE", "NOTIFY", "TRUNCATE TABLE", "ALTER SYSTEM":
		return 0
	case "PREPARE", "DEALLOCATE", "DEALLOCATE ALL", "LISTEN", "UNLISTEN", "DISCARD ALL", "DISCARD PLANS", "DISCARD SEQUENCES", "DISCARD TEMP":
		return changes
	}
	return changes | spoils
}

// isLargeObjectCall judges a FunctionCall message by the function's number. Drivers use it for large objects.
func isLargeObjectCall(function uint32) bool {
	return function >= 952 && function <= 958 || slices.Contains([]uint32{715, 964, 1004, 3170, 3171, 3172}, function)
}
