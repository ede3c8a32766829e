package main

import (
	"strings"
	"testing"
	"time"
)

func TestARestorePointNeedsItsZoneAndMustBePast(t *testing.T) {
	want := time.Date(2027, 1, 5, 14, 29, 0, 500_000_000, time.UTC)
	now := want.Add(time.Hour)
	for _, text := range []string{
		"2027-01-05T14:29:00.5Z", "2027-01-05t14:29:00.500z", "2027-01-05 15:29:00.5+01", "2027-01-05 19:59:00.5+05:30",
		" 2027-01-05 14:29:00.5 UTC", "2027-01-05 09:29:00.5 -0500",
	} {
		if point, err := parsePoint(text, now); point.GetUnixMicros() != want.UnixMicro() {
			t.Errorf("%q gave %v, %v", text, point, err)
		}
	}
	for text, says := range map[string]string{
		"2027-01-05 14:29:00": "zone", "2027-01-05 14:29:00 CET": "zone", "": "zone", "1970-01-01T00:00:00Z": "zone", "2027-01-06T00:00:00Z": "not come",
	} {
		if point, err := parsePoint(text, now); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q gave %v, %v", text, point, err)
		}
	}
}
