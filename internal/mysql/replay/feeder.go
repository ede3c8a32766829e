package replay

import (
	"context"
	"slices"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/compare"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/mysql/txlog"
)

// Feeder gives the log to the guard's own server, over one dump.
//
// A primary logs no cascades, since each applier runs them again. But it does log the deletion of a row that a cascade of the same
// statement has just removed, as in a DELETE from a parent joined to its child. No strict applier finds that row, however sound its
// files are. So a transaction that may have one is applied alone, and only those deletions may find nothing.
type Feeder struct {
	Server *server.Process
	Log    *txlog.Log
	Feed   *stream.Feed
	// Moved is called as the transactions go.
	Moved func(bytes int)
	// Check, if set, is called for each claim, once the server has committed all before it.
	Check func(ctx context.Context, index uint64, claim compare.Claim) error
	// Foretell is given each statement that is logged as text, before the server is. It may be nil.
	Foretell func(binlog.GTID, binlog.Statement)
	// BeforeWrite, if set, is called for each table of which the server is about to be given rows.
	BeforeWrite func(binlog.Table) error
	// DamageAccepted says that an operator wants the log applied even if the server's rows come to differ.
	DamageAccepted bool

	// last is the latest transaction that it has given, or zero.
	last binlog.GTID
	// cascades are the server's once it has applied that, or nil if they are not known.
	cascades map[binlog.Change][]binlog.Change
	// generated has the tables that it has asked about since the last DDL, or is nil if the server may have yet to apply that.
	generated map[binlog.Table]binlog.Generated
	// cascaded has the columns that cascades may change in some of those tables.
	cascaded    map[binlog.Table][]int
	unconfirmed unconfirmed
}

// Send gives the next stretch. The server must have committed all that comes before the first.
func (f *Feeder) Send(ctx context.Context, stretch Stretch) error {
	defer f.unconfirmed.forget()
	err := stretch.each(f.Feed, f.Log, func(index uint64, t *binlog.Transaction) error {
		t.Watch(func() error { f.Moved(0); return ctx.Err() })
		return f.send(ctx, index, t)
	})
	if err != nil {
		return err
	}
	return f.confirm(ctx)
}

func (f *Feeder) send(ctx context.Context, index uint64, logged *binlog.Transaction) (err error) {
	if err := f.renew(ctx); err != nil {
		return err
	}
	if err := f.check(ctx, index, logged.Contents); err != nil {
		return err
	}
	statement, hasText := logged.Statement()
	if hasText && statement.XID() == "" || f.unconfirmed.bytes+logged.Bytes > maxUnconfirmed {
		if err := f.confirm(ctx); err != nil {
			return err
		}
	}
	if !logged.ChangesRows() {
		f.cascades = nil
	}
	if hasText && f.Foretell != nil {
		f.Foretell(logged.GTID, statement)
	}
	var given *binlog.Transaction
	if hasText && statement.XID() == "" {
		given, err = f.alignReferences(ctx, logged, statement.Text)
	} else {
		given, err = f.spareCascades(ctx, logged)
	}
	if err != nil {
		return err
	}
	given, computes, err := f.pin(ctx, markDisabling(given))
	if err == nil && computes && !f.DamageAccepted {
		err = f.expect(ctx, logged)
	}
	if err != nil {
		return err
	}
	f.unconfirmed.bytes += given.Bytes
	return f.give(ctx, given, logged.Contents)
}

func (f *Feeder) give(ctx context.Context, t *binlog.Transaction, logged binlog.Contents) error {
	excused, err := f.deletedTwice(ctx, logged)
	if err != nil {
		return err
	}
	give := func() error { f.last = t.GTID; return hungUp(f.Feed.Send(t, f.Moved)) }
	if len(excused) == 0 {
		return give()
	}
	if err := f.drain(ctx); err != nil {
		return err
	}
	return f.Server.ApplyLeniently(ctx, excused, func() error {
		if err := give(); err != nil {
			return err
		}
		return f.drain(ctx)
	})
}

func (f *Feeder) check(ctx context.Context, index uint64, contents binlog.Contents) error {
	if f.BeforeWrite != nil {
		for change := range contents.Changes() {
			if err := f.BeforeWrite(change.Table); err != nil {
				return err
			}
		}
	}
	claim, found := compare.ClaimIn(contents)
	if !found || f.Check == nil {
		return nil
	}
	if err := f.drain(ctx); err != nil {
		return err
	}
	return f.Check(ctx, index, claim)
}

// renew gives the applier the settings that a new session of the primary's has.
func (f *Feeder) renew(ctx context.Context) error {
	if !f.Server.ApplierOutdated() {
		return nil
	}
	if err := f.drain(ctx); err != nil {
		return err
	}
	return f.Server.RenewApplier(ctx)
}

// drain waits until the server has committed all that it has been given.
func (f *Feeder) drain(ctx context.Context) error {
	if err := f.Feed.Flush(); err != nil || f.last == (binlog.GTID{}) {
		return hungUp(err)
	}
	return f.Server.AwaitExecuted(ctx, f.last)
}

// deletedTwice returns the tables from which a statement deletes after one of its own cascades may have reached them.
func (f *Feeder) deletedTwice(ctx context.Context, contents binlog.Contents) (tables []binlog.Table, err error) {
	var earlier []binlog.Change
	for change, endsStatement := range contents.Changes() {
		if !slices.Contains(earlier, change) {
			earlier = append(earlier, change)
		}
		if change.Kind == binlog.Delete && len(earlier) > 1 && !slices.Contains(tables, change.Table) {
			if err := f.learnCascades(ctx); err != nil {
				return nil, err
			}
			if f.cascadesReach(earlier, change.Table) {
				tables = append(tables, change.Table)
			}
		}
		if endsStatement {
			earlier = earlier[:0]
		}
	}
	return tables, nil
}

func (f *Feeder) learnCascades(ctx context.Context) error {
	if f.cascades != nil {
		return nil
	}
	err := f.drain(ctx)
	if err == nil {
		f.cascades, err = f.Server.Cascades(ctx)
	}
	return err
}

func (f *Feeder) cascadesReach(causes []binlog.Change, table binlog.Table) bool {
	causes = slices.Clone(causes)
	for i := 0; i < len(causes); i++ {
		for _, effect := range f.cascades[causes[i]] {
			if effect.Table == table {
				return true
			}
			if !slices.Contains(causes, effect) {
				causes = append(causes, effect)
			}
		}
	}
	return false
}
