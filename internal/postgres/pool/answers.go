package pool

import (
	"bytes"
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
		if l.loading && l.pipeline.CaughtUp() {
			l.loading, l.manner = false, inFull
		}
		if err := s.deliver(); err != nil {
			return err
		}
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
	case kind == 'A' && !l.resetting:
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
		l.pinned = l.pinned || hidesQuotes(l.reported)
		l.heardSetting = l.heardSetting || name != applicationName
		return nil
	case 'A':
		// A listener knows its own notifications by the process in its key, unless it has asked for the real one, which pins it.
		if len(body) >= 4 && binary.BigEndian.Uint32(body) == l.pid && !l.pinned && !l.effect.has(pins) {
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
		case ownLastReset:
			l.resetting, l.unproven, s.failedResets = false, nil, 0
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
	case why == ownReset || why == ownLastReset:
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
		if l.failedQueries++; l.renamesIdle && refusal.Said.Code != internalError {
			return nil
		}
	case why == clientParse && step.statement.name == "":
		s.forget("")
	}
	l.followOwnCode("")
	// A server would have run the Query's BEGIN, and failed that transaction. Here each request behind it would be committed by itself.
	if l.queryLost = l.manner&forQuery != 0; l.queryLost && !l.aborted && l.code.effectOf(s.nextQuery()).has(begins) {
		return s.end(refusal)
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
	case ownQuery:
		if s.endQuery(); l.opening {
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
	default:
	}
	// PostgreSQL 18 can leave such a transaction open at the next Sync, and yet say that it is idle.
	l.pinned, l.aborted = l.pinned || l.mixed && body[0] != 'I', body[0] == 'E'
	l.unreported = false
	if l.renaming = s.rename(body[0]); l.renaming {
		return nil
	}
	l.reset = l.reset && !l.pipeline.Answered(l.readies)
	if bytes.Equal(body, []byte("I")) && l.pipeline.Answered(l.readies) {
		if l.pipeline.Doubtful == 0 {
			return s.finish(more)
		}
		// Only its next command ends the doubt that a failed COPY has left, and that may never come.
		s.kind.pool.pin(l.backend)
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
	l.kept, l.asked, l.portals, s.canceled = l.pinned || l.holding || !s.charge(), false, nil, false
	s.turn, l.mixed = g.all.turns.Add(1), false
	l.turn = s.turn
	l.toClient = s.appendReady(s.report(l.toClient, l.reported), 'I')
	if err := s.deliver(); err != nil {
		return err
	}
	switch {
	case l.kept:
		g.pin(l.backend)
	case l.leaving || l.signalled || more:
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
