package port

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/relogin"
	"cellmend/internal/postgres/sessionstate"
	"cellmend/internal/quiesce"
	"cellmend/internal/transport/proxy"
)

// gatewayPatience is how long a gateway may leave a session between transactions without saying that it holds it.
const gatewayPatience = 2 * time.Second

var errOverdue = errors.New("the shard's primary is being moved, and this transaction did not end in time")

// Usher is what a port asks of the engine when sessions move to another primary.
type Usher interface {
	Pooler
	// Cancel cancels a backend's statement.
	Cancel(ctx context.Context, backend uint32)
	// Terminate ends a backend. It spares one that is committing, and reports that.
	Terminate(ctx context.Context, backend uint32) (committing bool)
	// BeginTicket comes before the login of a gateway's client. It returns what makes a ticket of its proof, with no wait.
	BeginTicket(context.Context, Client) (seal func(relogin.Proof) (string, error))
	// RedeemTicket returns the key of a client whose ticket, from any replica of the shard, is of its present password.
	RedeemTicket(ctx context.Context, client Client, ticket string) (relogin.Key, error)
}

// holder is a port's sessions as a quiesce.Port.
type holder struct {
	// hold is nil unless new transactions wait.
	hold atomic.Pointer[hold]

	mu       sync.Mutex
	sessions map[*heldSession]struct{}
	holds    byte
}

type hold struct {
	number byte
	began  time.Time
	over   chan struct{}
}

func (h *holder) add(s *heldSession) (remove func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sessions[s] = struct{}{}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.sessions, s)
	}
}

// each visits the sessions, each in a step of its pump.
func (h *holder) each(visit func(*heldSession) error) {
	h.mu.Lock()
	sessions := slices.Collect(maps.Keys(h.sessions))
	h.mu.Unlock()
	for _, s := range sessions {
		s.pump.Step(func() error { return visit(s) })
	}
}

// Hold implements quiesce.Port, which makes one call at a time.
func (h *holder) Hold(on bool) {
	if on {
		h.holds++
		h.hold.Store(&hold{number: h.holds, began: time.Now(), over: make(chan struct{})})
	} else {
		close(h.hold.Swap(nil).over)
	}
	h.each(func(*heldSession) error { return nil })
}

// Open implements quiesce.Port.
func (h *holder) Open() (open []quiesce.Transaction) {
	h.each(func(s *heldSession) error {
		if began := s.openSince(); !began.IsZero() {
			open = append(open, quiesce.Transaction{Began: began, Session: s, Deciding: s.committing || len(s.held.bytes) > 0})
		}
		return nil
	})
	return open
}

// dismiss tells the sessions that are held why they end. A gateway that holds one decides that for itself.
func (h *holder) dismiss() {
	if h.hold.Load() == nil {
		return
	}
	h.each(func(s *heldSession) error {
		switch {
		case !s.running && s.began.IsZero():
			s.refuse(errors.New("this replica is no longer the primary"))
		case s.settled() && s.answers.Outside && (!s.moves() || len(s.waiting) > 0):
			_ = s.pump.ToClient(pgwire.Farewell("the shard's primary has moved: connect again")) // the session ends either way
		}
		return io.EOF
	})
}

// heldSession is the policy of an application's session at a port. It adds to a portSession what a planned move needs.
type heldSession struct {
	*portSession
	who Client
	// codeChanges is the Count of the port's Code before the login.
	codeChanges uint64
	// running says that the pump is.
	running bool
	// began is when the open transaction or the login did, or zero. ends is the count of transactions that had ended by then.
	began time.Time
	ends  int
	// waiting has the requests that the server has not been given.
	waiting []byte
	ahead   readsAhead
	// overdue says that the session is to end, and dismissed that its client has been told so.
	overdue, dismissed bool
	// interrupting says that its backend is being interrupted, and committing that it was last found amid a commit.
	interrupting, committing bool
	// outlived says that its backend has gone, and that the port has completed the last answer.
	outlived bool

	// recorder is set until a gateway has been given the session's ticket.
	recorder   *relogin.Recorder
	sealTicket func(relogin.Proof) (string, error)
	// told is the hold that the gateway last heard of, and heeded the one under which the port passes on no more from it.
	told, heeded *hold
	// rested is when a transaction last ended during a hold.
	rested time.Time
}

// awaitMove waits out any hold, and returns the session's policy. A planned move waits only for applications.
func (s *portSession) awaitMove(client Client) (proxy.Policy, error) {
	ofAHost := client.Certified != nil && client.Gateway == nil
	if s.port.Usher == nil || ofAHost || s.answers.backup || s.replicates {
		return s, nil
	}
	held := &heldSession{portSession: s, who: client, codeChanges: s.port.Code.Count()}
	ctx := s.ctx
	context.AfterFunc(ctx, s.port.holder.add(held))
	for {
		var present *hold
		s.pump.Step(func() error {
			if present = s.port.holder.hold.Load(); present == nil {
				held.began = time.Now()
			}
			return nil
		})
		if present == nil {
			return held, ctx.Err()
		}
		select {
		case <-present.over:
		case <-ctx.Done():
		}
	}
}

// moves reports whether the session's gateway holds it, and takes it to the next primary.
func (s *heldSession) moves() bool { return s.who.Gateway != nil && s.who.Gateway.moves }

// canSpeak reports whether a message of the port's own would come between two of the server's, and after all that it has sent.
func (s *heldSession) canSpeak() bool {
	return s.running && len(s.held.bytes) == 0 && s.answers.AtBoundary() && s.answers.Readies > 0
}

// settled reports whether the client has been sent the answer to all that the server was given.
func (s *heldSession) settled() bool { return s.canSpeak() && s.requests.Answered(s.answers.Readies) }

// holds reports whether the session may begin no transaction.
func (s *heldSession) holds() bool {
	present := s.port.holder.hold.Load()
	return s.overdue || present != nil && (!s.moves() || s.heeded == present)
}

// Request implements proxy.Policy.
func (s *heldSession) Request(request []byte) error {
	if s.recorder != nil {
		s.recorder.FromClient(request)
	}
	switch {
	case request[0] == pgwire.AsideKind && s.moves() && s.requests.AtBoundary() && len(s.waiting) == 0:
		// It has a TLS record to itself. One for an earlier hold says nothing of this one.
		if s.told != nil && bytes.Equal(request, pgwire.Aside(pgwire.HoldAside, s.told.number)) {
			s.heeded = s.told
		} else if bytes.Equal(request, pgwire.Aside(pgwire.LibraryAside)) && s.canSpeak() {
			return s.nameLibrary()
		}
	case len(s.waiting) > 0 || s.holds():
		s.waiting = append(s.waiting, request...)
	default:
		n := s.givable(request)
		if s.waiting = append(s.waiting, request[n:]...); n > 0 {
			return s.give(request[:n])
		}
	}
	return nil
}

// nameLibrary answers a LibraryAside. A session that gets no answer does not move.
func (s *heldSession) nameLibrary() error {
	if changes := s.port.Code.Since(s.codeChanges); changes != nil {
		if err := s.pump.ToClient(pgwire.Aside(pgwire.CodeAside, changes...)); err != nil {
			return err
		}
	}
	if mapped, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", s.state.Backend())); err == nil && len(mapped) > 0 {
		return s.pump.ToClient(pgwire.Aside(pgwire.LibraryAside, []byte(sessionstate.KeepingLibrary(mapped))...))
	}
	return nil
}

func (s *heldSession) givable(requests []byte) int {
	within := pgwire.AnyTransaction
	switch {
	case s.overdue:
		within = pgwire.OpenRequest
	case s.holds():
		within = pgwire.OpenTransaction
	case s.who.Gateway != nil && s.who.Gateway.Standby:
		return len(requests) // it commits nothing
	}
	if n := pgwire.Givable(requests, s.requests, &s.answers.Answers, within); n > 0 || within != pgwire.AnyTransaction || s.entering.waiting != nil {
		return n
	}
	return s.ahead.givable(requests, s.unanswered())
}

func (s *heldSession) unanswered() int { return s.requests.Asked - s.answers.Readies }

func (s *heldSession) give(request []byte) error {
	if s.began.IsZero() {
		s.began = time.Now()
	}
	s.ahead.give(request, s.requests.Answered(s.answers.Readies))
	return s.portSession.Request(request)
}

// Answer implements proxy.Policy.
func (s *heldSession) Answer(answer []byte) error {
	if s.recorder != nil {
		s.recorder.FromServer(answer)
	}
	err := s.portSession.Answer(answer)
	s.ahead.answered(answer, &s.answers)
	return err
}

// ServerLeft implements proxy.Policy. What it supplies passes the gate as any answer does, and so waits for the commit's write quorum.
func (s *heldSession) ServerLeft(why error) error {
	switch {
	case s.outlived:
		return nil
	case s.overdue && s.ahead.cutCommit:
		s.outlived = true
		s.requests.DropUnanswered()
		return s.Answer([]byte(readyIdle))
	}
	return s.portSession.ServerLeft(why)
}

// TakesAnswers implements proxy.Policy.
func (s *heldSession) TakesAnswers() bool { return !s.outlived && s.portSession.TakesAnswers() }

// Stepped implements proxy.Policy.
func (s *heldSession) Stepped() error {
	s.running = true
	if err := s.portSession.Stepped(); err != nil {
		return err
	}
	present := s.port.holder.hold.Load()
	s.timeTransaction(present)
	if s.overdue && s.settled() {
		return s.part()
	}
	if (s.recorder != nil || s.moves() && s.told != present) && s.canSpeak() {
		if err := s.tellGateway(present); err != nil {
			return err
		}
	}
	return s.giveWaiting()
}

// part ends an overdue session once its client has every answer. To hang up sooner, with a request unread, would reset the connection.
func (s *heldSession) part() error {
	if !s.dismissed {
		s.dismissed = true
		_ = s.pump.ToClient(pgwire.Farewell(errOverdue.Error())) // the session ends either way
		s.pump.KeepWaking()
	}
	s.waiting = nil
	if s.pump.PauseRequests(false); s.pump.AnswersInTransit() {
		return nil
	}
	return errOverdue
}

func (s *heldSession) timeTransaction(present *hold) {
	switch ends := s.answers.transaction.ends; {
	case s.began.IsZero() || s.overdue:
	case present != nil && len(s.waiting) > 0 && !s.holds():
		// A gateway had passed these on before it heard of the hold. They share one grace, since everybody else is waiting.
	case s.settled() && s.answers.Outside && !s.pump.AnswersQueued():
		if s.began, s.ends = (time.Time{}), ends; present != nil {
			s.rested = time.Now()
		}
	case ends != s.ends && present == nil && (len(s.waiting) > 0 || !pgwire.BetweenTransactions(&s.requests, &s.answers.Answers)):
		// This is the next of a pipeline.
		s.began, s.ends = time.Now(), ends
	}
}

func (s *heldSession) tellGateway(present *hold) error {
	var words []byte
	if s.recorder != nil {
		words = pgwire.Aside(pgwire.StampAside, s.port.Code.Stamp()...)
		// A session with no ticket works as ever, and does not move.
		if proof, err := s.recorder.Proof(); err == nil || s.who.Shown.Suffices {
			if ticket, err := s.sealTicket(proof); err == nil {
				words = append(words, pgwire.Aside(pgwire.TicketAside, []byte(ticket)...)...)
			}
		}
	}
	switch present {
	case s.told:
	case nil:
		words = append(words, pgwire.Aside(pgwire.ReleaseAside, s.told.number)...)
	default:
		words = append(words, pgwire.Aside(pgwire.HoldAside, present.number)...)
	}
	s.recorder, s.told = nil, present
	return s.pump.ToClient(words)
}

func (s *heldSession) giveWaiting() (err error) {
	if len(s.waiting) == 0 {
		return nil
	}
	for n := -1; n != 0 && err == nil; s.waiting = s.waiting[n:] {
		if n = s.givable(s.waiting); n > 0 {
			err = s.give(s.waiting[:n])
		}
	}
	if len(s.waiting) == 0 {
		s.waiting = nil
	}
	s.pump.PauseRequests(len(s.waiting) >= pgwire.MaxWaiting)
	return err
}

// openSince is zero if the session could end now with no transaction failed.
func (s *heldSession) openSince() time.Time {
	present := s.port.holder.hold.Load()
	// Anyone can begin a login and leave it there, so that gets no more time than a gateway does.
	loggingIn := s.answers.Readies == 0 && !s.began.IsZero()
	switch {
	case !s.began.IsZero() && !loggingIn:
		return s.began
	case present == nil:
		return time.Time{}
	}
	since := slices.MaxFunc([]time.Time{present.began, s.rested}, time.Time.Compare)
	if awaited := loggingIn || s.running && !s.holds(); awaited && time.Since(since) < gatewayPatience {
		return time.Now() // it has no transaction that could be overdue
	}
	s.heeded = present
	// To hang up with a request unread would reset the connection, and lose the answers that are on their way.
	if len(s.waiting) >= pgwire.MaxWaiting && s.pump.AnswersInTransit() {
		return since
	}
	return time.Time{}
}

// Describe implements quiesce.Session.
func (s *heldSession) Describe() string {
	given := s.who.Parameters
	return fmt.Sprintf("process %d (user %.64q, database %.64q, application %.64q, from %v)",
		s.state.Backend(), given["user"], given["database"], given["application_name"], s.who.Addr)
}

// End implements quiesce.Session. A cancelled statement has an answer, which tells the client whether it committed.
func (s *heldSession) End(force bool) {
	s.pump.Step(func() error {
		if s.overdue = true; s.requests.Answered(s.answers.Readies) {
			s.committing = false
		} else if cancel := s.unanswered() <= 1 || !s.ahead.overlap; !s.interrupting && (cancel || force) {
			s.interrupting = true
			if s.pooled != nil {
				s.pooled.Interrupt()
			}
			backend := s.state.Backend()
			s.pump.Go(func() { s.interrupt(backend, cancel, force) })
		}
		return nil
	})
}

func (s *heldSession) interrupt(backend uint32, cancel, terminate bool) {
	ctx := s.pump.Context()
	committing := terminate && s.port.Usher.Terminate(ctx, backend)
	if cancel {
		s.port.Usher.Cancel(ctx, backend)
	}
	s.pump.Step(func() error {
		s.interrupting, s.committing = false, committing
		return nil
	})
}

// prepareLogin returns what logs the client in at the server, if it has come with a ticket in place of a password, or else nil.
// If it is to get a ticket, that is begun.
func (s *portSession) prepareLogin() (logIn func(io.ReadWriter) error, _ error) {
	ctx := s.pump.Context()
	held, _ := s.policy.(*heldSession)
	switch {
	case held == nil || !held.moves():
		return nil, nil
	case held.who.Gateway.ticket == "":
		held.recorder, held.sealTicket = new(relogin.Recorder), s.port.Usher.BeginTicket(ctx, held.who)
		return nil, nil
	}
	key, err := s.port.Usher.RedeemTicket(ctx, held.who, held.who.Gateway.ticket)
	if held.who.Shown.Suffices {
		return nil, err
	}
	return key.LogIn, err
}
