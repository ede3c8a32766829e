package front

import (
	"cellmend/internal/readgate"
	"cellmend/internal/transport/proxy"
)

// heldAnswers is what a port's client may not hear yet.
type heldAnswers struct {
	bytes []byte
	// ticket is that of the client's latest request, or zero during its login.
	ticket readgate.Ticket
	// unasked describes the part for which no wait has begun.
	unasked Answer
	// serverLeft says that nothing more will come.
	serverLeft bool
}

// Request implements proxy.Policy.
func (s *portSession) Request(request []byte) error {
	if s.screen != nil && s.requests.have == 0 {
		if err := s.screen(request); err != nil {
			s.refuse(err)
			return err
		}
	}
	s.judgeRequest(request)
	s.answers.idle = false
	s.state.lone.Store(false)
	t := &s.answers.transaction
	if len(s.held.bytes) == 0 && s.requests.answered(s.answers.readies) {
		t.turn.begin(!t.outside)
	}
	s.hints.take(request, s.noteMessage)
	if s.requests.take(request) {
		s.held.ticket = s.term.Ticket()
		s.term.Want(s.held.ticket, readgate.Read)
	}
	return s.pump.ToServer(request)
}

// noteMessage takes the phrases of one whole message from the client, before the server has its end.
func (s *portSession) noteMessage(said phrases) {
	s.answers.transaction.turn.maySetLocally = s.hints.ever&setsLocally != 0
	if s.dropHeard != nil {
		s.dropHeard()
		s.dropHeard = nil
	}
	if s.replicates && said&dropsSlot != 0 {
		s.dropHeard = s.gate.DropsSlot()
	}
}

// Answer implements proxy.Policy.
func (s *portSession) Answer(answer []byte) error {
	return s.passJudged(s.editor.take(answer, s.gate.Explain))
}

// TakesAnswers implements proxy.Policy. More is read while an answer waits, so that a long one needs few waits.
func (s *portSession) TakesAnswers() bool {
	held := len(s.held.bytes)
	return s.reader.takesAnswers() && (held == 0 || held < proxy.MaxHeld && !s.held.serverLeft)
}

// ServerLeft implements proxy.Policy. The session lasts until the client has been sent what is held.
func (s *portSession) ServerLeft(why error) error {
	if len(s.held.bytes) == 0 && !s.reader.waiting {
		return why
	}
	s.held.serverLeft, s.reader.serverLeft = true, true
	return nil
}

// Stepped implements proxy.Policy.
func (s *portSession) Stepped() error { return nil }

// pass gives the client some bytes of the server's, once they are safe to hear.
func (s *portSession) pass(bytes []byte) error {
	if len(bytes) == 0 {
		return nil
	}
	if s.login != nil {
		s.watchLogin(bytes)
	}
	t := &s.answers.transaction
	answer := Answer{Values: s.answers.hasValues(bytes)}
	// A login needs only the lease, unless its answer has a value from the database.
	if answer.Values && s.held.ticket == (readgate.Ticket{}) {
		s.held.ticket = s.term.Ticket()
	}
	if answer.Ticket, answer.Need = s.held.ticket, max(t.needs.take(), readgate.Read); s.replicates || s.answers.backup {
		answer.Need = readgate.Commit
	}
	answer.AltersSystem, t.altersSystem = t.altersSystem, false
	s.state.lone.Store(t.turn.lone() && s.requests.answered(s.answers.readies))
	if len(s.held.bytes) == 0 {
		if s.gate.TryRelease(answer) {
			return s.pump.ToClient(bytes)
		}
		s.pump.Go(s.release)
	}
	s.held.bytes, s.held.unasked = append(s.held.bytes, bytes...), s.held.unasked.and(answer)
	return nil
}

// release passes on what is held. What arrives during one wait needs another.
func (s *portSession) release() {
	ctx := s.pump.Context()
	for more := true; more; {
		var n int
		var answer Answer
		s.pump.Step(func() error {
			n, answer, s.held.unasked = len(s.held.bytes), s.held.unasked, Answer{}
			return nil
		})
		if ctx.Err() != nil {
			return
		}
		err := s.gate.AwaitRelease(ctx, answer)
		s.pump.Step(func() error {
			if err == nil {
				err = s.pump.ToClient(s.held.bytes[:n])
			}
			s.held.bytes = append([]byte(nil), s.held.bytes[n:]...)
			more = len(s.held.bytes) > 0
			return err
		})
	}
}

// watchLogin passes an answer to the session's login, while that lasts.
func (s *portSession) watchLogin(answer []byte) {
	login, ended := s.login.read(answer)
	if !ended {
		return
	}
	s.login = nil
	s.state.backend.Store(login.PID)
	if watch := s.front.WatchLogins; watch != nil {
		s.loggedOut = watch(login)
	}
}
