package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// settlePatience is how long VerifyPages waits while the extents get no nearer to a checkpoint.
const settlePatience = time.Minute

// pressedReaders read side by side while somebody waits.
const pressedReaders = 4

const (
	// beforeLogin is how long pages may be read while the port holds a login.
	beforeLogin = time.Second
	// glance is enough for the unchanged files of a small shard. A disk can change a page and leave no trace.
	glance = 100 * time.Millisecond
)

// Verify returns the evidence against the server's files, after a thorough look and a short reading of those that have changed.
// It may leave some unread, so whatever is made from the files must be checked again.
func (c *Checker) Verify(ctx context.Context) (damage error) {
	if s := c.readable(); s != nil {
		limited, cancel := context.WithTimeout(ctx, beforeLogin/2)
		defer cancel()
		until := time.Now().Add(beforeLogin)
		due, _ := s.divide(s.surveyInSteps(limited, s.files.List()), 0)
		if err := s.hurry(ctx, due, until); err != nil && ctx.Err() == nil {
			c.opts.Log.Warn("the server's pages can't be judged yet", "error", err)
		}
	}
	return c.conclude(ctx)
}

// VerifyAfterCopy is Verify, but reads every file that has changed, however long that takes, and fails if it can't.
func (c *Checker) VerifyAfterCopy(ctx context.Context) error {
	var unread error
	if s := c.readable(); s != nil {
		unread = s.readWhole(ctx, s.files.List(), anyDatabase, glance)
	}
	return cmp.Or(c.conclude(ctx), unread)
}

// VerifyForPromotion is Verify, with the reading that promotion.go describes, unless an operator has accepted the files since the last promotion.
// It may leave work to VerifyPromoted and VerifyDatabase, which must come before any client.
func (c *Checker) VerifyForPromotion(ctx context.Context) error {
	var accepted bool
	if c.locked(func() { accepted, c.waived, c.accepted, c.unasked = c.accepted, c.accepted, false, false }); accepted {
		return nil
	}
	var unread error
	if s := c.running(); s != nil {
		unasked := s.askServer(ctx) != nil || !c.opts.Replica.Snapshot().measurable()
		c.locked(func() { c.unasked = unasked })
		defer s.borrowReadings(ctx)()
		unread = s.readForPromotion(ctx, glance)
	}
	return cmp.Or(c.conclude(ctx), unread, context.Cause(ctx))
}

// VerifyPromoted finishes the check of a server that could not say, as a standby, what it had replayed and had yet to write.
// Some standbys take no session until they are promoted.
func (c *Checker) VerifyPromoted(ctx context.Context) error {
	if !c.Owed() {
		return nil
	}
	s := c.running()
	if s == nil {
		return unchecked(errors.New("the server has stopped"))
	}
	for err := s.askServer(ctx); err != nil; err = s.askServer(ctx) {
		if server.LockedOut(err) != nil || c.opts.Replica.Snapshot().Stopped || !sched.Rest(ctx, LookEvery/10) {
			return unchecked(err)
		}
	}
	if err := c.opts.Replica.Await(ctx, func(now Snapshot) bool { return now.Promoted || now.Stopped }); err != nil {
		return err
	}
	// What followed the checkpoint is forgotten if the server stops meanwhile.
	err := cmp.Or(s.readForPromotion(ctx, 0), unchecked(s.findBuffers(ctx, 0)))
	if !c.Findings().Losses.Empty() {
		err = cmp.Or(c.conclude(ctx), err)
	}
	c.locked(func() { c.unasked = err != nil })
	c.opts.Replica.Wake()
	return err
}

// Owed reports whether a primary's clients must wait for VerifyPromoted.
func (c *Checker) Owed() (owed bool) {
	c.locked(func() { owed = c.unasked })
	return owed
}

func (c *Checker) running() (s *scrubber) {
	c.locked(func() { s = c.scrubber })
	return s
}

// readable is running, but gives nil while the log does not account for what the files hold.
func (c *Checker) readable() *scrubber {
	if !c.opts.Replica.Snapshot().measurable() {
		return nil
	}
	return c.running()
}

func anyDatabase(uint32) bool { return true }

func unchecked(why error) error {
	if why == nil {
		return nil
	}
	return fmt.Errorf("its files could not be checked: %w", why)
}

// readWhole measures the files of the chosen databases, which are listed, and reads every part of them that is due.
// It then reads the other parts for a while. It returns nil only if all that it should have found is in the losses.
func (s *scrubber) readWhole(ctx context.Context, listed []wal.File, chosen func(database uint32) bool, others time.Duration) error {
	if err := s.follow(ctx, math.MaxInt64, s.c.opts.Replica.Advance); err != nil {
		return unchecked(err)
	}
	// The Check measures them too, but a lock on a catalog can hold that up.
	if s.c.opts.Replica.Snapshot().measurable() {
		if err := s.extents.checkAwaited(ctx, s.extents.filesOf(chosen)); err != nil {
			return unchecked(err)
		}
	}
	due, unchanged := s.divide(s.surveyInSteps(ctx, s.withExpected(listed, chosen)), 0)
	if err := s.hurry(ctx, due, time.Time{}); err != nil || others == 0 {
		return unchecked(cmp.Or(err, ctx.Err()))
	}
	return unchecked(cmp.Or(s.hurry(ctx, unchanged, time.Now().Add(others)), ctx.Err()))
}

// withExpected adds the files that the log has written to, since no directory lists one that is lost.
func (s *scrubber) withExpected(listed []wal.File, chosen func(database uint32) bool) []wal.File {
	s.extents.mu.Lock()
	expected := slices.Collect(s.extents.filesOf(chosen))
	s.extents.mu.Unlock()
	seen := make(map[wal.File]bool, len(listed))
	return slices.DeleteFunc(slices.Concat(listed, expected, s.recent.files()), func(file wal.File) bool {
		again := seen[file]
		seen[file] = true
		return again || !chosen(file.Owner())
	})
}

func (s *scrubber) surveyInSteps(ctx context.Context, files []wal.File) (parts []part) {
	for some := range slices.Chunk(files, manyFiles) {
		parts = append(parts, s.survey(ctx, some)...)
		s.c.opts.Replica.Advance()
	}
	return parts
}

// hurry reads parts for somebody who waits.
func (s *scrubber) hurry(ctx context.Context, parts []part, until time.Time) error {
	_, err := s.inspect(ctx, parts, inspection{readers: pressedReaders, until: until, step: s.c.opts.Replica.Advance})
	return err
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
