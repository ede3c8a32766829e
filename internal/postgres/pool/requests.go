package pool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/postgres/pgwire"
)

const (
	// maxText bounds the statements that are read. A longer one pins its session.
	maxText = 4 << 20
	// maxHead is how much is read of any other message, for the names and the parameters at its start.
	maxHead = 16 << 10
)

var errLongName = fmt.Errorf("%w: a pooled session's portals and statements have names of at most %d bytes", pgwire.ErrForbidden, maxHead/2)

func messageSize(p []byte) int { return 1 + max(int(binary.BigEndian.Uint32(p[1:])), 4) }

// Request takes the client's next bytes.
func (s *Session) Request(p []byte) error {
	if len(s.input) > 0 {
		s.input = append(s.input, p...)
		return s.advance()
	}
	s.input = slices.Clip(p)
	err := s.advance()
	s.input = bytes.Clone(s.input)
	return err
}

// advance deals with as much of the input as can go on now.
func (s *Session) advance() (err error) {
	for moved := true; moved && err == nil && len(s.input) > 0; {
		moved, err = s.next()
	}
	if len(s.input) == 0 {
		s.input = nil
	}
	s.client.Pump.Congest(len(s.input) >= pgwire.MaxWaiting && len(s.input) >= s.wanted())
	if l := s.loan; l != nil && len(l.toServer) > 0 && err == nil {
		err = s.client.Pump.ToServer(l.toServer)
		l.toServer = emptied(l.toServer)
	}
	return err
}

func emptied(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}

// wanted is how much of the next message must have come before it can be judged.
func (s *Session) wanted() int {
	if s.passing > 0 || len(s.input) < pgwire.HeaderBytes {
		return pgwire.HeaderBytes
	}
	size := messageSize(s.input)
	if kind := s.input[0]; (kind == 'P' || kind == 'Q') && size <= maxText {
		if s.loan == nil { // so a long one takes memory only once it has a backend
			return min(size, pgwire.MaxWaiting)
		}
		return size
	}
	if s.input[0] == 'd' {
		return pgwire.HeaderBytes
	}
	return min(size, maxHead)
}

// next deals with one message, or with a part of one, and reports whether it got any further.
func (s *Session) next() (moved bool, _ error) {
	if s.passing > 0 {
		s.pass()
		return true, nil
	}
	wanted := s.wanted()
	if len(s.input) < wanted || s.waiter != nil {
		return false, nil
	}
	kind, size, l := s.input[0], messageSize(s.input), s.loan
	switch {
	case l != nil:
	case kind == 'X' || s.left:
		s.input, s.left = nil, true
		return false, nil
	case strings.IndexByte("dcfH", kind) >= 0: // an idle server ignores these
		s.passing = size
		return true, nil
	default:
		return true, s.borrow()
	}
	if l.phase == queryLost {
		s.endLostQuery(size)
		return true, nil
	}
	// A survey may have to come before a Terminate, and the session's name must be given again before any next request.
	if l.phase != serving || l.awaitsReady() && (kind == 'X' || l.effect.has(resets) && strings.IndexByte("dcfHS", kind) < 0) {
		return false, nil
	}
	if l.proof == awaited && (size > len(s.input) || len(l.unproven)+size > keptBuffer) {
		l.flush()
		return false, nil
	} else if l.proof == awaitedAlone {
		return false, nil
	}
	wasPinning := l.effect.has(pins)
	why, st, ready, err := s.judge(kind, s.input[pgwire.HeaderBytes:wanted], wanted == size)
	if err != nil || s.loan == nil {
		return err == nil, err
	}
	// An earlier message that has yet to be answered may commit, and its client must hear that.
	if !wasPinning && l.effect.has(pins) && !l.pinned() && l.heldBy == "" && (!l.worked || l.pipeline.CaughtUp()) && !s.kind.pool.mayPin() {
		return false, s.end(fmt.Errorf("%w are kept by pinned sessions, and this request would pin its session too, by %s", pgwire.ErrFull, l.effect.why))
	}
	if !ready {
		return false, nil
	}
	ends := kind == 'S' || kind == 'Q' || kind == 'F'
	l.mixed = l.mixed || ends && kind != 'S' && l.asked && l.pipeline.InBatch()
	if l.proof == awaited {
		if l.unproven = append(l.unproven, s.input[:size]...); ends {
			l.proof = awaitedAlone
		}
	}
	l.worked = l.worked || strings.IndexByte("PDCH", kind) < 0
	if s.passing, l.asked, l.flushed = size, true, false; ends {
		l.unnamed = nil
	}
	if s.pass(); why != clientOther && s.passing == 0 {
		l.expect(why, st)
		if why == clientParse && st.name != "" {
			l.send(ownDescribe, st, 'D', "S", st.name, "\x00")
		}
	}
	return true, nil
}

// EndsPrepared reports whether some requests begin with the text of a COMMIT PREPARED or a ROLLBACK PREPARED.
func EndsPrepared(requests []byte) bool {
	return len(requests) >= pgwire.HeaderBytes && new(state).endsPrepared(requests)
}

// endsPrepared is EndsPrepared for requests with a whole header. It also knows the session's prepared statements.
func (s *state) endsPrepared(requests []byte) bool {
	const enough = 256
	first, rest, _ := bytes.Cut(requests[pgwire.HeaderBytes:min(len(requests), messageSize(requests), enough)], []byte{0})
	second, _, _ := bytes.Cut(rest, []byte{0})
	st := &statement{}
	switch requests[0] {
	case 'Q':
		st.text = string(first)
	case 'P':
		st.text = string(second)
	case 'B':
		st = cmp.Or(s.statements[string(second)], st)
	}
	command, object := st.firstWords()
	return (command.is("commit") || command.is("rollback")) && object.is("prepared")
}

// pass gives the backend what has come of the present message. With no backend, that is dropped.
func (s *Session) pass() {
	n := min(s.passing, len(s.input))
	if l := s.loan; l != nil {
		l.toServer = append(l.toServer, s.input[:n]...)
		l.pipeline.Take(s.input[:n])
	}
	s.input, s.passing = s.input[n:], s.passing-n
}

// judge notes what a message may do, and reports whether the backend has all that it needs. If so, it returns the message's step.
func (s *Session) judge(kind byte, body []byte, whole bool) (why purpose, st *statement, ready bool, err error) {
	l := s.loan
	first, rest, found := bytes.Cut(body, []byte{0})
	switch kind {
	case 'Q':
		if !whole {
			s.loseUnnamed()
			return clientOther, nil, true, nil
		}
		st = &statement{text: string(first)}
		ready = !s.tradesFor(st) && s.allows(st, forQuery) && s.provideNamedIn(st, true)
		l.resetsName = l.resetsName || ready && st.effect.has(resets)
		return clientQuery, st, ready, nil
	case 'P':
		text, types, _ := bytes.Cut(rest, []byte{0})
		st = &statement{name: cutName(string(first)), text: string(text), types: string(types)}
		if st.name == "" {
			l.unnamed = st
		}
		if !whole {
			s.loseUnnamed()
			return clientOther, nil, true, nil
		}
		if s.tradesFor(st) {
			return why, nil, false, nil
		}
		// The server must refuse a name that the session has already.
		ready = st.name == "" || s.provide([]string{st.name}, placeholders)
		return clientParse, st, ready && s.provideNamedIn(st, false), nil
	case 'B':
		name, _, found := bytes.Cut(rest, []byte{0})
		if !found && !whole {
			return why, nil, false, s.end(errLongName)
		}
		candidates, resetsName := s.candidates(cutName(string(name))), false
		for _, st := range candidates {
			if s.tradesFor(st) || !s.allows(st, inFull) {
				return why, nil, false, nil
			}
			if calls := st.effect.bound; len(calls) > 0 {
				l.effect.add(boundEffect(calls, body))
			}
			resetsName = resetsName || st.effect.has(resets)
		}
		l.notePortal(cutName(string(first)), candidates)
		ready = s.bind(cutName(string(name)))
		l.resetsName = l.resetsName || ready && resetsName
		return why, nil, ready, nil
	case 'E':
		if st = l.portals[cutName(string(first))]; st != nil {
			return clientExecute, st, true, nil
		}
	case 'D', 'C':
		if len(first) == 0 || first[0] != 'S' || !found && whole {
			break
		}
		name := cutName(string(first[1:]))
		if kind == 'C' {
			return clientClose, &statement{name: name}, true, nil
		}
		if name == "" {
			why = clientDescribe
		}
		return why, nil, name == "" && l.unnamed != nil || s.provide([]string{name}, describing), nil
	case 'F':
		if len(body) >= 4 && !isLargeObjectCall(binary.BigEndian.Uint32(body)) {
			l.effect.pin("a FunctionCall message")
		}
	}
	return why, nil, true, nil
}

// loseUnnamed is for a statement that is too long to read. From here on the backend's own unnamed statement is the session's.
func (s *Session) loseUnnamed() {
	s.loan.effect.pin("a statement that is too long to read")
	s.state.drop("")
}

func (s *Session) bind(name string) (ready bool) {
	// A statement whose Parse is still under way has been judged with that.
	st := s.state.statements[name]
	return st == nil || name == "" && s.loan.unnamed != nil || s.provide([]string{name}, inFull) && s.provideNamedIn(st, false)
}
