package transfer

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/transport"
)

// Parent is the guard as this package sees it. None of its methods yields.
type Parent interface {
	// LeadingTerm is the term in which the replica leads, or 0.
	LeadingTerm() uint64
	Reseeding() bool
}

// Receiver is the taking end of a replica's transfers.
type Receiver struct {
	*env.Env
	DB     *database.Database
	Peers  *peer.Peers
	Flow   *health.Flow
	Parent Parent

	// LogIntake paces the entries that it takes, from whichever source, so that the parts of a long one outlive a term change.
	LogIntake Intake
	// received counts the bytes of log and of copies, the latest of which came at receivedAt.
	received   uint64
	receivedAt time.Time
	// awaiting counts the copies and pulls that wait for their source's answer, and copying times them.
	awaiting int
	copying  health.Stall
}

// Received counts the bytes of log and of copies that this process has taken.
func (r *Receiver) Received() uint64 { return r.received }

// ReceivedAt is when the latest of them came.
func (r *Receiver) ReceivedAt() time.Time { return r.receivedAt }

// AwaitsSource reports whether a copy or a pull waits for its source's answer.
func (r *Receiver) AwaitsSource() bool { return r.awaiting > 0 }

// Copying times those waits.
func (r *Receiver) Copying() *health.Stall { return &r.copying }

func (r *Receiver) awaitSource(more int) {
	r.awaiting += more
	r.copying.Note(r.Sched.Now(), r.awaiting > 0, r.received)
	r.Flow.Rejudge()
}

// Awaiting counts the time of a call to a copy's source as a wait for data.
func (r *Receiver) Awaiting(call func()) {
	r.awaitSource(1)
	defer r.awaitSource(-1)
	call()
}

// NoteReceived counts bytes of a copy that have just come.
func (r *Receiver) NoteReceived(bytes int) {
	r.received, r.receivedAt = r.received+uint64(bytes), r.Sched.Now()
}

// NotePage tells an intake that a page of a copy's list has come. A page has no data, so it counts as no bytes.
func (r *Receiver) NotePage(in *Intake, made Request, heldMicros uint32) {
	r.noteAnswer(in, made, 0, heldMicros)
}

func (r *Receiver) noteAnswer(in *Intake, made Request, bytes int, heldMicros uint32) {
	now := r.Sched.Now()
	in.arrived(now, made, bytes, now.Sub(made.Began)-env.FromMicros(heldMicros), r.Peers.RoundTrip())
	if bytes > 0 {
		r.received, r.receivedAt = r.received+uint64(bytes), now
	}
}

// Assemble is AssembleIn, for the LogIntake.
func (r *Receiver) Assemble(made Request, batch *api.Batch) (bool, error) {
	return r.AssembleIn(&r.LogIntake, made, batch)
}

// AssembleIn reports whether a batch can be taken, and if so gives its chunk all its data, or what stands for that.
// It yields while the engine spools a part of a long entry.
func (r *Receiver) AssembleIn(in *Intake, made Request, batch *api.Batch) (whole bool, err error) {
	chunk, part, spooler := batch.GetChunk(), batch.GetPart(), r.DB.Features.Spooler
	data := chunk.GetData()
	r.noteAnswer(in, made, len(data), batch.GetHeldMicros())
	if part == nil || spooler == nil || part.GetSize() <= spooler.LongBytes() {
		data, whole, err = in.join(data, part)
	} else if err = in.advance(data, part); err == nil {
		if data, err = spooler.Spool(chunk.GetAfter(), part.GetOffset(), part.GetSize(), data); err != nil {
			in.Drop()
		}
		whole = err == nil && data != nil
	}
	if whole && chunk != nil {
		chunk.Data = data
	}
	return whole, err
}

// CallSource makes a request that is safe to repeat, asking for less and waiting
// longer each time. It gives up as soon as the work is overtaken, since the next
// copy may be waiting for its place.
func (r *Receiver) CallSource(source *api.Member, in *Intake, request func(*api.Want) transport.Message, answer transport.Message,
	allowed func() error,
) (Request, error) {
	r.awaitSource(1)
	defer r.awaitSource(-1)
	for began := r.Sched.Now(); ; {
		if err := allowed(); err != nil {
			return Request{}, err
		}
		made := in.Begin(r.Timing, r.Peers.BeginCall(0), r.Peers.RoundTrip())
		var err error
		answered := false
		r.Sched.Go(func() {
			err = r.Peers.Call(source, made.Lane, request(made.Want(new(api.Want))), answer, made.Timeout)
			r.Peers.PauseAfter(made.Call, err)
			answered = true
			r.StatusChanged.Broadcast()
		})
		for !answered {
			r.Sched.Wait(&r.StatusChanged, r.Timing.Heartbeat())
			if err := allowed(); err != nil {
				return made, err
			}
		}
		if err == nil {
			return made, nil
		}
		if !errors.Is(err, transport.ErrSilent) || r.Sched.Now().Sub(began) >= r.Timing.Source() {
			return made, unavailable(source, err)
		}
		in.Missed(r.Sched.Now())
		// Only a source that is still there is worth that patience. A term change watches its own copies.
		if r.Parent.Reseeding() {
			if err := r.ReachSource(source); err != nil {
				return made, err
			}
		}
	}
}

// unavailable keeps a source's refusal from passing for this replica's.
func unavailable(source *api.Member, err error) error {
	return api.Refuse(api.Code_CODE_UNAVAILABLE, "copying from %s: %v", source.GetId(), err)
}

// overOnePacket is the size of a request that fills a packet of an ordinary network.
const overOnePacket = 1500

// ReachSource fails quickly for a source that does not answer, or only to small packets. A copy's
// own requests must be patient, since a database may take long to begin one.
func (r *Receiver) ReachSource(source *api.Member) (err error) {
	// On a thin link, the first try may queue behind a piece.
	for _, lane := range [...]transport.Lane{transport.Prompt, transport.Fresh} {
		question := r.Peers.Question(source)
		question.Padding = make([]byte, overOnePacket)
		err = r.Peers.Call(source, lane, question, new(api.Vote), r.Peers.BeginCall(0).Timeout)
		if !errors.Is(err, transport.ErrSilent) {
			break
		}
	}
	if err != nil {
		return unavailable(source, err)
	}
	return nil
}
