package integrity

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// Every page is read after a start and then every scrubEvery, with a rest of scrubRest times as long as each turn took.
	// Files that have changed are read again with a rest of changedRest times as long, since a busy server always has some.
	scrubEvery, scrubRest, changedRest = 24 * time.Hour, 3, 50
	// A turn reads for shortestTurn, or for turnPerSurvey times as long as it took to find what is due.
	shortestTurn, turnPerSurvey = 50 * time.Millisecond, 4
	// usualSurvey is about how long that takes for each part.
	usualSurvey = 15 * time.Microsecond
)

// scrubber reads the pages of one run of a server, which no client may read until their replica leads. Several readings may overlap.
type scrubber struct {
	c       *Checker
	files   *server.Files
	extents *extents
	recent  recent

	mu sync.Mutex
	// read has the last reading of each part.
	read map[wal.Page]reading
	// putOff has the databases whose pages a promotion did not read.
	putOff map[uint32]bool
}

// newScrubber returns one that takes the place of its Checker's last.
func newScrubber(x *extents) *scrubber {
	s := &scrubber{c: x.c, files: x.files, extents: x, read: map[wal.Page]reading{}}
	x.c.locked(func() { x.c.scrubber = s })
	return s
}

// run reads what is due, until ctx ends. A file in which the server meets a bad page does not wait for its turn.
func (s *scrubber) run(ctx context.Context, process *server.Process) {
	c := s.c
	defer s.recent.attach(c, process)()
	if c.opts.Replica.Await(ctx, Snapshot.judgeable) != nil {
		return
	}
	rounds := c.opts.Home.Lull.Rounds(server.ScrubLoop, server.PageAccused|server.FilesWritten)
	for due, next := true, time.Now(); ctx.Err() == nil; due = due || rounds.Heard(server.FilesWritten) {
		err := s.follow(ctx, LookEvery, func() {})
		if accused := process.TakeAccused(); len(accused) > 0 {
			err = s.readAccused(ctx, accused)
		} else if due && !time.Now().Before(next) {
			due, next, err = s.takeTurn(ctx)
		}
		if err != nil && ctx.Err() == nil {
			c.opts.Log.Warn("the server's pages can't be judged yet", "error", err)
		}
		pace := LookEvery
		if due && err == nil && time.Until(next) < pace {
			pace = shortestTurn
		}
		rounds.Rest(ctx, pace, !due)
	}
}

func (s *scrubber) readAccused(ctx context.Context, accused map[wal.File]bool) error {
	_, err := s.inspect(ctx, s.survey(ctx, slices.Collect(maps.Keys(accused))), inspection{readers: 1, failed: accused})
	return err
}

// takeTurn reads some of the parts that are due. It reports whether any are left, and when the next turn may begin.
func (s *scrubber) takeTurn(ctx context.Context) (more bool, next time.Time, err error) {
	began := time.Now()
	parts := s.survey(ctx, s.files.List())
	s.forgetOthers(parts)
	due, _ := s.divide(parts, askAgainAfter)
	until := time.Now().Add(readingAfter(time.Since(began)))
	left, err := s.inspect(ctx, due, inspection{readers: 1, until: until})
	took := time.Since(began)
	rest := scrubRest * took
	if !slices.ContainsFunc(due, s.overdue) {
		// Time that was spent waiting for a processor must not put the next turn off by fifty times as much.
		survey := time.Duration(len(parts)) * usualSurvey
		rest = max(rest, changedRest*min(took, survey+readingAfter(survey)))
		s.extents.keepLearned()
	}
	return left > 0, time.Now().Add(rest), err
}

func readingAfter(survey time.Duration) time.Duration { return max(shortestTurn, turnPerSurvey*survey) }
