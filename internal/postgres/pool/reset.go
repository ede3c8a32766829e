package pool

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
)

// A reset goes to the backend in one write with the session's first request, so it costs no round trip. It is a transaction of its own,
// in the extended protocol, with no Sync after it. So if any part fails, the server skips the client's request too. The port gives it
// no second request until it has seen the reset's end.

// maxFailedResets is how often one request tries another backend.
const maxFailedResets = 2

// reset clears the backend of its last sessions, and gives it the present one's settings.
//
// Clearing everything costs as much as a short read. So that is left out where those sessions had the same settings, and ran only plain
// commands and the server's own safe functions. journal/transaction-pool.md has the figures.
func (s *Session) reset() {
	l := s.loan
	var commands []string
	name, _ := valueOf(l.reported, applicationName)
	thorough := l.doubted || !slices.Equal(l.settings, s.state.settings)
	if thorough && l.turn != 0 {
		// A backend that comes back should have none of the last four. They are cleared in case its session was misjudged.
		commands, name = append(commands, "reset session authorization", "reset role", "reset all", "discard sequences",
			"close all", "unlisten *", "discard temp", "select pg_catalog.pg_advisory_unlock_all()"), l.firstName
	} else if l.drew {
		commands = append(commands, "discard sequences")
	}
	_, hasUnnamed := l.statements[""]
	unlike := l.varied || thorough && !slices.Equal(parsing(l.settings), parsing(s.state.settings))
	// The server keeps some plans that a new backend would make differently, as after a change of a column's type.
	rights := s.kind.pool.all.rights.Load()
	old := l.rights != rights || l.changes != s.kind.pool.all.Changes.count.Load()
	if (unlike || l.became) && l.planned || l.folded || old && l.turn != 0 {
		commands, l.planned, l.folded = append(commands, "discard plans"), false, false
	}
	if l.rights = rights; l.code != nil {
		l.changes = l.code.shown
	}
	if delete(l.statements, ""); unlike && len(l.statements) > 0 {
		commands = append(commands, "deallocate all")
		clear(l.statements)
	}
	_, renamed := valueOf(s.state.settings, applicationName)
	if wanted := cmp.Or(s.client.Application, l.firstName); name != wanted && !renamed {
		commands = append(commands, "set application_name = "+quoteName(wanted))
	}
	if len(commands) > 0 || thorough {
		l.execute("begin isolation level read committed") // the last session's default might make it wait for other transactions
		for _, command := range commands {
			l.execute(command)
		}
		for i := 0; thorough && i < len(s.state.settings); i++ {
			l.set(s.state.settings[i])
		}
		l.execute("commit")
	}
	for name, identity := range l.statements {
		if st := s.state.statements[name]; st == nil || st.identity() != identity {
			l.send(ownReset, nil, 'C', "S", name, "\x00")
			delete(l.statements, name)
		}
	}
	if l.resetting = len(l.toServer) > 0 || hasUnnamed; l.resetting {
		l.send(ownLastReset, nil, 'C', "S\x00")
	}
	l.varied, l.became, l.doubted, l.drew, l.settings, l.custom = false, false, false, false, s.state.settings, s.state.custom
}

// parsing leaves out the settings that have no bearing on how a statement is parsed.
func parsing(settings []setting) (kept []setting) {
	for _, set := range settings {
		var s scanner
		if s.setting(set.name, true); s.has(varies | pins | becomes) {
			kept = append(kept, set)
		}
	}
	return kept
}

func (l *loan) set(set setting) {
	l.execute("select pg_catalog.set_config($1, $2, false)", set.name, set.value)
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
	s.kind.pool.discard(s.endLoan())
	switch s.failedResets++; {
	case s.canceled:
		return s.refuse(errCanceled)
	case s.failedResets > maxFailedResets:
		said.Said.Message = "this session's settings can't be given to a pooled backend: " + said.Said.Message
		return s.end(said)
	}
	return nil
}

// rename follows a request that has left the transaction with some status. Backends are shared among applications, so the name that RESET
// gives is not that of the session's login. If that has happened, it begins to put that right, and reports so.
func (s *Session) rename(status byte) bool {
	l := s.loan
	if !l.effect.has(resets) || status == 'E' || !l.pipeline.Answered(l.readies) || l.failedQueries >= maxTries {
		return false
	}
	if name, _ := valueOf(l.reported, applicationName); name != l.firstName || name == cmp.Or(s.client.Application, name) {
		return false
	}
	l.renamesIdle = status == 'I'
	delete(l.statements, "")
	l.send(ownRename, nil, 'Q', "set application_name = ", quoteName(s.client.Application), "\x00")
	return true
}

// quoteName returns a literal for an application's name, which has only printable ASCII.
func quoteName(name string) string {
	return "e'" + strings.ReplaceAll(strings.ReplaceAll(name, `\`, `\\`), "'", "''") + "'"
}
