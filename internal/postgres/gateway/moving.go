package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/sessionstate"
	"cellmend/internal/transport/proxy"
)

// idleAfter is how often a session that is in use is looked at. If it has sent nothing since the last look, its state is read.
const idleAfter = 400 * time.Millisecond

// mover is what a carrier needs to take a session to its shard's next primary.
type mover interface {
	// MaySurvey reports whether the state of a session that has merely been idle for some time may be read now. It must not wait.
	MaySurvey(idleFor time.Duration) bool
	// MayHaveMarks reports whether the session's stamp is worth waiting for, and MarksAt gives the marks that another session of its
	// login has shared under a stamp. ClaimMarks says that this session reads them until its context ends, unless another of its
	// login already does. It then returns what is closed once that one has finished. None of the four may wait.
	MayHaveMarks() bool
	MarksAt(sessionstate.Stamp) (sessionstate.Marks, bool)
	ShareMarks(sessionstate.Stamp, sessionstate.Marks)
	ClaimMarks(reading context.Context) (other <-chan struct{})
	// These three do the same for the database's Expressions, which any survey needs.
	Expressions() sessionstate.Expressions
	ShareExpressions(sessionstate.Expressions)
	ClaimExpressions(reading context.Context) (other <-chan struct{})
	// Move logs in at the shard's primary with a ticket, and gives the new backend a state. It may wait for that primary.
	// In a planned move, planned is closed once the next primary is known. Otherwise it is nil.
	Move(ctx context.Context, ticket []byte, state *sessionstate.State, planned <-chan struct{}) (newPlace, error)
	// Stays is told why a session that has lost its primary between transactions ends. It must not wait.
	Stays(why error)
	// Progress is told how many answers the client has had, and whether it is owed any. It must not wait.
	Progress(answers int, owed bool)
}

// newPlace is a session's new place.
type newPlace struct {
	// Port is from DialPeer, and Superseded is as for Carry.
	Port       *tls.Conn
	Superseded context.Context
	// News is what the client has yet to hear.
	News  []byte
	Marks sessionstate.Marks
}

var errStateUnknown = errors.New("it was in use too lately for its state to be known")

// tracker shows a sessionstate.Tracker all that a client sends after its startup packet.
type tracker struct {
	sessionstate.Tracker
	pgwire.Frames
}

// take comes before the pipeline's own, and tells that which message's fate a survey will need.
func (t *tracker) take(request []byte, requests *pgwire.Pipeline) {
	for len(request) > 0 {
		body, rest, known := t.Next(request)
		if request = rest; known {
			t.Take(t.Kind(), body, t.AtBoundary())
		}
	}
	requests.Watched = t.UnnamedAt()
}

// movingSession is the policy of a gateway's session that may outlast its primary. It moves only between transactions, and only
// if its state has been read since its last request. So no request that a server may have had is ever sent again.
type movingSession struct {
	*carriedSession
	mover  mover
	ticket []byte

	tracker *tracker
	// survey is set while the state is being read. Once it has been, surveyed is set, and so is either state or stays.
	survey   *sessionstate.Survey
	surveyed bool
	state    *sessionstate.State
	stays    error
	// marked says that the session's marks have been asked for, or can no longer be, and marking that the survey is for those alone.
	marked, marking bool
	// stamp is that of its login. stampDue says that the port is about to give it.
	stamp    sessionstate.Stamp
	stampDue bool
	// marksDue says that it waits for the marks that another session is reading. endClaim is set once it has claimed them, or tried to.
	marksDue bool
	endClaim context.CancelFunc
	// endReading is the same for the Expressions of the present survey.
	endReading context.CancelFunc
	// library is nil once the port has said, during the latest survey, that the backend has none which keeps the session from moving.
	library error
	// arrived says that the session has moved, and missesDraw that it has since asked for a draw which stayed behind.
	arrived, missesDraw bool

	// hold is the port's request to hold the session, or nil. holdHeeded says that the port has been told that this is so.
	hold       []byte
	holdHeeded bool
	moving     bool
	// waiting has the requests that no server has been given.
	waiting []byte

	sifter sifter

	// timing says that idle is set, and used that there has been a request since.
	idle         *time.Timer
	timing, used bool
	// idleFor is how long it had sent nothing at the last look.
	idleFor time.Duration
}

func newMovingSession(carried *carriedSession, client greeting) *movingSession {
	s := &movingSession{carriedSession: carried, mover: client.Mover, tracker: client.tracker, stays: errStateUnknown}
	s.answers.Outside = true
	s.idle = time.AfterFunc(time.Hour, func() { s.pump.Step(s.lookWhetherIdle) })
	if s.stampDue = s.mover.MayHaveMarks(); s.stampDue {
		s.idle.Reset(idleAfter) // The replica may have gone back to a release that gives none.
	} else {
		s.idle.Stop()
	}
	return s
}

func (s *movingSession) lost() bool { return s.portLeft || s.superseded.Err() != nil }

func (s *movingSession) ending() bool { return s.lost() || s.missesDraw }

// Request implements proxy.Policy.
func (s *movingSession) Request(request []byte) error {
	if !s.marked || len(s.waiting) > 0 || s.hold != nil || s.survey != nil || s.ending() {
		s.waiting = append(s.waiting, request...)
		return nil
	}
	return s.give(request)
}

func (s *movingSession) give(request []byte) error {
	s.used, s.surveyed, s.state, s.stays = true, false, nil, errStateUnknown
	s.idleFor = 0
	if s.tracker.take(request, &s.requests); s.arrived && s.tracker.HidesMissedDraws() {
		s.missesDraw = true
		return nil
	}
	return s.carriedSession.Request(request)
}

// Answer implements proxy.Policy.
func (s *movingSession) Answer(answer []byte) error { return s.sifter.sift(answer, s) }

func (s *movingSession) intercepts(kind byte) bool {
	watched := s.survey != nil || s.state != nil || kind == 'E' && s.arrived
	return kind == pgwire.AsideKind || kind == 'S' || watched
}

func (s *movingSession) tell(answer []byte) error { return s.carriedSession.Answer(answer) }

func (s *movingSession) take(message []byte) error {
	kind, body := message[0], message[pgwire.HeaderBytes:]
	if kind == 'S' {
		name, _, _ := bytes.Cut(body, []byte{0})
		s.tracker.Reported(string(name))
	}
	var said pgproto3.ErrorResponse
	if kind == 'E' || kind == 'N' {
		_ = said.Decode(body) // one that can't be read is like any other message
	}
	switch {
	case s.moving:
	case kind == pgwire.AsideKind:
		s.takeAside(body)
	case said.Routine == "quickdie" || said.Routine == "secure_read":
		// These are the last words of a server that has crashed. Any others end the session on purpose, and it must not come back.
		s.portLeft = true
	case said.SeverityUnlocalized == "FATAL" || said.Severity == "FATAL":
		s.survey, s.state, s.portLeft = nil, nil, true
		return s.tell(message)
	case s.survey == nil && s.arrived && sessionstate.MissesDraw(&said):
		// Whatever else the server has been given is answered first, so that no commit is left in doubt.
		s.missesDraw, said.Code, said.Message = true, pgwire.AdminShutdown, cannotGoOn(sessionstate.ErrDrawsLost)
		message, _ = said.Encode(nil) // it is no longer than a message that came
		return s.tell(message)
	case s.survey == nil || kind == 'A' || kind == 'S' || kind == 'Z' && s.requests.Doubtful > 0:
		return s.tell(message)
	case kind == 'Z' && s.survey.Expects(kind):
		return s.takeReady()
	default:
		return s.takeFinding(kind, body)
	}
	return nil
}

func (s *movingSession) takeAside(body []byte) {
	switch {
	case len(body) == 0:
	case body[0] == pgwire.StampAside:
		s.stamp, s.stampDue = sessionstate.ReadStamp(body[1:]), false
	case body[0] == pgwire.TicketAside:
		s.ticket = body[1:]
	case body[0] == pgwire.HoldAside:
		s.hold, s.holdHeeded = pgwire.Aside(pgwire.HoldAside, body[1:]...), false
	case body[0] == pgwire.LibraryAside:
		if s.library = nil; len(body) > 1 {
			s.library = fmt.Errorf("it has loaded %s, which may keep something of its own", body[1:])
		}
	case body[0] == pgwire.CodeAside && s.survey != nil:
		s.survey.TakeCodeChanges(body[1:])
	case body[0] == pgwire.ReleaseAside:
		s.hold = nil
	}
}

// beginSurvey sends requests of the gateway's own, of which neither the pipeline nor the client hears.
func (s *movingSession) beginSurvey() error {
	var questions []byte
	s.survey, questions = s.tracker.Survey(s.requests.Fate)
	s.library = errStateUnknown
	return errors.Join(s.pump.ToServer(pgwire.Aside(pgwire.LibraryAside)), s.pump.ToServer(questions))
}

// awaitsMarks has a session wait, once, for another that is reading the marks of its login. That reading costs a new backend as much as
// its login did, and after a failover a whole pool arrives together. The other began sooner, so the wait is shorter than a reading.
func (s *movingSession) awaitsMarks() bool {
	if s.endClaim != nil {
		return false
	}
	var reading context.Context
	reading, s.endClaim = context.WithTimeout(s.pump.Context(), idleAfter)
	other := s.mover.ClaimMarks(reading)
	if s.marksDue = other != nil; s.marksDue {
		s.pump.Go(func() {
			select {
			case <-other:
			case <-reading.Done():
			}
			s.pump.Step(func() error { s.marksDue = false; return nil })
		})
	}
	return s.marksDue
}

func (s *movingSession) beginMarking() error {
	var questions []byte
	s.survey, questions = s.tracker.Mark()
	s.marking = true
	return s.pump.ToServer(questions)
}

func (s *movingSession) takeFinding(kind byte, body []byte) error {
	if kind != 'N' {
		s.requests.Doubtful = 0 // The server has gone past all that the client has sent.
	}
	if !s.survey.Expects(kind) {
		s.survey, s.requests.Lost = nil, true
		return nil
	}
	questions, done := s.survey.Take(kind, body)
	if done && s.marking {
		if marks, shared := s.survey.SharedMarks(s.stamp); shared {
			s.mover.ShareMarks(s.stamp, marks)
		}
		s.endClaim()
		s.survey, s.marking = nil, false
	} else if done {
		s.state, s.stays = s.survey.Result()
		if s.stays = cmp.Or(s.stays, s.library); s.stays != nil {
			s.state = nil
		}
		s.survey, s.surveyed = nil, true
	}
	if len(questions) == 0 || s.closing {
		return nil
	}
	return s.pump.ToServer(questions)
}

// maySurvey reports whether the state is unknown, and could be read now.
func (s *movingSession) maySurvey() bool {
	return !s.surveyed && s.survey == nil && s.ticket != nil && pgwire.BetweenTransactions(&s.requests, &s.answers)
}

func (s *movingSession) lookWhetherIdle() error {
	if s.timing, s.stampDue = false, false; !s.marked {
		return nil
	}
	ending := s.closing || s.rejected || s.lost()
	if ending || s.used || !s.maySurvey() {
		return nil
	}
	if s.idleFor += idleAfter; !s.mover.MaySurvey(s.idleFor) {
		return nil
	}
	return s.beginSurvey()
}

// TakesAnswers implements proxy.Policy.
func (s *movingSession) TakesAnswers() bool { return !s.moving && s.carriedSession.TakesAnswers() }

// Stepped implements proxy.Policy.
func (s *movingSession) Stepped() (err error) {
	switch {
	case s.closing || s.rejected || s.moving || s.requests.Lost:
	case s.lost():
		s.leave()
	case s.missesDraw && s.answers.AtBoundary() && s.answers.Readies >= s.requests.Asked:
		s.stay(sessionstate.ErrDrawsLost)
	case s.survey == nil && !s.missesDraw:
		err = s.goOn()
	}
	if err == nil && !s.moving {
		err = s.carriedSession.Stepped()
	}
	if s.closing {
		s.waiting = nil
	}
	s.mover.Progress(s.answers.Readies, len(s.waiting) > 0 || !s.requests.Answered(s.answers.Readies))
	// A client may send a request and leave. A mere survey must not lose that.
	briefly := (s.survey != nil || s.stampDue || s.marksDue) && s.hold == nil
	s.pump.PauseRequests(len(s.waiting) >= pgwire.MaxWaiting || briefly && len(s.waiting) > 0)
	return err
}

// goOn gives the server what it may have, and then sees to a session that is between transactions.
func (s *movingSession) goOn() error {
	if !s.marked && (s.stampDue || s.marksDue) {
		return nil
	}
	if !s.marked {
		// A client that has sent requests along with its login gets no marks, and never moves.
		if s.marked = true; s.requests.Asked == 0 && pgwire.BetweenTransactions(&s.requests, &s.answers) {
			marks, shared := s.mover.MarksAt(s.stamp)
			if !shared && s.awaitsMarks() {
				s.marked = false
				return nil
			}
			if !shared {
				return s.beginMarking()
			}
			s.tracker.Arrive(marks)
		}
	}
	n := len(s.waiting)
	if s.hold != nil {
		n = pgwire.Givable(s.waiting, s.requests, &s.answers, pgwire.OpenTransaction)
	}
	if n > 0 {
		request := s.waiting[:n]
		if s.waiting = append([]byte(nil), s.waiting[n:]...); s.give(request) != nil {
			return errClosed
		}
	}
	switch {
	case s.hold == nil:
		if !s.timing && s.maySurvey() {
			s.timing, s.used = true, false
			s.idle.Reset(idleAfter)
		}
	case s.maySurvey():
		return s.beginSurvey()
	case !s.holdHeeded && pgwire.BetweenTransactions(&s.requests, &s.answers):
		s.holdHeeded = true
		return s.pump.ToServer(s.hold)
	}
	return nil
}

// leave moves a session that has lost its primary, if it can. One that is amid a transaction is left to close.
func (s *movingSession) leave() {
	if s.requests.Terminated {
		s.beginClosing()
		return
	}
	if s.state == nil {
		if s.betweenTransactions() {
			s.stay(s.stays)
		}
		return
	}
	s.moving = true
	ticket, state := s.ticket, s.state
	var planned <-chan struct{}
	if s.hold != nil {
		planned = s.superseded.Done()
	}
	idle := len(s.waiting) == 0
	s.pump.Go(func() {
		moved, err := s.mover.Move(s.pump.Context(), ticket, state, planned)
		s.pump.Step(func() error {
			if s.moving = false; err == nil {
				return s.arrive(moved)
			}
			// A planned move can outlast the gateway's patience, as a major upgrade may. That counts only against a request which has waited.
			if late, is := errors.AsType[refusal](err); is && late.code == pgwire.CannotConnectNow && planned != nil && idle && !s.closing {
				s.leave()
				return nil
			}
			s.portLeft = true
			s.stay(err)
			return nil
		})
	})
}

func cannotGoOn(why error) string {
	return "the shard's primary has changed, and this session can't go on, since " + why.Error() + ": connect again"
}

func (s *movingSession) stay(why error) {
	s.mover.Stays(why)
	_ = s.pump.ToClient(pgwire.Farewell(cannotGoOn(why))) // the session ends either way
	s.beginClosing()
}

func (s *movingSession) arrive(moved newPlace) error {
	socket, ok := moved.Port.NetConn().(*proxy.Socket)
	if !ok {
		return errors.ErrUnsupported
	}
	s.superseded, s.portLeft, s.hold = moved.Superseded, false, nil
	s.sifter, s.arrived = sifter{}, true
	s.tracker.Arrive(moved.Marks)
	context.AfterFunc(s.superseded, s.pump.Wake)
	return errors.Join(s.Answer(moved.News), s.pump.ReplaceServer(proxy.End{Socket: socket, Conn: moved.Port}))
}
