package port

import (
	"io"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/readgate"
	"cellmend/internal/transport/proxy"
)

// Request implements proxy.Policy.
func (s *portSession) Request(request []byte) error {
	if s.screen != nil && s.requests.AtBoundary() {
		if err := s.screen(request); err != nil {
			s.refuse(err)
			return err
		}
	}
	s.judgeRequest(request)
	s.answers.Idle = false
	if s.login == nil {
		s.state.requests.Add(1)
	}
	t := &s.answers.transaction
	if len(s.held.bytes) == 0 && s.requests.Answered(s.answers.Readies) {
		t.failed = false
	}
	s.hints.take(request, s.noteMessage)
	reads := s.requests.AtBoundary() && s.forecast.request(request, t.needs.inBlock)
	if s.requests.Take(request) {
		if s.held.ticket = s.gate.Term().Ticket(); reads {
			s.gate.Term().Want(s.held.ticket, readgate.Read)
		}
	}
	return s.toServer(request)
}

// noteMessage takes the phrases of one whole message from the client, before the server has its end.
func (s *portSession) noteMessage(said phrases) {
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
	return s.passJudged(s.editor.take(answer, s.explain))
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

// Stepped implements proxy.Policy. A session that is out of step, or has said farewell, ends once its client has the answers from before that.
func (s *portSession) Stepped() error {
	if s.pooled != nil && s.pooled.Left() && len(s.held.bytes) == 0 && !s.reader.waiting && !s.pump.AnswersQueued() {
		return io.EOF
	}
	if !s.requests.Lost || len(s.held.bytes) > 0 {
		return nil
	}
	if s.answers.AtBoundary() {
		s.refuse(pgwire.ErrOutOfStep)
	}
	return pgwire.ErrOutOfStep
}

// watchLogin passes an answer to the session's login, while that lasts.
func (s *portSession) watchLogin(answer []byte) {
	login, ended := s.login.read(answer)
	if asksForPassword := answer[0] == 'R' && !ended; !asksForPassword {
		s.pump.SetParting(s.client, nil)
	}
	if !ended {
		return
	}
	s.login = nil
	s.state.backend.Store(login.PID)
	if watch := s.port.WatchLogins; watch != nil {
		s.loggedOut = watch(login)
	}
}
