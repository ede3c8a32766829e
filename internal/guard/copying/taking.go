package copying

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// Order is what a copy is taken with.
type Order struct {
	*env.Env
	Receiver *transfer.Receiver
	Limiter  *Limiter
	Source   *api.Member
	// Fenced is set for a term change's copy. The shard takes no writes until that ends, so it has no limit and yields to nothing.
	Fenced *api.Fenced
	// SoundReplicas is ShareRequest's.
	SoundReplicas uint32
	// Describe fills in what a request says of the receiver. Allowed returns an error once the copy has been
	// overtaken. Advanced is called whenever it gets on. None of them yields.
	Describe func(*api.CopyRequest)
	Allowed  func() error
	Advanced func()
}

// Taking is a whole copy at its receiver.
type Taking struct {
	Order
	engine engine.Engine
	id     uint64
	key    []byte
	hasher hasher

	// installer and staging are nil until the source has first answered.
	installer engine.Installer
	staging   *staging

	// piece is the number of the next piece to ask for, and intake paces those.
	piece  uint64
	intake transfer.Intake
	// asking is set while a piece is asked for. listed is set after the last, and barrier while the next must wait.
	asking, listed, barrier  bool
	sourceProgress, logIndex uint64

	layout  layout
	backlog backlog
	window  window
	// limit is the Limiter's, unless the copy has none.
	limit      *bucket
	unlimit    func()
	yielder    yielder
	compressor compressor
	decoder    *zstd.Decoder
	idle       buffers
	tally      tally
	// calls counts the requests for blocks, and heard is when one was last answered, or a page came.
	calls int
	heard time.Time

	// err is a failure that Run has yet to return.
	err error
	// writers counts those that may be changing the incoming files. None begins once closed is set.
	writers int
	closed  bool
	changed sched.Signal
}

// Take plans a copy into an engine. It does not yield, and the result must be closed.
func Take(order Order, into engine.Engine) (*Taking, error) {
	random := order.Sched.Rand()
	t := &Taking{Order: order, engine: into, id: random.Uint64(), limit: new(bucket), unlimit: func() {}}
	for len(t.key) < keyBytes {
		t.key = binary.LittleEndian.AppendUint64(t.key, random.Uint64())
	}
	var err error
	if t.hasher, err = newHasher(t.key); err != nil {
		return nil, err
	}
	if t.Fenced == nil {
		t.limit, t.unlimit = &t.Limiter.bucket, t.Limiter.hold(t.Source, t.SoundReplicas)
	}
	// A copy that has been overtaken must stop at once, since the next may be waiting for its place.
	t.Sched.Go(func() {
		for !t.closed {
			t.Sched.Wait(&t.StatusChanged, t.Timing.Heartbeat())
			t.changed.Broadcast()
		}
	})
	return t, nil
}

// Run returns once all of the copy has come, or it is not allowed, or has failed. After an error it may be called again, and goes on.
func (t *Taking) Run() error {
	for t.err, t.heard = nil, t.Sched.Now(); ; {
		if err := t.Allowed(); err != nil {
			return err
		}
		switch {
		case t.err != nil:
			return t.err
		case t.listed && t.backlog.empty():
			return t.staging.conclude(t.Advanced)
		case t.wantsPiece():
			t.asking = true
			t.start(func() error {
				defer func() { t.asking = false }()
				return t.takePiece()
			})
		}
		t.Sched.Wait(&t.changed, t.askForRuns())
	}
}

// start runs a part of the work beside the rest.
func (t *Taking) start(work func() error) {
	t.Sched.Go(func() {
		if err := work(); t.err == nil {
			t.err = err
		}
		t.changed.Broadcast()
	})
}

// write runs something that changes the incoming files, unless the copy is over.
func (t *Taking) write(change func() error) error {
	if t.closed {
		return errClosed
	}
	t.writers++
	defer func() { t.writers-- }()
	return change()
}

// HeldUpByFiles reports whether the copy has stood still for some time, in a change of the incoming files. It does not yield.
func (t *Taking) HeldUpByFiles() bool {
	return t.writers > 0 && t.Sched.Now().Sub(t.heard) >= t.Timing.GiveWay()
}

// Close ends the transfer. It returns what puts the copy in place or gives it up, which is nil if the source never answered.
func (t *Taking) Close() engine.Installer {
	t.closed = true
	t.unlimit()
	t.Sched.Go(func() {
		peers := t.Receiver.Peers
		end := &api.EndCopyRequest{Target: t.IdentityOf(t.Source), CopyId: t.id}
		_ = peers.Call(t.Source, transport.Prompt, end, new(api.Empty), peers.BeginCall(0).Timeout) // else the copy expires
	})
	sched.Until(t.Sched, &t.changed, sched.Forever, func() bool { return t.writers == 0 })
	t.idle = nil
	return t.installer
}

// LogIndex is where the source's log ended as it began the last page that had any file, or 0 if that is not known.
func (t *Taking) LogIndex() uint64 { return t.logIndex }

// leastAhead is how many blocks, at least, should be listed and not yet asked for.
const leastAhead = 4 << 20 / blockBytes

// ahead is enough to keep the window full while the next page comes.
func (t *Taking) ahead() int { return min(max(2*blocksIn(t.backlog.asked), leastAhead), mostAhead) }

func (t *Taking) wantsPiece() bool {
	if t.asking || t.listed {
		return false
	}
	return t.backlog.empty() || !t.barrier && blocksIn(t.backlog.waiting) < t.ahead()
}

// takePiece takes the next page of the list.
func (t *Taking) takePiece() error {
	request := func(want *api.Want) transport.Message {
		r := &api.CopyRequest{Target: t.IdentityOf(t.Source), CopyId: t.id, Piece: t.piece, Source: t.Fenced, Want: want}
		r.List = &api.ListWant{Key: t.key, Stored: t.backlog.first(t.layout.end), Blocks: uint64(t.ahead())}
		t.Describe(r)
		return r
	}
	piece := new(api.Piece)
	made, err := t.Receiver.CallSource(t.Source, &t.intake, request, piece, t.stillWanted)
	if err != nil {
		return err
	}
	onLink := t.Sched.Now().Sub(made.Began) - env.FromMicros(piece.GetHeldMicros())
	t.Receiver.NotePage(&t.intake, made, piece.GetHeldMicros())
	if piece.GetPage() == nil {
		return t.blameSource(fmt.Errorf("it sends no list of files, so it runs cellmend 0.3 or older: %s", version.Remedy))
	}
	err = t.write(func() error {
		if err := t.open(max(onLink, 0)); err != nil {
			return err
		}
		return t.takePage(piece.GetPage())
	})
	if err == nil {
		t.piece, t.listed = t.piece+1, piece.GetLast()
	}
	return err
}

var errClosed = api.Refuse(api.Code_CODE_BUSY, "the copy is over")

func (t *Taking) stillWanted() error {
	if t.closed {
		return errClosed
	}
	return t.Allowed()
}

// open has the engine begin to receive, unless it has.
func (t *Taking) open(roundTrip time.Duration) error {
	if t.installer != nil {
		return nil
	}
	target, err := t.engine.TakeCopy()
	if err == nil {
		t.installer, t.window = target.Installer, newWindow(roundTrip)
		t.staging = &staging{incoming: target.Incoming, present: target.Present, listed: map[string]int64{}}
	}
	return err
}

// startClocks begins the measuring of rates, which leaves out the time that the source took to get ready.
func (t *Taking) startClocks() {
	if now := t.Sched.Now(); t.tally.listed == 0 {
		t.tally.older.at, t.tally.newer.at, t.yielder.since, t.compressor.since = now, now, now, now
	}
}

func (t *Taking) takePage(page *api.ListPage) error {
	// A page that only announces blocks is no progress. It may pass where they can't, and each new try at the copy would bring it again.
	onlyEmptyFiles := len(page.GetFiles()) > 0 && page.GetEnd() == t.layout.end
	switch waited := t.Sched.Now().Sub(t.heard); {
	case onlyEmptyFiles || page.GetProgress() != t.sourceProgress:
		t.noteAnswer(page.SizeVT())
	case waited > t.Timing.Source():
		return t.blameSource(fmt.Errorf("it has not got on for %v", waited.Round(time.Second)))
	}
	t.startClocks()
	first := t.layout.end
	for _, listed := range page.GetFiles() {
		file := engine.CopyFile{Name: string(listed.GetName()), Dir: listed.GetDirectory(), Size: int64(listed.GetSize())}
		if err := t.staging.expect(file); err != nil {
			return err
		}
		t.layout.add(file)
		t.tally.listed, t.logIndex = t.tally.listed+listed.GetSize(), page.GetLogIndex()
	}
	if page.GetEnd() != t.layout.end {
		return t.blameSource(fmt.Errorf("its list has %d blocks so far, and %d have been listed here", page.GetEnd(), t.layout.end))
	}
	t.backlog.add(run{first, t.layout.end})
	t.layout.forget(t.backlog.first(t.layout.end))
	t.barrier, t.sourceProgress, t.tally.expected = page.GetBarrier(), page.GetProgress(), page.GetTotalBytes()
	return nil
}

func (t *Taking) noteAnswer(bytes int) {
	t.heard = t.Sched.Now()
	t.Receiver.NoteReceived(bytes)
	if t.stillWanted() == nil {
		t.Advanced()
	}
}

// blameSource keeps a source's refusal from passing for this replica's.
func (t *Taking) blameSource(err error) error {
	return api.Refuse(api.Code_CODE_UNAVAILABLE, "copying from %s: %v", t.Source.GetId(), err)
}
