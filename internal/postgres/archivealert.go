package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/internal/sched"
)

// An archive is judged by the age of what it lacks. The server's own count of failures
// misses a command that hangs, is killed or is not installed, and one that is never run.

const (
	// configuredMode is the row of the configuration files that the server's next start will go by, if there is one.
	configuredMode = `(select lower(setting) in ('off', 'false', 'no', '0') as off, (pg_stat_file(sourcefile)).modification as written
		from pg_file_settings where lower(name) = 'archive_mode' order by seqno desc limit 1) configured`
	endingQuery = `select not exists (select from ` + configuredMode + ` where not off) where current_setting('archive_mode') <> 'off'`
	// givenUpQuery says whether archive_mode = off has been written since an instant, in seconds of Unix time.
	givenUpQuery = `select exists (select from ` + configuredMode + ` where off and written >= to_timestamp(%d))`
	// standbyLateQuery says whether a standby that archives has had a file queued for too long.
	standbyLateQuery = `select current_setting('archive_mode') = 'always' and
		exists (select from pg_ls_archive_statusdir() where name like '%%.ready' and modification < now() - interval '%d ms')`

	archiveEnded = "the WAL archive has stopped, since archive_mode is off on this primary, and every replica keeps the WAL that it lacks: " +
		"switch over to a replica that archives, or run ALTER SYSTEM SET archive_mode = off here to give the archive up"
)

func archiveIsLate() string {
	return fmt.Sprintf("the WAL archive has lacked a finished file for over %v, so WAL is piling up: archive_command fails, hangs or is too slow", archiveLate)
}

// alert says whether a primary's archive is behind.
func (a *arrears) alert() string {
	late := func(file *owed) bool { return !file.safe() && time.Since(file.since) > archiveLate }
	switch damaged := slices.IndexFunc(a.segments, func(file *owed) bool { return file.damaged }); {
	case damaged >= 0:
		return fmt.Sprintf("the WAL archive lacks %s, which is damaged here: switch over to a replica that can archive it, and then replace this one", a.segments[damaged].name)
	case slices.ContainsFunc(slices.Concat(a.segments, a.histories), func(file *owed) bool { return late(file) && file.refusals == 0 }):
		return archiveIsLate()
	case slices.ContainsFunc(slices.Concat(a.segments, a.histories), late):
		return "archive_command refuses a file of an earlier primary, which the WAL archive may lack: the server's log names it"
	}
	return ""
}

// archiveAlert is empty if the archive has what this replica owes it.
func (e *Engine) archiveAlert(ctx context.Context) (alert string, err error) {
	var led, held bool
	switch e.get(func() { led, held, alert = e.ledger == nil || e.ledger.Led, e.commitsHeld, e.arrearsAlert }); {
	case held:
		return strings.TrimSuffix(commitsHeld+"; "+alert, "; "), nil
	case led:
		return alert, nil
	}
	row, err := e.session.Row(ctx, fmt.Sprintf(standbyLateQuery, archiveLate.Milliseconds()))
	if err != nil || row[0] != "t" {
		return "", err
	}
	return archiveIsLate(), nil
}

// noteEnding tells the next primary whether the operator has turned archiving off on this one too, if it archives.
func (e *Engine) noteEnding(ctx context.Context) error {
	row, err := e.session.Row(ctx, endingQuery)
	if err != nil || row == nil {
		return err
	}
	var changed bool
	e.get(func() {
		if ending := row[0] == "t"; e.leading && e.archived.kept() && ending != e.archived.Ending {
			e.archived.Ending, changed = ending, true
		}
	})
	if !changed {
		return nil
	}
	return e.publishMark(ctx)
}

// publishMark writes a record, since followers hear of a change to the mark only with one.
func (e *Engine) publishMark(ctx context.Context) error {
	_, err := e.session.Row(ctx, openingQuery)
	return err
}

// doWithoutArchive is keepArchiving for a primary whose archive_mode is off. It keeps the last primary's mark, so that the archive can
// go on with no gap, unless the archive is meant to end. Its own setting does not show that, since the replica may have been overlooked.
func (e *Engine) doWithoutArchive(ctx context.Context) {
	givenUp := fmt.Sprintf(givenUpQuery, time.Now().Unix())
	for ; ctx.Err() == nil && e.look().archived.kept(); sched.Rest(ctx, auditEvery) {
		if row, err := e.session.Row(ctx, givenUp); !e.look().archived.Ending && (err != nil || row[0] != "t") {
			e.get(func() { e.arrearsAlert = archiveEnded })
			continue
		}
		e.opts.Log.Warn("the WAL archive ends here, since archive_mode has been turned off")
		e.get(func() { e.arrearsAlert, e.archived = "", archiveMark{} })
		_ = e.publishMark(ctx) // it then goes with a client's next record
	}
}
