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
)

// archiveMark says that the WAL archive has every segment before Segment, and every
// history file up to Timeline. A primary sends it with its log, and every replica
// keeps the log from there on, so that the next primary can archive the rest. It is
// zero if the shard has no archive.
type archiveMark struct {
	Segment  wal.LSN `json:"segment"`
	Timeline uint32  `json:"timeline"`
}

func (m archiveMark) kept() bool { return m != archiveMark{} }

// bound lowers an address to the first that the archive may lack.
func (m archiveMark) bound(at wal.LSN) wal.LSN {
	if m.kept() {
		return min(at, m.Segment)
	}
	return at
}

// owed is a file after the mark: a segment, or else the history file of a timeline.
type owed struct {
	name     string
	segment  wal.LSN
	timeline uint32
	// shared says that another server may have archived it. A command that never
	// overwrites would then fail on it for good, and hold up every later file.
	shared bool
	// offered says that it is in the archiver's queue, which had last failed at failedAt when it was put there.
	offered, archived bool
	failedAt          string
	// aside says that a copy is kept apart from the log, and offered now and then.
	aside bool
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
	// always says that standbys archive too.
	always                     bool
	histories, segments, aside []*owed
	// next is the first segment that is not listed yet, and taken counts those that the archive has accepted.
	next     wal.LSN
	taken    int
	archiver archiver
}

// keepArchiving moves the mark for as long as the server leads.
func (e *Engine) keepArchiving(ctx context.Context, opened era) {
	if e.await(ctx, func() bool { return e.serving }) != nil {
		return
	}
	var mode []string
	for err := context.Canceled; err != nil; {
		if mode, err = e.session.Row(ctx, "show archive_mode"); err != nil && !sched.Rest(ctx, archivePoll) {
			return
		}
	}
	if mode[0] == "off" {
		if e.look().archived.kept() {
			e.opts.Log.Warn("the WAL archive ends here, since archive_mode is off on this primary and was not on the last")
		}
		e.get(func() { e.archived = archiveMark{} })
		return
	}
	a := e.inheritArrears(opened, mode[0] == "always")
	defer a.archiver.detach()
	for switched, reported := false, ""; ctx.Err() == nil; sched.Rest(ctx, archivePoll) {
		err := a.settle(ctx)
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
func (e *Engine) inheritArrears(opened era, always bool) *arrears {
	defer e.holdLog()()
	v := e.look()
	mark := v.archived
	if !mark.kept() {
		mark.Timeline = v.eraAt(v.log.Start()).Timeline
	}
	mark.Segment = max(mark.Segment, v.log.Start())
	e.get(func() { e.archived = mark })
	a := &arrears{e: e, opened: opened, always: always, next: mark.Segment}
	for timeline := mark.Timeline + 1; timeline <= opened.Timeline; timeline++ {
		a.histories = append(a.histories, a.owe(stream.HistoryName(timeline), 0, timeline))
	}
	for _, name := range e.unarchived() {
		a.aside = append(a.aside, &owed{name: name, shared: true, aside: true})
	}
	return a
}

func (a *arrears) owe(name string, segment wal.LSN, timeline uint32) *owed {
	own := timeline == a.opened.Timeline // which the server queues by itself
	return &owed{name: name, segment: segment, timeline: timeline, shared: !own || a.always, offered: own}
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
		a.segments = append(a.segments, a.owe(e.serverWAL(timeline).Name(a.next), a.next, timeline))
	}
	if len(a.histories)+len(a.segments)+len(a.aside) == 0 {
		return nil
	}
	report, err := a.archiver.ask(ctx, e.session)
	if err != nil {
		return err
	}
	var changed bool
	var inherited int
	files := slices.Concat(a.aside, slices.DeleteFunc(slices.Concat(a.segments, a.histories), func(file *owed) bool { return file.aside }))
	for _, file := range files {
		if file.offered {
			withdrawn, failed := a.check(file, report)
			changed, err = changed || withdrawn, errors.Join(err, failed)
		}
		if file.offered && file.segment != 0 && file.timeline != a.opened.Timeline {
			inherited++
		}
	}
	// The newest are the likeliest to be missing.
	for _, file := range slices.Backward(files) {
		due := file.taken < a.taken && !file.aside || time.Since(file.refused) > archiveRetry
		if file.offered || file.archived || !due || file.segment != 0 && inherited >= maxOffered || ctx.Err() != nil {
			continue
		}
		if failed := a.offer(v, file); failed != nil {
			err = errors.Join(err, failed)
			break
		}
		if file.offered, file.failedAt, changed = true, report.failedAt, true; file.segment != 0 {
			inherited++
		}
	}
	if changed {
		a.archiver.wake()
	}
	a.moveMark(v)
	return errors.Join(err, a.tidyAside())
}

// check finds out what became of a file that was offered, and withdraws a shared one that failed.
func (a *arrears) check(file *owed, report archiverReport) (withdrawn bool, err error) {
	e := a.e
	queued, err := e.exists(statusPath(file.name, ready))
	if err != nil || queued && (!file.shared || report.failed != file.name || report.failedAt == file.failedAt) {
		return false, err
	}
	if queued {
		if err := e.setStatus(file.name, ready, done); err != nil {
			return false, err
		}
		return true, a.refuse(file)
	}
	if file.archived, err = e.exists(statusPath(file.name, done)); err != nil {
		return false, err
	}
	// With no status, a checkpoint has removed it. The server does that to its own only once they are archived.
	if !file.archived && !file.shared {
		present, err := e.exists(serverWALDir + "/" + file.name)
		if err != nil || present {
			return false, err
		}
		file.archived = true
	}
	if file.offered = false; file.archived && file.segment != 0 {
		a.taken++
	}
	return false, nil
}

// refuse counts a failure against a file, unless the whole archive may be out of order.
func (a *arrears) refuse(file *owed) error {
	if file.refusals == 0 || file.taken < a.taken {
		file.refusals++
	}
	file.offered, file.taken, file.refused = false, a.taken, time.Now()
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
	if whole := present && (file.refusals > 0 || file.timeline == a.opened.Timeline); err == nil && !whole {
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
	content, err := v.log.Read(file.segment, file.segment+wal.LSN(v.SegmentSize))
	if err != nil || len(content) < int(v.SegmentSize) {
		return nil, errors.Join(errors.New("the log lacks "+file.name), err)
	}
	return content, nil
}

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
	a.e.get(func() { a.e.archived = mark })
}
