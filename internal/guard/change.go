package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// maxChanges bounds the requests that can pile up behind a stalled disk.
const maxChanges = 64

// order is a request to change the replica.
type order struct {
	act    api.Act
	from   transport.Peer
	change *api.Change
	// keep is a fence's wish that a primary be suspended.
	keep bool
	// permit refuses what this kind of request may not do under the promise
	// that accepting it would make.
	permit func(*api.Promise) error
	// meanwhile, if set, may start work that changes nothing, beside the token's sync. It must not yield.
	meanwhile func(gr promise.Grant, asked time.Time)
	// carryOut runs once the token is durable and all older work has stopped.
	carryOut func(gr promise.Grant, asked time.Time) error
}

// obey is the path of every change: rule 1, then the request's own work. The
// replica follows no one meanwhile.
func (g *Guard) obey(o order) (*api.Status, error) {
	asked := g.Sched.Now()
	next, err := g.admit(o)
	if err != nil {
		g.promise.Trace(o.act, asked, o.change, err)
		return nil, err
	}
	overtakes := shard.CompareTokens(next.GetToken(), g.promise.Token()) > 0
	// Asking again about a copy that is stuck is no progress.
	stuck := g.receiver.AwaitsSource() || g.disk.Stalled()
	if next.GetToken().GetTerm() > g.promise.Term() || next.GetToken().GetSeq() == 0 && !stuck {
		g.catchup.NoteProgress()
	}
	if o.act == api.Act_ACT_FENCE {
		g.db.NoteFence(o.keep)
	}
	g.follower.Pause()
	g.bind(next)
	gr := g.promise.Grant()
	if o.meanwhile != nil {
		o.meanwhile(gr, asked)
	}
	// A repeat must not queue behind the work that its own token began.
	if err = g.promise.Save(); err == nil && (overtakes || o.act == api.Act_ACT_FENCE) {
		err = g.db.Settle()
	}
	if err == nil {
		err = g.promise.AwaitHost()
	}
	if err == nil {
		err = g.promise.Check(gr)
	}
	g.promise.Trace(o.act, asked, o.change, err)
	if err == nil {
		err = o.carryOut(gr, asked)
	}
	g.endChange()
	if err != nil {
		return nil, err
	}
	return g.Status(), nil
}

// endChange lets the replica follow again, once no other change is under way.
func (g *Guard) endChange() {
	g.follower.Resume()
	g.flow.Rejudge()
	g.StatusChanged.Broadcast()
}

func (g *Guard) admit(o order) (*api.Promise, error) {
	token := o.change.GetToken()
	if cell := g.Member.GetCell(); token.GetSeq() > 0 && o.from.Cell != cell {
		return nil, api.Refuse(api.Code_CODE_DENIED, "only an agent of cell %s holds this replica's lock, and %s is in cell %s",
			cell, o.from.Name, o.from.Cell)
	}
	if g.follower.Pauses() >= maxChanges {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%d changes are waiting already, perhaps for the disk", maxChanges)
	}
	next, err := g.promise.Admit(o.change)
	if err != nil {
		return nil, err
	}
	return next, o.permit(next)
}

// adopt takes a record from a peer's answer, if it is newer.
func (g *Guard) adopt(record *api.Record) {
	if record.GetTerm() <= g.promise.Record().GetTerm() || record.GetShard() != g.Identity.GetShard() {
		return
	}
	g.bind(promise.Merge(g.promise.Current(), &api.Promise{Record: record}))
	g.promise.SaveLater()
}

// bind binds the replica to a promise at once: it stops whatever the promise rules out, and does not yield.
func (g *Guard) bind(next *api.Promise) {
	was, record := g.promise.Record(), next.GetRecord()
	g.promise.Bind(next)
	if g.leader != nil && max(g.promise.Term(), record.GetTerm()) > g.leader.Term() {
		g.stopLeading()
	}
	if record.GetTerm() > was.GetTerm() {
		if !g.promise.NamedPrimary(record) {
			g.db.EndSuspension()
		}
		g.detector.Reset()
		g.port.NewTerm(record.GetPrimary() == was.GetPrimary())
		g.flow.Reset()
		g.follower.NewTerm()
		g.notes.Forget()
		g.memory.KeepCohort(record)
		g.peers.Distances.KeepCohort(record)
	}
	g.follower.Restart()
}

// declaring has an order first pass on the declaration that came with it.
// A bootstrap brings one, so a new database has it before its first client.
func (g *Guard) declaring(o order) order {
	carryOut := o.carryOut
	o.carryOut = func(gr promise.Grant, asked time.Time) error {
		if g.db.Declare(o.change.GetDeclaration()) {
			if err := g.promise.Check(gr); err != nil {
				return err
			}
		}
		return carryOut(gr, asked)
	}
	return o
}

func (g *Guard) serveFence(from transport.Peer, request *api.FenceRequest) (*api.Status, error) {
	if request.GetSuccessor() {
		g.expectToLead(request.GetChange())
	}
	fence := order{
		act: api.Act_ACT_FENCE, from: from, change: request.GetChange(),
		keep: request.GetKeep(), permit: promise.BeforeCommit,
		carryOut: func(gr promise.Grant, _ time.Time) error {
			g.callers.NoteFence(gr.Token.GetTerm(), request.GetPeers())
			return g.catchup.UnmarkNewborn() // an attempt at bootstrap may have been cut short just after its copy
		},
	}
	if request.GetChange().GetRecord() == nil {
		// The replica that an earlier attempt at bootstrap seeded gets no other order, and its server may need corrected settings to start.
		fence = g.declaring(fence)
	}
	return g.obey(fence)
}

// expectToLead has the clients that wait for a new primary connect to this replica, while the term change goes on.
func (g *Guard) expectToLead(change *api.Change) {
	if g.Addressed(change.GetTarget()) == nil {
		g.successorIn = max(g.successorIn, change.GetToken().GetTerm())
		g.StatusChanged.Broadcast()
	}
}

func (g *Guard) serveSync(from transport.Peer, request *api.SyncRequest) (*api.Status, error) {
	return g.obey(g.declaring(order{
		act: api.Act_ACT_SYNC, from: from, change: request.GetChange(), permit: promise.BeforeCommit,
		carryOut: func(gr promise.Grant, _ time.Time) error { return g.catchup.Sync(gr, request) },
	}))
}
