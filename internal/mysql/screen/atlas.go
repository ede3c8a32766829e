package screen

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// atlas keeps a server's definitions. It is told of each statement in the log before the server commits that, so it is never behind.
type atlas struct {
	// asking is held while the server is asked.
	asking sync.Mutex
	// current is what can be said without asking it, or nil if that has yet to be worked out.
	current atomic.Pointer[chart]

	mu sync.Mutex
	// known has what the server has said, and what is foreseen of the changes. Surveyed says that it has been asked about everything.
	known    definitions
	surveyed bool
	// drawn is the reach of known, or nil until that is needed.
	drawn *reach
	// changes are those that it has not been asked about since they committed, in the log's order.
	changes []change
}

// chart is a reach that is right for all but some words.
type chart struct {
	*reach
	// doubtful has the words that may lead to something about which the server has yet to be asked.
	doubtful map[string]bool
}

// NoteStatement must be told of each statement of the log, before the server commits it.
func (s *Screen) NoteStatement(gtid binlog.GTID, logged binlog.Statement) {
	c, pieces, changes := changeBy(logged)
	if !changes {
		return
	}
	a := &s.atlas
	a.mu.Lock()
	defer a.mu.Unlock()
	c.gtid, c.foreseen = gtid, a.known.foresee(pieces)
	if len(a.changes) >= maxKept {
		a.changes, c.anything = nil, true
	}
	a.changes = append(a.changes, c)
	a.known.add(c.foreseen...)
	a.drawn = nil
	a.current.Store(nil)
	if renames := pieces[0].Has("rename"); renames || len(c.parents) > 0 {
		s.keyLocks.noteNewKey(a.draw(), renames)
	}
}

// standing returns the present chart's parts, or a nil reach. It does not wait.
func (a *atlas) standing() (_ *reach, doubtful map[string]bool) {
	if c := a.current.Load(); c != nil {
		return c.reach, c.doubtful
	}
	return nil, nil
}

// upToDate reports whether the server has been asked about every change.
func (a *atlas) upToDate() bool {
	reach, doubtful := a.standing()
	return reach != nil && doubtful == nil
}

// reachFor returns a reach that is right for a command, or nil if none is at hand. It does not wait.
func (a *atlas) reachFor(text string) *reach {
	reach, doubtful := a.standing()
	if doubtful == nil {
		return reach
	}
	// What is walked may run text that it does not show.
	if mustBeWalked(text) || anyAmong(wordsOf(text), doubtful) {
		return nil
	}
	return reach
}

func anyAmong(words iter.Seq[string], among map[string]bool) bool {
	for word := range words {
		if among[word] {
			return true
		}
	}
	return false
}

// sketch makes a chart from what is known so far, and reports whether it has made a new one.
func (a *atlas) sketch() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.current.Load() != nil || !a.surveyed || slices.ContainsFunc(a.changes, func(c change) bool { return c.anything }) {
		return false
	}
	a.current.Store(&chart{a.draw(), a.known.doubtfulAfter(a.changes)})
	return true
}

// draw returns the reach of what is known so far. The caller holds mu.
func (a *atlas) draw() *reach {
	if a.drawn == nil {
		a.drawn = a.known.reach()
	}
	return a.drawn
}

// hazards returns all that the server's programs are known or foreseen to have. It does not wait for the server.
func (a *atlas) hazards() hazards {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.draw().any.hazards
}

// readsOf returns the settings that a table's own expressions may read. It does not wait for the server.
func (a *atlas) readsOf(name string) (read settings) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range a.known[keyOf(name)] {
		read |= d.own.reads
	}
	return read
}

// reachAfter returns a reach for a command. It covers all that has committed, and all that the command's statements may add.
// It waits for the server only if the command may depend on a change that the server has yet to be asked about.
func (s *Screen) reachAfter(ctx context.Context, text string, statements [][]syntax.Phrase) (*reach, error) {
	a := &s.atlas
	update := func(ctx context.Context) (any, error) { return nil, a.update(ctx, s.forCheck) }
	if len(statements) == 0 {
		sketched := a.sketch()
		if reach := a.reachFor(text); reach != nil {
			if sketched {
				// The question goes on with nobody waiting, so that changes do not pile up.
				unwaited, cancel := context.WithCancel(ctx)
				cancel()
				_, _ = askApart(unwaited, s, nil, update) // A command that depends on it asks again.
			}
			return reach, nil
		}
	}
	if !a.upToDate() {
		if _, err := askApart(ctx, s, nil, update); err != nil {
			return nil, unchecked(err)
		}
	}
	a.mu.Lock()
	if !slices.ContainsFunc(statements, func(pieces []syntax.Phrase) bool { return len(a.known.foresee(pieces)) > 0 }) {
		defer a.mu.Unlock()
		return a.draw(), nil
	}
	later := maps.Clone(a.known)
	a.mu.Unlock()
	for _, pieces := range statements {
		later.add(later.foresee(pieces)...)
	}
	return later.reach(), nil
}

// CatchUp asks the server about what has changed, so that no client need wait for that.
func (s *Screen) CatchUp(ctx context.Context) error { return s.atlas.update(ctx, s.forCheck) }

// update asks the server about the changes that have committed.
func (a *atlas) update(ctx context.Context, catalog *server.Catalog) error {
	a.asking.Lock()
	defer a.asking.Unlock()
	if a.upToDate() {
		return nil
	}
	executed, err := catalog.Executed(ctx)
	if err != nil {
		return err
	}
	committed, everything := a.committed(executed)
	if len(committed) == 0 && !everything {
		return nil
	}
	var schemas map[string]bool
	if !everything && slices.ContainsFunc(committed, func(c change) bool { return c.dropsSchema }) {
		if schemas, err = catalog.Schemas(ctx); err != nil {
			return err
		}
	}
	var names []string
	if !everything {
		a.mu.Lock()
		names = a.known.outdatedBy(committed, schemas)
		a.mu.Unlock()
	}
	var found []definition
	if everything || len(names) > 0 {
		if found, err = ask(ctx, catalog, names); err != nil {
			return err
		}
	}
	a.replace(func(d definition) bool {
		_, asked := slices.BinarySearch(names, d.name)
		return everything || asked || d.goneFrom(schemas)
	}, found, committed)
	return nil
}

// committed returns the changes among some transactions, and whether the server must be asked about everything.
func (a *atlas) committed(executed binlog.Set) (committed []change, everything bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	committed = slices.DeleteFunc(slices.Clone(a.changes), func(c change) bool { return !executed.Has(c.gtid) })
	return committed, !a.surveyed || slices.ContainsFunc(committed, func(c change) bool { return c.anything })
}

// replace takes the server's answer about some changes in the place of the definitions that they have outdated.
func (a *atlas) replace(outdated func(definition) bool, found []definition, answered []change) {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := definitions{}
	for key, named := range a.known {
		if kept := slices.DeleteFunc(slices.Clone(named), outdated); len(kept) > 0 {
			known[key] = kept
		}
	}
	known.add(found...)
	a.changes = slices.DeleteFunc(a.changes, func(c change) bool {
		return slices.ContainsFunc(answered, func(other change) bool { return other.gtid == c.gtid })
	})
	for _, c := range a.changes {
		known.add(c.foreseen...)
	}
	var current *chart
	if a.known, a.drawn, a.surveyed = known, known.reach(), true; len(a.changes) == 0 {
		current = &chart{reach: a.drawn}
	}
	a.current.Store(current)
}

func ask(ctx context.Context, catalog *server.Catalog, names []string) (found []definition, _ error) {
	parts, err := catalog.Parts(ctx, names)
	tables := map[binlog.Table]table{}
	for _, part := range parts {
		if slices.Contains([]server.PartKind{server.Kept, server.Virtual, server.Temporal, server.Padded, server.Unsigned, server.Keyless, server.OwnDocumentIDs}, part.Kind) {
			tables[part.Owner] = append(tables[part.Owner], part)
			continue
		}
		d := bodyOf(part)
		d.schema = part.Owner.Schema
		if part.Kind != server.View && !d.joinsTables() {
			d.own.sets, d.own.modes = setByBody(part.Text), modeOf(part.SQLMode)
		}
		// Many programs set sql_mode, and many tables check a CHAR column. So the flag counts only where the body names it.
		if d.own.sets&padding != 0 {
			d.own.sets, d.own.modes = d.own.sets&^padding, d.own.modes|modeOf("")|modeOf(strings.ToUpper(part.Text))
		}
		found = append(found, d)
	}
	for owner, t := range tables {
		d := t.named(owner.Name)
		d.schema = owner.Schema
		found = append(found, d)
	}
	return found, err
}
