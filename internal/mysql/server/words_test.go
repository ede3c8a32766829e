package server

import (
	"errors"
	"strings"
	"testing"
)

func TestARefusalNamesTheSettingAndNotItsValue(t *testing.T) {
	for _, text := range []string{
		"unknown variable 'some_key=s3'cret'.",
		"Variable 'some_key' can't be set to the value of 's3'cret'",
		"mysqld: Error while setting value 's3'cret' to 'some_key'.",
		"Unknown suffix 's' used for variable 'some_key' (value 's3'cret').",
	} {
		var w words
		w.hear("2027-01-09T12:00:00Z 0 [ERROR] [MY-000067] [Server] " + text)
		if said := w.explain(errors.New("it ended")).Error(); !strings.Contains(said, "some_key") || strings.Contains(said, "s3") || strings.Contains(said, "cret") {
			t.Error(said)
		}
	}
}

func TestAServerThatSleepsOnAFullDiskIsHeard(t *testing.T) {
	const head = "2027-01-09T12:00:00.000000Z 12 [ERROR] [MY-000035] [Server] Disk is full writing "
	const tail = " (OS errno 28 - No space left on device). Waiting for someone to free space... Retry in 60 secs. Message reprinted in 600 secs."
	for file, holdsUpTheLog := range map[string]bool{"'/r/run/relay.000002'": true, "'/r/run/binlog.000001'": true, "'/r/run/MYfd=9'": false} {
		var full bool
		said := words{diskFull: func() { full = true }}
		if said.hear(head + file + tail); !full || said.awaitsRoom.Load() != holdsUpTheLog {
			t.Errorf("about %s it has learned: full %v, awaits room %v", file, full, said.awaitsRoom.Load())
		}
	}
}

func TestAnUpgradeThatWaitsForALockNeedsACopy(t *testing.T) {
	const upgrade = "2027-01-09T12:00:00Z 4 [System] [MY-013381] [Server] Server upgrade from '80402' to '90600' "
	var w words
	damaged := func(failure string, stoodStill bool) bool {
		return errors.Is(w.blameLocks(errors.New(failure), stoodStill), ErrDamaged)
	}
	if w.hear(upgrade + "started."); !damaged("", true) || !damaged("1205 Lock wait timeout exceeded", false) || damaged("signal: killed", false) {
		t.Error("a failure amid the upgrade is misjudged")
	}
	if w.hear(upgrade + "completed."); damaged("", true) {
		t.Error("a later failure counts as damage")
	}
}
