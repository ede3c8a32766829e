package port

import (
	"encoding/binary"
	"math"
	"slices"

	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/wire"
)

const (
	// errUnsafeStatement is the error with which the port refuses a statement.
	errUnsafeStatement = 1592
	// idBytes is the length of a prepared statement's id, which follows the first byte of a message about it.
	idBytes = 4
	// maxPreparedBytes bounds the texts that a session keeps, to judge each again when it is run.
	maxPreparedBytes = 1 << 20
)

// screening keeps each command with SQL from the server until it has come whole, and package screen has passed it.
// One that fills a packet of 16 MiB is left to the check of the binlog.
type screening struct {
	screen *screen.Session
	// unsent is what has come from the client and has not been passed on. Judging says that the screen has its first command.
	unsent  []byte
	judging bool
	// passing is how much is left of a packet that needs no look. Wraps says that a next packet with the number 0 begins no command.
	passing int
	wraps   bool
	// prepared has the texts that concern the screen, by their ids. Preparing is one whose id is the server's next answer.
	prepared      map[uint32]string
	preparedBytes int
	preparing     string
	// branching says that the present command has an XA PREPARE, and logging that its answer waits until the log has that transaction.
	branching, logging bool
}

func (s *session) Request(p []byte) error {
	gathered := len(s.unsent) > 0
	if gathered {
		p = append(s.unsent, p...)
	}
	for !s.judging && len(p) > 0 && (s.passing > 0 || s.look(p)) {
		n := min(s.passing, len(p))
		if err := s.pass(p[:n]); err != nil {
			return err
		}
		s.passing, p = s.passing-n, p[n:]
	}
	switch {
	case len(p) == 0:
		s.unsent = nil
	case gathered:
		s.unsent = p
	default:
		s.unsent = slices.Clone(p)
	}
	return nil
}

// look reports whether the packet with which some bytes begin may pass now.
func (s *session) look(p []byte) bool {
	if len(p) < wire.HeaderBytes {
		return false
	}
	length, number := wire.PayloadBytes(p), p[wire.HeaderBytes-1]
	command := p[wire.HeaderBytes:min(len(p), wire.HeaderBytes+length)]
	if len(command) < min(length, 1+idBytes) {
		return false
	}
	changesUser := s.remote && number == 0 && !s.wraps && length > 0 && command[0] == wire.ComChangeUser
	if changesUser && len(command) < min(length, maxLoginMessage) {
		return false
	}
	var text string
	if number == 0 && !s.wraps && length > 0 && length < wire.MaxPacket {
		var whole bool
		if text, whole = s.textOf(command, length); !whole {
			return false
		}
	}
	s.passing, s.wraps = wire.HeaderBytes+length, number == math.MaxUint8 && length > 0
	if changesUser {
		s.judgeNewUser(command)
	} else if text != "" && s.screen.Concerns(text) {
		s.judge(text, command[0] == wire.ComPrepare)
	}
	return !s.judging
}

// textOf returns the SQL that a command would run or prepare, if any. It returns false if it needs more of the command.
func (s *session) textOf(command []byte, length int) (text string, enough bool) {
	switch command[0] {
	case wire.ComQuery, wire.ComPrepare:
		if len(command) < length {
			return "", false
		}
		return string(s.tracker.Text(command)), true
	case wire.ComExecute:
		return s.prepared[idIn(command)], true
	case wire.ComCloseStatement:
		s.preparedBytes -= len(s.prepared[idIn(command)])
		delete(s.prepared, idIn(command))
	case wire.ComQuit:
		s.parted = s.tracker.Idle()
	case wire.ComResetConnection:
		s.prepared, s.preparedBytes = nil, 0
		s.screen.Reset()
	}
	return "", true
}

func idIn(message []byte) uint32 {
	var id [idBytes]byte
	copy(id[:], message[1:])
	return binary.LittleEndian.Uint32(id[:])
}

func (s *session) judge(text string, prepares bool) {
	_, inTransaction := s.tracker.Standing()
	s.holdFor(func() error { return s.screen.Judge(s.pump.Context(), text, inTransaction) }, func(refusal error) error {
		if refusal != nil {
			s.unsent, s.passing = s.unsent[s.passing:], 0
			return s.refuse(refusal, wire.Failure(errUnsafeStatement, "HY000", "cellmend: "+refusal.Error()))
		}
		if s.branching = !prepares && s.screen.Branches(); prepares && s.tracker.Idle() {
			s.preparing = text
		}
		return nil
	})
}

// holdFor keeps the client's requests back while ask runs, which may wait. Then it gives the verdict to take, within a step.
func (s *session) holdFor(ask func() error, take func(refusal error) error) {
	s.judging = true
	s.pump.PauseRequests(true)
	s.pump.Go(func() {
		refusal := ask()
		s.pump.Step(func() error {
			s.judging = false
			s.pump.PauseRequests(false)
			if err := take(refusal); err != nil {
				return err
			}
			return s.Request(nil)
		})
	})
}

// refuse answers a command in the server's stead. If that owes an earlier answer, the session must end.
func (s *session) refuse(why error, answer []byte) error {
	if len(s.held) > 0 {
		return why
	}
	if answered, _ := s.tracker.Standing(); !answered {
		return why
	}
	return s.pump.ToClient(wire.Reply(answer))
}

// logBranch holds the answer to an XA PREPARE that the server has not logged, since a failover would forget that.
func (s *session) logBranch() {
	if answered, _ := s.tracker.Standing(); !answered || s.judging {
		return
	}
	xids := s.screen.Answered(s.tracker.Succeeded())
	if s.branching = false; len(xids) == 0 {
		return
	}
	s.logging = true
	s.pump.Go(func() {
		err := s.service.backend.LogBranches(s.pump.Context(), xids)
		s.pump.Step(func() error {
			if s.logging = false; err != nil {
				return err
			}
			return s.settle()
		})
	})
}

// awaitsBranches reports whether answers must wait, since one may be that of an XA PREPARE which the log lacks.
// They don't if the command can't end before the client has heard them.
func (s *session) awaitsBranches() bool {
	return s.logging || s.branching && s.TakesAnswers()
}

func (s *screening) endScreening() {
	if s.screen != nil {
		s.screen.Close()
	}
}

// notePrepared is given each of the server's answers.
func (s *screening) notePrepared(p []byte) {
	text := s.preparing
	if s.preparing = ""; text == "" || len(p) <= wire.HeaderBytes+idBytes || p[wire.HeaderBytes] != wire.OK {
		return
	}
	if s.prepared == nil {
		s.prepared = map[uint32]string{}
	}
	if s.preparedBytes+len(text) <= maxPreparedBytes {
		s.prepared[idIn(p[wire.HeaderBytes:])], s.preparedBytes = text, s.preparedBytes+len(text)
	}
}
