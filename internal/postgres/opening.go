package postgres

import (
	"context"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// firstWrite commits as a client's write does, by waiting in the server for the relay's acknowledgement.
const firstWrite = `select set_config('synchronous_commit', 'on', true), pg_logical_emit_message(true, 'cellmend', 'term')`

// keepOpening lets the primary be reported as serving in the promotion's term, and in each later one that keeps its server, once
// a write has committed in it. It makes that write itself, so that no step of a client's way can be left off a list.
func (p *promotion) keepOpening(ctx context.Context) {
	e := p.e
	earlier := e.logins.gotIn.Load()
	if e.await(ctx, func() bool { return e.durable() > p.opened.Begin }) != nil {
		return
	}
	e.set(func() { e.stage = termRelaying })
	if e.await(ctx, func() bool {
		return e.commits.Serving() && !e.files.Owed() && e.objects.Ready() && e.settings.Debt.Ready()
	}) != nil {
		return
	}
	if p.finishFounding(ctx) != nil {
		return
	}
	// The guard's own login is spared these waits of a client's.
	_ = e.access.Check(ctx) // the audit reports what is wrong with the rules
	e.sequences.Load().AwaitUsual(ctx)
	e.logins.awaitFirst(ctx, earlier)
	var term uint64
	unopened := func() bool {
		term = e.ledger.position(e.commit).Term
		return term != e.opened && e.commits.Serving()
	}
	for e.await(ctx, unopened) == nil {
		if p.writeAsClient(ctx) == nil {
			e.announce(func() { e.opened = term })
		} else if !sched.Rest(ctx, relayRetry) {
			return
		}
	}
}

// writeAsClient starts a process, commits in it, and waits until the port would release the answer.
func (p *promotion) writeAsClient(ctx context.Context) error {
	e := p.e
	session := e.home.NewSession()
	defer session.Close()
	if _, err := server.WriteRecord(ctx, session.Row, firstWrite); err != nil {
		// Clients may have every connection. The guard's lasting session always has one, but must not wait in the server.
		if _, err := server.WriteRecord(ctx, e.session.Row, openingQuery); err != nil {
			return err
		}
		if err := e.commits.AwaitFlushed(ctx); err != nil {
			return err
		}
	}
	_, err := e.release(ctx, commitgate.Answer{Values: true})
	return err
}
