package integrity

import (
	"context"
	"log/slog"
	"maps"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// stopped is as much of a Replica as it takes to read data that no engine has open.
type stopped struct {
	Replica
	now  Snapshot
	step func()
}

func (r stopped) Snapshot() Snapshot        { return r.now }
func (r stopped) Advance()                  { r.step() }
func (stopped) Wake()                       {}
func (stopped) DropClients()                {}
func (stopped) Drain(context.Context) error { return nil }
func (stopped) CheckSync(err error) error   { return err }

// openStopped returns empty extents, whose Checker stores no losses.
func openStopped(ctx context.Context, home *server.Home, data string, replica stopped) (*extents, server.Start, error) {
	c := New(Options{Replica: replica, Home: home, Data: data, Log: slog.New(slog.DiscardHandler)})
	c.onlyLooks = true
	return c.openExtents(ctx)
}

// StoppedDamage says what is wrong with the data of a replica that is not running, or returns "". It reads every page, and changes nothing.
func StoppedDamage(ctx context.Context, home *server.Home, data string, now Snapshot) (string, error) {
	found, err := readLosses(home, data, now.HasLosses)
	if err == nil && found.Empty() && now.Sound && now.Log != nil {
		if found, err = findLosses(ctx, home, data, now); err != nil {
			return "its files can't be checked: " + err.Error(), ctx.Err()
		}
	}
	return found.whyStopped(), err
}

// whyStopped is why, for data whose catalog can't be asked.
func (l Losses) whyStopped() string {
	if doubt := l.Doubt(); doubt != nil && l.why() == "" {
		return doubt.Error() + " until the replica runs again"
	}
	return l.why()
}

func findLosses(ctx context.Context, home *server.Home, data string, now Snapshot) (Losses, error) {
	x, start, err := openStopped(ctx, home, data, stopped{now: now, step: func() {}})
	// The log says nothing of data that a server has gone on with, as in a release that was cut short.
	if err != nil || start.Checkpoint >= now.End {
		return Losses{}, ctx.Err() // a replica too runs on data whose pages it can't read
	}
	known, err := x.catchUp(ctx, now, start)
	if err != nil || !known {
		return x.c.Findings().Losses, err
	}
	// Data that has just been copied or rewound has its source's lengths.
	if !start.Copied {
		short, err := x.shortfalls(ctx, maps.Keys(x.least), nil)
		if err == nil {
			err = x.report(short)
		}
		if err != nil {
			return Losses{}, err
		}
	}
	s := newScrubber(x, nil)
	_, err = s.inspect(ctx, s.survey(ctx, x.files.List()), inspection{readers: pressedReaders})
	return x.c.Findings().Losses, err
}

// Describe stores the extents of data that has just come from a backup, which has none. It reads every page, to learn which are in use.
// It calls step as it gets on.
func Describe(ctx context.Context, home *server.Home, data string, log *wal.Log, step func()) error {
	now := Snapshot{Log: log, End: log.End(), Eras: noEras{}, Sound: true}
	x, start, err := openStopped(ctx, home, data, stopped{now: now, step: step})
	if err != nil {
		return ctx.Err() // as above
	}
	if err := x.begin(now, start.Redo, false); err != nil {
		return err
	}
	x.learnCommits(now, start, true)
	s := newScrubber(x, nil)
	if _, err := s.inspect(ctx, s.survey(ctx, x.files.List()), inspection{readers: pressedReaders, step: step}); err != nil {
		return err
	}
	x.keepLearned()
	return x.store()
}

// noEras are those of a log that has yet to be given its terms.
type noEras struct{}

func (noEras) TermAt(wal.LSN) uint64 { return 0 }
