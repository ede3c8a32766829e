package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// Every table's file is looked for when a server starts, and again after searchEvery. Where
	// removals can't be watched, or some were missed, that is blindSearchEvery.
	searchEvery, blindSearchEvery = 10 * time.Minute, 10 * time.Second
	// maxRemoved bounds the removals that are kept while no database can be asked about them.
	maxRemoved = 100_000
	// maxRefusals is how many logins in a row a database must refuse before an operator is told.
	maxRefusals = 3
	// wholeLook is the news that calls for more than measuring the files that were written.
	wholeLook = server.FilesChanged | server.CatalogChanged | server.Unannounced
)

// Check compares the files of one run of a server with its catalog.
type Check struct {
	// Templates is for whatever feeds the server.
	Templates *Templates

	checker *Checker
	// changes is nil if the files can't be watched.
	changes *server.Changes
	// settled says that the last look found all in order, and left nothing to do.
	settled bool
	// removed has the names of the files whose removal is not known to be the server's own doing.
	removed map[wal.File]string
	// extents and scrubber are nil if the files can't be measured.
	extents  *extents
	scrubber *scrubber
	// counted is when each database was last searched whole, and every how often that is.
	counted map[uint32]time.Time
	every   time.Duration
	// doubt is what the last look found wrong with a directory, or heard from the server against its data.
	doubt string
	// refusals counts, by database, the logins in a row that the server has refused for a cause that may last.
	refusals map[uint32]int
}

// Begin checks the files of a stopped server. It must come before the server starts, since replay covers up what the files lack.
// After an error the server must not start. Otherwise the caller must call Close.
func (c *Checker) Begin(ctx context.Context) (*Check, error) {
	k := c.newCheck()
	var err error
	if k.changes, err = c.opts.Home.WatchChanges(c.opts.Data); err != nil {
		c.opts.Log.Warn("a table's file that is removed may go unnoticed, since the data directory can't be watched", "error", err)
		k.every = blindSearchEvery
	}
	k.extents, err = c.checkStoppedFiles(ctx)
	c.locked(func() { c.findings.Locked = nil })
	c.opts.Replica.Announce()
	if err != nil {
		k.Close()
		return nil, err
	}
	if k.extents != nil {
		k.scrubber = newScrubber(k.extents, k.changes)
	}
	return k, nil
}

func (c *Checker) newCheck() *Check {
	return &Check{
		Templates: &Templates{replica: c.opts.Replica}, checker: c,
		removed: map[wal.File]string{}, counted: map[uint32]time.Time{}, every: searchEvery,
	}
}

// SearchAll looks for every relation's file at once, as a Check does now and then. The server must have caught up.
func (c *Checker) SearchAll(ctx context.Context) error { return c.newCheck().look(ctx, true, true) }

// Run looks at the files of the server that has been started, until ctx ends.
func (k *Check) Run(ctx context.Context, process *server.Process) {
	var scrubbing sync.WaitGroup
	defer scrubbing.Wait()
	if k.scrubber != nil {
		scrubbing.Go(func() { k.scrubber.run(ctx, process) })
	}
	rounds := k.checker.opts.Home.Lull.Rounds(server.FileCheckLoop, wholeLook|server.FilesWritten)
	k.checker.locked(func() { k.checker.rounds = rounds })
	for ctx.Err() == nil {
		k.step(ctx, rounds)
	}
}

// Close stops watching the files and clears the alerts. It is called once the server has stopped, or has failed to start.
func (k *Check) Close() {
	if k.changes != nil {
		k.changes.Close()
	}
	k.checker.locked(func() { k.checker.findings.Alerts, k.checker.scrubber = nil, nil })
}

// awaitLook waits until a look is due. It returns the count of requests for a thorough one, and whether any is unanswered.
func (k *Check) awaitLook(ctx context.Context, rounds *child.Rounds) (now Snapshot, asked uint64, urgent bool) {
	c := k.checker
	pressed := func() bool {
		c.locked(func() { asked, urgent = c.asked, c.asked > c.answered })
		return urgent && k.doubt == "" || k.extents != nil && k.extents.behind
	}
	switch {
	case pressed():
	case k.doubt != "":
		sched.Rest(ctx, LookEvery) // nothing may hurry the look that confirms a doubt
	default:
		rounds.Rest(ctx, LookEvery, k.settled)
	}
	if !pressed() {
		return c.opts.Replica.Snapshot(), asked, urgent
	}
	rest, cancel := context.WithTimeout(ctx, LookEvery)
	defer cancel()
	_ = c.opts.Replica.Await(rest, func(s Snapshot) bool { now = s; return pressed() && s.judgeable() }) // either way it is time to look
	return now, asked, urgent
}

// step waits until a look is due, and takes it.
func (k *Check) step(ctx context.Context, rounds *child.Rounds) {
	c := k.checker
	now, asked, urgent := k.awaitLook(ctx, rounds)
	k.takeChanges(rounds.Heard(server.Unannounced))
	if routine := k.settled && !urgent && now.judgeable(); routine && !rounds.Heard(wholeLook) && k.writtenAreWhole(ctx) {
		return
	}
	err := k.look(ctx, now.judgeable(), urgent)
	if ctx.Err() != nil {
		return
	}
	stored := k.conclude(err)
	if now.judgeable() && k.doubt == "" {
		c.locked(func() { c.answered = asked })
	}
	c.opts.Replica.Announce()
	blameless := len(k.removed) == 0 && c.Findings().Losses.Empty()
	k.settled = err == nil && stored && blameless && k.every == searchEvery
	if (now.judgeable() || now.Closed) && k.extents != nil {
		err := k.extents.keepUp(ctx)
		if k.settled = k.settled && err == nil && k.extents.measured(); err != nil && ctx.Err() == nil {
			c.opts.Log.Warn("what the server's files must hold can't be brought up to date", "error", err)
		}
	}
}

// takeChanges notes the files that have been removed or written. With all, every file counts as written.
func (k *Check) takeChanges(all bool) {
	var heard server.Heard
	if k.changes != nil {
		heard = k.changes.Take(k.removed)
	}
	if heard.Dropped || len(k.removed) > maxRemoved {
		k.every = blindSearchEvery
	}
	if k.extents != nil {
		k.extents.doubt(all || heard.AnyWritten, maps.Keys(heard.Written), maps.Keys(k.removed))
	}
	if len(k.removed) > maxRemoved {
		clear(k.removed)
	}
}

// writtenAreWhole measures the files that have been written, and reports whether that leaves nothing to look into.
func (k *Check) writtenAreWhole(ctx context.Context) bool {
	if k.extents == nil || len(k.removed) > 0 || k.extents.allDoubted {
		return false
	}
	return k.extents.check(ctx, nil, false) == nil && k.extents.measured() && k.checker.Findings().Losses.Empty()
}

// conclude believes what no catalog can confirm once two looks in a row have found the same, since one can fall within a DROP DATABASE.
// It reports whether the losses are stored.
func (k *Check) conclude(err error) (stored bool) {
	c, missing, doubt := k.checker, errors.Is(err, server.ErrDamaged), ""
	if server.BlamesData(err) {
		err = fmt.Errorf("%w: %w", server.ErrDamaged, server.OwnWords(err))
	}
	if errors.Is(err, server.ErrDamaged) {
		doubt = err.Error()
	}
	confirmed := doubt != "" && doubt == k.doubt
	k.doubt = doubt
	c.locked(func() {
		if c.findings.Locked = nil; errors.Is(err, fs.ErrPermission) {
			c.findings.Locked = err
		}
		// An error of the server's may pass, so it counts only while it lasts.
		if err == nil || confirmed && !missing {
			c.findings.Failing = err
		}
	})
	// This also stores what an earlier call failed to.
	failed := c.Amend(func(l *Losses) {
		if confirmed && missing {
			l.condemn(err)
		}
	})
	if failed != nil {
		c.opts.Log.Warn("a loss would be forgotten at a restart", "error", failed)
	}
	return failed == nil
}

// look returns nil only if it has looked at all that was due. What it finds in files, it adds to the losses.
func (k *Check) look(ctx context.Context, judgeable, thorough bool) error {
	c := k.checker
	if err := c.opts.Home.CheckFiles(c.opts.Data); err != nil {
		return err
	}
	if !judgeable {
		var refusal error
		if !c.opts.Replica.Snapshot().Up {
			_, refusal = c.opts.Session.Databases(ctx) // a server that lets nobody in may say why
		}
		return cmp.Or(refusal, errors.New("the server is still recovering"))
	}
	if err := c.opts.Home.CheckMap(c.opts.Data, "global"); err != nil {
		return err
	}
	var untold error
	if k.extents != nil {
		untold = k.extents.check(ctx, k.removed, thorough)
	}
	maps.DeleteFunc(k.removed, func(file wal.File, _ string) bool { return !file.IsRelation() })
	// The databases are listed after the suspects, so one that is not listed has been dropped.
	suspects := k.suspects()
	databases, err := c.opts.Session.Databases(ctx)
	if err != nil {
		return err
	}
	var shut []string
	refusals := map[uint32]int{}
	for _, d := range databases {
		var own []Loss
		if own = suspects[d.OID]; d.Open {
			own = slices.Concat(own, suspects[0]) // any database knows the shared catalogs
		}
		if delete(suspects, d.OID); len(own) == 0 && k.extents.putsOff() {
			untold = errors.New("a promotion goes first")
			continue
		}
		if err := k.search(ctx, d, own); errors.Is(err, server.ErrDamaged) || server.BlamesData(err) {
			// A database that is dropped or moved meanwhile takes its files with it.
			if now, failed := c.opts.Session.Databases(ctx); failed != nil || slices.Contains(now, d) {
				return cmp.Or(failed, err)
			}
		} else if err != nil {
			if untold = err; server.Refuses(err) {
				refusals[d.OID] = k.refusals[d.OID] + 1
			}
			if refusals[d.OID] >= maxRefusals {
				shut = append(shut, fmt.Sprintf("the database %s takes no session here: %v", d.Name, server.OwnWords(err)))
			}
		} else if d.Open {
			delete(suspects, 0)
		}
	}
	k.refusals = refusals
	c.locked(func() { c.findings.Alerts = shut })
	if delete(suspects, 0); k.extents != nil {
		k.extents.giveUp(c.Findings().Losses, suspects)
	}
	return errors.Join(untold, k.settle(slices.Concat(slices.Collect(maps.Values(suspects))...), nil))
}

// suspects returns, by database, what its catalog is to be asked about. Only a primary asks again about a file that is
// known to be lost. A standby may have spread the loss by then, as replay does when it clones a database.
func (k *Check) suspects() map[uint32][]Loss {
	suspects := map[uint32][]Loss{}
	stored, promoted := k.checker.Findings().Losses.Files, k.checker.opts.Replica.Snapshot().Promoted
	for _, s := range stored {
		if s.Holds == "" || promoted {
			suspects[s.File.Database] = append(suspects[s.File.Database], s)
		}
	}
	for file, name := range k.removed {
		suspects[file.Database] = append(suspects[file.Database], lostFile(file, name))
	}
	return suspects
}
