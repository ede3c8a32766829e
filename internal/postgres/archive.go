package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// maxOffered bounds the segments that are copied into pg_wal for the archiver at one time.
	maxOffered = 16
	// maxRefusals is how often the archive must refuse a file, having taken a segment since
	// each time before, for the file to be set aside. The likely cause is that it has the file already.
	maxRefusals = 4
	// takenPerRetry is how many segments a busy archiver takes between two tries of files that it has refused.
	takenPerRetry = 4
)

// owed is a file after the mark: a segment, or else the history file of a timeline.
type owed struct {
	name     string
	segment  wal.LSN
	timeline uint32
	// since is when this primary first owed it.
	since time.Time
	// inherited says that it is an earlier primary's, and so may be in the archive already. A command that never overwrites would
	// then fail on it for good, and hold up every later file, so it is withdrawn when it fails. The server's own never are:
	// a base backup takes their leaving the queue as proof that they, and all before them, are archived.
	inherited bool
	// offered says that it is in the archiver's queue, which had last failed at failedAt when it was put there.
	offered, archived bool
	failedAt          string
	// aside says that a copy is kept apart from the log, and offered now and then.
	aside bool
	// damaged says that this replica has no sound copy. It holds the mark back, so the others keep theirs.
	damaged bool
	// refusals counts toward maxRefusals. The last was at refused, when the archive had taken this many segments.
	refusals, taken int
	refused         time.Time
}

// arrears is what a primary owes the archive. The server's archiver does all the
// copying. It would know only of the server's own segments, so the engine adds
// those of earlier primaries to its queue, and takes out any that it can't get past.
type arrears struct {
	e      *Engine
	opened era
	// left is the last primary's mark.
	left                       archiveMark
	histories, segments, aside []*owed
	// next is the first segment that is not listed yet, and taken counts those that the archive has accepted.
	next  wal.LSN
	taken int
	// lastRefused is the file that was last withdrawn, or a stand-in for the start of the term. report is the archiver's last.
	lastRefused *owed
	report      archiverReport
	archiver    archiver
	// cleared names the files that are no longer set aside, the last of them since clearedAt.
	cleared   []string
	clearedAt time.Time
}

// keepArchiving moves the mark for as long as the server leads.
func (e *Engine) keepArchiving(ctx context.Context, opened era) {
	if e.await(ctx, func() bool { return e.serving }) != nil {
		return
	}
	defer e.get(func() { e.arrearsAlert = "" })
	var mode []string
	for err := context.Canceled; err != nil; {
		if mode, err = e.session.Row(ctx, "show archive_mode"); err != nil && !sched.Rest(ctx, archivePoll) {
			return
		}
	}
	if mode[0] == "off" {
		e.doWithoutArchive(ctx)
		return
	}
	a := e.inheritArrears(opened)
	var noted time.Time
	for switched, reported := false, ""; ctx.Err() == nil; sched.Rest(ctx, archivePoll) {
		err := a.settle(ctx)
		if time.Since(noted) >= auditEvery {
			noted, err = time.Now(), errors.Join(err, e.noteEnding(ctx))
		}
		alert := a.alert()
		e.get(func() { e.arrearsAlert = alert })
		// Until a timeline's first segment is archived, a restore takes its parent's, which may run on into a tail that was cut.
		if err == nil && !switched {
			_, err = e.session.Row(ctx, "select pg_switch_wal()")
			switched = err == nil
		}
		if err != nil && ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			e.opts.Log.Warn("tending the WAL archive failed", "error", e.checkSync(err))
		}
	}
}

// inheritArrears begins at the last primary's mark, or with none at the start of the log.
func (e *Engine) inheritArrears(opened era) *arrears {
	defer e.holdLog()()
	v := e.look()
	mark := v.archived
	if !mark.kept() {
		mark.Timeline = v.eraAt(v.log.Start()).Timeline
	}
	// After a failover that gave up data, the last primary's mark may be past the end of this log.
	next := max(min(mark.Segment, v.SegmentSize.Floor(opened.Begin)), v.log.Start())
	a := &arrears{e: e, opened: opened, left: mark, next: next, lastRefused: &owed{refused: time.Now()}}
	if a.next != mark.Segment {
		mark.Segment, mark.Segments = a.next, outcomes{}
	}
	e.get(func() { e.archived = mark })
	for timeline := mark.Timeline + 1; timeline <= opened.Timeline; timeline++ {
		file := a.owe(stream.HistoryName(timeline), 0, timeline)
		// A history file after the last one that the log records may have been another term's.
		if a.histories = append(a.histories, file); timeline <= v.eraAt(opened.Begin).Timeline {
			mark.Histories.recall(file, uint64(timeline-mark.Timeline-1))
		}
	}
	if _, err := e.followAside(v); err != nil {
		e.opts.Log.Warn("a segment that the archive has refused could not be set aside here", "error", err)
	}
	for _, name := range e.unarchived() {
		a.aside = append(a.aside, &owed{name: name, inherited: true, aside: true})
	}
	return a
}

func (a *arrears) owe(name string, segment wal.LSN, timeline uint32) *owed {
	own := timeline == a.opened.Timeline // which is queued at the server's request
	return &owed{name: name, segment: segment, timeline: timeline, since: time.Now(), inherited: !own, offered: own}
}

// settle takes stock of the archiver's queue, changes it, and moves the mark.
func (a *arrears) settle(ctx context.Context) error {
	e := a.e
	var v view
	var commit wal.LSN
	e.get(func() { v, commit = e.view(), e.commit })
	// A segment belongs to the timeline in which it ends. Only those with a write quorum count, so no cut passes the mark.
	for size := wal.LSN(v.SegmentSize); a.next+size <= commit; a.next += size {
		timeline := v.eraAt(a.next + size).Timeline
		file := a.owe(e.serverWAL(timeline).Name(a.next), a.next, timeline)
		if a.segments = append(a.segments, file); file.inherited && a.left.kept() {
			a.left.Segments.recall(file, uint64((a.next-a.left.Segment)/size))
		}
	}
	if len(a.histories)+len(a.segments)+len(a.aside) == 0 {
		return nil
	}
	report, err := a.archiver.ask(ctx, e.session)
	if err != nil {
		return err
	}
	files := slices.Concat(a.aside, slices.DeleteFunc(slices.Concat(a.segments, a.histories), func(file *owed) bool { return file.aside }))
	// The archiver tries a file three times, withdrawn or not, and sleeps a second in between unless it is woken.
	wake := report != a.report && slices.ContainsFunc(files, func(file *owed) bool { return file.inherited && file.name == report.failed })
	a.report = report
	for _, file := range files {
		if file.offered {
			err = errors.Join(err, a.check(file))
		}
	}
	for _, file := range a.due(files) {
		if ctx.Err() != nil {
			break
		}
		failed := a.offer(v, file)
		if file.damaged = errors.Is(failed, errDamagedSegment); file.damaged {
			a.e.opts.Log.Error("a segment can't be archived from here", "error", failed)
			continue
		}
		if failed != nil {
			err = errors.Join(err, failed)
			break
		}
		file.offered, file.failedAt, wake = true, report.failedAt, true
	}
	// After three failures it would sleep for a minute, however soon the archive came back.
	if wake || time.Since(a.archiver.woken) > archiveWake {
		a.archiver.wake()
	}
	kept := len(a.aside)
	err = errors.Join(err, a.tidyAside())
	if a.moveMark(v); len(a.aside) < kept {
		return errors.Join(err, e.publishMark(ctx))
	}
	return err
}

// due picks the files to offer now. The archiver takes the oldest first, and each refusal costs it three runs of the command, so files
// that it has refused before go back one at a time, and seldom while any other waits. Most likely the archive has them already.
func (a *arrears) due(files []*owed) (due []*owed) {
	var queued, copied int
	var retry *owed
	var retrying bool
	for _, file := range files {
		if !file.offered {
			continue
		}
		if queued++; file.inherited && file.segment != 0 {
			copied++
		}
		retrying = retrying || file.doubtful()
	}
	// The newest are the likeliest to be missing.
	for _, file := range slices.Backward(files) {
		switch {
		case file.offered || file.archived || file.damaged:
		case file.doubtful():
			if (file.taken < a.taken && !file.aside || time.Since(file.refused) > archiveRetry) && (retry == nil || file.refused.Before(retry.refused)) {
				retry = file
			}
		case file.segment == 0:
			due = append(due, file)
		case copied < maxOffered:
			due, copied = append(due, file), copied+1
		}
	}
	last := a.lastRefused
	spaced := last.archived || a.taken-last.taken >= takenPerRetry || time.Since(last.refused) > archiveRetry
	if retry != nil && !retrying && (queued+len(due) == 0 || spaced) {
		due = append(due, retry)
	}
	return due
}

// check finds out what became of a file that was offered, and withdraws an inherited one that failed.
func (a *arrears) check(file *owed) error {
	e := a.e
	queued, err := e.exists(statusPath(file.name, ready))
	if err != nil || queued && (!file.inherited || a.report.failed != file.name || a.report.failedAt == file.failedAt) {
		return err
	}
	if queued {
		if err := e.setStatus(file.name, ready, done); err != nil {
			return err
		}
		return a.refuse(file)
	}
	if file.archived, err = e.exists(statusPath(file.name, done)); err != nil {
		return err
	}
	// With no status, a checkpoint has removed it. The server does that to its own only once they are archived.
	if !file.archived && !file.inherited {
		present, err := e.exists(serverWALDir + "/" + file.name)
		if err != nil || present {
			return err
		}
		file.archived = true
	}
	if file.offered = false; file.archived && file.segment != 0 {
		a.taken++
	}
	return nil
}

// refuse counts a failure against a file, unless the whole archive may be out of order.
func (a *arrears) refuse(file *owed) error {
	if file.refusals == 0 || file.taken < a.taken {
		file.refusals++
	}
	file.offered, file.taken, file.refused, a.lastRefused = false, a.taken, time.Now(), file
	if file.refusals < maxRefusals || file.aside {
		return nil
	}
	return a.setAside(file)
}

// offer puts a file in pg_wal, as the log has it, and in the archiver's queue.
func (a *arrears) offer(v view, file *owed) error {
	e, path := a.e, serverWALDir+"/"+file.name
	// What a standby was fed may be only part of a segment.
	present, err := e.exists(path)
	if whole := present && !file.refused.IsZero(); err == nil && !whole {
		var content []byte
		if content, err = a.content(v, file); err == nil {
			err = e.home.Put(path, content)
		}
	}
	if err != nil {
		return err
	}
	return e.setStatus(file.name, done, ready)
}

func (a *arrears) content(v view, file *owed) ([]byte, error) {
	switch {
	case file.aside:
		return a.e.home.ReadFile(unarchivedPath(file.name))
	case file.segment == 0:
		return v.history(file.timeline), nil
	}
	return a.e.soundSegment(v, file.segment)
}

// doubtful reports whether the archive has refused the file before.
func (f *owed) doubtful() bool { return f.refusals > 0 || f.aside }

// safe reports whether the log need no longer be kept for the file.
func (f *owed) safe() bool { return f.archived || f.aside }

func (a *arrears) moveMark(v view) {
	mark := v.archived
	for ; len(a.histories) > 0 && a.histories[0].safe(); a.histories = a.histories[1:] {
		mark.Timeline = a.histories[0].timeline
	}
	for ; len(a.segments) > 0 && a.segments[0].safe(); a.segments = a.segments[1:] {
		mark.Segment = a.segments[0].segment + wal.LSN(v.SegmentSize)
	}
	mark.Segments, mark.Histories = outcomesOf(a.segments), outcomesOf(a.histories)
	mark.Aside, mark.Cleared = a.listAside()
	a.e.get(func() { mark.Ending = a.e.archived.Ending; a.e.archived = mark })
}
