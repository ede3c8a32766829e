package guard

import (
	"cmp"
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

var errStreamEnded = errors.New("the stream was stopped")

// stream takes entries from a confirmed primary. Each request acknowledges what
// the one before brought.
type stream struct {
	g       *Guard
	record  *api.Record
	primary *api.Member
	target  *api.Identity
	current func() bool

	commit, round uint64
	wait          time.Duration
	// goal is where the primary's log ended after the confirmation.
	goal *shard.Position
	// bulk is set while fetches take the bulk lane, and beating while heartbeats go beside them.
	bulk, beating bool

	request fetchBuffer
	answer  batchBuffer
}

// stream returns when something goes wrong.
func (g *Guard) stream(record *api.Record, current func() bool) error {
	primary := shard.Primary(record)
	s := &stream{g: g, record: record, primary: primary, target: g.identityOf(primary), current: current}
	defer func() { s.bulk = false }()
	if f := &g.following; f.unanswered {
		// What was lost may have been too large for the link.
		if f.unanswered = false; f.sourceIndex > g.position().Index {
			g.intake.missed(g.s.Now())
		}
	}
	err := g.exclusively(s.allowed, g.updateWitness)
	for err == nil {
		err = s.step()
	}
	return err
}

func (s *stream) allowed() error {
	if !s.current() {
		return errStreamEnded
	}
	return nil
}

func (s *stream) step() error {
	if err := s.allowed(); err != nil {
		return err
	}
	g, position := s.g, s.g.position()
	made, batch, err := s.fetch(position)
	// Whether the primary is there is for the heartbeats and probes to say. On a lossy
	// link, a stream that ended with each lost answer would spend its time confirming.
	answersProbes := g.contact.verdict == api.Contact_CONTACT_OK && g.contact.settled.After(made.began) && g.s.Now().Sub(made.began) >= made.timeout
	if errors.Is(err, transport.ErrSilent) && (made.lane == transport.Bulk || answersProbes) {
		if made.lane == transport.Bulk || g.following.sourceIndex > position.Index {
			g.intake.missed(g.s.Now())
		}
		g.pauseAfter(made.call, err)
		s.wait = 0
		return nil
	}
	if err != nil {
		return err
	}
	if s.goal == nil {
		s.goal = new(shard.PositionOf(batch.GetEnd()))
	}
	s.wait, s.round = min(cmp.Or(waitOf(batch.GetNextWaitMs()), g.t.Heartbeat()), g.t.IdleHeartbeat()), batch.GetRound()
	whole, err := g.assemble(made, batch)
	s.noteBatch(made, position, batch)
	if err != nil || !whole {
		return err
	}
	err = g.exclusively(s.allowed, func() error { return g.take(position, batch, s.allowed) })
	if errors.Is(err, ErrNeedsCopy) && s.current() {
		g.following.trimmed = true
	}
	if err != nil || batch.GetDiverged() || !s.current() {
		return err
	}
	if c := min(batch.GetCommit(), g.position().Index); c > s.commit {
		s.commit, g.following.commit = c, c
		g.engine.Commit(c)
	}
	g.noteFetching()
	g.rejudgeFlow()
	if !g.proven && !g.position().Before(*s.goal) && s.current() {
		g.prove()
		return g.save()
	}
	return nil
}

// fetch asks for the entries after position. It succeeds only if the stream is still current.
func (s *stream) fetch(position shard.Position) (transfer, *api.Batch, error) {
	g, f, term := s.g, &s.g.following, s.record.GetTerm()
	made := g.intake.begin(g.t, g.beginCall(s.wait), g.roundTrip())
	if s.bulk = made.lane == transport.Bulk; s.bulk && !s.beating {
		s.beating = true
		g.s.Go(s.beat)
	}
	r, batch := s.request.between(g.opts.Member, s.target), s.answer.blank()
	setPosition(r.GetPosition(), position)
	made.want(r.GetWant())
	r.BootId, r.Term, r.Commit, r.Round, r.WaitMs = g.promise.GetBootId(), term, s.commit, s.round, millis(s.wait)
	r.Counts = g.isProven() && g.seen.settings.GetAck() && g.seen.blocking(engine.Acknowledge) == ""
	if g.features.ApplyWaiter != nil {
		r.Unapplied = position.Index - min(position.Index, g.engine.State().Applied)
	}
	if keeper := g.features.RoomKeeper; keeper != nil {
		r.RoomUntil = keeper.RoomUntil()
	}
	r.NextBench, r.CellStore, r.RecalledBench = f.bench.GetNumber()+1, f.cellStores.byCell[g.opts.Member.GetCell()], g.recalledBench(term)
	r.Stamp.Number, r.Stamp.Nonce = f.stamp.number, f.stamp.nonce
	r.RoundTripMicros, r.PortClosed, r.PatienceMs = micros(g.roundTrip()), g.port.closed != "", millis(g.promisePatience())
	f.askedAt = made.began
	err := g.callPrimary(s.record, made.call, r, batch)
	s.answer.received()
	if err == nil && batch.GetNotLeading() {
		err = errNotLeading()
		g.adopt(batch.GetRecord())
	}
	g.noteContact(s.record, made.call, err)
	g.checkMarks(batch.GetHeard())
	if !s.current() {
		return made, nil, errStreamEnded
	}
	f.askedAt = time.Time{}
	if f.unanswered = errors.Is(err, transport.ErrSilent) && !s.bulk; err == nil {
		f.stamp, g.port.watched = stamp{batch.GetStamp().GetNumber(), batch.GetStamp().GetNonce()}, batch.GetPortWatched()
		g.learnMarks(batch.GetHeard())
		g.hearBench(batch)
	}
	return made, batch, err
}

// noteBatch takes a batch's news, and its measure of the link and of the backlog.
func (s *stream) noteBatch(made transfer, position shard.Position, batch *api.Batch) {
	g, f, now := s.g, &s.g.following, s.g.s.Now()
	took, chunk, end := now.Sub(made.began), batch.GetChunk(), batch.GetEnd().GetIndex()
	if len(chunk.GetData()) < leastWindow/2 && batch.GetPart() == nil {
		g.contact.timeAnswer(made.began, now, batch.GetHeldMicros())
		g.distances.note(s.primary.GetId(), g.contact.roundTrip())
	}
	if chunk == nil {
		g.health.fetching = stall{} // the primary has nothing for it yet, or means it to rest
	}
	if batch.GetCommit() > 0 && !batch.GetCutOff() && !batch.GetDiverged() {
		f.horizon = Horizon{Commit: batch.GetCommit(), At: made.began.Add(fromMicros(batch.GetHeldMicros()))}
		g.staleness.Note(f.horizon.Commit, f.horizon.At)
	}
	g.hearPrimary(batch.GetTrouble(), end)
	if part := batch.GetPart(); part != nil && g.intake.whole == nil {
		g.health.fetching.allow(now, part.GetSize())
	}
	g.rejudgeFlow()

	// The rest is taken to come as fast as this did.
	var batchesLeft float64
	if last := chunk.GetLast().GetIndex(); g.intake.whole != nil {
		batchesLeft = float64(cap(g.intake.partial)-len(g.intake.partial)) / float64(len(chunk.GetData()))
	} else if last > position.Index && end > last {
		batchesLeft = float64(end-last) / float64(last-position.Index)
	}
	limit := g.t.Backlog()
	if f.backlogged {
		limit /= 3
	}
	if backlogged := s.bulk && batchesLeft*float64(took-fromMicros(batch.GetHeldMicros())) > float64(limit); backlogged != f.backlogged {
		f.backlogged = backlogged
		g.publish()
	}
}

// beat shows each end that the other is alive while bulk data is between them.
func (s *stream) beat() {
	g := s.g
	for s.bulk && s.current() {
		// A replica that is stuck on its disk asks the primary nothing.
		if g.stalled || g.beat(s.record) != nil {
			g.s.Sleep(g.t.Retry(0))
		}
		if s.bulk && s.current() && g.contact.inDoubt() {
			g.restartFollowing()
		}
	}
	s.beating = false
}
