package replay

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

// writesMany reports whether a transaction has too many rows to pin. A pinned row takes several times as long to apply,
// so a bulk load would leave followers behind, and a failover would wait for them.
func writesMany(contents binlog.Contents, tables map[binlog.Table]binlog.Generated) bool {
	const maxPinned = 16
	columns := map[binlog.Table][]int{}
	for table, generated := range tables {
		columns[table] = slices.Concat(generated.Stored...)
	}
	counts := map[binlog.Column]int{}
	for value := range contents.Written(columns) {
		if counts[value.Column]++; counts[value.Column] > maxPinned {
			return true
		}
	}
	return false
}

// pin returns a transaction that gives the server its primary's values for stored generated columns, and not its own.
// It also reports whether the server will still keep some that it has computed itself.
func (f *Feeder) pin(ctx context.Context, transaction *binlog.Transaction) (_ *binlog.Transaction, computes bool, _ error) {
	if statement, found := transaction.Statement(); found && statement.XID() == "" {
		// The table of a CREATE TABLE ... SELECT is not there to be asked about.
		f.generated = nil
		return transaction, transaction.ChangesRows() && strings.Contains(statement.Text, "GENERATED ALWAYS"), nil
	}
	tables := map[binlog.Table]binlog.Generated{}
	for change := range transaction.Changes() {
		if change.Kind == binlog.Delete {
			continue
		}
		known, err := f.generatedIn(ctx, change.Table)
		if err != nil {
			return nil, false, err
		}
		if computes = computes || len(known.Computed) > 0; len(known.Stored) > 0 {
			tables[change.Table] = known
		}
	}
	if len(tables) == 0 {
		return transaction, computes, nil
	}
	if writesMany(transaction.Contents, tables) {
		return transaction, true, nil
	}
	pinned, complete := transaction.Pinned(tables)
	return pinned, computes || !complete, nil
}

func (f *Feeder) generatedIn(ctx context.Context, table binlog.Table) (binlog.Generated, error) {
	if known, found := f.generated[table]; found {
		return known, nil
	}
	if f.generated == nil {
		if err := f.drain(ctx); err != nil {
			return binlog.Generated{}, err
		}
		f.generated, f.cascaded = map[binlog.Table]binlog.Generated{}, map[binlog.Table][]int{}
	}
	known, err := f.Server.Generated(ctx, table)
	if err == nil {
		f.generated[table] = known
	}
	return known, err
}

// maxUnconfirmed is about how many bytes the server is given before what it has computed from them is looked at.
const maxUnconfirmed = 1 << 20

// unconfirmed has the transactions from which the server computes values, until they have been compared with those in its own binlog.
type unconfirmed struct {
	given map[binlog.GTID]*binlog.Transaction
	// tail begins before the first of them. Bytes counts all that the server has been given since.
	tail  *server.BinlogTail
	bytes uint64
}

// expect must come before the server is given such a transaction.
func (f *Feeder) expect(ctx context.Context, t *binlog.Transaction) error {
	if f.unconfirmed.tail == nil {
		tail, err := f.Server.OpenTail(ctx)
		if err != nil {
			return err
		}
		f.unconfirmed = unconfirmed{given: map[binlog.GTID]*binlog.Transaction{}, tail: tail}
	}
	f.unconfirmed.given[t.GTID] = t
	return nil
}

// confirm returns server.ErrDamaged if the server has computed other values than its primary.
func (f *Feeder) confirm(ctx context.Context) error {
	if f.unconfirmed.tail == nil {
		return nil
	}
	defer f.unconfirmed.forget()
	if err := f.drain(ctx); err != nil {
		return err
	}
	return f.unconfirmed.tail.Each(func(kept *binlog.Transaction) error {
		given, found := f.unconfirmed.given[kept.GTID]
		if !found {
			return nil
		}
		err := f.compareValues(ctx, given.Contents, kept.Contents)
		return cmp.Or(given.Err(), err)
	})
}

func (u *unconfirmed) forget() {
	if u.tail != nil {
		u.tail.Close()
	}
	*u = unconfirmed{}
}

// compareValues goes by how often each value is written, since the rows do not pair off. The server logs the updates that pin, and none
// that changes nothing. So a column differs only if it both lacks one of the primary's values and has one more.
func (f *Feeder) compareValues(ctx context.Context, given, kept binlog.Contents) error {
	columns := map[binlog.Table][]int{}
	for change := range given.Changes() {
		known, err := f.generatedIn(ctx, change.Table)
		if err != nil {
			return err
		}
		columns[change.Table] = append(slices.Concat(known.Stored...), known.Computed...)
	}
	// The two are read side by side, so that most values cancel at once, and a long transaction takes little memory.
	surplus := map[binlog.Value]int{}
	count := func(value binlog.Value, by int) {
		if surplus[value] += by; surplus[value] == 0 {
			delete(surplus, value)
		}
	}
	nextKept, stop := iter.Pull(kept.Written(columns))
	defer stop()
	for value := range given.Written(columns) {
		count(value, -1)
		if value, more := nextKept(); more {
			count(value, 1)
		}
	}
	for value, more := nextKept(); more; value, more = nextKept() {
		count(value, 1)
	}
	lacks, adds := map[binlog.Column]bool{}, map[binlog.Column]bool{}
	for value, count := range surplus {
		c := value.Column
		if lacks[c], adds[c] = lacks[c] || count < 0, adds[c] || count > 0; lacks[c] && adds[c] {
			return fmt.Errorf("%w: it has computed another value than its primary for column %d of %s, which is generated", server.ErrDamaged, c.Place+1, c.Table)
		}
	}
	return nil
}
