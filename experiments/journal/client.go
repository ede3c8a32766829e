package journal

import (
	"errors"
	"slices"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

const (
	// Patience is how long an append waits for the journal before it goes to the replica's own log.
	Patience = 80 * time.Millisecond
	// answerTimeout is for the other requests. A host that has just started is still reading its journal.
	answerTimeout = 500 * time.Millisecond
)

// Client is one replica's way to its host's journal. Its methods need the turn.
type Client struct {
	Sched   sched.Scheduler
	Replica string
	Dial    Dial
	// FS and Dir are the journal's, for a replica that starts while its host does not answer.
	FS  disk.FS
	Dir string
	// Worth counts some small appends, and reports whether the host has so many that sharing pays. It must be quick.
	Worth func(appends int) bool
}

var errNoAnswer = errors.New("the host's journal gave no answer")

// Stream is one log's use of the journal.
type Stream struct {
	Name
	replica []byte
	link    Link
	message []byte
	broken  bool
	// unanswered is set from an append until its answer, even if that comes too late.
	unanswered bool
	appends    uint64
	// done is set while that append is still waited for.
	done     func(durable bool)
	patience sched.Timer
	// answer is to a request other than an append.
	answer   *record
	answered sched.Signal
}

// ask connects, and makes one request.
func (c *Client) ask(kind byte, name Name, longest int) (*Stream, error) {
	s := &Stream{Name: name, replica: []byte(c.Replica)}
	s.patience = c.Sched.NewTimer(s.giveUp)
	link, err := c.Dial(c.Sched, longest, s.receive)
	if err != nil {
		return nil, err
	}
	s.link = link
	s.send(kind, true, Piece{File: name.Journal})
	sched.Until(c.Sched, &s.answered, answerTimeout, func() bool { return s.answer != nil || s.broken })
	if s.answer == nil {
		s.Close()
		return nil, errNoAnswer
	}
	return s, nil
}

// Attach begins a stream. The log must store its Name durably before the first append.
func (c *Client) Attach() (*Stream, error) {
	s, err := c.ask(kindAttach, Name{Stream: c.Sched.Rand().Uint64()}, 1+recordHeader)
	if err == nil {
		s.Journal = s.answer.stream
	}
	return s, err
}

// Recover returns what the journal holds of a stream, which has all that was answered as durable since its last
// checkpoint. If the journal is missing or damaged, the error is disk.ErrCorrupt.
func (c *Client) Recover(name Name) (Piece, error) {
	if s, err := c.ask(kindRecover, name, MaxMessage); err == nil {
		s.Close()
		return s.answer.Piece, nil
	}
	found, err := readWhileWritten(c.FS, c.Dir)
	switch {
	case isLost(err):
		return Piece{}, corrupt("the journal that it relied on is lost: %v", err)
	case err != nil:
		return Piece{}, err
	case found.journal != name.Journal:
		return Piece{}, corrupt("the journal that it relied on has been replaced")
	}
	return found.pieces.of(c.Replica, name.Stream), nil
}

func (s *Stream) send(kind byte, fresh bool, piece Piece) bool {
	s.message = (&record{s.replica, s.Stream, fresh, piece}).appendTo(append(s.message[:0], kind))
	s.broken = s.broken || !s.link.Send(s.message)
	return !s.broken
}

// Ready reports whether the journal is there, and has answered the last append.
func (s *Stream) Ready() bool { return !s.broken && !s.unanswered }

// Broken reports whether the stream will never be Ready again.
func (s *Stream) Broken() bool { return s.broken }

// Append sends a piece that continues the last one, or that is fresh: all before it is in the log's own file.
// It does not yield. If it reports true, done is called later, within Patience, and must not yield.
// A piece that is not reported durable may or may not be in the journal.
func (s *Stream) Append(piece Piece, fresh bool, done func(durable bool)) bool {
	if !s.Ready() || !s.send(kindAppend, fresh, piece) {
		return false
	}
	s.unanswered, s.done, s.appends = true, done, s.appends+1
	s.patience.Set(Patience)
	return true
}

// Checkpointed says that all that was appended is in the log's own file.
func (s *Stream) Checkpointed() { s.send(kindCheckpoint, true, Piece{}) }

func (s *Stream) receive(message []byte) {
	if len(message) == 1 && message[0] == kindAppend {
		s.unanswered = false
		s.end(true)
		return
	}
	var r record
	if _, ok := r.read(slices.Clone(message[min(len(message), 1):])); ok {
		s.answer = &r
	} else {
		s.Close()
	}
	s.answered.Broadcast()
}

func (s *Stream) giveUp() {
	// An answer that was waiting may lead to the next append, which has only just begun.
	late := s.appends
	if s.link.Poll(); s.appends == late {
		s.end(false)
	}
}

func (s *Stream) end(durable bool) {
	if done := s.done; done != nil {
		s.done = nil
		s.patience.Stop()
		done(durable)
	}
}

// Close ends the stream. An append that is under way is not reported durable.
func (s *Stream) Close() {
	s.broken = true
	s.link.Close()
	s.end(false)
}
