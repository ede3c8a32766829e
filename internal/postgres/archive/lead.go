package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// configuredMode is the row of the configuration files that the server's next start will go by, if there is one.
	configuredMode = `(select lower(setting) in ('off', 'false', 'no', '0') as off, (pg_stat_file(sourcefile)).modification as written
		from pg_file_settings where lower(name) = 'archive_mode' order by seqno desc limit 1) configured`
	endingQuery = `select not exists (select from ` + configuredMode + ` where not off) where current_setting('archive_mode') <> 'off'`
	// givenUpQuery says whether archive_mode = off has been written since an instant, in seconds of Unix time.
	givenUpQuery = `select exists (select from ` + configuredMode + ` where off and written >= to_timestamp(%d))`
	// publishQuery writes a record, since followers hear of a change to the mark only with one.
	publishQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', 'archive')`
)

// Lead moves the mark until ctx ends, for a primary that has opened a timeline at begin.
func (a *Archive) Lead(ctx context.Context, timeline uint32, begin wal.LSN) {
	defer a.locked(func() { a.term = term{} })
	if _, err := a.replica.Await(ctx, func(l Log) bool { return l.Serving }); err != nil {
		return
	}
	s, err := a.awaitSettings(ctx)
	if err != nil {
		return
	}
	if s.mode == "off" {
		a.leadWithoutArchiving(ctx)
		return
	}
	a.spareOldMethod(s.method)
	r := a.inheritArrears(timeline, begin)
	if a.replica.Forked(begin) {
		a.noteFork(timeline)
	}
	var reviewed time.Time
	var idle, reconfigured bool
	rounds := a.home.Lull.Rounds(server.ArchiveLoop, server.SettingsChanged)
	for switched, reported := false, ""; ctx.Err() == nil; rounds.Doze(ctx, pollEvery, idlePollEvery, idle) {
		err := errors.Join(r.settle(ctx), a.publish(ctx))
		if reconfigured = reconfigured || rounds.Heard(server.SettingsChanged); reconfigured && time.Since(reviewed) >= reviewEvery {
			reviewed, err = time.Now(), errors.Join(err, a.noteEnding(ctx))
			reconfigured = err != nil
		}
		idle = err == nil && len(r.histories)+len(r.segments)+len(r.aside) == 0
		alert := r.alert()
		a.locked(func() { a.term.alert = alert })
		// Until a timeline's first segment is archived, a restore takes its parent's, which may run on into a tail that was cut.
		if err == nil && !switched {
			_, err = a.session.Row(ctx, "select pg_switch_wal()")
			switched = err == nil
		}
		if err != nil && ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			a.log.Warn("tending the WAL archive failed", "error", a.replica.CheckSync(err))
		}
	}
}

// noteFork tells the followers, since the archive does not show that writes were lost unless it has them.
func (a *Archive) noteFork(timeline uint32) {
	a.locked(func() {
		copy(a.mark.Forks[1:], a.mark.Forks[:])
		a.mark.Forks[0], a.term.unpublished = timeline, true
	})
}

// spareOldMethod lets a method that would be refused go on running, if the last primary was of version 0.3.
func (a *Archive) spareOldMethod(method archivecmd.Method) {
	var spared bool
	a.locked(func() {
		if spared = method.Kind == archivecmd.Unknown && a.mark.spares(method); spared {
			a.mark.Spared = digest(method)
		} else {
			a.mark.Spared = ""
		}
	})
	if spared {
		a.log.Warn("the WAL archive's command runs only because it did before the upgrade", "advice", method.Check())
	}
}

// NoteEnding returns once a write quorum knows, if the operator has turned archiving off on this primary for its next start.
func (a *Archive) NoteEnding(ctx context.Context) error {
	if err := a.noteEnding(ctx); err != nil || !a.Mark().Ending {
		return err
	}
	// Lead may have changed the mark first, and have yet to write its record.
	before := a.replica.Log().End
	if _, err := server.WriteRecord(ctx, a.session.Row, publishQuery); err != nil {
		return err
	}
	_, err := a.replica.Await(ctx, func(l Log) bool { return l.Commit > before })
	return err
}

// noteEnding has the mark say whether the operator has turned archiving off on this primary too, if it archives.
func (a *Archive) noteEnding(ctx context.Context) error {
	row, err := a.session.Row(ctx, endingQuery)
	if err != nil || row == nil || !a.replica.Log().Leading {
		return err
	}
	a.locked(func() {
		if ending := row[0] == "t"; a.mark.Kept() && ending != a.mark.Ending {
			a.mark.Ending, a.term.unpublished = ending, true
		}
	})
	return nil
}

// publish sends the mark to the followers, if they must hear of it at once.
func (a *Archive) publish(ctx context.Context) (err error) {
	var due bool
	if a.locked(func() { due, a.term.unpublished = a.term.unpublished, false }); !due {
		return nil
	}
	if _, err = server.WriteRecord(ctx, a.session.Row, publishQuery); err != nil {
		a.locked(func() { a.term.unpublished = true })
	}
	return err
}

// leadWithoutArchiving is Lead for a primary whose archive_mode is off. It keeps the last primary's mark, so that the archive can go on
// with no gap, unless the archive is meant to end. Its own setting does not show that, since the replica may have been overlooked.
func (a *Archive) leadWithoutArchiving(ctx context.Context) {
	givenUp := fmt.Sprintf(givenUpQuery, time.Now().Unix())
	for ; ctx.Err() == nil && a.Mark().Kept(); sched.Rest(ctx, reviewEvery) {
		if row, err := a.session.Row(ctx, givenUp); !a.Mark().Ending && (err != nil || row[0] != "t") {
			a.locked(func() { a.term.alert = AlertEnded })
			continue
		}
		a.log.Warn("the WAL archive ends here, since archive_mode has been turned off")
		a.locked(func() { a.mark, a.term = Mark{}, term{unpublished: true} })
		_ = a.publish(ctx) // it then goes with a client's next record
	}
}
