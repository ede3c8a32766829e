package screen

import (
	"regexp"
	"strings"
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

// setZone notes an assignment. Only the server can say what comes of one that may not run, or whose value it may refuse.
func (w *walk) setZone(value string, in scope) {
	if w.zoneUnsure = in.callers != nil || !validOffset.MatchString(value); validOffset.MatchString(value) {
		w.screen.locked(func() { w.screen.zones[w.id] = strings.Clone(value) })
	}
}

// settleZone asks what an earlier command has made of the zone.
func (w *walk) settleZone() error {
	if !w.zoneUnsure {
		return nil
	}
	client, err := w.client()
	if err == nil {
		w.zoneUnsure = false
		w.screen.locked(func() { w.screen.zones[w.id] = client.Own[zoneVariable] })
	}
	return err
}
