package site

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/shard"
)

// shunFor is how long a feeder that has failed is not tried again. Each try can cost a second of lag.
const shunFor = 20 * time.Second

var (
	errDismissed  = errors.New("the primary has named another feeder")
	errCannotGoOn = errors.New("its log does not continue this one")
)

// Stream is a follower's stream from a confirmed primary, as its Taker sees it.
type Stream interface {
	// Allowed fails once the stream has ended. It does not yield.
	Allowed() error
	// Settle does what follows any batch that has been taken.
	Settle(*api.Batch) error
}

// Taker takes one stream's entries from the feeders that its primary names.
type Taker struct {
	*env.Env
	Peers    *peer.Peers
	DB       *database.Database
	Receiver *transfer.Receiver
	Lag      *Lag
	Term     uint64
	Stream   Stream

	// feed is nil while the entries come from the primary.
	feed *feed
	// shunned is the last feeder to fail, as it did at shunnedAt.
	shunned   string
	shunnedAt time.Time
}

// feed is the time for which one neighbour is the feeder.
type feed struct {
	feeder *api.Member
	intake transfer.Intake
	commit uint64
}

// Feeder names the neighbour that the entries come from, or is "". The Taker may be nil.
func (t *Taker) Feeder() string {
	if t == nil || t.feed == nil {
		return ""
	}
	return t.feed.feeder.GetId()
}

// Feeding is what a fetch tells the primary.
func (t *Taker) Feeding() *api.Feeding {
	if t.Sched.Now().Sub(t.shunnedAt) > shunFor {
		t.shunned = ""
	}
	return &api.Feeding{Feeder: t.Feeder(), Shuns: t.shunned}
}

// Use turns to a feeder, or to none. Once it returns, no earlier feeder's entry joins the log.
func (t *Taker) Use(feeder *api.Member) error {
	if feeder.GetId() == t.Feeder() {
		return nil
	}
	t.feed = nil
	if err := t.DB.Exclusively(t.Stream.Allowed, func() error { return nil }); err != nil {
		return err
	}
	if feeder != nil && feeder.GetId() != t.shunned {
		f := &feed{feeder: feeder}
		t.feed = f
		t.Receiver.LogIntake.Drop()
		t.Sched.Go(func() { t.keepTaking(f) })
	}
	return nil
}

// Stop ends the feed at its next yield. It does not yield.
func (t *Taker) Stop() { t.feed = nil }

func (t *Taker) keepTaking(f *feed) {
	var err error
	for err == nil {
		err = t.takeNext(f)
	}
	if t.feed == f {
		t.feed, t.shunned, t.shunnedAt = nil, f.feeder.GetId(), t.Sched.Now()
		t.Log.Info("the feed ended", "feeder", t.shunned, "error", err)
	}
}

// takeNext only ever appends. It is for the primary to say that a log has diverged, or needs a whole copy.
func (t *Taker) takeNext(f *feed) error {
	allowed := func() error {
		if t.feed != f {
			return errDismissed
		}
		return t.Stream.Allowed()
	}
	position, batch := t.DB.Engine.State().End, new(api.Batch)
	made := f.intake.Begin(t.Timing, t.Peers.BeginCall(t.Timing.IdleHeartbeat()), 0)
	request := &api.FeedRequest{
		Target: t.IdentityOf(f.feeder), From: t.ID(), Term: t.Term,
		Position: position.Proto(), Want: made.Want(new(api.Want)), Commit: f.commit, WaitMs: env.Millis(made.Wait),
	}
	if err := t.Peers.Call(f.feeder, made.Lane, request, batch, made.Timeout); err != nil {
		return err
	}
	if batch.GetDiverged() || batch.GetNeedsCopy() {
		return errCannotGoOn
	}
	whole, err := t.Receiver.AssembleIn(&f.intake, made, batch)
	if err != nil || !whole {
		return errors.Join(err, allowed())
	}
	if chunk := batch.GetChunk(); chunk != nil {
		t.Lag.Weigh(chunk)
	}
	if err := t.DB.Exclusively(allowed, func() error { return t.DB.Take(position, batch, allowed) }); err != nil {
		return err
	}
	f.commit = min(batch.GetCommit(), max(position.Index, shard.PositionOf(batch.GetChunk().GetLast()).Index))
	return t.Stream.Settle(batch)
}
