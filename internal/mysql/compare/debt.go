package compare

import (
	"context"
	"database/sql"
	"errors"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

const (
	// A range begins with firstRows. It grows while its rows are locked for less than briefly, and shrinks when one of them is in use.
	firstRows, maxRows = 1024, 1 << 16
	briefly            = 20 * time.Millisecond

	retryEvery, maxPause = 50 * time.Millisecond, 10 * time.Second
)

// debt is what a Witness has yet to claim about one table.
type debt struct {
	table binlog.Table
	// after is an index before the statements that have caused it.
	after uint64
	// rest is a condition for the rows that are owed, or "" if only the definition is. Rows is how many the next claim takes.
	rest string
	rows int
	// lists says that its last claim is to list the histograms.
	lists bool
	// failures counts those in a row. Due is when it is tried next, after a pause.
	failures int
	due      time.Time
	pause    time.Duration
}

// postpone takes the outcome of a turn. A smaller range may be free at once, but any other failure is likely to last.
func (d *debt) postpone(failure error) {
	if failure == nil || server.Refusal(failure) == lockRefused && d.rows > 1 {
		d.pause = 0
	} else {
		d.pause = min(max(2*d.pause, retryEvery), maxPause)
	}
	d.due = time.Now().Add(d.pause)
}

var errInUse = errors.New("a client would notice the locks, or has the row")

var errUnlogged = errors.New("a table may have been rebuilt by a statement that is not in the binlog yet")

// hold keeps the table's definition as it is until the transaction ends, and as the binlog has it.
func (t table) hold(ctx context.Context) error {
	if _, err := t.tx.ExecContext(ctx, "select 1 from "+t.Quoted()+" limit 0"); err != nil {
		return err
	}
	// This is the one statement that unlocks the tables which it has rebuilt before it is logged.
	var optimizing bool
	err := t.tx.QueryRowContext(ctx, `select count(*) > 0 from performance_schema.threads
		where processlist_id <> connection_id() and processlist_command <> 'Sleep'
			and instr(substring_index(lower(processlist_info), 'optimize', -1), lower(?)) and instr(lower(processlist_info), 'optimize')`, t.Name).Scan(&optimizing)
	if optimizing {
		return errUnlogged
	}
	return err
}

// pay logs the next claim, and reports whether that was the last. Done is what the last may say.
func (d *debt) pay(ctx context.Context, db *sql.DB, clients Clients, done uint64) (paid bool, err error) {
	// This is called only once the transaction has ended, and its locks with it.
	freed := func() {}
	defer func() { freed() }()
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return false, err
	}
	defer func() { _ = tx.Rollback() }() // It may have committed.
	t, claim := table{d.table, tx}, Claim{Table: d.table, Done: done}
	if err := t.hold(ctx); err != nil {
		return false, err
	}
	if claim.Definition, claim.Version, err = t.definition(ctx); err != nil {
		return false, err
	}
	var rest string
	if d.rest != "" {
		var lock locking
		if claim.Range, rest, lock, err = d.nextRange(ctx, t); err != nil {
			return false, err
		}
		end, wanted := clients.AllowRowLocks(ctx)
		if end == nil {
			return false, errInUse
		}
		// The client that has the row may itself be waiting at the port.
		if freed = end; wanted && lock == lockedInTurn {
			lock = lockedSoon
		}
		if err := d.addRows(ctx, t, &claim, lock); err != nil {
			d.rows = max(1, d.rows/4)
			return false, err
		}
	}
	if rest != "" {
		claim.Done = min(done, d.after)
	} else if d.lists {
		if claim.Histograms, err = histogramsIn(ctx, tx); err != nil {
			return false, err
		}
	}
	if err = claim.write(ctx, tx); err == nil {
		err = tx.Commit()
	}
	if err != nil {
		return false, err
	}
	d.rest = rest
	return rest == "", nil
}

// nextRange returns conditions for the next rows and for those after them, of which the second is "" if there are none.
func (d *debt) nextRange(ctx context.Context, t table) (next, rest string, lock locking, err error) {
	upTo, rest, err := t.split(ctx, d.rest, d.rows)
	if rest == d.rest {
		upTo, rest = everyRow, "" // The key's text does not give its value back, so no range would get past it.
	}
	// A wait for one row while others are locked could make a client the victim of a deadlock.
	if lock = lockedIfFree; d.rows == 1 && (rest != "" || d.rest != everyRow) {
		lock = lockedInTurn
	}
	return d.rest + " and " + upTo, rest, lock, err
}

// addRows locks the claim's range and sums it up.
func (d *debt) addRows(ctx context.Context, t table, claim *Claim, lock locking) (err error) {
	began := time.Now()
	if claim.Rows, err = t.sum(ctx, claim.Range, lock); lock == lockedSoon && server.Refusal(err) == timedOut {
		return errInUse
	} else if err != nil {
		return err
	}
	// A few rows are slow only on a crowded machine, where fewer would be no quicker.
	if time.Since(began) < briefly || d.rows < firstRows {
		d.rows = min(2*d.rows, maxRows)
	} else {
		d.rows /= 2
	}
	return nil
}
