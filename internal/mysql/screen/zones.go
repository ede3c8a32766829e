package screen

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"cellmend/internal/mysql/syntax"
)

// The binlog has a transaction's time zone only if its first write has used that. Any later write may need it, so the port keeps
// track of each session's.
const zoneVariable = "time_zone"

// validOffset matches zones that every server takes.
var validOffset = regexp.MustCompile(`^[+-](0\d|1[0-3]):[0-5]\d$`)

// ZoneOf returns the time zone that the session with some id has set, or "".
func (s *Screen) ZoneOf(id uint32) (zone string) {
	s.locked(func() { zone = s.zones[id] })
	return zone
}

// setZone notes an assignment. A transaction goes into the log with the zone that it began in, so only one that comes before all work
// counts at once. The server is asked about any other, which may not run or may be refused, once no transaction is open.
func (w *walk) setZone(value string) {
	if w.zoneSet, w.zoneUnsure = true, w.worked || w.inTransaction || !validOffset.MatchString(value); !w.zoneUnsure {
		w.screen.locked(func() { w.screen.zones[w.id] = strings.Clone(value) })
	}
}

// settleZone asks what an earlier command has made of the zone.
func (w *walk) settleZone() error {
	if !w.zoneUnsure || w.inTransaction {
		return nil
	}
	client, err := w.client()
	if err == nil {
		w.zoneUnsure = false
		w.screen.locked(func() { w.screen.zones[w.id] = client.Own[zoneVariable] })
	}
	return err
}

// judgeZone refuses a write that may compute a table's expressions in another zone than the log will have for its transaction.
func (w *walk) judgeZone(statement syntax.Phrase) error {
	if !w.zoneUnsure || !statement.Has("insert", "update", "delete", "replace", "load") {
		return nil
	}
	reader, err := w.readerIn(statement, zoneVariable)
	if reader == "" {
		return err
	}
	client, err := w.client()
	alone := !w.inTransaction && !w.began && canonical(client.Own["autocommit"]) == "1"
	if err != nil || alone || client.Own[zoneVariable] == cmp.Or(w.screen.ZoneOf(w.id), client.Global[zoneVariable]) {
		return err
	}
	return fmt.Errorf("%s leads to a generated column or a check, which followers compute in the time zone that the transaction began in: "+
		"set time_zone in a command of its own, before the transaction", reader)
}
