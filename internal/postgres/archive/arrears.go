package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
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

// doubtful reports whether the archive has refused the file before.
func (f *owed) doubtful() bool { return f.refusals > 0 || f.aside }

// safe reports whether the log need no longer be kept for the file.
func (f *owed) safe() bool { return f.archived || f.aside }

// arrears is what a primary owes the archive. The server's archiver does all the copying. It would know only of the
// server's own segments, so those of earlier primaries are added to its queue, and any that it can't get past are taken out.
// Only Lead's goroutine uses it.
type arrears struct {
	a *Archive
	// timeline is this primary's, and left the last primary's mark.
	timeline                   uint32
	left                       Mark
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

// inheritArrears begins at the last primary's mark, or with none at the start of the log.
func (a *Archive) inheritArrears(opened uint32, begin wal.LSN) *arrears {
	defer a.replica.HoldLog()()
	l, left := a.replica.Log(), a.Mark()
	// After a failover that gave up data, the last primary's mark may be past the end of this log.
	next := max(min(left.Segment, l.Size.Floor(begin)), l.Files.Start(), l.Size.Floor(l.Origin))
	if !left.Kept() {
		left.Timeline = l.TimelineAt(l.Files.Start())
	}
	r := &arrears{a: a, timeline: opened, left: left, next: next, lastRefused: &owed{refused: time.Now()}}
	a.locked(func() {
		if a.mark.Timeline, a.mark.Checked = left.Timeline, true; next != left.Segment {
			a.mark.Segment, a.mark.Segments = next, outcomes{}
		}
	})
	for timeline := left.Timeline + 1; timeline <= opened; timeline++ {
		file := r.owe(stream.HistoryName(timeline), 0, timeline)
		// A history file after the last one that the log records may have been another term's.
		if r.histories = append(r.histories, file); timeline <= l.TimelineAt(begin) {
			left.Histories.recall(file, uint64(timeline-left.Timeline-1))
		}
	}
	if _, err := a.FollowAside(l, left); err != nil {
		a.log.Warn("a segment that the archive has refused could not be set aside here", "error", err)
	}
	for _, name := range a.Aside.Names() {
		r.aside = append(r.aside, &owed{name: name, inherited: true, aside: true})
	}
	return r
}

func (r *arrears) owe(name string, segment wal.LSN, timeline uint32) *owed {
	own := timeline == r.timeline // which is queued at the server's request
	return &owed{name: name, segment: segment, timeline: timeline, since: time.Now(), inherited: !own, offered: own}
}

// listSegments adds those that have a write quorum, so that no cut passes the mark.
func (r *arrears) listSegments(l Log) {
	for ; l.segmentEnd(r.next) <= l.Commit; r.next = l.segmentEnd(r.next) {
		file := r.owe(l.segmentName(r.next), r.next, l.owner(r.next))
		if r.segments = append(r.segments, file); file.inherited {
			r.left.Segments.recall(file, uint64((r.next-r.left.Segment)/wal.LSN(l.Size)))
		}
	}
}

// settle takes stock of the archiver's queue, changes it, and moves the mark.
func (r *arrears) settle(ctx context.Context) error {
	l := r.a.replica.Log()
	if r.listSegments(l); len(r.histories)+len(r.segments)+len(r.aside) == 0 {
		return nil
	}
	report, err := r.archiver.ask(ctx, r.a.session)
	if err != nil {
		return err
	}
	files := slices.Concat(r.aside, slices.DeleteFunc(slices.Concat(r.segments, r.histories), func(file *owed) bool { return file.aside }))
	// The archiver tries a file three times, withdrawn or not, and sleeps a second in between unless it is woken.
	wake := report != r.report && slices.ContainsFunc(files, func(file *owed) bool { return file.inherited && file.name == report.failed })
	r.report = report
	for _, file := range files {
		if file.offered {
			err = errors.Join(err, r.check(ctx, l, file))
		}
	}
	offered, failed := r.offerDue(ctx, l, files)
	// After three failures it would sleep for a minute, however soon the archive came back.
	if wake || offered || time.Since(r.archiver.woken) > wakeEvery {
		r.archiver.wake()
	}
	err = errors.Join(err, failed, r.tidyAside())
	r.moveMark(l)
	return err
}

// offerDue reports whether it has offered any of the files.
func (r *arrears) offerDue(ctx context.Context, l Log, files []*owed) (offered bool, err error) {
	for _, file := range r.due(files) {
		if err := ctx.Err(); err != nil {
			return offered, err
		}
		err := r.offer(l, file)
		if file.damaged = errors.Is(err, ErrDamaged); file.damaged {
			r.a.log.Error("a segment can't be archived from here", "error", err)
			continue
		}
		if err != nil {
			return offered, err
		}
		file.offered, file.failedAt, offered = true, r.report.failedAt, true
	}
	return offered, nil
}

// due picks the files to offer now. The archiver takes the oldest first, and each refusal costs it three runs of the command, so files
// that it has refused before go back one at a time, and seldom while any other waits. Most likely the archive has them already.
func (r *arrears) due(files []*owed) (due []*owed) {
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
			rested := file.taken < r.taken && !file.aside || time.Since(file.refused) > retryAfter
			if rested && (retry == nil || file.refused.Before(retry.refused)) {
				retry = file
			}
		case file.segment == 0:
			due = append(due, file)
		case copied < maxOffered:
			due, copied = append(due, file), copied+1
		}
	}
	last := r.lastRefused
	spaced := last.archived || r.taken-last.taken >= takenPerRetry || time.Since(last.refused) > retryAfter
	if retry != nil && !retrying && (queued+len(due) == 0 || spaced) {
		due = append(due, retry)
	}
	return due
}

// check finds out what became of a file that was offered.
func (r *arrears) check(ctx context.Context, l Log, file *owed) error {
	q := r.a.Queue
	queued, err := q.is(file.name, ready)
	switch {
	case err != nil:
		return err
	case queued && r.report.failed == file.name && r.report.failedAt != file.failedAt:
		file.failedAt = r.report.failedAt
		return r.checkRefused(ctx, l, file)
	case queued:
		return nil
	}
	accepted, err := q.is(file.name, done)
	if err != nil {
		return err
	}
	// With no status, a checkpoint has removed it. The server does that to its own only once they are archived.
	if !accepted && file.inherited {
		file.offered = false
		return nil
	}
	if present, err := q.holds(file.name); !accepted && (present || err != nil) {
		return err
	}
	if _, err = r.complete(ctx, l, file, true); errors.Is(err, ErrConflict) && file.inherited {
		return errors.Join(err, r.refuse(file))
	} else if err == nil {
		r.accept(file)
	}
	return err
}

// checkRefused takes a file on which the command has failed out of the queue, if the archive has it after all, or if it is inherited.
func (r *arrears) checkRefused(ctx context.Context, l Log, file *owed) error {
	present, unsure := r.complete(ctx, l, file, false)
	if !present && !file.inherited {
		return unsure
	}
	if err := r.a.Queue.Withdraw(file.name); err != nil {
		return err
	}
	if present {
		r.accept(file)
		r.archiver.wake()
		return nil
	}
	return errors.Join(unsure, r.refuse(file))
}

func (r *arrears) complete(ctx context.Context, l Log, file *owed, accepted bool) (stored bool, err error) {
	return r.a.complete(ctx, file.name, accepted, func() ([]byte, error) {
		content, err := r.a.home.ReadFile(r.a.Queue.path(file.name))
		if errors.Is(err, fs.ErrNotExist) {
			return r.content(l, file)
		}
		return content, err
	})
}

func (r *arrears) accept(file *owed) {
	if file.offered, file.archived = false, true; file.segment != 0 {
		r.taken++
	}
}

// refuse counts a failure against a file, unless the whole archive may be out of order.
func (r *arrears) refuse(file *owed) error {
	if file.refusals == 0 || file.taken < r.taken {
		file.refusals++
	}
	file.offered, file.taken, file.refused, r.lastRefused = false, r.taken, time.Now(), file
	if file.refusals < maxRefusals || file.aside {
		return nil
	}
	// With a copy kept apart, the mark can pass it and the log be trimmed.
	if err := r.a.Aside.put(file.name, func() ([]byte, error) { return r.a.home.ReadFile(r.a.Queue.path(file.name)) }); err != nil {
		return err
	}
	file.aside, r.aside = true, append(r.aside, file)
	return nil
}

// offer puts a file in pg_wal, as the log has it, and in the archiver's queue.
func (r *arrears) offer(l Log, file *owed) error {
	q := r.a.Queue
	// What a standby was fed may be only part of a segment.
	present, err := q.holds(file.name)
	if whole := present && !file.refused.IsZero(); err == nil && !whole {
		var content []byte
		if content, err = r.content(l, file); err == nil {
			err = q.Home.Put(q.path(file.name), content)
		}
	}
	if err != nil {
		return err
	}
	return q.Add(file.name)
}

func (r *arrears) content(l Log, file *owed) ([]byte, error) {
	switch {
	case file.aside:
		return r.a.home.ReadFile(asidePath(file.name))
	case file.segment == 0:
		return l.HistoryFile(file.timeline), nil
	}
	return r.a.Queue.SoundSegment(l, file.segment)
}

func (r *arrears) moveMark(l Log) {
	aside, cleared := r.listAside()
	r.a.locked(func() {
		mark := &r.a.mark
		for ; len(r.histories) > 0 && r.histories[0].safe(); r.histories = r.histories[1:] {
			mark.Timeline = r.histories[0].timeline
		}
		for ; len(r.segments) > 0 && r.segments[0].safe(); r.segments = r.segments[1:] {
			mark.Segment = l.segmentEnd(r.segments[0].segment)
		}
		mark.Segments, mark.Histories = outcomesOf(r.segments), outcomesOf(r.histories)
		// Followers delete their copies of a file as soon as they hear that it is cleared.
		r.a.term.unpublished = r.a.term.unpublished || cleared != "" && cleared != mark.Cleared
		mark.Aside, mark.Cleared = aside, cleared
	})
}
