package pool

import (
	"crypto/sha256"
	"slices"
	"strings"
)

// A server reads a statement's dates as it prepares it, and keeps those values when the time zone changes. So a statement that has
// outlived its zone remembers that, and is prepared again under it.

// zoneSettings decide how a date, a time or an interval is read. The server reports each.
var zoneSettings = [...]string{"TimeZone", "DateStyle", "IntervalStyle"}

// zoneSwitch gives those the values of its parameters with its first row, and their present ones again with its second.
// The server must supply the latter, since it reports a change only when a request ends.
const zoneSwitch = `select pg_catalog.set_config('TimeZone', zone, true), pg_catalog.set_config('DateStyle', dates, true),
		pg_catalog.set_config('IntervalStyle', intervals, true)
	from rows from (pg_catalog.unnest(array[$1, pg_catalog.current_setting('TimeZone')]),
		pg_catalog.unnest(array[$2, pg_catalog.current_setting('DateStyle')]),
		pg_catalog.unnest(array[$3, pg_catalog.current_setting('IntervalStyle')])) both_zones (zone, dates, intervals)`

// zoneOf returns the values of zoneSettings, parted by zero bytes.
func zoneOf(reported []setting) string {
	var values [len(zoneSettings)]string
	for i, name := range zoneSettings {
		values[i], _ = valueOf(reported, name)
	}
	return strings.Join(values[:], "\x00")
}

// mayBeDate reports whether a literal has as many digits as the shortest dates and times, such as 'Jan 8 99' and '4:05'.
func mayBeDate(text string) bool {
	digits := 0
	for i := 0; i < len(text) && digits < 3; i++ {
		if text[i] >= '0' && text[i] <= '9' {
			digits++
		}
	}
	return digits == 3
}

// mayBeNow reports whether a literal may be a time that depends on when it is read, such as 'now' or 'tomorrow 12:00'.
func mayBeNow(text string) bool {
	const longest = 128 // the server reads no longer date
	if len(text) > longest {
		return false
	}
	words := strings.FieldsFunc(strings.ToLower(text), func(c rune) bool { return c < 'a' || c > 'z' })
	relative := func(word string) bool {
		return slices.Contains([]string{"now", "today", "tomorrow", "yesterday"}, word)
	}
	return slices.ContainsFunc(words, relative) && (len(words) == 1 || mayBeDate(text))
}

// hasDates reports whether a statement may have a date that is read as it is prepared. Other commands read theirs as they run.
func (st *statement) hasDates(c *code) bool {
	if !st.effectUnder(c).has(dated) {
		return false
	}
	first, _ := st.firstWords()
	return slices.ContainsFunc([]string{
		"select", "insert", "update", "delete", "merge", "values", "with", "(", "call", "declare", "explain",
	}, first.is)
}

// changeZone notes in the session's statements that it goes from one zone to another.
func (s *Session) changeZone(from, to string) {
	if from == to {
		return
	}
	for _, st := range s.state.statements {
		if st.zone != to && (st.zone != "" || !st.hasDates(s.loan.code)) {
			continue
		}
		moved := *st // the gateway is told of each new one
		if moved.zone, moved.digest = from, [sha256.Size]byte{}; st.zone == to {
			moved.zone = ""
		}
		s.state.put(&moved)
	}
}

// prepareAgain gives the backend one of the session's statements, under the zone in which it was first prepared.
func (s *Session) prepareAgain(st *statement) {
	const name = "cellmend's zone\x00"
	l, zone := s.loan, st.zone
	if zone == "" && st.hasDates(l.code) {
		// The backend may have another default, or a change that it has yet to report.
		if told := zoneOf(s.state.reported); told != zoneOf(l.reported) || l.effect.has(rezones|pins) {
			zone = told
		}
	}
	if zone != "" {
		l.send(ownZone, nil, 'C', "S", name) // an error may have left it
		l.send(ownZone, nil, 'P', name, zoneSwitch, "\x00\x00\x00")
		l.send(ownZone, nil, 'B', name, name, bindValues(strings.Split(zone, "\x00")))
		l.send(ownZone, nil, 'C', "S", name)
		l.send(ownZone, nil, 'E', name, "\x00\x00\x00\x01")
	}
	l.send(ownParse, st, 'P', st.name, "\x00", st.text, "\x00", st.types)
	l.send(ownVerify, st, 'D', "S", st.name, "\x00")
	if zone != "" {
		l.send(ownZone, nil, 'E', name, "\x00\x00\x00\x00")
		l.send(ownZone, nil, 'C', "P", name)
	}
}
