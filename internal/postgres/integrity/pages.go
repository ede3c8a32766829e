package integrity

import (
	"context"
	"errors"
	"slices"
	"time"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// settlePatience is how long VerifyPages waits while the extents get no nearer to a checkpoint.
const settlePatience = time.Minute

// pressedReaders read side by side while somebody waits.
const pressedReaders = 4

// allowance is how long pages may be read while somebody waits: first those that are due, and then the rest, since a disk can
// change a page and leave no trace. What is left over is read in the background.
type allowance struct{ due, unchanged time.Duration }

const (
	// A promotion must leave time for another within the promise of a repair. The port gives a login less.
	beforePromotion, beforeLogin = 5 * time.Second, time.Second
	// glance is enough for the unchanged files of a small shard.
	glance    = 100 * time.Millisecond
	unlimited = scrubEvery
)

// Verify returns the evidence against the server's files, after a thorough look and a short reading of those that have changed.
func (c *Checker) Verify(ctx context.Context) (damage error) {
	return c.verify(ctx, allowance{due: beforeLogin})
}

// VerifyAfterCopy is Verify, but reads every file that has changed, however long that takes.
func (c *Checker) VerifyAfterCopy(ctx context.Context) (damage error) {
	return c.verify(ctx, allowance{unlimited, glance})
}

func (c *Checker) verify(ctx context.Context, limit allowance) error {
	if s, now := c.running(), c.opts.Replica.Snapshot(); s != nil && now.Sound && (now.CaughtUp || now.Closed) {
		s.hurry(ctx, s.files.List(), limit)
	}
	return c.conclude(ctx)
}

// VerifyForPromotion is Verify with more time, unless an operator has accepted the files since the last promotion.
func (c *Checker) VerifyForPromotion(ctx context.Context) error {
	var accepted bool
	if c.locked(func() { accepted, c.waived, c.accepted = c.accepted, c.accepted, false }); accepted {
		return nil
	}
	if s := c.running(); s != nil {
		s.hurry(ctx, s.filesForPromotion(), allowance{beforePromotion, glance})
	}
	return c.conclude(ctx)
}

func (c *Checker) running() (s *scrubber) {
	c.locked(func() { s = c.scrubber })
	return s
}

// hurry reads files for somebody who waits.
func (s *scrubber) hurry(ctx context.Context, files []wal.File, limit allowance) {
	read := func(parts []part, until time.Time) error {
		_, err := s.inspect(ctx, parts, inspection{readers: pressedReaders, until: until, step: s.c.opts.Replica.Advance})
		return err
	}
	began := time.Now()
	listing, cancel := context.WithTimeout(ctx, limit.due/2)
	defer cancel()
	var parts []part
	for some := range slices.Chunk(files, manyFiles) {
		parts = append(parts, s.survey(listing, some)...)
		s.c.opts.Replica.Advance()
	}
	due, unchanged := s.divide(parts, 0)
	err := read(due, began.Add(limit.due))
	if err == nil && limit.unchanged > 0 {
		err = read(unchanged, time.Now().Add(limit.unchanged))
	}
	if err != nil && ctx.Err() == nil {
		s.c.opts.Log.Warn("the server's pages can't be judged yet", "error", err)
	}
}

// VerifyPages is Verify, after a new reading of every page. It first learns which pages were in use at the redo point
// of a checkpoint that has ended, since only that tells a page which was zeroed from an empty one. It calls step as it gets on.
func (c *Checker) VerifyPages(ctx context.Context, redo wal.LSN, step func()) (damage, err error) {
	s := c.running()
	if s == nil {
		return nil, errors.New("what the server's files must hold is not known: this replica's log has the cause")
	}
	if err := s.extents.awaitSettled(ctx, redo, step); err != nil {
		return nil, err
	}
	if _, err := s.inspect(ctx, s.survey(ctx, s.files.List()), inspection{readers: 1, step: step}); err != nil {
		return nil, err
	}
	return c.conclude(ctx), context.Cause(ctx)
}

func (x *extents) awaitSettled(ctx context.Context, redo wal.LSN, step func()) error {
	ctx, cancel := sched.WhileAdvancing(ctx, settlePatience, func() uint64 { return uint64(x.settledAt()) })
	defer cancel()
	replica := x.c.opts.Replica
	replica.NoteRedo(redo)
	for goal := replica.Snapshot().Log.Size.Boundary(redo); x.settledAt() < goal; step() {
		if x.c.AskForLook(); !sched.Rest(ctx, LookEvery/10) {
			return context.Cause(ctx)
		}
	}
	return nil
}
