package integrity

import (
	"context"
	"maps"
	"slices"
	"time"

	"cellmend/internal/postgres/wal"
)

// earlierLasts is how long a promotion may rely on a reading that was made elsewhere.
const earlierLasts = 10 * time.Second

// earlierReading has the segments that whoever made the data has read, and has found unchanged at a time.
type earlierReading struct {
	segments map[wal.Page]bool
	checked  time.Time
	// end and rewrites are the log's at that time.
	end      wal.LSN
	rewrites int
}

// NoteRead takes the segments of data that has just been put in place, whose pages are known to be valid. A promotion that follows
// at once, on the same log, leaves them to be read after it.
func (c *Checker) NoteRead(segments []wal.Page) {
	now := c.opts.Replica.Snapshot()
	read := earlierReading{segments: map[wal.Page]bool{}, checked: time.Now(), end: now.End, rewrites: now.Rewrites}
	for _, segment := range segments {
		read.segments[segment] = true
	}
	c.locked(func() { c.earlier = read })
}

// borrowReadings counts what NoteRead was given as read, until forget is called.
func (s *scrubber) borrowReadings(ctx context.Context) (forget func()) {
	var read earlierReading
	s.c.locked(func() { read, s.c.earlier = s.c.earlier, earlierReading{} })
	if now := s.c.opts.Replica.Snapshot(); time.Since(read.checked) > earlierLasts || now.End != read.end || now.Rewrites != read.rewrites {
		return func() {}
	}
	files := map[wal.File]bool{}
	for segment := range read.segments {
		files[segment.File] = true
	}
	parts := s.surveyInSteps(ctx, slices.Collect(maps.Keys(files)))
	s.mu.Lock()
	defer s.mu.Unlock()
	parts = slices.DeleteFunc(parts, func(p part) bool { return !read.segments[p.Segment()] || !s.read[p.Page].when.IsZero() })
	for _, p := range parts {
		s.read[p.Page] = reading{when: read.checked, state: p.state, settled: p.settled, last: p.last, empty: p.empty}
	}
	s.c.opts.Log.Info("some files were read before they were put in place, and will be read again after the promotion", "parts", len(parts))
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.DeleteFunc(s.read, func(_ wal.Page, r reading) bool { return r.when.Equal(read.checked) })
	}
}
