package catchup

import (
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// syncJob is step 3 of a term change, as its target carries it out.
type syncJob struct {
	grant    promise.Grant
	request  *api.SyncRequest
	until    shard.Position
	began    time.Time
	done     bool
	err      error
	finished sched.Signal
}

// Sync starts or joins the job that a request names, and waits for it for as long as the request allows.
func (c *Catchup) Sync(gr promise.Grant, request *api.SyncRequest) error {
	if keeper := c.DB.Features.FileKeeper; keeper != nil && request.GetAcceptDamage() {
		if err := c.DB.Under(gr, keeper.AcceptDamage); err != nil {
			return err
		}
	}
	job, err := c.joinSync(gr, request)
	if err != nil {
		return err
	}
	// The disk's monitor does not see a copy's writes, so the term change would wait on a stalled disk for ever.
	if c.taking != nil && c.taking.HeldUpByFiles() {
		c.Sched.Go(func() { c.Disk.Probe() })
	}
	sched.Until(c.Sched, &job.finished, env.WaitOf(request.GetWaitMs()), func() bool { return job.done })
	if job.done && c.syncing == job {
		c.syncing = nil
	}
	if job.err != nil {
		return job.err
	}
	return c.Promise.Check(gr)
}

// repeatedBy reports whether a request asks for the same as the one that began the job.
func (job *syncJob) repeatedBy(request *api.SyncRequest) bool {
	sameSource := request.GetSource().EqualVT(job.request.GetSource()) && request.GetSourceBootId() == job.request.GetSourceBootId()
	return sameSource && shard.PositionOf(request.GetUntil()) == job.until && request.GetReplaceDamage() == job.request.GetReplaceDamage()
}

// joinSync returns the job that the request repeats, or starts one in place of any other.
func (c *Catchup) joinSync(gr promise.Grant, request *api.SyncRequest) (*syncJob, error) {
	until := shard.PositionOf(request.GetUntil())
	if job := c.syncing; job != nil && c.Promise.Check(job.grant) == nil {
		if until.Before(job.until) && !job.done && !c.stuck(job) {
			return nil, api.Refuse(api.Code_CODE_SHORTER_COPY, "a copy up to %s is under way, and this one ends at %s", job.until, until)
		}
		if job.repeatedBy(request) {
			return job, nil
		}
	}
	job := &syncJob{grant: gr, request: request, until: until, began: c.Sched.Now()}
	c.syncing = job
	c.Sched.Go(func() {
		if job.err = c.runSync(job); job.err == nil && c.Promise.Check(gr) == nil {
			job.err = c.unmarkJoiner()
		}
		job.done = true
		// A failure between two requests is kept for the next, or the job might be begun again for ever.
		if c.syncing == job && job.err == nil {
			c.syncing = nil
		}
		job.finished.Broadcast()
	})
	return job, nil
}

// stuck reports whether a job has waited so long for its source that any other may replace it.
func (c *Catchup) stuck(job *syncJob) bool {
	return c.Receiver.AwaitsSource() && c.Sched.Now().Sub(env.Latest(job.began, c.Receiver.ReceivedAt())) >= c.Timing.GiveWay()
}

func (c *Catchup) runSync(job *syncJob) error {
	allowed := func() error {
		if err := c.Promise.Check(job.grant); err != nil {
			return err
		}
		if c.syncing != job {
			return api.Refuse(api.Code_CODE_BUSY, "a later copy has taken this one's place")
		}
		return promise.BeforeCommit(c.Promise.Current())
	}
	source := job.request.GetSource()
	if source == nil {
		return c.DB.Exclusively(allowed, func() error { return c.seed(job.request.GetFirstVerifier()) })
	}
	fenced := &api.Fenced{Term: job.grant.Token.GetTerm(), BootId: job.request.GetSourceBootId()}
	err := engine.ErrNeedsCopy
	if !c.Promise.Damaged() && !c.Promise.Waived() {
		err = c.pull(source, fenced, job.until, allowed)
	}
	// A log that can't bring its database back must not count toward the next term's write quorum.
	needsFiles := c.DB.Seen.Blocking(engine.Acknowledge) != "" || job.request.GetReplaceDamage() && c.DB.Seen.Blocking(engine.Copy) != ""
	if errors.Is(err, engine.ErrNeedsCopy) || err == nil && needsFiles {
		if err = c.copyFrom(source, fenced, nil, allowed); err == nil {
			err = c.pull(source, fenced, job.until, allowed)
		}
	}
	return err
}

// unmarkJoiner drops the mark that a new replica got for its empty log, once a term change has given
// it the whole log. It is in no write quorum of its record, so nothing that it lost counts there. If the
// mark waited for the next record, a restart in between could leave a shard that lost nothing with no cover.
func (c *Catchup) unmarkJoiner() error {
	if !c.Promise.Lost() || shard.Member(c.Promise.Record(), c.ID()) != nil || c.Promise.Position() == (shard.Position{}) {
		return nil
	}
	c.Promise.UnmarkLost()
	return c.Promise.Save()
}

// UnmarkNewborn drops the mark for an empty log after an attempt at bootstrap that was cut short after its copy.
func (c *Catchup) UnmarkNewborn() error {
	if c.Promise.Record() != nil {
		return nil
	}
	return c.unmarkJoiner()
}

// seed writes a shard's first entry, unless an earlier attempt at bootstrap did.
func (c *Catchup) seed(verifier string) error {
	state := c.DB.Engine.State()
	switch {
	case c.Promise.Record() != nil || state.HasClientData:
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the shard has been bootstrapped")
	case c.Promise.Damaged():
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the disk is damaged")
	case state.End != shard.Position{}:
		return nil
	}
	if taker := c.DB.Features.VerifierTaker; taker != nil && verifier != "" {
		taker.TakeVerifier(verifier)
	}
	if err := c.DB.Engine.Seed(c.Promise.Term()); err != nil {
		return err
	}
	return c.Promise.UpdateWitness()
}

// pull takes entries from a fenced source until the log ends at until.
func (c *Catchup) pull(source *api.Member, fenced *api.Fenced, until shard.Position, allowed func() error) error {
	for {
		var position shard.Position
		err := c.DB.Exclusively(allowed, func() error {
			position = c.DB.Engine.State().End
			return errors.Join(c.DB.RefuseShorter(until), c.Promise.UpdateWitness())
		})
		if err != nil || position == until {
			return err
		}
		batch := new(api.Batch)
		request := func(want *api.Want) transport.Message {
			return &api.PullRequest{Target: c.IdentityOf(source), Source: fenced, Position: position.Proto(), Want: want}
		}
		made, err := c.Receiver.CallSource(source, &c.Receiver.LogIntake, request, batch, allowed)
		if err != nil {
			return err
		}
		if end := shard.PositionOf(batch.GetEnd()); end != until {
			return fmt.Errorf("the log of %s ends at %s, not %s", source.GetId(), end, until)
		}
		if batch.GetChunk() == nil && !batch.GetDiverged() && !batch.GetNeedsCopy() {
			return fmt.Errorf("%s has no entries between %s and %s", source.GetId(), position, until)
		}
		whole, err := c.Receiver.Assemble(made, batch)
		if err == nil && whole {
			err = c.DB.Exclusively(allowed, func() error { return c.DB.Take(position, batch, allowed) })
		}
		if err != nil {
			return err
		}
		c.NoteProgress()
	}
}
