package sim

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
)

// watchedEngine shows the judge what a guard has its database do.
type watchedEngine struct {
	*simdb.DB
	replica *replica
	judge   *judge
	leading bool
	term    uint64
	// unready stands in for an engine that rebuilds its data, as simdb never does.
	unready string
	// damage stands in for one with files of its own.
	damage string
	// promotion is how long it takes to open a term.
	promotion time.Duration
	// prepared is the restore whose data this run has ready, or nil.
	prepared *restoration
	server   server
}

func (e *watchedEngine) State() engine.State {
	state := e.DB.State()
	state.BulkLoad = e.leading && e.replica.shard.shape.BulkLoad
	state.Report(engine.Unready, e.unready)
	state.Report(engine.Damaged, e.damage)
	if e.damage != "" {
		state.Report(engine.Unusable, e.damage)
	}
	e.reportServer(&state)
	if e.replica.ailment != nil {
		e.replica.ailment(&state)
	}
	return state
}

func (e *watchedEngine) Features() engine.Features {
	features := e.DB.Features()
	features.FileKeeper, features.Restarter = e, e
	if e.replica.shard.shape.Breaks {
		features.BackupKeeper = backupKeeper{e}
	}
	return features
}

func (e *watchedEngine) AcceptDamage() error {
	e.damage = ""
	e.replica.guard.Changed()
	return nil
}

// DistrustFiles does nothing unless the replica stands in for one with files, since simdb's data is its log.
func (e *watchedEngine) DistrustFiles(why string) error {
	if e.replica.hasFiles {
		e.damage = why
	}
	return nil
}

func (e *watchedEngine) Lead(term uint64) error {
	if e.damage != "" {
		e.judge.fail(P5, "%s was promoted on damaged files", e.replica.id())
	}
	e.leading, e.term = true, term
	state := e.State()
	e.judge.opened(opening{replica: e.replica.id(), term: term, terms: slices.Clone(state.Terms), end: state.End})
	if e.promotion > 0 {
		e.replica.process.Sleep(e.promotion)
	}
	return e.DB.Lead(term)
}

func (e *watchedEngine) Yield() error {
	e.stopLeading()
	return e.DB.Yield()
}

func (e *watchedEngine) Suspend() error {
	e.stopLeading()
	return e.DB.Suspend()
}

// Configure checks that a repair of a leading primary's settings leaves it a primary.
func (e *watchedEngine) Configure(settings *api.Settings) error {
	if (settings.GetReadOnly() || settings.GetSource() != "") && e.leading && e.replica.status().GetLeading() {
		e.judge.fail(P4, "%s was given a follower's settings while it led", e.replica.id())
	}
	return e.DB.Configure(settings)
}

func (e *watchedEngine) Commit(index uint64) {
	if e.leading {
		e.judge.acknowledged(e, shard.Position{Term: e.term, Index: index})
	} else if at := positionAt(e.State().Terms, index); !e.judge.wasAcknowledged(at) {
		e.judge.fail(P5, "%s committed %v, which no primary has acknowledged", e.replica.id(), at)
	}
	e.DB.Commit(index)
}

// positionAt gives an index its term, in a log whose terms begin so.
func positionAt(terms []shard.Position, index uint64) shard.Position {
	at := shard.Position{Index: index}
	for _, first := range terms {
		if first.Index <= index {
			at.Term = first.Term
		}
	}
	return at
}

func (e *watchedEngine) Append(chunk *api.Chunk) error {
	e.judge.checkFarEntry(e.replica, shard.PositionOf(chunk.GetLast()))
	err := e.DB.Append(chunk)
	e.judge.stored(e.replica.id(), e.State().Durable)
	return err
}

func (e *watchedEngine) Cut(index uint64) error {
	e.judge.reached(TailCut)
	e.replica.shard.reach(Cutting, "", e.replica.id())
	e.judge.notef("%s cuts its log from %v to index %d", e.replica.id(), e.State().End, index)
	return e.DB.Cut(index)
}

func (e *watchedEngine) TakeCopy() (engine.CopyTarget, error) {
	target, err := e.DB.TakeCopy()
	target.Installer = watchedCopy{target.Installer, e}
	return target, err
}

type watchedCopy struct {
	engine.Installer
	engine *watchedEngine
}

func (c watchedCopy) Finish() error {
	e, before := c.engine, c.engine.State().End
	sound := e.replica.status().GetDisk() != api.Disk_DISK_DAMAGED
	e.replica.shard.reach(Installing, "", e.replica.id())
	err := c.Installer.Finish()
	if err == nil {
		e.unready, e.damage, e.replica.lostIn = "", "", 0 // whatever this run had lost is back once it is proven
		if e.judge.reached(WholeCopy); e.replica.status().GetCopy().GetReusedBytes() >= 16<<10 {
			e.judge.reached(CopyResumed)
		}
		e.judge.notef("%s takes a whole copy, from %v to %v", e.replica.id(), before, e.State().End)
		e.judge.stored(e.replica.id(), e.State().Durable)
		if sound && e.State().End.Before(before) {
			e.judge.fail(Backward, "%s had a sound log up to %v, and took a copy that ends at %v", e.replica.id(), before, e.State().End)
		}
	}
	return err
}

// opening is the log that a primary began its term with.
type opening struct {
	replica string
	term    uint64
	terms   []shard.Position
	end     shard.Position
}

func (o opening) holds(p shard.Position) bool {
	i := slices.IndexFunc(o.terms, func(first shard.Position) bool { return first.Term == p.Term })
	return i >= 0 && p.Index <= o.end.Index && (i == len(o.terms)-1 || p.Index < o.terms[i+1].Index)
}

// Read gives old entries a few at a time, so that faults can strike in the middle of a catch-up. While a disk is
// slow, each batch costs its follower seconds, so batches then have the size that the product asks for.
func (e *watchedEngine) Read(after uint64, maxBytes int) (*api.Chunk, error) {
	const recentEntries = 8
	slow := slices.ContainsFunc(e.replica.shard.replicas, func(r *replica) bool { return r.slowDisk > 0 })
	if !slow && after+recentEntries < e.DB.State().Applied {
		maxBytes = min(maxBytes, int(simdb.Tiny().SegmentBytes))
	}
	return e.DB.Read(after, maxBytes)
}
