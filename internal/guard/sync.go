package guard

import (
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// syncJob is step 3 of a term change, as its target carries it out.
type syncJob struct {
	grant    grant
	request  *api.SyncRequest
	until    shard.Position
	began    time.Time
	done     bool
	err      error
	finished sched.Signal
}

func (g *Guard) serveSync(from transport.Peer, request *api.SyncRequest) (*api.Status, error) {
	return g.obey(g.declaring(order{
		act: api.Act_ACT_SYNC, from: from, change: request.GetChange(),
		permit: beforeCommit,
		carryOut: func(gr grant, _ time.Time) error {
			if keeper := g.features.FileKeeper; keeper != nil && request.GetAcceptDamage() {
				if err := g.exclusively(func() error { return g.check(gr) }, keeper.AcceptDamage); err != nil {
					return err
				}
			}
			job, err := g.joinSync(gr, request)
			if err != nil {
				return err
			}
			sched.Until(g.s, &job.finished, waitOf(request.GetWaitMs()), func() bool { return job.done })
			if job.done && g.syncing == job {
				g.syncing = nil
			}
			if job.err != nil {
				return job.err
			}
			return g.check(gr)
		},
	}))
}

// joinSync returns the job that the request repeats, or starts one in place of any other.
func (g *Guard) joinSync(gr grant, request *api.SyncRequest) (*syncJob, error) {
	until := shard.PositionOf(request.GetUntil())
	if job := g.syncing; job != nil && g.check(job.grant) == nil {
		if until.Before(job.until) && !job.done && !g.stuck(job) {
			return nil, api.Refuse(api.Code_CODE_SHORTER_COPY, "a copy up to %s is under way, and this one ends at %s", job.until, until)
		}
		if until == job.until && request.GetReplaceDamage() == job.request.GetReplaceDamage() && request.GetSource().EqualVT(job.request.GetSource()) && request.GetSourceBootId() == job.request.GetSourceBootId() {
			return job, nil
		}
	}
	job := &syncJob{grant: gr, request: request, until: until, began: g.s.Now()}
	g.syncing = job
	g.s.Go(func() {
		if job.err = g.runSync(job); job.err == nil && g.check(gr) == nil {
			job.err = g.unmarkJoiner()
		}
		job.done = true
		// A failure between two requests is kept for the next, or the job might be begun again for ever.
		if g.syncing == job && job.err == nil {
			g.syncing = nil
		}
		job.finished.Broadcast()
	})
	return job, nil
}

// stuck reports whether a job has waited so long for its source that any other may replace it.
func (g *Guard) stuck(job *syncJob) bool {
	return g.awaitingSource > 0 && g.s.Now().Sub(latest(job.began, g.health.receivedAt)) >= g.t.GiveWay()
}

func (g *Guard) runSync(job *syncJob) error {
	allowed := func() error {
		if err := g.check(job.grant); err != nil {
			return err
		}
		if g.syncing != job {
			return api.Refuse(api.Code_CODE_BUSY, "a later copy has taken this one's place")
		}
		return beforeCommit(g.promise)
	}
	source := job.request.GetSource()
	if source == nil {
		return g.exclusively(allowed, g.seed)
	}
	fenced := &api.Fenced{Term: job.grant.token.GetTerm(), BootId: job.request.GetSourceBootId()}
	err := ErrNeedsCopy
	if !g.damaged && !g.waived() {
		err = g.pull(source, fenced, job.until, allowed)
	}
	// A log alone must not count toward the next term's write quorum.
	if errors.Is(err, ErrNeedsCopy) || err == nil && (g.seen.blocking(engine.Acknowledge) != "" || g.seen.blocking(engine.Copy) != "" && job.request.GetReplaceDamage()) {
		if err = g.copyFrom(source, fenced, nil, allowed); err == nil {
			err = g.pull(source, fenced, job.until, allowed)
		}
	}
	return err
}

// unmarkJoiner drops the mark that a new replica got for its empty log, once a term change has given
// it the whole log. It is in no write quorum of its record, so nothing that it lost counts there. If the
// mark waited for the next record, a restart in between could leave a shard that lost nothing with no cover.
func (g *Guard) unmarkJoiner() error {
	if !g.lost || shard.Member(g.record(), g.id()) != nil || g.position() == (shard.Position{}) {
		return nil
	}
	g.lost = false
	return g.save()
}

// unmarkNewborn does the same for an attempt at bootstrap that was cut short after its copy.
func (g *Guard) unmarkNewborn() error {
	if g.record() != nil {
		return nil
	}
	return g.unmarkJoiner()
}

// seed writes a shard's first entry, unless an earlier attempt at bootstrap did.
func (g *Guard) seed() error {
	state := g.engine.State()
	switch {
	case g.record() != nil || state.HasClientData:
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the shard has been bootstrapped")
	case g.damaged:
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the disk is damaged")
	case state.End != shard.Position{}:
		return nil
	}
	if err := g.engine.Seed(g.term()); err != nil {
		return err
	}
	return g.updateWitness()
}

// pull takes entries from a fenced source until the log ends at until.
func (g *Guard) pull(source *api.Member, fenced *api.Fenced, until shard.Position, allowed func() error) error {
	for {
		var position shard.Position
		err := g.exclusively(allowed, func() error {
			position = g.engine.State().End
			return errors.Join(g.refuseShorter(until), g.updateWitness())
		})
		if err != nil || position == until {
			return err
		}
		batch := new(api.Batch)
		request := func(want *api.Want) transport.Message {
			return &api.PullRequest{Target: g.identityOf(source), Source: fenced, Position: position.Proto(), Want: want}
		}
		made, err := g.callSource(source, &g.intake, request, batch, allowed)
		if err != nil {
			return err
		}
		if end := shard.PositionOf(batch.GetEnd()); end != until {
			return fmt.Errorf("the log of %s ends at %s, not %s", source.GetId(), end, until)
		}
		if batch.GetChunk() == nil && !batch.GetDiverged() && !batch.GetNeedsCopy() {
			return fmt.Errorf("%s has no entries between %s and %s", source.GetId(), position, until)
		}
		whole, err := g.assemble(made, batch)
		if err == nil && whole {
			err = g.exclusively(allowed, func() error { return g.take(position, batch, allowed) })
		}
		if err != nil {
			return err
		}
		g.progressed = g.s.Now()
	}
}

func (g *Guard) servePull(_ transport.Peer, request *api.PullRequest) (*api.Batch, error) {
	if request.GetSource() == nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the pull names no term")
	}
	if err := g.fitSource(request.GetTarget(), request.GetSource()); err != nil {
		return nil, err
	}
	var batch *api.Batch
	arrived := g.s.Now()
	// The lock keeps a copy to this replica from changing the log as it is read.
	err := g.exclusively(func() error { return nil }, func() (err error) {
		batch, err = g.give(shard.PositionOf(request.GetPosition()), request.GetWant(), new(batchBuffer))
		return err
	})
	if err != nil {
		return nil, err
	}
	batch.HeldMicros = g.heldSince(arrived)
	return batch, g.fitSource(request.GetTarget(), request.GetSource())
}

// fitSource refuses to be copied from unless the data is sound and, if the copy
// is part of a term change, this is still the run that answered its fence.
func (g *Guard) fitSource(target *api.Identity, fenced *api.Fenced) error {
	if err := g.addressed(target); err != nil {
		return err
	}
	switch {
	case g.damaged:
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the disk of %s is damaged", g.id())
	case fenced == nil:
		return nil
	case fenced.GetBootId() != g.promise.GetBootId():
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the source %s has restarted since it was fenced", g.id())
	case fenced.GetTerm() != g.term() || !g.inOpenTerm():
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the source %s is not fenced at term %s", g.id(), shard.FormatTerm(fenced.GetTerm()))
	}
	g.progressed, g.suspension.progressed = g.s.Now(), g.s.Now()
	return nil
}
