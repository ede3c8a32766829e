package follower

import (
	"cmp"
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/site"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// unhurriedBytes is the largest batch after which a follower lets entries gather. A faster log would leave it far behind.
const unhurriedBytes = 128 << 10

var errStreamEnded = errors.New("the stream was stopped")

// stream takes entries from a confirmed primary. Each request acknowledges what
// those before it have brought.
type stream struct {
	*Follower
	record  *api.Record
	primary *api.Member
	target  *api.Identity
	current func() bool

	// told is the highest commit index that this stream has given the engine, and round the latest that it has heard.
	told, round uint64
	wait        time.Duration
	// lastBytes is the size of the latest batch.
	lastBytes int
	// continued is set once it has been sent entries that continue its log.
	continued bool
	// goal is where the primary's log ended after the confirmation.
	goal *shard.Position
	// bulk is set while fetches take the bulk lane, and beating while heartbeats go beside them.
	bulk, beating bool

	// taker is nil unless the replica is at a far site.
	taker   *site.Taker
	lone    fetcher
	awaited awaitedReplay
	depth   depthGauge
}

// fetcher makes one fetch after another.
type fetcher struct {
	// stream is the one that it has of the bulk lane's.
	stream  int
	request transfer.FetchBuffer
	answer  transfer.BatchBuffer
}

// stream takes the primary's log, and returns only when something has gone wrong or current is false.
func (f *Follower) stream(record *api.Record, current func() bool) error {
	primary := shard.Primary(record)
	s := &stream{Follower: f, record: record, primary: primary, target: f.IdentityOf(primary), current: current}
	s.depth = depthGauge{Env: f.Env, intake: &f.Receiver.LogIntake}
	defer func() { s.bulk = false }()
	if shard.Far(record, f.Member) {
		s.taker = &site.Taker{Env: f.Env, Peers: f.Peers, DB: f.DB, Receiver: f.Receiver, Lag: &f.lag, Term: record.GetTerm(), Stream: s}
		defer s.taker.Stop()
	}
	f.latestTaker = s.taker
	defer f.Giver.Moved.Broadcast()
	f.lag.Doubt()
	if s.unanswered {
		// What was lost may have been too large for the link.
		if s.unanswered = false; s.sourceIndex > s.Promise.Position().Index {
			s.Receiver.LogIntake.Missed(s.Sched.Now())
		}
	}
	err := s.DB.Exclusively(s.Allowed, s.Promise.UpdateWitness)
	for err == nil {
		err = s.step()
	}
	return err
}

// Allowed fails once the stream has ended.
func (s *stream) Allowed() error {
	if !s.current() {
		return errStreamEnded
	}
	return nil
}

// step makes one fetch by itself, and goes on with several at a time for as long as the link calls for that.
func (s *stream) step() error {
	if err := s.Allowed(); err != nil {
		return err
	}
	position := s.Promise.Position()
	made, batch, err := s.fetch(&s.lone, nil)
	if err != nil {
		return s.outlast(made, err)
	}
	if err := s.take(made, position, batch); err != nil {
		return err
	}
	if s.taker != nil {
		if err := s.taker.Use(batch.GetFeeder()); err != nil {
			return err
		}
	}
	if batch.GetFollows() == 0 || batch.GetDiverged() || s.depth.wanted(1, made, batch) == 1 {
		return nil
	}
	return s.pipeline()
}

// outlast returns a fetch's error, unless the stream can go on without the answer. Whether the primary is there is for the
// heartbeats and probes to say. On a lossy link, a stream that ended with each lost answer would spend its time confirming.
func (s *stream) outlast(made transfer.Request, err error) error {
	heardSince := s.Detector.Verdict() == api.Contact_CONTACT_OK && s.Detector.Settled().After(made.Began)
	answersProbes := heardSince && s.Sched.Now().Sub(made.Began) >= made.Timeout
	if !errors.Is(err, transport.ErrSilent) || !made.Lane.IsBulk() && !answersProbes {
		return err
	}
	if made.Lane.IsBulk() || s.sourceIndex > s.Promise.Position().Index {
		s.Receiver.LogIntake.Missed(s.Sched.Now())
	}
	s.Peers.PauseAfter(made.Call, err)
	s.wait = 0
	return nil
}

// take puts a batch into a log that ends at position. From now on, each fetch sends its stamp back.
func (s *stream) take(made transfer.Request, position shard.Position, batch *api.Batch) error {
	s.askedAt, s.stampNumber, s.stampNonce = time.Time{}, batch.GetStamp().GetNumber(), batch.GetStamp().GetNonce()
	s.Port.SetWatched(batch.GetPortWatched())
	s.Memory.Learn(batch.GetHeard())
	if s.Notes.HearPrimary(batch) {
		s.Parent.Publish()
	}
	if s.goal == nil {
		s.goal = new(shard.PositionOf(batch.GetEnd()))
	}
	s.wait, s.round = min(cmp.Or(env.WaitOf(batch.GetNextWaitMs()), s.Timing.Heartbeat()), s.Timing.IdleHeartbeat()), batch.GetRound()
	whole, err := s.Receiver.Assemble(made, batch)
	s.noteBatch(made, position, batch)
	if err != nil || !whole {
		return err
	}
	s.lag.Weigh(batch.GetChunk())
	began := s.Sched.Now()
	err = s.DB.Exclusively(s.Allowed, func() error { return s.DB.Take(position, batch, s.Allowed) })
	s.depth.note(began, s.Peers.RoundTrip(), batch)
	if errors.Is(err, engine.ErrNeedsCopy) && s.current() {
		s.trimmed = true
	}
	if err != nil || batch.GetDiverged() {
		return err
	}
	err = s.Settle(batch)
	s.hastenAwaitedReplay()
	return err
}

// Settle tells the engine of the commit index of a batch that has been taken, and proves the replica once it has caught up.
func (s *stream) Settle(batch *api.Batch) error {
	if err := s.Allowed(); err != nil {
		return err
	}
	s.noteAgreement(batch)
	if c := min(batch.GetCommit(), s.Promise.Position().Index); c > s.told && s.agrees() {
		s.told, s.commit = c, c
		s.DB.Engine.Commit(c)
	}
	s.Giver.Moved.Broadcast()
	s.noteFetching()
	s.Flow.Rejudge()
	if !s.Promise.MarkedProven() && !s.Promise.Position().Before(*s.goal) && s.current() {
		s.Promise.Prove()
		return s.Promise.Save()
	}
	return nil
}

// fetch asks for the next entries, as one of a pipeline's fetches unless that is nil. It succeeds only if the stream is still current.
func (s *stream) fetch(by *fetcher, among *pipeline) (transfer.Request, *api.Batch, error) {
	position := s.Promise.Position()
	r, batch := by.request.Between(s.Member, s.target), by.answer.Blank()
	if among != nil {
		r.Continues, r.Depth = among.first, uint32(among.wanted)
		among.acknowledged, among.echoed = position, s.round
	}
	made := s.Receiver.LogIntake.BeginAmong(int(max(r.GetDepth(), 1)), s.Timing, s.Peers.BeginCall(s.wait), s.Peers.RoundTrip())
	made.Lane = made.Lane.Stream(by.stream)
	if s.bulk = made.Lane.IsBulk(); s.bulk && !s.beating {
		s.beating = true
		s.Sched.Go(s.keepBeating)
	}
	transfer.SetPosition(r.GetPosition(), position)
	made.Want(r.GetWant())
	r.BootId, r.Term, r.Commit, r.Round, r.WaitMs = s.Promise.BootID(), s.record.GetTerm(), s.told, s.round, env.Millis(s.wait)
	r.Counts = s.Promise.Proven() && s.DB.Seen.Settings.GetAck() && s.DB.Seen.Blocking(engine.Acknowledge) == ""
	if s.DB.Features.ApplyWaiter != nil {
		r.Unapplied = position.Index - min(position.Index, s.DB.Positions().Applied)
	}
	if keeper := s.DB.Features.RoomKeeper; keeper != nil {
		r.RoomUntil = keeper.RoomUntil()
	}
	if keeper := s.DB.Features.CapacityKeeper; keeper != nil {
		r.Capacity = keeper.Capacity()
	}
	if applier := s.DB.Features.LeisurelyApplier; applier != nil {
		r.Unhurried = s.lastBytes <= unhurriedBytes && applier.Unhurried()
	}
	if s.taker != nil {
		r.Feeding = s.taker.Feeding()
	}
	s.Notes.Sign(r)
	r.Stamp.Number, r.Stamp.Nonce = s.stampNumber, s.stampNonce
	r.RoundTripMicros, r.PortClosed = env.Micros(s.Peers.RoundTrip()), s.Port.Closed() != ""
	r.PatienceMs, r.KeepsLease = env.Millis(s.Detector.PromisePatience()), shard.ReadsOnLease(s.record)
	s.askedAt = made.Began
	err := s.Detector.CallPrimary(s.record, made.Call, r, batch)
	by.answer.Received()
	if err == nil && batch.GetNotLeading() {
		err = peer.NotLeading()
		s.Parent.Adopt(batch.GetRecord())
	}
	s.Detector.NoteContact(s.record, made.Call, err)
	s.Memory.Check(batch.GetHeard())
	if !s.current() {
		return made, nil, errStreamEnded
	}
	if s.unanswered = errors.Is(err, transport.ErrSilent) && !made.Lane.IsBulk(); err != nil {
		s.askedAt = time.Time{}
	}
	return made, batch, err
}

// noteBatch takes a batch's news, and its measure of the link and of the backlog.
func (s *stream) noteBatch(made transfer.Request, position shard.Position, batch *api.Batch) {
	now := s.Sched.Now()
	took, chunk, end := now.Sub(made.Began), batch.GetChunk(), batch.GetEnd().GetIndex()
	if s.lastBytes = len(chunk.GetData()); s.lastBytes < transfer.LeastWindow/2 && batch.GetPart() == nil {
		s.Detector.TimeAnswer(made.Began, now, batch.GetHeldMicros())
		s.Peers.Distances.Note(s.primary.GetId(), s.Detector.RoundTrip())
	}
	if chunk == nil {
		s.fetching = health.Stall{} // the primary has nothing for it yet, or means it to rest
	}
	if s.noteAgreement(batch); s.agrees() && batch.GetCommit() > 0 && !batch.GetCutOff() && !batch.GetDiverged() {
		s.horizon = engine.Horizon{Commit: batch.GetCommit(), At: made.Began.Add(env.FromMicros(batch.GetHeldMicros()))}
		s.Staleness.Note(s.horizon.Commit, s.horizon.At)
		s.lag.Confirm(end, now, s.Timing.Heartbeat()/2)
	} else {
		s.lag.Doubt()
	}
	if s.primaryOpen = !batch.GetShutOut(); s.primaryOpen && batch.GetCommit() > 0 {
		s.openTerm = s.Promise.Record().GetTerm()
	}
	s.HearPrimary(batch.GetTrouble(), end)
	s.DB.NoteMembersHave(batch.GetMembersHave())
	outstanding, inParts := s.Receiver.LogIntake.Outstanding()
	if part := batch.GetPart(); part != nil && !inParts {
		s.fetching.Allow(now, part.GetSize())
	}
	s.Flow.Rejudge()

	// The rest is taken to come as fast as this did.
	var batchesLeft float64
	if last := chunk.GetLast().GetIndex(); inParts {
		batchesLeft = float64(outstanding) / float64(len(chunk.GetData()))
	} else if last > position.Index && end > last {
		batchesLeft = float64(end-last) / float64(last-position.Index)
	}
	limit := s.Timing.Backlog()
	if s.backlogged {
		limit /= 3
	}
	if backlogged := s.bulk && batchesLeft*float64(took-env.FromMicros(batch.GetHeldMicros())) > float64(limit); backlogged != s.backlogged {
		s.backlogged = backlogged
		s.Parent.Publish()
	}
}

// keepBeating shows each end that the other is alive while bulk data is between them.
func (s *stream) keepBeating() {
	for s.bulk && s.current() {
		// A replica that is stuck on its disk asks the primary nothing.
		if s.Disk.Stalled() || s.beat(s.record) != nil {
			s.Sched.Sleep(s.Timing.Retry(0))
		}
		if s.bulk && s.current() && s.Detector.Accused() {
			s.Restart()
		}
	}
	s.beating = false
}
