package sequences

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// lockPoll is the pause between two looks at the guard's own lock, and preparedPoll between two at what it waits for.
	lockPoll, preparedPoll = 2 * time.Millisecond, 100 * time.Millisecond
	// workerPatience is how long a background worker gets to end.
	workerPatience = 2 * time.Second

	// lockQuery ends with a savepoint, so that no later error gives the lock up.
	lockQuery = `set lock_timeout = 0; begin; lock only pg_sequence; savepoint locked`
	undoQuery = `rollback to locked`
	// lockedQuery takes a process and a database. A lock that is only waited for will do, since later sessions wait behind it.
	lockedQuery = `select exists (select from pg_locks where pid = %d and database = %d
		and relation = 'pg_sequence'::regclass and mode = 'AccessExclusiveLock')`
	// cachedQuery says whether the database has the file that saves a login from reading every catalog, and so from waiting for that lock.
	cachedQuery = `select (pg_stat_file(` + directory + ` || 'pg_internal.init', true)).size is not null`

	// atLimitQuery says whether the server is out of transaction IDs, and would still be if it worked its limit out anew.
	atLimitQuery = `select max(age(datfrozenxid)) >= 2147483647 - 3000000 from pg_database where datconnlimit <> -2`
)

// passOverLocked passes over a database's sequences with pg_sequence locked, and admits guests meanwhile.
func (p *Pass) passOverLocked(ctx context.Context, v *visit, conn *pgconn.PgConn) (err error) {
	defer func() {
		if err != nil && p.admits(v) == guests {
			p.endGuests(v) // the lock lasts until the caller closes the session
		}
	}()
	if err := p.lock(ctx, v, conn); err != nil {
		return err
	}
	for {
		// A statement may fail for a change that a guest has just committed. In a deadlock, a guest waits for this lock with another.
		if err := v.passOver(ctx, conn, undoQuery); err == nil || server.OutOfIDs(err) || deadlocked(err) {
			return err
		}
		row, err := server.Row(ctx, conn, undoQuery+"; "+cachedQuery)
		if err != nil {
			return err
		}
		if row[0] != "t" {
			return errors.New("logins wait for the guard's lock, until its next login has mended their cache")
		}
		sched.Rest(ctx, preparedPoll) // the next statement fails if ctx has ended
	}
}

func deadlocked(err error) bool {
	said, ok := errors.AsType[*pgconn.PgError](err)
	return ok && said.Code == "40P01"
}

// lock admits guests as soon as the session is in line for pg_sequence, and returns once it has that.
func (p *Pass) lock(ctx context.Context, v *visit, conn *pgconn.PgConn) error {
	backend := conn.PID()
	waiting, stop := context.WithCancel(ctx)
	locked := make(chan error, 1)
	go func() {
		defer stop()
		_, err := server.Row(waiting, conn, lockQuery)
		locked <- err
	}()
	for {
		last := !sched.Rest(waiting, lockPoll)
		row, err := p.server.Ask(ctx, fmt.Sprintf(lockedQuery, backend, v.id))
		if err == nil && row[0] == "t" {
			p.admit(v, guests)
			return <-locked
		}
		if last {
			return errors.Join(<-locked, err, errors.New("pg_sequence was not locked"))
		}
	}
}

// admitAtLimit is for a visit that has been refused a transaction ID. Only a client can vacuum, or end what keeps a vacuum from working.
func (p *Pass) admitAtLimit(ctx context.Context, v *visit, conn *pgconn.PgConn) error {
	if p.admits(v) == guestsAtLimit {
		return nil
	}
	// The first draw from each sequence after a checkpoint is logged, which takes an ID.
	if _, err := server.Row(ctx, conn, "rollback; checkpoint"); err != nil {
		return err
	}
	p.limit.Lock()
	atLimit, err := p.atLimit(ctx)
	if atLimit {
		p.admit(v, guestsAtLimit)
	}
	if p.limit.Unlock(); atLimit || err != nil {
		return err
	}
	// The server's limit is out of date, and any vacuum works it out anew.
	_, err = server.Row(ctx, conn, "vacuum (skip_locked) pg_am")
	return err
}

func (p *Pass) atLimit(ctx context.Context) (bool, error) {
	row, err := p.server.Ask(ctx, atLimitQuery)
	return err == nil && row[0] == "t", err
}

// BeforeLimitMoves implements server.Entrance. It ends the guests who could draw once the server gives out transaction IDs again.
func (p *Pass) BeforeLimitMoves(ctx context.Context) {
	p.limit.Lock()
	defer p.limit.Unlock()
	var relying []*visit
	p.mu.Lock()
	for _, v := range p.visits {
		if v.admits == guestsAtLimit {
			relying = append(relying, v)
		}
	}
	if p.mu.Unlock(); len(relying) == 0 {
		return
	}
	if stays, _ := p.atLimit(ctx); !stays { // with no answer, it may move
		for _, v := range relying {
			p.endGuests(v)
		}
	}
}

// endGuests admits nobody any more. It need not wait, since a backend that has had the signal finishes no statement.
func (p *Pass) endGuests(v *visit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, guest := range v.guests {
		_ = guest.Signal(syscall.SIGTERM) // it may have ended
	}
	v.setAdmits(nobody)
}

// addGuest is called under the pass's lock. It forgets those that have ended.
func (v *visit) addGuest(process uint32) error {
	maps.DeleteFunc(v.guests, func(_ uint32, guest *os.Process) bool { return ended(guest) && guest.Release() == nil })
	guest, err := os.FindProcess(int(process))
	if err == nil {
		v.guests[process] = guest
	}
	return err
}

func ended(process *os.Process) bool {
	return errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

// EndWorkers is for a standby that has replayed its log, and is about to be promoted. No entrance can hold a background worker
// that is in its database already, so that is ended if a sequence there may have been copied. The server restarts it as it asked to be.
func (p *Pass) EndWorkers(ctx context.Context, workers []server.Resident) error {
	for _, worker := range workers {
		if d := (&database{server: p.server, id: worker.Database}); d.isSpent(ctx) {
			continue
		}
		p.log.Warn("a background worker is ended, since it could draw values again from a copied sequence", "process", worker.Process.Pid)
		_ = worker.Process.Signal(syscall.SIGTERM) // it may have ended
		for began := time.Now(); !ended(worker.Process); {
			if time.Since(began) > workerPatience || !sched.Rest(ctx, lockPoll) {
				return fmt.Errorf("the background worker %d does not end, and could draw values again from a copied sequence", worker.Process.Pid)
			}
		}
	}
	return nil
}

// isSpent reports whether a standby's database is sure to have nothing to pass over.
func (d *database) isSpent(ctx context.Context) bool {
	conn, err := d.enter(ctx)
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	sequences, hidden, err := d.list(ctx, conn)
	for _, s := range sequences {
		if row, err := server.Row(ctx, conn, "select log_cnt from "+s.name); err != nil || row[0] != "0" {
			return false
		}
	}
	return err == nil && !hidden
}
