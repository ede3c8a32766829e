package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// ExtentsFile is beside the data.
	ExtentsFile = "extents"
	// While any of the files may have been written, all are measured every measureEvery, or after measureEach for each if that is longer.
	measureEvery, measureEach = 2 * LookEvery, time.Millisecond
	// Extents of over largeExtents bytes are stored again only once that frees as many of the log.
	largeExtents = 8 << 20
)

// extents knows how much each of the server's files must hold. A server can't tell that a file is short, or older than the rest, and nor
// can its catalog. So the files are measured once, when they are new, and from then on the log says what each checkpoint has added.
type extents struct {
	c     *Checker
	files *server.Files
	// version is the server's major one.
	version int

	// mu guards the rest once the server runs, against the scrubber.
	mu    sync.Mutex
	least wal.Extents
	// awaited says that a whole copy or a promotion waits for these.
	awaited bool
	// settled is how far least has grown with the log, and shrunk how far it has shrunk, in a log that had been cut so many times.
	settled, shrunk wal.LSN
	rewrites        int
	// stored is where settled was when they were last stored or loaded. The next start reads the log from there.
	stored wal.LSN
	// term is that of the record which ends at settled.
	term uint64
	// goal is the redo point of the last checkpoint, and earlierGoal that of the one before.
	goal, earlierGoal wal.LSN
	// forgiven is where the log ended when an operator last accepted damage. No page need have what was logged before that.
	forgiven wal.LSN
	// allMeasured is when the last measuring of every file began.
	allMeasured time.Time
	// storedBytes is how large they were when they were last stored.
	storedBytes int
	// behind says that there is more to settle, and learned that the scrubber has added pages in use.
	unstored, behind, learned bool

	// The rest belongs to the Check. doubted has the files that have changed since they were measured, and with allDoubted any may have.
	doubted    map[wal.File]bool
	allDoubted bool
	// due is the soonest that all of them are measured again unasked.
	due time.Time
	// many says that there were over manyFiles at the last check.
	many atomic.Bool
}

type storedExtents struct {
	Settled  wal.LSN        `json:"settled"`
	Term     uint64         `json:"term,omitempty"`
	Forgiven wal.LSN        `json:"forgiven,omitempty"`
	Files    []storedExtent `json:"files"`
	// Times has the files of pg_commit_ts, which earlier releases must not see, since they can't name them.
	Times []storedExtent `json:"times,omitempty"`
}

type storedExtent struct {
	wal.File
	wal.Extent
}

// checkStoppedFiles adds to the losses what the files of a stopped server lack. With an error that may not be recorded, and
// the server must not start. Otherwise the result is for later checks, or nil if none can be made.
func (c *Checker) checkStoppedFiles(ctx context.Context) (*extents, error) {
	c.needLog(math.MaxUint64)
	x, start, err := c.openExtents(ctx)
	if errors.Is(err, server.ErrPageSize) {
		c.opts.Log.Warn("the server's files can't be checked", "error", err)
		return nil, ctx.Err()
	} else if err != nil {
		return nil, unchecked(err)
	}
	for {
		v := c.opts.Replica.Snapshot()
		short, err := x.checkStopped(ctx, v, start)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case c.unchanged(v) != nil:
		case err != nil:
			return nil, fmt.Errorf("checking the server's files: %w", err)
		case v.Sound:
			c.needLog(x.stored)
			return x, x.report(short)
		case len(short) > 0:
			// What emptied a file may have been in the tail that was cut, but a rewind would trust the file either way.
			return nil, fmt.Errorf("%w: %s may have lost pages", ErrUnfit, x.files.Name(wal.Page{File: short[0].file}))
		default:
			return nil, nil
		}
	}
}

// openExtents returns empty ones for a stopped server, and where its replay will start.
func (c *Checker) openExtents(ctx context.Context) (*extents, server.Start, error) {
	start, err := c.opts.Home.ReadStart(ctx, c.opts.Data)
	x := &extents{c: c, version: c.opts.Home.Version(c.opts.Data), doubted: map[wal.File]bool{}}
	if err == nil {
		x.files, err = c.opts.Home.OpenFiles(ctx, c.opts.Data)
	}
	return x, start, err
}

// catchUp is load, and then makes the extents those of the point where a stopped server's replay will start.
func (x *extents) catchUp(ctx context.Context, v Snapshot, start server.Start) (known bool, err error) {
	if known, err = x.load(v, v.Measured && !start.Copied); err != nil {
		return false, err
	}
	// The checkpoint of data that has diverged may not be in the log.
	if known && v.Sound {
		if err := x.settle(ctx, v, start.Redo, math.MaxInt64); err != nil {
			return false, err
		}
	}
	// Replay begins by putting older images in the place of the pages that have changed since.
	if redo := v.Log.Size.Boundary(start.Redo); x.settled > redo {
		x.least.Unsettle(redo)
	}
	return known, nil
}

func (x *extents) checkStopped(ctx context.Context, v Snapshot, start server.Start) ([]shortfall, error) {
	known, err := x.catchUp(ctx, v, start)
	if err != nil {
		return nil, err
	}
	// Data that has just been copied or rewound has its source's lengths.
	if !known || start.Copied {
		if err := x.begin(v, start.Redo, start.Copied); err != nil {
			return nil, err
		}
	}
	if v.Sound {
		x.learnCommits(v, start, !known)
	}
	// Otherwise the next start would learn again, from files that may have been harmed by then.
	if !known {
		if err := x.store(); err != nil {
			return nil, err
		}
	}
	if !v.Measured {
		if err := x.c.opts.Replica.NoteMeasured(); err != nil {
			return nil, err
		}
	}
	x.allMeasured = time.Now()
	return x.shortfalls(ctx, maps.Keys(x.least), nil)
}

// load reports whether there are stored extents that the log can bring up to date. If they are damaged, or are expected and gone, the
// data is condemned. Whatever harmed them may have harmed that too, and nothing else could tell.
func (x *extents) load(v Snapshot, expected bool) (known bool, err error) {
	content, err := x.c.opts.Home.ReadFile(x.c.beside(ExtentsFile))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && expected:
		return false, x.c.Distrust("it has lost the list of what its files must hold")
	case missing:
		return false, nil
	case err != nil:
		return false, err
	}
	var stored storedExtents
	if err := sealed.Decode("the list of what its files must hold", content, &stored); err != nil {
		return false, x.c.Distrust(err.Error())
	}
	if stored.Settled < v.Log.Start() {
		return false, nil
	}
	x.least, x.settled, x.stored, x.shrunk = wal.Extents{}, stored.Settled, stored.Settled, 0
	for _, f := range slices.Concat(stored.Files, stored.Times) {
		x.least[f.File] = f.Extent
	}
	// A failover that gives up writes may have cut what these rest on. Those of a backup's data have no term yet.
	if x.term, x.forgiven = stored.Term, stored.Forgiven; x.settled > v.End || x.term != 0 && x.term != v.Eras.TermAt(x.settled) {
		x.least.Unsettle(0)
	}
	return true, nil
}

// begin takes the files as they are for the least that they must hold. It keeps what their pages must hold, since that is the same in any data of this log.
// A copy or a rewind has synced them already.
func (x *extents) begin(v Snapshot, redo wal.LSN, synced bool) (err error) {
	earlier, asOf := x.least, x.settled
	if x.settled = redo; redo < v.Log.Start() {
		x.settled = v.End
	}
	if asOf < v.Log.Size.Boundary(x.settled) {
		earlier = nil // a record in between may have cut a file short
	}
	if x.least, err = x.files.Measure(synced); err != nil {
		return x.c.opts.Replica.CheckSync(err)
	}
	for file, extent := range x.least {
		extent.Used = earlier[file].Used.Below(extent.Pages)
		extent.Stamps, extent.Tallies = earlier[file].Stamps, earlier[file].Tallies
		x.least[file] = extent
	}
	x.term, x.unstored = v.Eras.TermAt(x.settled), true
	return x.store()
}

// learnCommits takes from a stopped server's files the statuses of transactions that had ended before its checkpoint.
func (x *extents) learnCommits(v Snapshot, start server.Start, first bool) {
	checkpoint, err := v.Log.Checkpoint(start.Checkpoint, v.End)
	if err != nil { // an adopted standby's log begins after its checkpoint
		checkpoint = wal.Checkpoint{OldestTransaction: start.OldestTransaction, NextTransaction: start.NextTransaction}
	}
	// After the first time the log gives the rest, whose commits may be in a tail that is yet to be cut.
	if !first {
		checkpoint.NextTransaction = checkpoint.OldestRunning
	}
	buffer := make([]byte, server.PageSize)
	for file, extent := range x.least {
		for at := (wal.Page{File: file}); !file.IsRelation() && file.Database == wal.CommitLog && at.Block < extent.Pages; at.Block++ {
			x.least.LearnCommits(at, checkpoint, v.Log.Size.Boundary(start.Redo), func() []byte {
				page, _ := x.files.Read(at, buffer) // the server says so if it can't read that
				x.unstored = true
				x.advance()
				return page
			})
		}
	}
}

func (x *extents) encode() []byte {
	stored := storedExtents{Settled: x.settled, Term: x.term, Forgiven: x.forgiven}
	for file, extent := range x.least {
		if file.HoldsTimes() {
			stored.Times = append(stored.Times, storedExtent{file, extent})
		} else {
			stored.Files = append(stored.Files, storedExtent{file, extent})
		}
	}
	return sealed.Encode(stored)
}

func (x *extents) store() error {
	if !x.unstored {
		return nil
	}
	content := x.encode()
	if err := x.c.opts.Home.Put(x.c.beside(ExtentsFile), content); err != nil {
		return x.c.opts.Replica.CheckSync(err)
	}
	x.unstored, x.stored, x.storedBytes = false, x.settled, len(content)
	return nil
}

// forgive takes in that an operator has accepted damage, if one has. Otherwise that would be found again, here and in every copy.
func (x *extents) forgive() {
	var before wal.LSN
	if x.c.locked(func() { before = x.c.forgiven }); before <= x.forgiven {
		return
	}
	x.c.stamping.Lock()
	defer x.c.stamping.Unlock()
	for file, extent := range x.least {
		extent.Used = nil
		x.least[file] = extent
	}
	x.forgiven, x.unstored, x.storedBytes = before, true, 0
}

// settle takes in the records before a checkpoint's redo point, for about as long as limit. If there is one, it gives way to a promotion.
func (x *extents) settle(ctx context.Context, v Snapshot, redo wal.LSN, limit time.Duration) error {
	began := time.Now()
	goal := min(v.Log.Size.Boundary(redo), v.End)
	if goal > x.goal {
		x.earlierGoal, x.goal = cmp.Or(x.goal, goal), goal
	}
	err := x.c.readLog(ctx, v, x.settled, goal, func(records []byte, at wal.LSN) bool {
		x.c.restamp(func() {
			x.least.Settle(v.Log.Size, x.version, records, at)
			x.settled, x.shrunk, x.unstored, x.allDoubted = at+wal.LSN(len(records)), 0, true, true
		})
		x.advance()
		return limit == math.MaxInt64 || time.Since(began) < limit && !x.c.opts.Replica.Snapshot().promoting()
	})
	if errors.Is(err, wal.ErrInvalid) && x.c.unchanged(v) == nil {
		x.c.opts.Log.Warn("what the server's files must hold is no longer known", "error", err)
		x.c.restamp(func() { x.least, x.settled, x.unstored, err = wal.Extents{}, goal, true, nil })
	}
	x.term, x.behind = v.Eras.TermAt(x.settled), err == nil && x.settled < goal
	x.forgive()
	return err
}

// keepUp follows the checkpoints of a server that runs.
func (x *extents) keepUp(ctx context.Context) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	v := x.c.opts.Replica.Snapshot()
	if v.promoting() {
		x.behind, x.allDoubted = false, true // so that the Check neither hurries nor sleeps
		return nil
	}
	// A closed server makes restartpoints, and can't be asked about them. No log is trimmed until they are known.
	if v.Closed {
		start, err := x.c.opts.Home.ReadStart(ctx, x.c.opts.Data)
		if err != nil {
			return err
		}
		v.Redo = start.Redo
		x.c.opts.Replica.NoteRedo(v.Redo)
	}
	err := x.settle(ctx, v, v.Redo, LookEvery)
	// What is stored outlasts a rewind, so it must not rest on a tail that may yet be cut.
	worthIt := x.storedBytes <= largeExtents || x.settled-x.stored >= wal.LSN(x.storedBytes)
	if err == nil && !x.behind && x.settled <= v.Commit && worthIt {
		err = x.store()
	}
	x.c.needLog(x.stored)
	return err
}

// advance shows that the look is not stuck, and so nor is a server which has yet to start.
func (x *extents) advance() {
	x.c.locked(func() { x.c.steps++ })
	if x.awaited || !x.c.opts.Replica.Snapshot().Up {
		x.c.opts.Replica.Advance()
	}
}

// needLog keeps the log from being trimmed beyond an address.
func (c *Checker) needLog(from wal.LSN) { c.locked(func() { c.findings.LogNeeded = from }) }

// doubt has some files measured at the next check, or all.
func (x *extents) doubt(all bool, changed ...iter.Seq[wal.File]) {
	for _, files := range changed {
		for file := range files {
			x.doubted[file] = true
		}
	}
	if x.allDoubted = x.allDoubted || all || len(x.doubted) > maxRemoved; len(x.doubted) > maxRemoved {
		clear(x.doubted)
	}
}

// giveUp forgets the databases that have losses and that the catalog does not list. A DROP DATABASE discards
// changed pages before it logs anything, so one that is cut short leaves files that would be found wanting for ever.
func (x *extents) giveUp(found Losses, unlisted map[uint32][]Loss) {
	gone := map[uint32]bool{}
	for _, loss := range found.Files {
		if unlisted[loss.File.Database] != nil {
			gone[loss.File.Database] = true
		}
	}
	if len(gone) == 0 {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.c.stamping.Lock()
	defer x.c.stamping.Unlock()
	maps.DeleteFunc(x.least, func(file wal.File, _ wal.Extent) bool { return file.IsRelation() && gone[file.Database] })
	x.unstored, x.storedBytes = true, 0
}

// measured reports whether no file is in doubt.
func (x *extents) measured() bool { return !x.allDoubted && len(x.doubted) == 0 }

// check measures those of a running server's files that are in doubt, or all if that is asked for. Those that were removed count as empty.
func (x *extents) check(ctx context.Context, removed map[wal.File]string, asked bool) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	gone := map[wal.File]bool{}
	for file := range removed {
		if !file.IsRelation() {
			gone[file] = true
		}
	}
	files, all := maps.Keys(x.doubted), asked || x.allDoubted && !time.Now().Before(x.due)
	if x.many.Store(len(x.least) > manyFiles); x.c.opts.Replica.Snapshot().promoting() {
		all = false // it measures those that have changed
	} else if all {
		files = x.politely(func() { all = false })
	}
	began := time.Now()
	short, err := x.shortfalls(ctx, files, gone)
	if all {
		x.due = time.Now().Add(max(measureEvery, time.Duration(len(x.least))*measureEach) - LookEvery/2)
	}
	if err == nil {
		err = x.report(short)
	}
	if err == nil {
		clear(x.doubted)
		if all {
			x.allDoubted, x.allMeasured = false, began
		}
	}
	return err
}

// shortfall is a file as it was found, when it held less than it should.
type shortfall struct {
	file    wal.File
	pages   uint32
	missing bool
	// stale says that the page which the file's extent names is older than that says.
	stale bool
}

func (s shortfall) of(least wal.Extent) bool {
	return s.pages < least.Pages || s.stale && least.Changed != 0
}

// shortfalls measures some files, and returns those whose state no record in the log accounts for.
func (x *extents) shortfalls(ctx context.Context, files iter.Seq[wal.File], gone map[wal.File]bool) (short []shortfall, err error) {
	defer x.c.locked(func() { x.c.measurements++ })
	page := make([]byte, server.PageSize)
	for file := range files {
		least, known := x.least[file]
		if !known {
			continue
		}
		found := shortfall{file: file, missing: true}
		if !gone[file] {
			// A file that can't be read now may be sound, and the server says so if it is not.
			if found.pages, found.missing, err = x.files.Pages(file); scarce(err) {
				return nil, err
			} else if err != nil {
				continue
			}
		}
		stale := func() bool {
			read, _ := x.files.Read(wal.Page{File: file, Block: least.Block}, page) // as above
			return len(read) > 0 && !server.HasChange(read, wal.Stamp(least.Changed))
		}
		// One read may overlap a write.
		if found.stale = least.Changed != 0 && stale() && stale(); found.of(least) {
			short = append(short, found)
		}
		if x.advance(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if len(short) == 0 {
		return nil, nil
	}
	v, err := x.c.wholeLog(ctx)
	if err != nil {
		return nil, err
	}
	if x.shrunk = max(x.shrunk, x.settled); x.rewrites != v.Rewrites {
		x.shrunk, x.rewrites = x.settled, v.Rewrites
	}
	err = x.c.readLog(ctx, v, x.shrunk, v.End, func(records []byte, at wal.LSN) bool {
		x.c.restamp(func() { x.least.Shrink(v.Log.Size, records, at) })
		x.shrunk = at + wal.LSN(len(records))
		x.advance()
		return true
	})
	return slices.DeleteFunc(short, func(s shortfall) bool { return !s.of(x.least[s.file]) }), err
}

// report moves files from the extents to the losses.
func (x *extents) report(short []shortfall) error {
	var found []Loss
	for _, s := range short {
		least := x.least[s.file]
		name := x.files.Name(wal.Page{File: s.file, Block: s.pages})
		switch {
		case s.pages >= least.Pages:
			found = append(found, flaw{Page: wal.Page{File: s.file, Block: least.Block}, fault: outdated}.loss(x.files))
		case s.missing:
			found = append(found, lostFile(s.file, name))
		default:
			found = append(found, flaw{Page: wal.Page{File: s.file, Block: s.pages}, fault: cutOff, least: least.Pages}.loss(x.files))
		}
	}
	if err := x.c.Amend(func(l *Losses) { l.add(found...) }); err != nil {
		return err
	}
	x.c.stamping.Lock()
	defer x.c.stamping.Unlock()
	for _, s := range short {
		// The server leaves an empty file of a table that was never committed. Of any other, the scrubber must still know what it lacks.
		if least := x.least[s.file]; s.pages > 0 {
			x.least[s.file] = wal.Extent{Pages: min(s.pages, least.Pages), Used: least.Used, Stamps: least.Stamps}
		} else {
			delete(x.least, s.file)
		}
		x.unstored = true
	}
	return nil
}
