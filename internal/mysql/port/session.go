package port

import (
	"bytes"
	"errors"

	"cellmend/internal/mysql/exchange"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/readgate"
	"cellmend/internal/transport/proxy"
)

// readOnlyRefusal begins error 1290, with which a read-only server answers a write.
const readOnlyRefusal = "\xff\x0a\x05"

// session is the proxy.Policy of a client that has logged in. If an answer can't be released the session
// ends with no error sent, since the outcome of what was asked is unknown.
type session struct {
	pump    *proxy.Pump
	service *Service
	tracker *exchange.Tracker
	screening
	failing
	reader
	// id is its number in the server.
	id uint32
	// remote says that its client is on another machine.
	remote bool
	// parted says that its client has said farewell, with every command answered.
	parted bool
	// ticket is that of the latest request.
	ticket readgate.Ticket
	// held is what the server has said and the client has not heard. Checked is being checked, and later has come since.
	held           []byte
	checked, later stretch
	// left is why the server's connection has ended, if it has.
	left error
	// consumer takes the session over once that has asked for the binlog.
	consumer *consumer
}

// stretch is a part of what is held.
type stretch struct {
	bytes  int
	need   readgate.Need
	ticket readgate.Ticket
}

// pass gives the server some of one packet.
func (s *session) pass(p []byte) error {
	if s.consumer != nil {
		return s.consumer.takeRequest(p)
	}
	// The server would refuse these, since no client has its privilege for them.
	switch command := s.tracker.NextCommand(p); {
	case len(s.held) > 0:
	case command == wire.ComBinlogDump || command == wire.ComBinlogDumpGTID:
		s.consumer = &consumer{session: s, drained: make(chan struct{}, 1)}
		return s.consumer.takeRequest(p)
	case command == wire.ComRegisterReplica && whole(p):
		return s.pump.ToClient(wire.Reply(wire.Success()))
	}
	read := s.tracker.Request(p)
	if gate := s.service.gate; gate != nil {
		if s.ticket = gate.Ticket(); read {
			gate.Want(s.ticket, readgate.Read)
		}
	}
	s.beginSpan()
	return s.pump.ToServer(p)
}

func (s *session) Answer(p []byte) error {
	if s.consumer != nil {
		return s.consumer.takeAnswer(p)
	}
	need := s.tracker.Answer(p)
	if _, inTransaction := s.tracker.Standing(); s.tracker.Idle() && !s.judging {
		s.screen.NoteOutcome(screen.Outcome{Ran: s.running, InTransaction: inTransaction, Failed: s.tracker.MayHaveFailed(), Several: s.tracker.Continued()})
	}
	s.notePrepared(p)
	if s.revokeForAdmin(s.running, p) {
		s.running = ""
		return nil
	}
	p, need, err := s.undoFailed(s.explainSpill(p), need)
	if err != nil || len(p) == 0 {
		return err
	}
	if s.service.gate != nil && bytes.HasPrefix(p[min(len(p), wire.HeaderBytes):], []byte(readOnlyRefusal)) {
		s.service.backend.RefusedWrite()
	}
	s.held, s.later = append(s.held, p...), stretch{s.later.bytes + len(p), max(s.later.need, need), s.ticket}
	s.logBranch()
	return s.settle()
}

// settle begins the checks of all that is held, unless some are under way.
func (s *session) settle() error {
	if s.checked.bytes > 0 || s.later.bytes == 0 || s.awaitsBranches() {
		return nil
	}
	if s.checked, s.later = s.later, (stretch{}); s.checked.need == readgate.Provisional || s.service.backend.Settled() {
		return s.confirm()
	}
	s.service.settling.afterNext(s.resume)
	return nil
}

// resume goes on with the checks after a wait.
func (s *session) resume(failure error) {
	s.pump.Step(func() error {
		if failure != nil {
			return failure
		}
		return s.confirm()
	})
}

// confirm releases what has been settled, once the read gate is clear for it.
func (s *session) confirm() error {
	gate, ticket, need := s.service.gate, s.checked.ticket, s.checked.need
	if s.span != nil {
		return s.releaseIfFresh()
	}
	if gate == nil || gate.Clear(ticket, need) {
		return s.release()
	}
	if !gate.Notify(ticket, need, func() { s.resume(nil) }) {
		s.pump.Go(func() {
			leading, err := gate.Await(s.pump.Context(), ticket, need)
			if !leading {
				err = errors.New("the term has ended")
			}
			s.resume(err)
		})
	}
	return nil
}

func (s *session) release() error {
	if err := s.pump.ToClient(s.held[:s.checked.bytes]); err != nil {
		return err
	}
	s.held, s.checked = s.held[:copy(s.held, s.held[s.checked.bytes:])], stretch{}
	s.amidAnswer = s.span != nil
	if len(s.held) == 0 && cap(s.held) > proxy.ReadBytes {
		s.held = nil
	}
	return s.settle()
}

func (s *session) TakesAnswers() bool { return s.left == nil && len(s.held) < proxy.MaxHeld }

func (s *session) ServerLeft(why error) error {
	if s.left = why; s.branching {
		return why
	}
	return nil
}

func (s *session) Stepped() error {
	if s.consumer.stepped(); len(s.held) > 0 || s.pump.AnswersQueued() {
		return nil
	}
	if s.tracker.Idle() {
		s.endSpan()
	}
	if s.queued && s.left == nil && !s.tracker.Busy() {
		s.queued = false
		s.pump.PauseRequests(false)
		return s.Request(nil)
	}
	return s.left
}
