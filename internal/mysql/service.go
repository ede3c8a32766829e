package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path"
	"time"

	"cellmend/internal/freshness"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/port"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/readgate"
	"cellmend/internal/sched"
)

// admitPatience holds a client of a replica that is about to serve.
const admitPatience = time.Second

// admit returns the service for a new client, or says why the replica takes none.
func (e *Engine) admit(ctx context.Context) (service *port.Service, refusal error) {
	var proven bool
	if err := e.opts.Sched.Enter(func() { proven = e.gate.Status().GetProven() }); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, admitPatience)
	defer cancel()
	_ = e.await(ctx, func() (decided bool) { // The refusal says why it timed out.
		switch r := e.run; {
		case r == nil:
			refusal = errors.New("the database server is not running yet")
			return !e.term.leading()
		case r.writable && e.reads.Serving():
			service, refusal = r.openService(), nil
		case e.term.leading():
			refusal = errors.New("this primary has yet to get a write quorum, or to apply its log")
			return false
		case !proven || e.commit < max(r.reached, 1):
			refusal = errors.New("this replica has not caught up with a confirmed primary")
		case r.applied() < min(r.resumeAt, r.log.State().End.Index):
			// Until then it would show older rows, and know older accounts, than it did before.
			refusal = errors.New("this replica is applying what it had before its restart")
			return false
		default:
			service, refusal = r.openService(), nil
		}
		return true
	})
	return service, refusal
}

// openService returns that of the run's present role. The caller holds mu, and this is the engine's run.
func (r *run) openService() *port.Service {
	if r.service == nil {
		ctx, stop := context.WithCancel(r.ctx)
		var gate *readgate.Gate
		if r.writable {
			gate = r.e.reads
		}
		r.service, r.stopService = port.NewService(ctx, backend{r}, gate, r.e.opts.Log), stop
		r.service.Role = wire.RoleIn(path.Base(r.e.opts.Shard), !r.writable)
		if bound := r.e.opts.MaxStaleness; bound > 0 && !r.writable {
			judge := freshness.NewJudge(backend{r})
			r.service.Bound = port.Bound{Judge: judge, MaxStaleness: bound}
			r.helpers.Go(func() { judge.Run(ctx) })
		}
		r.helpers.Go(r.service.Run)
	}
	return r.service
}

// endService hangs up on the run's clients, who hear nothing more. The caller holds mu.
func (r *run) endService() {
	if r.service != nil {
		r.stopService()
		r.service = nil
	}
}

func (e *Engine) newReadGate() *readgate.Gate {
	return readgate.New(readgate.Options{
		Sched: e.opts.Sched, Quorum: e.gate, OpeningPatience: e.t.Lead(),
		ServingChanged: func() { e.announce(func() {}) },
		DropClients: func() {
			e.set(func() {
				if e.run != nil {
					e.run.endService()
				}
			})
		},
	})
}

// observe tells the read gate how the log stands, and returns its end. No entry may leave the replica before that. The caller holds mu.
func (e *Engine) observe() (end uint64) {
	if e.log != nil {
		end = e.log.State().End.Index
	}
	t := e.term
	e.reads.Observe(readgate.Log{Leading: t.leading(), Suspended: t.suspended, Resumed: t.resumed, End: end, Commit: e.commit})
	return end
}

// backend implements port.Backend and freshness.Standby.
type backend struct{ *run }

func (b backend) Replayed() (index uint64) {
	b.e.get(func() { index = b.applied() })
	return index
}

func (b backend) ConfirmFresh(ctx context.Context, floor uint64, bound time.Duration) error {
	const patience = time.Second
	stale, answered := sched.Ask(ctx, b.e.opts.Sched, func() error { return b.e.gate.ConfirmFresh(floor, bound, patience) })
	if stale == nil && answered {
		return nil
	}
	return fmt.Errorf("%w, and its --max-staleness is %v", cmp.Or(stale, errors.New("this follower is stopping")), bound)
}

func (b backend) Dial(ctx context.Context) (net.Conn, error) {
	b.crowd.Arrive()
	return b.process.Dial(ctx)
}

func (b backend) Interrupt(ctx context.Context, id uint32) error {
	return b.process.Exec(ctx, fmt.Sprint("kill query ", id))
}

func (b backend) Revoke(statement string) error { return b.process.ExecLogged(b.ctx, statement) }

func (b backend) Kill(ctx context.Context, id uint32) error {
	return b.process.Exec(ctx, fmt.Sprint("kill connection ", id))
}

func (b backend) HasLocalAccount(ctx context.Context, user string) (bool, error) {
	return b.process.HasLocalAccount(ctx, user)
}

func (b backend) Screen() *screen.Screen { return b.screen }

func (b backend) Sessions(ctx context.Context) ([]uint32, error) { return b.process.Sessions(ctx) }

func (b backend) MaxClients() (room int) {
	b.e.get(func() { room = max(1, b.maxConnections-server.GuardConnections) })
	return room
}

func (b backend) RefusedWrite() {
	var known bool
	if b.e.get(func() { known = b.drifted() }); !known {
		b.wake.ring()
	}
}

// Settled needs no word from the server if its binlog ends with a transaction that has a write quorum, since it commits only what is there.
func (b backend) Settled() bool {
	var acknowledged binlog.Position
	b.e.get(func() {
		if b.intake != nil && len(b.intake.waiting) == 0 && b.intake.lastStatement <= b.intake.syncedUpTo {
			acknowledged = b.intake.acknowledged
		}
	})
	return acknowledged.File != "" && b.process.BinlogEndsAt(acknowledged)
}

func (b backend) Settle(ctx context.Context) error {
	executed, err := b.process.Executed(ctx)
	if err != nil {
		return err
	}
	var reached uint64
	err = b.e.await(ctx, func() bool {
		var known bool
		reached, known = b.log.State().Reach(executed)
		settled := known && reached <= b.e.commit
		if !settled && !b.drifted() {
			b.wake.ring()
		}
		return settled
	})
	if err != nil {
		return err
	}
	return b.syncStatements(ctx, reached)
}
