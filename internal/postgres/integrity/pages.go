package integrity

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// settlePatience is how long VerifyPages waits while the extents get no nearer to a checkpoint.
const settlePatience = time.Minute

// VerifyPages is Verify, after a new reading of every page. It first learns which pages were in use at the redo point
// of a checkpoint that has ended, since only that tells a page which was zeroed from an empty one. It calls step as it gets on.
func (c *Checker) VerifyPages(ctx context.Context, redo wal.LSN, step func()) (damage, err error) {
	var x *extents
	if c.locked(func() { x = c.scrubbed }); x == nil {
		return nil, errors.New("what the server's files must hold is not known: this replica's log has the cause")
	}
	if err := x.awaitSettled(ctx, redo, step); err != nil {
		return nil, err
	}
	s := &scrubber{c: c, files: x.files, extents: x, buffer: make([]byte, scrubBytes), bad: map[wal.Page]badPage{}}
	for _, file := range s.files.List() {
		s.scan(ctx, file, false, func(time.Duration) { step() })
	}
	for s.doubts() && sched.Rest(ctx, LookEvery) {
		if err := s.review(ctx); err != nil {
			return nil, err
		}
	}
	return c.Verify(ctx), context.Cause(ctx)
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

// doubts reports whether a bad page has yet to be either excused or reported.
func (s *scrubber) doubts() bool {
	for _, page := range s.bad {
		if page.excusedAt == 0 {
			return true
		}
	}
	return false
}
