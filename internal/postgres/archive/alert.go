package archive

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// An archive is judged by the age of what it lacks. The server's own count of failures
// misses a command that hangs, is killed or is not installed, and one that is never run.

const (
	// AlertLate is the alert of an archive that takes no file.
	AlertLate = "the WAL archive has lacked a finished file for over 10s, so WAL is piling up: archive_command fails, hangs or is too slow"
	// AlertEnded is the alert of a primary that gives it none.
	AlertEnded = "the WAL archive has stopped, since archive_mode is off on this primary, and every replica keeps the WAL that it lacks: " +
		"switch over to a replica that archives, or run ALTER SYSTEM SET archive_mode = off here to give the archive up"

	// queueLateQuery says whether a file has been queued for too long.
	queueLateQuery = `select exists (select from pg_ls_archive_statusdir()
		where name like '%%.ready' and modification < now() - interval '%d ms')`
)

// Alert says what keeps this replica from giving the archive what it owes, or would if it led.
// It asks the server for its settings, unless those are as at the last call. It is not for concurrent use.
func (a *Archive) Alert(ctx context.Context, sameSettings bool) (_ string, err error) {
	if !sameSettings {
		if a.audited, err = a.askSettings(ctx); err != nil {
			return "", err
		}
	}
	s := a.audited
	if s.mode != "off" {
		brief, cancel := context.WithTimeout(ctx, reviewEvery)
		defer cancel()
		_ = a.review(brief, s.method) // it keeps the refusal
	}
	var refusal error
	var t term
	a.locked(func() { refusal, t = a.refusal, a.term })
	switch led := a.replica.Log().Led; {
	case s.mode != "off" && refusal != nil && led:
		return "nothing is archived, and every replica keeps the WAL: " + refusal.Error(), nil
	case s.mode != "off" && refusal != nil:
		return "this replica would archive nothing if it led: " + refusal.Error(), nil
	case !t.completingSince.IsZero() && time.Since(t.completingSince) > lateAfter:
		return AlertLate, nil
	case led || s.mode != "always":
		return t.alert, nil
	}
	row, err := a.session.Row(ctx, fmt.Sprintf(queueLateQuery, lateAfter.Milliseconds()))
	if err != nil || row[0] != "t" {
		return "", err
	}
	return AlertLate, nil
}

// alert says whether a primary's archive is behind.
func (r *arrears) alert() string {
	late := func(file *owed) bool { return !file.safe() && time.Since(file.since) > lateAfter }
	files := slices.Concat(r.segments, r.histories)
	switch damaged := slices.IndexFunc(files, func(file *owed) bool { return file.damaged }); {
	case damaged >= 0:
		return fmt.Sprintf("the WAL archive lacks %s, which is damaged here: "+
			"switch over to a replica that can archive it, and then replace this one",
			files[damaged].name)
	case slices.ContainsFunc(files, func(file *owed) bool { return late(file) && file.refusals == 0 }):
		return AlertLate
	case slices.ContainsFunc(files, late):
		return "archive_command refuses a file of an earlier primary, which the WAL archive may lack: the server's log names it"
	}
	return ""
}
