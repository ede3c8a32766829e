package integrity

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// Every page is read after a start and then every scrubEvery, with a rest of scrubRest times as long as each turn took.
	// Files that have changed are read again with a rest of changedRest times as long, and at most once in each rereadEvery,
	// since a busy server always has some.
	scrubEvery, scrubRest, changedRest = 24 * time.Hour, 3, 50
	rereadEvery                        = 2 * time.Second
	// swampedPatience is how long a turn that is due waits for a swamped machine, as when many replicas start together.
	swampedPatience = 5 * time.Second
	// A turn reads for shortestTurn, or for turnPerSurvey times as long as it took to find what is due.
	shortestTurn, turnPerSurvey = 50 * time.Millisecond, 4
	// pressedTurn is a turn, and the longest rest, while a promotion would have to read some of a standby's large files. That keeps up with a bulk load.
	pressedTurn = 250 * time.Millisecond
	// usualSurvey is about how long that takes for each part.
	usualSurvey = 15 * time.Microsecond
)

// scrubber reads the pages of one run of a server, which no client may read until their replica leads. Several readings may overlap.
type scrubber struct {
	c       *Checker
	files   *server.Files
	extents *extents
	recent  recent
	// changes is nil if the files can't be watched.
	changes *server.Changes
	// inherited has how many pages of each file the server started with.
	inherited map[wal.File]uint32

	mu sync.Mutex
	// read has the last reading of each part.
	read map[wal.Page]reading
	// putOff has the databases whose pages a promotion did not read.
	putOff map[uint32]bool
	// backlog is as of the last routine turn, and promoted is when a promotion last read files.
	backlog  backlog
	promoted time.Time
	// resumes is when the routine turns go on after that.
	resumes time.Time
	// openers is nil until the server runs.
	openers  *server.Openers
	vouchers map[wal.Page]voucher
}

// newScrubber returns one that takes the place of its Checker's last.
func newScrubber(x *extents, changes *server.Changes) *scrubber {
	s := &scrubber{c: x.c, files: x.files, extents: x, changes: changes, inherited: map[wal.File]uint32{}, read: map[wal.Page]reading{}, vouchers: map[wal.Page]voucher{}}
	for file, extent := range x.least {
		s.inherited[file] = extent.Pages
	}
	changes.Expect(len(x.least))
	x.c.locked(func() { x.c.scrubber = s })
	return s
}

// run reads what is due, until ctx ends. A file in which the server meets a bad page does not wait for its turn.
func (s *scrubber) run(ctx context.Context, process *server.Process) {
	c := s.c
	defer s.recent.attach(c, process)()
	openers := s.files.NewOpeners(process)
	defer openers.Close()
	s.mu.Lock()
	s.openers = openers
	s.mu.Unlock()
	// A stranger can be ruled out only while one process has a file open, as now. Otherwise that would wait for the first restartpoint.
	var large []wal.File
	for file, pages := range s.inherited {
		if pages >= watchedPages {
			large = append(large, file)
		}
	}
	s.watchLarge(large)
	if c.opts.Replica.Await(ctx, Snapshot.judgeable) != nil {
		return
	}
	rounds := c.opts.Home.Lull.Rounds(server.ScrubLoop, server.PageAccused|server.FilesWritten|server.Unannounced)
	list := &shortlist{changes: s.changes}
	var resumed, dueSince time.Time
	swamped := cpu.Swamped()
	for next := (turn{due: true}); ctx.Err() == nil; next.due = next.due || rounds.Heard(server.FilesWritten) {
		list.outdated = list.outdated || rounds.Heard(server.Unannounced)
		if resumes := s.resumesAt(); resumes != resumed {
			resumed, list.outdated = resumes, true
			next = turn{due: true, overdue: true, glances: true, after: resumes}
		}
		err := s.follow(ctx, LookEvery, func() {})
		if accused := process.TakeAccused(); len(accused) > 0 {
			err = s.readAccused(ctx, accused)
		} else if next.due && !time.Now().Before(next.after) && !c.opts.Replica.Snapshot().promoting() {
			if dueSince = cmp.Or(dueSince, time.Now()); time.Since(dueSince) < swampedPatience && swamped() {
				next.after = time.Now().Add(LookEvery)
			} else {
				// Pressed turns wait only once, or they would never catch up on a swamped machine.
				if next, err = s.takeTurn(ctx, list, next.glances); !next.pressed {
					dueSince = time.Time{}
				}
			}
		}
		if err != nil && ctx.Err() == nil {
			c.opts.Log.Warn("the server's pages can't be judged yet", "error", err)
		}
		pace := LookEvery
		if next.due && next.overdue && err == nil && time.Until(next.after) < pace {
			pace = shortestTurn
		}
		rounds.Rest(ctx, pace, !next.due)
	}
}

func (s *scrubber) resumesAt() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.resumes
}

func (s *scrubber) readAccused(ctx context.Context, accused map[wal.File]bool) error {
	_, err := s.inspect(ctx, s.survey(ctx, slices.Collect(maps.Keys(accused))), inspection{readers: 1, failed: accused})
	return err
}

// turn describes the next spell of reading.
type turn struct {
	// due says that there is something to read, and overdue that some of it should be hurried.
	due, overdue bool
	// pressed says that the last found much that a promotion would have to read.
	pressed bool
	// glances says that it goes on to parts that seem unchanged, since a disk can change a page and leave no trace.
	glances bool
	// after is when it may begin.
	after time.Time
}

// takeTurn reads some of the parts that are due.
func (s *scrubber) takeTurn(ctx context.Context, list *shortlist, glances bool) (next turn, err error) {
	began := time.Now()
	files, all := list.take(s.files.List, s.recent.files(), s.extents.settledAt())
	s.watchLarge(files)
	parts := s.survey(ctx, files)
	if all {
		s.forgetOthers(parts)
		s.changes.Expect(len(files))
	}
	due, unchanged := s.divide(parts, askAgainAfter)
	// Those that are overdue go first.
	var overdue, others []part
	for _, p := range due {
		if s.overdue(p) {
			overdue = append(overdue, p)
		} else {
			others = append(others, p)
		}
	}
	due = slices.Concat(overdue, others)
	until := time.Now().Add(readingAfter(time.Since(began)))
	if next.pressed = s.presses(overdue); next.pressed {
		until = time.Now().Add(pressedTurn)
	}
	left, err := s.inspect(ctx, due, inspection{readers: 1, until: until})
	if glances && err == nil && left == 0 {
		_, err = s.inspect(ctx, unchanged, inspection{readers: 1, until: until})
	}
	if ctx.Err() == nil {
		s.vouch(parts)
	}
	took := time.Since(began)
	rest := scrubRest * took
	if next.pressed {
		rest = min(rest, pressedTurn)
	}
	list.unfinished = s.unfinished(parts)
	s.mu.Lock()
	if s.backlog.files = list.unfinished; all && ctx.Err() == nil {
		s.backlog.since = began
	}
	s.mu.Unlock()
	if next.overdue = slices.ContainsFunc(overdue, s.overdue); !next.overdue {
		// Time that was spent waiting for a processor must not put the next turn off by fifty times as much.
		survey := time.Duration(len(parts)) * usualSurvey
		rest = max(rest, changedRest*min(took, survey+readingAfter(survey)))
		if len(due) > 0 {
			rest = max(rest, rereadEvery)
		}
		s.extents.keepLearned()
	}
	next.due, next.after = left > 0, time.Now().Add(rest)
	return next, err
}

func readingAfter(survey time.Duration) time.Duration { return max(shortestTurn, turnPerSurvey*survey) }
