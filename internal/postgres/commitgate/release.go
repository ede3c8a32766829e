package commitgate

import (
	"context"
	"errors"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/readgate"
)

// Answer is something that the server has said, and that nobody outside has heard yet.
type Answer struct {
	// Values is false if it only says how a client's requests went, and so gives no transaction ID.
	Values bool
	// Inert says that it is known to rest on no record, which is true of the answer to a BEGIN.
	Inert bool
	// Ticket is that of the request which it answers, and Need what it needs of the term.
	Ticket readgate.Ticket
	Need   readgate.Need
	// confirms says that it is a subscription's, which tells of no subscription's commit that is yet to be flushed.
	confirms bool
}

// mayRestOnDraws is false only for what gives no value and answers no request: a login, and a subscription's confirmation.
// Nothing tells which session made a draw, and a bare command tag can acknowledge one, as when a procedure sets a sequence.
func (a Answer) mayRestOnDraws() bool { return a.Values || a.Ticket != readgate.Ticket{} }

// usualLead is more WAL than is on its way to the followers at one time, unless some is of a bulk load.
const usualLead = 64 << 10

// settled counts one server's abandoned waits whose commits are known to have a write quorum.
type settled struct {
	process *server.Process
	count   uint64
}

// Release waits until an answer may be heard, and reports whether that is as a primary's. A standby's need not wait.
// Each step does what needs no wait before it looks at ctx, so a caller that must not wait can give one that has ended.
func (g *Gate) Release(ctx context.Context, answer Answer) (primary bool, err error) {
	if err := g.coverWAL(ctx, answer); err != nil {
		return false, err
	}
	if primary, err = g.Term.Await(ctx, answer.Ticket, answer.Need); err != nil || !primary {
		return false, err
	}
	return true, g.coverAbandoned(ctx)
}

// coverWAL waits until the records that an answer may rest on have a write quorum: the commits that the server
// shows, and the draws. Such a record need not even have left the server's buffers.
func (g *Gate) coverWAL(ctx context.Context, answer Answer) error {
	log, _ := g.now()
	if !log.Led || answer.Inert {
		return nil // a standby's server writes nothing
	}
	// A session from before a suspension waits here until the server can be asked to flush.
	if !g.Serving() {
		if err := g.await(ctx, func() bool { return g.Serving() || !g.log.Leading }); err != nil {
			return err
		}
	}
	log, seen := g.now()
	drawn, unsure := everything, everything
	var unlogged wal.Commits
	if seen.draws != nil && (!answer.Values || !outrun(seen.transactions, &log.Drawing)) {
		// An answer that most likely has a commit of its own to wait for gains nothing from a search for the records that matter.
		if log.Gated && answer.Need == readgate.Commit {
			if end, err := seen.draws.End(); err == nil && end <= log.Commit+usualLead {
				return g.bringToQuorum(ctx, end)
			}
		}
		var err error
		if drawn, err = seen.draws.Last(ctx, log.End, log.Drawing); err != nil {
			return err
		}
		unlogged, unsure = seen.draws.Commits()
	}
	// The log tells what the buffers could not.
	if unsure > log.End {
		if err := g.bringIn(ctx, unsure); err != nil {
			return err
		}
	}
	if err := g.coverShown(ctx, unlogged, answer.confirms); err != nil || !answer.mayRestOnDraws() {
		return err
	}
	if drawn > unsure {
		if err := g.bringIn(ctx, drawn); err != nil {
			return err
		}
	}
	log, _ = g.now()
	return g.awaitCommit(ctx, min(drawn, log.Drawn))
}

// LogChanges waits until the log has each commit that the server may show, and that may have changed a catalog. It needs no quorum.
// If ctx has ended, it fails only if it would have to wait.
func (g *Gate) LogChanges(ctx context.Context) error {
	log, seen := g.now()
	if !log.Led {
		return nil // a standby's server shows only what the log has
	}
	goal := everything
	if seen.draws != nil {
		if _, err := seen.draws.Last(ctx, log.End, log.Drawing); err != nil {
			return err
		}
		if goal = seen.draws.Changed(); goal <= log.End {
			return nil
		}
	}
	return g.bringIn(ctx, goal)
}

// bringToQuorum is bringIn and then awaitCommit. While no flush is needed, its caller wakes only once.
func (g *Gate) bringToQuorum(ctx context.Context, goal wal.LSN) error {
	var committed bool
	err := g.await(ctx, func() bool {
		committed = g.log.Commit >= goal
		return committed || !g.pull(goal) && g.log.End < goal
	})
	if err != nil || committed {
		return err
	}
	if err := g.bringIn(ctx, goal); err != nil {
		return err
	}
	return g.awaitCommit(ctx, goal)
}

// coverShown waits for each commit that the server shows without a write quorum, whatever let it do that: a session's
// synchronous_commit, a wait that was given up, or another's acknowledgement. Even an answer with no value can
// tell of one, as "DELETE 0" does. The session that made the commit is no exception.
func (g *Gate) coverShown(ctx context.Context, unlogged wal.Commits, skipApplied bool) error {
	log, seen := g.now()
	logged, unlogged := log.Commits.After(log.Commit), unlogged.After(log.Commit)
	if len(logged)+len(unlogged) == 0 {
		return nil
	}
	running := seen.transactions.Running()
	shown := max(logged.LastShown(running, skipApplied), unlogged.LastShown(running, skipApplied))
	if shown == 0 {
		return nil
	}
	return g.bringToQuorum(ctx, shown)
}

// coverAbandoned waits for a write quorum for each commit whose backend gave up
// waiting for one, since the server then shows it to everyone and reports success.
func (g *Gate) coverAbandoned(ctx context.Context) error {
	process := g.opts.Replica.Process()
	if process == nil {
		return errors.New("the database server has ended")
	}
	if err := process.CountNewSlots(ctx); err != nil {
		return err
	}
	abandoned, err := process.Abandoned(ctx)
	if err != nil || abandoned <= g.settledOf(process) {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := g.Settle(ctx); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.settled.process != process || g.settled.count < abandoned {
		g.settled = settled{process, abandoned}
	}
	return nil
}

func (g *Gate) settledOf(process *server.Process) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.settled.process != process {
		return 0
	}
	return g.settled.count
}

// Settle waits until all that the server may have shown has a write quorum, its slots included.
// A transaction's commit record is flushed before it is shown.
func (g *Gate) Settle(ctx context.Context) error {
	if err := g.opts.Slots.Cover(ctx); err != nil {
		return err
	}
	return g.AwaitFlushed(ctx)
}
