package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// maxChanges bounds the requests that can pile up behind a stalled disk.
const maxChanges = 64

// grant is the authority that a piece of work began under.
type grant struct {
	token  *api.Token
	bootID uint64
}

// BoundTo is the term that the replica is promised to, even if its disk has yet to take that, and its status to show it.
func (g *Guard) BoundTo() uint64 { return g.term() }

func (g *Guard) grant() grant { return grant{g.promise.GetToken(), g.promise.GetBootId()} }

// check refuses to let work go on once a higher token, a new run or a newer
// record has overtaken it. Work calls it after every yield that precedes a change.
func (g *Guard) check(gr grant) error {
	switch {
	case shard.CompareTokens(gr.token, g.promise.GetToken()) != 0:
		return api.Refuse(api.Code_CODE_STALE_TOKEN, "token %s was overtaken by %s", shard.FormatToken(gr.token), shard.FormatToken(g.promise.GetToken()))
	case gr.bootID != g.promise.GetBootId():
		return api.Refuse(api.Code_CODE_WRONG_BOOT, "boot %x has ended", gr.bootID)
	case g.record().GetTerm() > gr.token.GetTerm():
		return behindRecord(gr.token, g.record())
	}
	return nil
}

func behindRecord(token *api.Token, record *api.Record) error {
	return api.Refuse(api.Code_CODE_STALE_TOKEN, "token %s is behind the record of term %s", shard.FormatToken(token), shard.FormatTerm(record.GetTerm()))
}

// exclusively runs a change to the engine, if allowed still holds when its turn comes.
func (g *Guard) exclusively(allowed, change func() error) error {
	g.work.Acquire(sched.Forever)
	err := allowed()
	if err == nil {
		err = change()
	}
	g.work.Release()
	return err
}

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
	meanwhile func(gr grant, asked time.Time)
	// carryOut runs once the token is durable and all older work has stopped.
	carryOut func(gr grant, asked time.Time) error
}

// obey is the path of every change: rule 1, then the request's own work. The
// replica follows no one meanwhile.
func (g *Guard) obey(o order) (*api.Status, error) {
	asked := g.s.Now()
	promise, err := g.admit(o)
	if err != nil {
		g.trace(o.act, asked, o.change, err)
		return nil, err
	}
	overtakes := shard.CompareTokens(promise.GetToken(), g.promise.GetToken()) > 0
	// Asking again about a copy that is stuck is no progress.
	if stuck := g.awaitingSource > 0 || g.stalled; promise.GetToken().GetTerm() > g.term() || promise.GetToken().GetSeq() == 0 && !stuck {
		g.progressed = g.s.Now()
	}
	if o.act == api.Act_ACT_FENCE {
		g.noteFence(o.keep)
	}
	g.following.suspended++
	g.setPromise(promise)
	gr := g.grant()
	if o.meanwhile != nil {
		o.meanwhile(gr, asked)
	}
	// A repeat must not queue behind the work that its own token began.
	if err = g.save(); err == nil && (overtakes || o.act == api.Act_ACT_FENCE) {
		err = g.settle()
	}
	if err == nil {
		err = g.awaitHost()
	}
	if err == nil {
		err = g.check(gr)
	}
	g.trace(o.act, asked, o.change, err)
	if err == nil {
		err = o.carryOut(gr, asked)
	}
	g.endChange()
	if err != nil {
		return nil, err
	}
	return g.Status(), nil
}

// awaitHost waits while the host decides whether to kill this run, since it may have read the promise before the
// latest token was stored. A host that begins later finds that token, and refuses any lower one.
func (g *Guard) awaitHost() error {
	for start := g.s.Now(); g.opts.Host.Flagged(g.opts.PromiseDir); g.s.Sleep(g.t.Heartbeat() / 10) {
		if g.s.Now().Sub(start) > g.t.Change() {
			return api.Refuse(api.Code_CODE_BUSY, "its host is about to stop it")
		}
	}
	return nil
}

// endChange lets the replica follow again, once no other change is under way.
func (g *Guard) endChange() {
	g.following.suspended--
	g.restartFollowing()
	g.rejudgeFlow()
	g.changed.Broadcast()
}

func (g *Guard) admit(o order) (*api.Promise, error) {
	token := o.change.GetToken()
	if cell := g.opts.Member.GetCell(); token.GetSeq() > 0 && o.from.Cell != cell {
		return nil, api.Refuse(api.Code_CODE_DENIED, "only an agent of cell %s holds this replica's lock, and %s is in cell %s", cell, o.from.Name, o.from.Cell)
	}
	if g.following.suspended >= maxChanges {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%d changes are waiting already, perhaps for the disk", maxChanges)
	}
	promise, err := shard.Admit(g.promise, o.change)
	if err != nil {
		return nil, err
	}
	if promise.GetRecord().GetTerm() > token.GetTerm() {
		return nil, behindRecord(token, promise.GetRecord())
	}
	return promise, o.permit(promise)
}

// settle waits for the engine to finish what it was doing, and for the witness
// to catch up. Unless the replica leads, its position then stays put.
func (g *Guard) settle() error {
	return g.exclusively(func() error { return nil }, func() error {
		if g.lead == nil {
			if err := g.stopEngine(); err != nil && !g.damaged {
				return err
			}
		}
		return g.updateWitness()
	})
}

// beforeCommit permits a step of a term change that is still open.
func beforeCommit(promise *api.Promise) error {
	token := promise.GetToken()
	if token.GetSeq() != 0 {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "only the holder of the shard's lock may fence or copy")
	}
	if promise.GetRecord().GetTerm() >= token.GetTerm() {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "term %s has been committed", shard.FormatTerm(token.GetTerm()))
	}
	return nil
}

func (g *Guard) serveFence(from transport.Peer, request *api.FenceRequest) (*api.Status, error) {
	if request.GetSuccessor() {
		g.expectToLead(request.GetChange())
	}
	fence := order{
		act: api.Act_ACT_FENCE, from: from, change: request.GetChange(),
		keep: request.GetKeep(), permit: beforeCommit,
		carryOut: func(gr grant, _ time.Time) error {
			g.callers.NoteFence(gr.token.GetTerm(), request.GetPeers())
			return g.unmarkNewborn() // an attempt at bootstrap may have been cut short just after its copy
		},
	}
	if request.GetChange().GetRecord() == nil {
		// The replica that an earlier attempt at bootstrap seeded gets no other order, and its server may need corrected settings to start.
		fence = g.declaring(fence)
	}
	return g.obey(fence)
}
