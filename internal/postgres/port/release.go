package port

import (
	"cellmend/internal/readgate"
	"cellmend/internal/transport/proxy"
)

// keptBuffer is the most that a session keeps allocated for answers that wait.
const keptBuffer = proxy.ReadBytes / 16

// These are the whole answer to a BEGIN, sent as a query or as a prepared statement.
const (
	begun        = "C\x00\x00\x00\x0aBEGIN\x00Z\x00\x00\x00\x05T"
	begunInSteps = "2\x00\x00\x00\x04n\x00\x00\x00\x04" + begun
)

// heldAnswers is what a port's client may not hear yet. One wait is under way whenever there is any.
type heldAnswers struct {
	bytes []byte
	// awaited describes the first length of them, which that wait is for. Later describes the rest, which need another.
	awaited, later Answer
	length         int
	// ticket is that of the client's latest request, or zero during its login.
	ticket readgate.Ticket
	// serverLeft says that nothing more will come.
	serverLeft bool
}

// pass gives the client some bytes of the server's, once they are safe to hear.
func (s *portSession) pass(bytes []byte) error {
	if len(bytes) == 0 || !s.requests.Hear(bytes) {
		return nil
	}
	if s.login != nil {
		s.watchLogin(bytes)
	}
	answer := s.describe(bytes)
	switch held := len(s.held.bytes); {
	case held > s.held.length:
		s.held.later = s.held.later.and(answer)
	case held > 0:
		s.held.later = answer
	case s.freeOrAwait(answer, len(bytes)):
		return s.toClient(bytes)
	}
	s.held.bytes = append(s.held.bytes, bytes...)
	return nil
}

// describe follows the server's next bytes.
func (s *portSession) describe(bytes []byte) Answer {
	t := &s.answers.transaction
	values := s.answers.hasValues(bytes)
	// A login needs only the lease, unless its answer has a value from the database.
	if values && s.held.ticket == (readgate.Ticket{}) {
		s.held.ticket = s.gate.Term().Ticket()
	}
	answer := Answer{Values: values, AltersSystem: t.altersSystem, Ticket: s.held.ticket, Need: t.needs.take()}
	if t.altersSystem = false; s.replicates || s.answers.backup {
		answer.Need = readgate.Commit
	}
	begins := answer.Need == readgate.Provisional && (string(bytes) == begun || string(bytes) == begunInSteps)
	answer.Inert = !values && (begins || s.answers.backup)
	s.forecast.answered(answer.Need)
	if s.requests.Answered(s.answers.Readies) {
		s.leave(!t.failed)
	}
	return answer
}

// freeOrAwait reports whether the client may hear an answer at once. If not, it begins the wait for that.
func (s *portSession) freeOrAwait(answer Answer, length int) (free bool) {
	s.held.awaited, s.held.length = answer, length
	term, unconfirmed := s.gate.Term(), answer
	unconfirmed.Need = readgate.Provisional
	if !term.Want(answer.Ticket, answer.Need) {
		free = s.gate.TryRelease(answer)
	} else if s.gate.TryRelease(unconfirmed) {
		// An answer that waits only for a round, as most do, needs no goroutine.
		if term.Notify(answer.Ticket, answer.Need, s.roundEnded) {
			return false
		}
		free = term.Clear(answer.Ticket, answer.Need)
	}
	if !free {
		s.awaitRelease()
	}
	return free
}

func (s *portSession) roundEnded() {
	s.pump.Step(func() error {
		if s.gate.Term().Clear(s.held.awaited.Ticket, s.held.awaited.Need) {
			return s.release()
		}
		s.awaitRelease()
		return nil
	})
}

func (s *portSession) awaitRelease() {
	answer := s.held.awaited
	s.pump.Go(func() {
		err := s.gate.AwaitRelease(s.pump.Context(), answer)
		s.pump.Step(func() error {
			if err != nil {
				return err
			}
			return s.release()
		})
	})
}

// release passes on the bytes whose wait has ended, and the later ones too unless they must wait.
func (s *portSession) release() error {
	h := &s.held
	free, later := h.length, h.later
	if h.later = (Answer{}); free < len(h.bytes) && s.freeOrAwait(later, len(h.bytes)-free) {
		free = len(h.bytes)
	}
	err := s.toClient(h.bytes[:free])
	buffer := h.bytes[:0]
	if cap(buffer) > keptBuffer {
		buffer = nil
	}
	h.bytes = append(buffer, h.bytes[free:]...)
	return err
}
