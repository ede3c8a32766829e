package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/slots"
	"cellmend/internal/postgres/unlogged"
	"cellmend/internal/readgate"
)

// release waits until a client may hear an answer. Each of its steps does what needs no wait, and then fails if ctx has ended.
type release func(ctx context.Context, answer port.Answer) error

// sessionGate is the port.Gate of one session.
type sessionGate struct {
	portReplica
	term    *readgate.Gate
	release release
	// ended is a context that has ended, so that release can't wait.
	ended context.Context
}

func (p portReplica) newGate(term *readgate.Gate, r release) port.Gate {
	ended, end := context.WithCancel(context.Background())
	end()
	return sessionGate{portReplica: p, term: term, release: r, ended: ended}
}

func (g sessionGate) Term() *readgate.Gate { return g.term }

func (g sessionGate) TryRelease(answer port.Answer) bool {
	return g.AwaitRelease(g.ended, answer) == nil
}

func (g sessionGate) AwaitRelease(ctx context.Context, answer port.Answer) error {
	if answer.AltersSystem {
		if err := g.e.settings.Replicate(ctx); err != nil {
			return err
		}
	}
	if err := g.awaitOpenings(ctx); err != nil {
		return err
	}
	return g.release(ctx, answer)
}

// awaitOpenings keeps a login to a standby from passing for a stranger in its files. Clients that search for a primary make many.
func (g sessionGate) awaitOpenings(ctx context.Context) error {
	if g.session == nil || g.session.Requests() > 0 {
		return nil
	}
	var process *server.Process
	var leading bool
	if g.e.get(func() { process, leading = g.e.server.process, g.e.leading }); process == nil || leading {
		return nil
	}
	return process.AwaitOpenings(ctx)
}

func (g sessionGate) DropsSlot() (heard func()) { return g.e.slots.Dropping() }

func (g sessionGate) Explain(said *pgproto3.ErrorResponse) bool {
	var process *server.Process
	if g.e.get(func() { process = g.e.server.process }); process == nil {
		return false
	}
	return unlogged.Explain(said) || slots.ExplainPlugin(said) || explainPoll(process, g.session.Backend(), said) ||
		g.e.spills.Explain(int(g.session.Backend()), said) || g.e.room.Explain(said)
}
