package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A server offers the archive whatever it has written, but a restore must find only the shard's own history. So a file
// joins the archiver's queue only once it has a write quorum, and archive_command runs for it only once it has been checked against the log.

var (
	errDeadEnd        = errors.New("it is no part of the shard's history")
	errDamagedSegment = errors.New("this replica has no sound copy")
)

// queueForArchive puts a file that the server has finished in its archiver's queue, once that has a write quorum.
func (e *Engine) queueForArchive(ctx context.Context, name string) error {
	for {
		_, err := e.awaitJudgement(ctx, name)
		if err == nil {
			err = e.queueOnce(name)
		}
		if err == nil || errors.Is(err, errDeadEnd) || !sched.Rest(ctx, archivePoll) {
			return err
		}
	}
}

// awaitJudgement returns once the log settles a file's fate. One that has no place in the archive is marked as done.
func (e *Engine) awaitJudgement(ctx context.Context, name string) (v view, err error) {
	var verdict error
	err = e.await(ctx, func() (known bool) {
		v = e.view()
		known, verdict = v.judgeForArchive(name, e.commit)
		return known && v.Data == sound
	})
	if err != nil {
		return v, err
	}
	if standby, err := e.exists(currentData + "/" + standbyFile); !standby && !e.look().Led {
		return v, errors.Join(errors.New(faultPromoted), err)
	}
	if verdict != nil {
		return v, errors.Join(verdict, e.setStatus(name, ready, done))
	}
	return v, nil
}

// clearArchiving returns once archive_command may run for a file in pg_wal, or says why it may not.
func (e *Engine) clearArchiving(ctx context.Context, name string) error {
	// A standby's replay can wait for its archiver, as for DROP DATABASE, and a promotion waits for replay.
	if !e.look().Led {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, standbyArchiveHold)
		defer cancel()
	}
	v, err := e.awaitJudgement(ctx, name)
	if err != nil {
		return err
	}
	if err := e.mendSegment(v, name); err != nil || !v.Led {
		return err
	}
	if err := e.finishHalfCopies(ctx, v, name); err != nil && ctx.Err() == nil {
		e.opts.Log.Warn("the WAL archive could not be checked for half a copy", "file", name, "error", err)
	}
	return nil
}

// judgeForArchive says whether the log up to commit settles a file's fate, and gives errDeadEnd if it has no place in the archive.
func (l *ledger) judgeForArchive(name string, commit wal.LSN) (known bool, verdict error) {
	timeline, start, segment := l.SegmentSize.ParseName(name)
	end := start + wal.LSN(l.SegmentSize)
	switch {
	case timeline < l.Eras[0].Timeline || segment && end <= l.Eras[0].Begin || strings.HasSuffix(name, ".backup"):
		return true, nil // it is from before an adoption, or only a note for people
	case !segment:
		return timeline <= l.eraAt(commit).Timeline, nil
	}
	// A segment belongs to the timeline in which it ends. Each replica has different bytes after the end of an earlier one.
	switch owner := l.eraAt(min(commit, end)).Timeline; {
	case owner <= timeline && commit < end:
		return false, nil
	case owner != timeline || strings.HasSuffix(name, ".partial"):
		return true, errDeadEnd
	}
	return true, nil
}

// mendSegment replaces a segment in pg_wal that has gone bad since the log took it.
func (e *Engine) mendSegment(v view, name string) error {
	timeline, start, segment := v.SegmentSize.ParseName(name)
	files, end := e.serverWAL(timeline), start+wal.LSN(v.SegmentSize)
	if !segment || name != files.Name(start) || start < v.log.Start() || timeline != v.eraAt(end).Timeline {
		return nil
	}
	logged, unread := v.log.Read(start, end)
	written, err := files.Read(start, end)
	if unread == nil && err == nil && bytes.Equal(logged, written) || err == nil && v.checkSegment(start, written) == nil {
		return nil
	}
	if err := errors.Join(unread, v.checkSegment(start, logged)); err != nil {
		return fmt.Errorf("%w of %s: %w", errDamagedSegment, name, err)
	}
	e.opts.Log.Warn("a damaged segment in pg_wal is replaced from the log before it is archived", "segment", name)
	return e.checkSync(e.home.Put(serverWALDir+"/"+name, logged))
}

// soundSegment returns a whole segment from the log, or from pg_wal if the log's is damaged.
func (e *Engine) soundSegment(v view, start wal.LSN) ([]byte, error) {
	return v.soundSegment(e.serverWAL(v.eraAt(start+wal.LSN(v.SegmentSize)).Timeline), start)
}

func (v view) soundSegment(written wal.Files, start wal.LSN) ([]byte, error) {
	end := start + wal.LSN(v.SegmentSize)
	var failures error
	for _, files := range []wal.Files{v.log.Files, written} {
		content, err := files.Read(start, end)
		if err == nil {
			err = v.checkSegment(start, content)
		}
		if err == nil {
			return content, nil
		}
		failures = errors.Join(failures, err)
	}
	if errors.Is(failures, wal.ErrInvalid) {
		failures = fmt.Errorf("%w of %s: %w", errDamagedSegment, written.Name(start), failures)
	}
	return nil, failures
}

func (v view) checkSegment(start wal.LSN, content []byte) error {
	segment := wal.Segment{Content: content, Start: start, Newest: v.eraAt(start + wal.LSN(v.SegmentSize)).Timeline}
	if start > v.Eras[0].Begin {
		segment.Oldest = v.eraAt(start).Timeline
	}
	return v.log.CheckSegment(segment, v.Eras[0].Begin)
}
