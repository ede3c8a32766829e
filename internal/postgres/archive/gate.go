package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A server offers the archive whatever it has written, but a restore must find only the shard's own history. So the
// server's filter stops it twice for each file: as it queues the file, and as it starts archive_command.

var (
	errDeadEnd  = errors.New("it is no part of the shard's history")
	errPromoted = errors.New("the server was promoted by hand")
)

// Enqueue puts a file that the server has finished in its archiver's queue, once that has a write quorum.
func (a *Archive) Enqueue(ctx context.Context, name string) error {
	for {
		l, err := a.awaitJudgement(ctx, name)
		if err == nil && a.mayUploadAhead() {
			err = a.mendSegment(l, name)
		}
		if err == nil {
			err = a.Queue.addOnce(name)
		}
		if err == nil || errors.Is(err, errDeadEnd) || !sched.Rest(ctx, pollEvery) {
			return err
		}
	}
}

// mayUploadAhead reports whether the command may take other files from the queue than the one that it is cleared
// for, as pgBackRest and WAL-G do.
func (a *Archive) mayUploadAhead() (may bool) {
	a.locked(func() { may = a.method.Kind == archivecmd.Tool || a.method.Kind == archivecmd.Unknown })
	return may
}

// Clear returns once archive_command may run for a file in pg_wal, or says why it may not.
func (a *Archive) Clear(ctx context.Context, name string) error {
	// A standby's replay can wait for its archiver, as for DROP DATABASE, and a promotion waits for replay.
	if !a.replica.Log().Led {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, standbyHold)
		defer cancel()
	}
	// This comes before any wait. The archiver has already chosen its command, and a reload would hide which that was.
	s, err := a.awaitSettings(ctx)
	if err != nil {
		return err
	}
	l, err := a.awaitJudgement(ctx, name)
	if err != nil {
		return err
	}
	if err := a.admit(ctx, s.method); err != nil {
		return err
	}
	return a.mendSegment(l, name)
}

// awaitJudgement returns once the log settles a file's fate. One that has no place in the archive is marked as done.
func (a *Archive) awaitJudgement(ctx context.Context, name string) (Log, error) {
	var verdict error
	l, err := a.replica.Await(ctx, func(l Log) (known bool) {
		if l.Sound {
			known, verdict = l.judge(name)
		}
		return known
	})
	if err != nil {
		return l, err
	}
	if standby, err := a.home.Exists(filepath.Join(a.Queue.Data, "standby.signal")); !standby && !a.replica.Log().Led {
		return l, errors.Join(errPromoted, err)
	}
	if verdict != nil {
		return l, errors.Join(verdict, a.Queue.Withdraw(name))
	}
	return l, nil
}

// judge says whether the committed log settles a file's fate, and gives errDeadEnd if it has no place in the archive.
func (l Log) judge(name string) (known bool, verdict error) {
	timeline, start, segment := l.Size.ParseName(name)
	end := l.segmentEnd(start)
	beforeAdoption := timeline < l.TimelineAt(l.Origin) || segment && end <= l.Origin
	switch {
	case beforeAdoption || strings.HasSuffix(name, ".backup"): // the latter is only a note for people
		return true, nil
	case !segment:
		return timeline <= l.TimelineAt(l.Commit), nil
	}
	// A segment belongs to the timeline in which it ends. Each replica has different bytes after the end of an earlier one.
	switch owner := l.TimelineAt(min(l.Commit, end)); {
	case owner <= timeline && l.Commit < end:
		return false, nil
	case owner != timeline || strings.HasSuffix(name, ".partial"):
		return true, errDeadEnd
	}
	return true, nil
}

// mendSegment replaces a segment in pg_wal that has gone bad since the log took it.
func (a *Archive) mendSegment(l Log, name string) error {
	_, start, segment := l.Size.ParseName(name)
	if !segment || name != l.segmentName(start) || start < l.Files.Start() {
		return nil
	}
	logged, unread := l.Files.Read(start, l.segmentEnd(start))
	written, err := a.Queue.segments(l, start).Read(start, l.segmentEnd(start))
	if err == nil && (unread == nil && bytes.Equal(logged, written) || l.CheckSegment(start, written) == nil) {
		return nil
	}
	if err := errors.Join(unread, l.CheckSegment(start, logged)); err != nil {
		return fmt.Errorf("%w of %s: %w", ErrDamaged, name, err)
	}
	a.log.Warn("a damaged segment in pg_wal is replaced from the log before it is archived", "segment", name)
	return a.replica.CheckSync(a.home.Put(a.Queue.path(name), logged))
}

// admit returns once a method may be used, or says why it may not.
func (a *Archive) admit(ctx context.Context, method archivecmd.Method) error {
	// A shard's first primary to archive makes the mark as its term begins.
	for a.replica.Log().Led && !a.Mark().Kept() {
		if !sched.Rest(ctx, pollEvery/10) {
			return ctx.Err()
		}
	}
	if err := a.review(ctx, method); err != nil {
		return err
	}
	// A successor that had not heard of the folder would begin another.
	var folderAt wal.LSN
	a.locked(func() { folderAt, a.cleared = a.term.folderAt, method })
	_, err := a.replica.Await(ctx, func(l Log) bool { return folderAt == 0 || l.Commit > folderAt })
	return err
}
