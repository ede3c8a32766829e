package integrity

import (
	"context"
	"fmt"

	"cellmend/internal/postgres/wal"
)

// CheckImages takes a primary's next records, which begin at the boundary at, before they enter its log. It fails if one has the image
// of a page that lacks an earlier change, since every follower would put that in the place of its own sound page.
//
// Commits wait for this, so it goes by the changes that the guard has read so far.
// See journal/bugs/primary-passes-on-a-harmed-page.md.
func (c *Checker) CheckImages(ctx context.Context, size wal.SegmentSize, records []byte, at wal.LSN) (err error) {
	size.Images(records, at, func(image wal.Image) {
		var s *scrubber
		var forgiven wal.LSN
		if c.locked(func() { s, forgiven = c.scrubber, c.forgiven }); s == nil || err != nil {
			return
		}
		stamp, asOf := s.lastStamp(image.Page, forgiven)
		if stamp == 0 || image.Changed > stamp.At() {
			return
		}
		// The file may have been cut short or made anew since.
		least, v := wal.Holds(image.Page, stamp), c.opts.Replica.Snapshot()
		unread := c.readLog(ctx, v, asOf, at, func(records []byte, at wal.LSN) bool {
			least.Shrink(size, records, at)
			return true
		})
		if least.Shrink(size, records, at); unread == nil && least[image.File].Stamps.Of(image.Block) != 0 {
			err = fmt.Errorf("the server has used block %d of %s, which lacks a change that was logged at %s", image.Block, s.extents.files.Name(image.Page), stamp.At())
		}
	})
	return err
}

// restamp makes a change to what lastStamp reads.
func (c *Checker) restamp(change func()) {
	c.stamping.Lock()
	defer c.stamping.Unlock()
	change()
}

// lastStamp returns the latest change that a page is known to have, as of a boundary, or 0.
func (s *scrubber) lastStamp(page wal.Page, forgiven wal.LSN) (stamp wal.Stamp, asOf wal.LSN) {
	s.c.stamping.Lock()
	defer s.c.stamping.Unlock()
	x, r := s.extents, &s.recent
	stamp, asOf = x.least[page.File].Stamps.Of(page.Block), x.settled
	if later := r.changes.Stamps(page.File).Of(page.Block); later > stamp && !later.Loose() {
		stamp, asOf = later, r.applied
	}
	if stamp.Loose() || stamp.At() < max(forgiven, x.forgiven) {
		return 0, 0
	}
	return stamp, asOf
}
