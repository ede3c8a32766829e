package pool

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"

	"cellmend/internal/postgres/pgwire"
)

// treatment is what becomes of a message from the server.
type treatment uint8

const (
	passed treatment = iota
	// A gathered message is read whole, and is then passed on or not.
	gathered
	dropped
)

var errTooLong = errors.New("the server's answer to the port's own query is too long")

// Answer takes the next bytes from the session's backend.
func (s *Session) Answer(p []byte) error {
	for len(p) > 0 && s.loan != nil {
		l := s.loan
		if l.answers.AtBoundary() {
			l.treatment = l.treat(p[0])
		}
		_, rest, _ := l.answers.Next(p)
		part := p[:len(p)-len(rest)]
		switch p = rest; l.treatment {
		case passed:
			l.toClient = append(l.toClient, part...)
		case gathered:
			if l.gathered = append(l.gathered, part...); len(l.gathered) > maxCode {
				return errTooLong
			}
		case dropped:
		}
		step := l.step()
		if !l.pipeline.Hear(part) {
			return s.end(pgwire.ErrOutOfStep)
		}
		if l.treatment == gathered && l.answers.AtBoundary() {
			message := l.gathered
			l.gathered = emptied(message)
			if err := s.take(step, message, len(p) > 0); err != nil {
				return err
			}
		}
	}
	if l := s.loan; l != nil {
		if l.phase == loading && l.pipeline.CaughtUp() {
			if l.enter(serving); l.manner&lost != 0 {
				l.enter(queryLost)
			}
			l.manner = inFull
		}
		if err := s.deliver(); err != nil {
			return err
		}
		s.watchRest()
	}
	return s.advance()
}

func (s *Session) deliver() error {
	l := s.loan
	if len(l.toClient) == 0 {
		return nil
	}
	answer := l.toClient
	l.toClient = emptied(answer)
	return s.client.Hear(answer)
}

func (l *loan) treat(kind byte) treatment {
	switch why := l.step().purpose; {
	case kind == 'A' && l.proof == proven:
		return gathered
	case strings.IndexByte("ZS13", kind) >= 0, why == clientDescribe && kind != 'N':
		return gathered
	case !why.own():
		if kind == 'C' || kind == 'E' && (why == clientParse || l.madeCode) {
			return gathered
		}
		return passed
	case kind == 'E', kind == 'D' && why == ownQuery, why == ownDescribe && kind != 'N', why == ownVerify && kind != 'N':
		return gathered
	}
	return dropped
}

// take acts on a whole message that answers a step. more says that the server has sent something after it.
func (s *Session) take(step step, message []byte, more bool) error {
	l, kind, body := s.loan, message[0], message[pgwire.HeaderBytes:]
	switch kind {
	case 'S':
		name, value, _ := strings.Cut(string(body), "\x00")
		l.reported = with(l.reported, name, strings.TrimSuffix(value, "\x00"))
		l.pinForEncoding()
		l.heardSetting = l.heardSetting || name != applicationName
		return nil
	case 'A':
		// A listener knows its own notifications by the process in its key, unless it has asked for the real one, which pins it.
		if len(body) >= 4 && binary.BigEndian.Uint32(body) == l.pid && !l.pinned() && !l.effect.has(pins) {
			binary.BigEndian.PutUint32(body, s.client.Key.Process())
		}
		l.toClient = append(l.toClient, message...)
		return nil
	case 'Z':
		l.readies++
		return s.ready(step, body, more)
	case 'E':
		return s.failed(step, message)
	case 'D':
		l.takeRow(body)
	case 'C':
		s.completed(step, body)
	case 't', 'T', 'n':
		s.described(step, kind, body)
	case '1':
		s.parsed(step)
	case '3':
		switch step.purpose {
		case clientClose:
			s.forget(step.statement.name)
		case ownClose:
			delete(l.statements, step.statement.name)
		case ownProbe:
			l.proof, l.unproven, s.failedResets = proven, nil, 0
		default:
		}
	}
	if !step.purpose.own() {
		l.toClient = append(l.toClient, message...)
	}
	return nil
}

func (s *Session) parsed(step step) {
	l, st := s.loan, step.statement
	switch {
	case step.purpose == clientParse && st.name == "":
		s.state.put(st)
		l.statements[""] = [sha256.Size]byte{1} // no other session gets it
	case step.purpose == clientParse:
		s.keep(st) // and again once it has been described, which may fail
	case step.purpose == ownParse:
		l.statements[st.name] = [sha256.Size]byte{} // it is a mere placeholder until it has been verified
	}
}

func (s *Session) failed(step step, message []byte) error {
	l, refusal := s.loan, new(Refusal)
	fatal := refusal.Said.Decode(message[pgwire.HeaderBytes:]) != nil || refusal.Said.SeverityUnlocalized != "ERROR"
	switch why := step.purpose; {
	case why == ownReset || why == ownProbe:
		return s.resetFailed(refusal)
	case fatal:
	case why == ownQuery:
		l.queryFailed = true
		return nil
	case why == ownRefusal:
		message = l.refusal
		_ = refusal.Said.Decode(message[pgwire.HeaderBytes:]) // the port has encoded it
	case why == ownRename:
		// The client's own transaction has ended well, unless the server has only said so.
		if l.failedQueries++; l.status == 'I' && refusal.Said.Code != internalError {
			return nil
		}
	case why == clientParse && step.statement.name == "":
		s.forget("")
	}
	l.followOwnCode("")
	if l.manner&forQuery != 0 {
		// A server would have run the Query's earlier commands, such as a BEGIN, on which the requests behind it may rely.
		if l.manner |= lost; hasSeveralCommands(s.nextQuery()) {
			return s.end(refusal)
		}
	}
	l.toClient = append(l.toClient, message...)
	return nil
}

// ready takes the body of a ReadyForQuery.
func (s *Session) ready(step step, body []byte, more bool) error {
	l := s.loan
	switch step.purpose {
	case ownSync:
		return nil
	case ownEnd:
		l.enter(serving)
		return s.finish(more)
	case ownQuery:
		was := l.phase
		if s.endQuery(); was == opening {
			return s.endOpening()
		}
		return s.finish(more)
	case clientQuery:
		s.forget("")
	case ownRename:
		if l.pipeline.Running() == step.number { // this answers a Sync amid the data of a COPY that has failed
			l.kept = true
			l.toClient = s.appendReady(l.toClient, body[0])
			return nil
		}
		l.enter(serving)
	default:
	}
	// PostgreSQL 18 can leave such a transaction open at the next Sync, and yet say that it is idle.
	l.pinIf(l.mixed && body[0] != 'I', "a Query that came before the last request's Sync, and left a transaction open")
	if l.status, l.unreported = body[0], false; s.rename() {
		return nil
	}
	l.resetsName = l.resetsName && !l.pipeline.Answered(l.readies)
	if bytes.Equal(body, []byte("I")) && l.pipeline.Answered(l.readies) {
		if l.pipeline.Doubtful == 0 {
			return s.finish(more)
		}
		// Only its next command ends the doubt that a failed COPY has left, and that may never come.
		s.kind.pool.pin(l.backend, "a failed COPY")
	}
	l.kept = true
	l.toClient = s.appendReady(s.report(l.toClient, l.reported), body[0])
	return nil
}

// finish follows the end of a transaction. It asks the server whatever must be known first, and then ends the client's request,
// and gives the backend back if it can.
func (s *Session) finish(more bool) error {
	l, g := s.loan, s.kind.pool
	if s.ask() {
		return nil
	}
	why := cmp.Or(l.pinnedBy, l.heldBy)
	if why == "" && !s.charge() {
		why = "large prepared statements"
	}
	abridged := l.abridged
	l.kept, l.transaction, l.began = why != "", transaction{}, l.code
	s.turn, s.canceled = g.all.turns.Add(1), false
	if l.turn = s.turn; !abridged {
		l.toClient = s.appendReady(s.report(l.toClient, l.reported), 'I')
	}
	if err := s.deliver(); err != nil {
		return err
	}
	switch {
	case l.kept:
		g.pin(l.backend, why)
	case l.signalled || more:
		g.discard(s.endLoan())
	default:
		s.client.Pump.Then(g.giveBack(s.endLoan(), s.greeting(l)))
	}
	return nil
}

// greeting returns what a new backend would report, if this one shows that, and otherwise nil. A reload may have changed it.
func (s *Session) greeting(l *loan) []setting {
	if len(s.state.settings) > 0 || !l.heardSetting {
		return nil
	}
	return with(l.reported, applicationName, l.firstName)
}
