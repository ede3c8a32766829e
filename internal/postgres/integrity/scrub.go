package integrity

import (
	"context"
	"hash/crc32"
	"maps"
	"math"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// Every page is read after a start and then every scrubEvery, with a rest of scrubRest times as long as each read took.
	scrubEvery, scrubRest = 24 * time.Hour, 3
	scrubBytes            = 128 << 10
	// maxBadPages bounds those that are followed up in one file.
	maxBadPages = 64
)

// scrubber reads the pages that no client may read until their replica leads.
type scrubber struct {
	c       *Checker
	process *server.Process
	files   *server.Files
	extents *extents
	buffer  []byte
	bad     map[wal.Page]badPage
	// reviewed is when the bad pages were last read again.
	reviewed time.Time
}

// badPage failed its check as it was read. It may have been half written then, or be one that a crash tore and replay has mended only in memory.
type badPage struct {
	sum uint32
	// failed says that the server could not read its file either.
	failed bool
	// excusedAt is the redo point after which the log was found to write it.
	excusedAt wal.LSN
}

// scrub reads every page once the server has started, and again after scrubEvery. A file in which the server meets a bad page goes first.
func (c *Checker) scrub(ctx context.Context, process *server.Process, x *extents) {
	c.locked(func() { c.scrubbed = x })
	defer c.locked(func() { c.scrubbed = nil })
	if c.opts.Replica.Await(ctx, Snapshot.judgeable) != nil {
		return
	}
	s := &scrubber{c: c, process: process, files: x.files, extents: x, buffer: make([]byte, scrubBytes), bad: map[wal.Page]badPage{}}
	rounds := c.opts.Home.Lull.Rounds(server.PageAccused)
	for ctx.Err() == nil {
		for _, file := range s.files.List() {
			s.scan(ctx, file, false, func(took time.Duration) {
				sched.Rest(ctx, scrubRest*took)
				s.followUp(ctx)
			})
		}
		x.keepLearned()
		for ended := time.Now(); time.Since(ended) < scrubEvery && rounds.Rest(ctx, LookEvery, len(s.bad) == 0); {
			s.followUp(ctx)
		}
	}
}

// scan notes a file's bad pages, and calls between after each read that was long enough to matter.
func (s *scrubber) scan(ctx context.Context, file wal.File, failed bool, between func(took time.Duration)) {
	for at, found := (wal.Page{File: file}), 0; file.IsRelation() && found < maxBadPages && ctx.Err() == nil; {
		settled := s.extents.settledAt()
		began := time.Now()
		pages, err := s.files.Read(at, s.buffer)
		if err != nil {
			s.c.opts.Log.Warn("a file can't be checked", "error", err)
		}
		if len(pages) == 0 {
			return
		}
		s.extents.learn(at, pages, settled)
		for ; len(pages) > 0; pages, at.Block = pages[server.PageSize:], at.Block+1 {
			if page := pages[:server.PageSize]; !s.files.Sound(page, at, s.extents.inUse) {
				s.bad[at] = badPage{sum: crc32.ChecksumIEEE(page), failed: failed || s.bad[at].failed}
				found, s.reviewed = found+1, time.Now()
			}
		}
		between(time.Since(began))
	}
}

// followUp scans the files that the server has accused, and judges the bad pages that have had time to change.
func (s *scrubber) followUp(ctx context.Context) {
	if time.Since(s.reviewed) >= LookEvery*3/4 { // a round may come a little early
		if err := s.review(ctx); err != nil && ctx.Err() == nil {
			s.c.opts.Log.Warn("a page that failed its check can't be judged yet", "error", err)
		}
		for file, failed := range s.process.TakeAccused() {
			s.scan(ctx, file, failed, func(time.Duration) {})
		}
		s.reviewed = time.Now()
	}
}

// review reports the pages that are as bad as before, though nothing has had cause to write them since the last checkpoint.
// The first change to a page after a checkpoint is always logged, and with the whole page, so replay mends any that the log names.
func (s *scrubber) review(ctx context.Context) error {
	now := s.c.opts.Replica.Snapshot()
	redo := now.Redo
	// The log is read from the redo point, so a page of zeros waits until the extents have taken in every cut before that.
	behind := now.Log == nil || s.extents.settledAt() < now.Log.Size.Boundary(redo)
	steady := map[wal.Page]bool{}
	for at, was := range s.bad {
		page, err := s.files.Read(at, s.buffer[:server.PageSize])
		switch sum := crc32.ChecksumIEEE(page); {
		case err != nil || len(page) == 0 || s.files.Sound(page, at, s.extents.inUse):
			delete(s.bad, at)
		case sum != was.sum:
			s.bad[at] = badPage{sum: sum, failed: was.failed}
		case behind && server.PageLSN(page) == 0:
		case was.excusedAt != redo:
			steady[at] = true
		}
	}
	if len(steady) == 0 {
		return nil
	}
	v, err := s.c.wholeLog(ctx)
	if err != nil {
		return err
	}
	excuse := func(page wal.Page) {
		if steady[page] && !s.bad[page].failed {
			s.bad[page] = badPage{sum: s.bad[page].sum, excusedAt: redo}
			delete(steady, page)
		}
	}
	uncut := wal.Extents{}
	for page := range steady {
		uncut[page.File] = wal.Extent{Pages: math.MaxUint32}
	}
	err = s.c.readLog(ctx, v, redo, v.End, func(records []byte, at wal.LSN) bool {
		v.Log.Size.Written(records, at, excuse)
		uncut.Shrink(v.Log.Size, records, at)
		return len(steady) > 0
	})
	// A file that was cut short and has grown again may have pages of zeros that its visibility map on disk still lists.
	for page := range steady {
		if uncut[page.File].Pages <= page.Block {
			excuse(page)
		}
	}
	if err != nil || !s.c.opts.Replica.Snapshot().Sound {
		return err
	}
	var found []Loss
	for at := range steady {
		found = append(found, invalidPage(s.files, at))
	}
	maps.DeleteFunc(s.bad, func(at wal.Page, _ badPage) bool { return steady[at] })
	if len(found) > 0 {
		defer s.c.opts.Home.Lull.Stir(server.FilesChanged) // the Check, which asks the catalog, may be asleep
	}
	return s.c.Amend(func(l *Losses) { l.add(found...) })
}
