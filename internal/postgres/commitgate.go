package postgres

import (
	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
)

// gatedReplica is the engine as a commitgate.Replica.
type gatedReplica struct{ e *Engine }

// newCommitGate needs the session and the keeper of the slots.
func newCommitGate(e *Engine) *commitgate.Gate {
	return commitgate.New(commitgate.Options{
		Replica: gatedReplica{e}, Sched: e.opts.Sched, Quorum: e.gate, Slots: e.slots, Session: e.session,
		Life: e.life, OpeningPatience: e.t.Lead(), Log: e.opts.Log,
	})
}

// gatedLog is what the commit gate is told after each change. The caller holds mu.
func (r gatedReplica) gatedLog() commitgate.Log {
	e, relay := r.e, &r.e.relaying
	return commitgate.Log{
		Leading: e.leading, Led: e.ledger != nil && e.ledger.Led, Suspended: relay.suspended, Resumed: relay.resumed,
		Gated: relay.gated, End: e.end, Durable: e.durable(), Commit: e.commit, Received: relay.received, Drawn: relay.drawn, Drawing: relay.drawing, Commits: relay.commits,
	}
}

func (r gatedReplica) Process() (process *server.Process) {
	r.e.get(func() { process = r.e.server.process })
	return process
}

func (r gatedReplica) ServingChanged() { r.e.set(func() {}) }

func (r gatedReplica) DropClients() {
	r.e.opts.Log.Warn("the clients' sessions are ended, since no write quorum confirms this primary's term")
	r.e.front.Drop()
}
