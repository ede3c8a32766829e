package screen

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

// maxKept bounds each collection of what is remembered.
const maxKept = 1024

// Screen is that of one run of a server. It is safe for concurrent use.
type Screen struct {
	// The port's questions about DDL may wait for a table's lock. So all others have a connection apart, and Check one from which it watches that.
	forPort, forCheck, lookout *server.Catalog
	// turn is full while a session has it.
	turn chan struct{}
	// questions are those on forCheck, which may outlast their askers.
	questions  sync.WaitGroup
	procedures memo[[]procedure]
	atlas      atlas
	rowLocks   rowLocks
	keyLocks   keyLocks

	mu sync.Mutex
	// closed says that no more questions may begin.
	closed bool
	// shapes has those that the port has asked for, until the binlog has a statement that names the table.
	shapes map[binlog.Table]*askedShape
	// foreseen has each session as the port expected it to be at the latest statement that this mattered for.
	foreseen map[uint32]server.Client
	// standings has those of the sessions. Departed has those of clients that have left, whose last commands may still commit.
	standings, departed map[uint32]*standing
	// spelledOut has the tables that each session's latest command creates from their whole definitions.
	spelledOut map[uint32][]string
	// stakes has those of the commands that are running, by their sessions.
	stakes map[uint32]stake
}

// askedShape has nil until the answer has come.
type askedShape struct{ known *server.Shape }

// Open connects to a server. The caller must Close it.
func Open(ctx context.Context, session *server.Session) (s *Screen, err error) {
	s = &Screen{shapes: map[binlog.Table]*askedShape{}, foreseen: map[uint32]server.Client{}}
	s.turn, s.spelledOut = make(chan struct{}, 1), map[uint32][]string{}
	s.atlas.known, s.stakes = definitions{}, map[uint32]stake{}
	for _, catalog := range []**server.Catalog{&s.forPort, &s.forCheck, &s.lookout} {
		if *catalog, err = session.OpenCatalog(ctx); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Close ends its connections. It waits for any question, so the server must have gone.
func (s *Screen) Close() {
	s.locked(func() { s.closed = true })
	s.questions.Wait()
	for _, catalog := range []*server.Catalog{s.forPort, s.forCheck, s.lookout} {
		if catalog != nil {
			catalog.Close()
		}
	}
}

func (s *Screen) locked(work func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	work()
}

// keep stores a value in a map, which it first empties if that is full.
func keep[K comparable, V any](kept map[K]V, key K, value V) {
	if len(kept) >= maxKept {
		clear(kept)
	}
	kept[key] = value
}

// askShape asks before a statement runs, and keeps the answer for Check, which may not be able to ask.
func (s *Screen) askShape(ctx context.Context, table binlog.Table) (server.Shape, error) {
	asked := new(askedShape)
	s.locked(func() {
		keep(s.shapes, binlog.Table{Schema: strings.Clone(table.Schema), Name: strings.Clone(table.Name)}, asked)
	})
	steady := s.forPort.Steady(ctx, table)
	shape, err := s.forPort.Shape(ctx, table)
	if err == nil && steady {
		s.locked(func() { asked.known = &shape })
	}
	return shape, err
}

func (s *Screen) forgetShapes(names []string) {
	named := func(table binlog.Table, _ *askedShape) bool {
		return slices.Contains(names, strings.ToLower(table.Name))
	}
	s.locked(func() { maps.DeleteFunc(s.shapes, named) })
}
