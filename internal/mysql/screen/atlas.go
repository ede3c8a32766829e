package screen

import (
	"context"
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
	// current is the same as drawn, or nil if the server has yet to be asked about something.
	current atomic.Pointer[reach]

	mu sync.Mutex
	// known has what the server has said, and what is foreseen of the changes. Surveyed says that it has been asked about everything.
	known    definitions
	surveyed bool
	// drawn is the reach of known, or nil until that is needed.
	drawn *reach
	// changes are those that it has not been asked about since they committed, in the log's order.
	changes []change
}

// change is a statement that may have changed definitions.
type change struct {
	gtid binlog.GTID
	// names has those of all that it may have changed, or is nil if that may be anything.
	names    []string
	foreseen []definition
}

// NoteStatement must be told of each statement of the log, before the server commits it.
func (s *Screen) NoteStatement(gtid binlog.GTID, logged binlog.Statement) {
	// A string in double quotes is taken for a name, which does no harm.
	pieces := slices.Collect(syntax.Dialect{ANSIQuotes: true}.Statements(logged.Text))
	if len(pieces) == 0 || !defines(pieces[0]) {
		return
	}
	a := &s.atlas
	a.mu.Lock()
	defer a.mu.Unlock()
	c := change{gtid, namesChangedBy(pieces[0]), a.known.foresee(pieces)}
	if len(a.changes) >= maxKept {
		a.changes, c.names = nil, nil
	}
	a.changes = append(a.changes, c)
	a.known.add(c.foreseen...)
	a.drawn = nil
	a.current.Store(nil)
}

func defines(statement syntax.Phrase) bool {
	return statement.At(0).Is("create", "alter", "drop", "rename") && !changesAccounts(statement) && !statement.At(1).Is("temporary")
}

func namesChangedBy(statement syntax.Phrase) (names []string) {
	if statement.At(0).Is("drop") && statement.At(1).Is("database", "schema") {
		return nil
	}
	// The server answers about one name far sooner than about several.
	b, builds := buildOf(statement)
	switch statement = statement.Skip("create", "drop", "table", "if", "not", "exists"); {
	case b.creates != "":
		created, _ := tableAt(statement)
		statement = syntax.Phrase{{Kind: syntax.Quoted, Text: created.Name}}
	case builds && len(b.sources) == 1 && b.sources[0].Name != "" && !b.like && !statement.Has("rename"):
		statement = syntax.Phrase{{Kind: syntax.Quoted, Text: b.sources[0].Name}}
	}
	for _, token := range statement {
		if token.Kind == syntax.Unclosed || token.IsName() && strings.ContainsFunc(token.Text, isForeign) {
			return nil // Its dialect is not known.
		}
		if token.IsName() {
			names = append(names, token.Text)
		}
	}
	return names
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

// reachAfter returns a reach that covers all that has committed, and all that some statements may add.
func (s *Screen) reachAfter(ctx context.Context, statements [][]syntax.Phrase) (*reach, error) {
	a := &s.atlas
	if a.current.Load() == nil {
		if _, err := askApart(ctx, s, nil, func(ctx context.Context) (any, error) { return nil, a.update(ctx, s.forCheck) }); err != nil {
			return nil, unchecked(err)
		}
	}
	a.mu.Lock()
	if a.drawn == nil {
		a.drawn = a.known.reach()
	}
	if !slices.ContainsFunc(statements, func(pieces []syntax.Phrase) bool { return len(a.known.foresee(pieces)) > 0 }) {
		defer a.mu.Unlock()
		return a.drawn, nil
	}
	later := maps.Clone(a.known)
	a.mu.Unlock()
	for _, pieces := range statements {
		later.add(later.foresee(pieces)...)
	}
	return later.reach(), nil
}

// update asks the server about the changes that have committed.
func (a *atlas) update(ctx context.Context, catalog *server.Catalog) error {
	a.asking.Lock()
	defer a.asking.Unlock()
	if a.current.Load() != nil {
		return nil
	}
	executed, err := catalog.Executed(ctx)
	names, due := a.outdated(executed)
	if err != nil || !due {
		return err
	}
	found, err := ask(ctx, catalog, names)
	if err == nil {
		a.replace(names, found, executed)
	}
	return err
}

// outdated returns the sorted names to ask about, or nil for all.
func (a *atlas) outdated(executed binlog.Set) (names []string, due bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.surveyed || slices.ContainsFunc(a.changes, func(c change) bool { return c.names == nil && executed.Has(c.gtid) }) {
		return nil, true
	}
	changed := map[string]bool{}
	for _, c := range a.changes {
		for _, name := range c.names {
			if executed.Has(c.gtid) {
				names, changed[strings.ToLower(name)] = append(names, name), name != ""
			}
		}
	}
	if len(names) == 0 {
		return nil, false
	}
	for _, named := range a.known {
		for _, d := range named {
			if changed[strings.ToLower(d.name)] || changed[strings.ToLower(d.alias)] {
				names = append(names, d.name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), true
}

// replace takes the server's answer about some names, which it gave after it had executed some transactions.
func (a *atlas) replace(names []string, found []definition, executed binlog.Set) {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := definitions{}
	for _, named := range a.known {
		for _, d := range named {
			if _, asked := slices.BinarySearch(names, d.name); !asked && names != nil {
				known.add(d)
			}
		}
	}
	known.add(found...)
	a.changes = slices.DeleteFunc(a.changes, func(c change) bool { return executed.Has(c.gtid) })
	for _, c := range a.changes {
		known.add(c.foreseen...)
	}
	if a.known, a.drawn, a.surveyed = known, known.reach(), true; len(a.changes) == 0 {
		a.current.Store(a.drawn)
	}
}

func ask(ctx context.Context, catalog *server.Catalog, names []string) (found []definition, _ error) {
	parts, err := catalog.Parts(ctx, names)
	tables := map[binlog.Table]table{}
	for _, part := range parts {
		if slices.Contains([]server.PartKind{server.Kept, server.Virtual, server.Temporal, server.Padded, server.Unsigned, server.Keyless}, part.Kind) {
			tables[part.Owner] = append(tables[part.Owner], part)
			continue
		}
		d := bodyOf(part)
		if part.Kind != server.View && part.Kind != server.Cascade {
			d.own.sets, d.own.modes = setByBody(part.Text), modeOf(part.SQLMode)
		}
		// Many programs set sql_mode, and many tables check a CHAR column. So the flag counts only where the body names it.
		if d.own.sets&padding != 0 {
			d.own.sets, d.own.modes = d.own.sets&^padding, d.own.modes|modeOf("")|modeOf(strings.ToUpper(part.Text))
		}
		found = append(found, d)
	}
	for owner, t := range tables {
		found = append(found, t.named(owner.Name))
	}
	return found, err
}
