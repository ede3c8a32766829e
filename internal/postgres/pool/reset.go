package pool

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
)

// A reset goes to the backend in one write with the session's first request, so it costs no round trip. It commits by itself,
// in the extended protocol, with no Sync after it. So if any part fails, the server skips the client's request too. The port gives it
// no second request until it has seen the reset's end.

// maxFailedResets is how often one request tries another backend.
const maxFailedResets = 2

// Under a default of serializable, a statement of the reset might wait for other transactions, and would fail on a standby.
const defaultIsolation, beginReset = "default_transaction_isolation", "begin isolation level read committed"

// reset clears the backend of its last session, whatever that did, and gives it the present one's settings.
func (s *Session) reset() {
	l := s.loan
	if l.shared = l.turn != 0; l.shared {
		if l.serializable { // DISCARD ALL can't be in a transaction block
			l.execute(beginReset)
			l.execute("set " + defaultIsolation + " = 'read committed'")
			l.execute("commit")
		}
		l.execute("discard all")
	}
	if commands := s.restoring(); len(commands) > 0 {
		l.execute(beginReset)
		for _, command := range commands {
			l.execute(command[0], command[1:]...)
		}
		l.execute("commit")
	}
	l.send(ownReset, nil, 'C', "S\x00")
	clear(l.statements)
	l.key = s.state.key()
	l.follow(&s.state)
}

// restoring returns the statements that give a clean backend the session's settings, each with its parameters.
func (s *Session) restoring() (commands [][]string) {
	l := s.loan
	add := func(command ...string) { commands = append(commands, command) }
	if l.shared && l.firstRole.name != "none" {
		add("reset role") // the server's releases before November 2024 lose a default role with DISCARD ALL
	}
	if _, renamed := valueOf(s.state.settings, applicationName); !renamed && cmp.Or(s.client.Application, l.firstName) != l.firstName {
		add("set application_name = " + quoteName(s.client.Application))
	}
	for _, name := range s.state.custom {
		if _, own := valueOf(s.state.settings, name); !own && !slices.Contains(l.custom, name) {
			add("select coalesce(pg_catalog.current_setting($1, true), pg_catalog.set_config($1, null, false))", name)
		}
	}
	for _, set := range s.state.settings {
		if set.name == "role" && s.state.roleID != "" {
			add("select pg_catalog.set_config('role', pg_catalog.pg_get_userbyid($1), false)", s.state.roleID)
		} else {
			add("select pg_catalog.set_config($1, $2, false)", set.name, set.value)
		}
	}
	return commands
}

// follow notes that the backend has a session's settings.
func (b *backend) follow(s *state) {
	isolation, _ := valueOf(s.settings, defaultIsolation)
	b.custom, b.serializable = s.custom, b.serializable || isolation == "serializable"
}

// probe ends a reset, or stands for one. A backend that ends before it has answered, as by idle_session_timeout, has run nothing.
func (l *loan) probe() {
	l.send(ownProbe, nil, 'C', "P\x00")
	l.proof = awaited
}

// execute adds one statement to a reset.
func (l *loan) execute(sql string, parameters ...string) {
	l.send(ownReset, nil, 'P', "\x00", sql, "\x00\x00\x00")
	l.send(ownReset, nil, 'B', "\x00\x00", bindValues(parameters))
	l.send(ownReset, nil, 'E', "\x00\x00\x00\x00\x00")
}

// bindValues returns what follows the names in a Bind that has only text.
func bindValues(parameters []string) string {
	values := binary.BigEndian.AppendUint16(make([]byte, 2, 64), uint16(len(parameters)))
	for _, parameter := range parameters {
		values = append(binary.BigEndian.AppendUint32(values, uint32(len(parameter))), parameter...)
	}
	return string(append(values, 0, 0))
}

// resetFailed ends the backend, which has run nothing of the client's, and tries the request on another.
func (s *Session) resetFailed(said *Refusal) error {
	s.input = append(s.loan.unproven, s.input...)
	s.replaceBackend()
	switch s.failedResets++; {
	case s.canceled:
		return s.end(errCanceled)
	case s.failedResets > maxFailedResets:
		said.Said.Message = "this session's settings can't be given to a pooled backend: " + said.Said.Message
		return s.end(said)
	}
	return nil
}

// rename follows a request that has been answered. Backends are shared among applications, so the name that RESET
// gives is not that of the session's login. If that has happened, it begins to put that right, and reports so.
func (s *Session) rename() bool {
	l := s.loan
	if !l.effect.has(resets) || l.aborted() || !l.pipeline.Answered(l.readies) || l.failedQueries >= maxTries {
		return false
	}
	if name, _ := valueOf(l.reported, applicationName); name != l.firstName || name == cmp.Or(s.client.Application, name) {
		return false
	}
	l.enter(renaming)
	delete(l.statements, "")
	l.send(ownRename, nil, 'Q', "set application_name = ", quoteName(s.client.Application), "\x00")
	return true
}

// quoteName returns a literal for an application's name, which has only printable ASCII.
func quoteName(name string) string {
	return "e'" + strings.ReplaceAll(strings.ReplaceAll(name, `\`, `\\`), "'", "''") + "'"
}
