package port

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/wire"
)

const (
	// errUnsafeStatement is the error with which the port refuses a statement.
	errUnsafeStatement = 1592
	// idBytes is the length of a prepared statement's id, which follows the first byte of a message about it.
	idBytes = 4
	// longHead is how much the screen reads of a command that fills a packet of 16 MiB.
	longHead = 64 << 10
)

// screening keeps each command with SQL from the server until it has come whole, and package screen has passed it.
// No command passes before the last is answered, so what the server says of the session is what the command will meet.
type screening struct {
	screen *screen.Session
	// unsent is what has come from the client and has not been passed on. Judging says that the screen has its first command.
	unsent  []byte
	judging bool
	// queued says that its first command waits for the answer to the last.
	queued bool
	// passing is how much is left of a packet that needs no look.
	passing int
	// number is that packet's, and long says that its message goes on in the next.
	number byte
	long   bool
	// refusal is the answer to the command that is being dropped, if one is.
	refusal error
	// substitute is the packet that the server gets in the place of that one, or nil.
	substitute []byte
	// prepared has the texts of its statements by their ids, as its server does. Preparing is one whose id is the server's next answer.
	prepared  map[uint32]screen.Prepared
	preparing screen.Prepared
	// branching says that the present command has an XA PREPARE, and logging that its answer waits until the log has that transaction.
	branching, logging bool
}

func (s *session) Request(p []byte) error {
	gathered := len(s.unsent) > 0
	if gathered {
		p = append(s.unsent, p...)
	}
	for !s.judging && !s.queued && len(p) > 0 && (s.passing > 0 || s.look(p)) {
		n := min(s.passing, len(p))
		s.passing -= n
		if err := s.passOrDrop(p[:n]); err != nil {
			return err
		}
		p = p[n:]
	}
	switch {
	case len(p) == 0:
		s.unsent = nil
	case gathered:
		s.unsent = p
	default:
		s.unsent = slices.Clone(p)
	}
	if s.judging || s.queued {
		s.readAhead(s.unsent)
	}
	return nil
}

// passOrDrop takes some of one packet. It answers a refused command once that has come to its end.
func (s *session) passOrDrop(p []byte) error {
	why, substitute := s.refusal, s.substitute
	if why == nil && substitute == nil {
		return s.pass(p)
	}
	if s.passing > 0 || s.long {
		return nil
	}
	if s.refusal, s.substitute = nil, nil; why == nil {
		return s.pass(substitute)
	}
	as := screen.Refusal{Number: errUnsafeStatement, State: "HY000"}
	errors.As(why, &as)
	return s.refuse(why, wire.Failure(as.Number, as.State, "cellmend: "+why.Error()))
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
	begins := number == 0 && !s.long && length > 0 && !s.tracker.AwaitsFile()
	if s.queued = begins && (s.tracker.Busy() || len(s.held) > 0); s.queued {
		return false
	}
	changesUser := s.remote && begins && command[0] == wire.ComChangeUser
	if changesUser && len(command) < min(length, maxLoginMessage) {
		return false
	}
	var text string
	if begins {
		var whole bool
		if text, whole = s.textOf(command, length); !whole {
			return false
		}
		s.foresee(text)
		if s.running = ""; command[0] == wire.ComQuery || command[0] == wire.ComExecute {
			s.running = text
		}
	}
	s.passing, s.number, s.long = wire.HeaderBytes+length, number, length == wire.MaxPacket
	if begins && command[0] == wire.ComPrepare && s.tracker.Idle() {
		s.preparing = screen.Prepared{Text: text}
	}
	if begins && command[0] == wire.ComQuery {
		if query := withPurged(text, s.service.backend.Purged); query != "" {
			s.substitute = s.tracker.Query(query)
		}
	}
	if changesUser {
		s.judgeNewUser(command)
	} else if text != "" && s.screen.Begin(text, s.tracker.MayBeInTransaction()) {
		s.judge(text, command)
	}
	return !s.judging
}

// textOf returns the SQL that a command would run or prepare, if any. It returns false if it needs more of the command.
func (s *session) textOf(command []byte, length int) (text string, enough bool) {
	switch command[0] {
	case wire.ComQuery, wire.ComPrepare:
		if length == wire.MaxPacket && len(command) >= longHead {
			return screen.Unknown + ";" + string(s.tracker.Text(command[:longHead])), true
		}
		if len(command) < length {
			return "", false
		}
		return string(s.tracker.Text(command)), true
	case wire.ComFieldList:
		return "describe " + binlog.Table{Name: nameIn(command[1:])}.Quoted(), len(command) >= min(length, longHead)
	case wire.ComExecute:
		return cmp.Or(s.prepared[idIn(command)].Text, screen.Unknown), true
	case wire.ComProcessKill:
		return fmt.Sprint("kill ", idIn(command)), true
	case wire.ComCloseStatement:
		delete(s.prepared, idIn(command))
	case wire.ComQuit:
		s.parted = s.tracker.Idle()
	case wire.ComResetConnection, wire.ComChangeUser:
		s.prepared = nil
		s.screen.Reset()
	}
	return "", true
}

func idIn(message []byte) uint32 {
	var id [idBytes]byte
	copy(id[:], message[1:])
	return binary.LittleEndian.Uint32(id[:])
}

func (s *session) judge(text string, command []byte) {
	statement, prepares := screen.Prepared{Text: text}, command[0] == wire.ComPrepare
	if command[0] == wire.ComExecute {
		statement.Reading = s.prepared[idIn(command)].Reading
	}
	var reading screen.Reading
	plain := command[0] == wire.ComQuery
	s.holdFor(func() (err error) {
		if plain {
			if statement.Text, err = s.screen.Reword(s.pump.Context(), text); err != nil {
				return err
			}
		}
		if prepares {
			if reading, err = s.screen.Reading(s.pump.Context(), text); err != nil {
				return err
			}
		}
		return s.screen.Judge(s.pump.Context(), statement)
	}, func(refusal error) error {
		if s.preparing.Reading = reading; statement.Text != text {
			s.substitute = s.tracker.Query(statement.Text)
		}
		s.branching = !prepares && s.screen.Branches()
		if s.refusal = refusal; refusal != nil {
			s.preparing = screen.Prepared{}
		}
		return nil
	})
}

// holdFor keeps the client's requests back while ask runs, which may wait. Then it gives the verdict to take, within a step.
func (s *session) holdFor(ask func() error, take func(refusal error) error) {
	s.judging = true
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
	reply := wire.Reply(answer)
	reply[wire.HeaderBytes-1] += s.number
	return s.pump.ToClient(reply)
}

// logBranch holds the answer to an XA PREPARE that the server has not logged, since a failover would forget that.
func (s *session) logBranch() {
	if answered, _ := s.tracker.Standing(); !answered || s.judging {
		return
	}
	xids := s.screen.Answered()
	if s.branching = false; len(xids) == 0 {
		return
	}
	s.logging = true
	open := s.tracker.MayBeInTransaction()
	s.pump.Go(func() {
		err := s.service.backend.LogBranches(s.pump.Context(), s.id, open, xids)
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
	return s.logging || s.branching && s.TakesAnswers() && !s.tracker.AwaitsFile()
}

func (s *screening) endScreening() {
	if s.screen != nil {
		s.screen.Close()
	}
}

// notePrepared is given each of the server's answers.
func (s *screening) notePrepared(p []byte) {
	statement := s.preparing
	if s.preparing = (screen.Prepared{}); statement.Text == "" || len(p) <= wire.HeaderBytes+idBytes || p[wire.HeaderBytes] != wire.OK {
		return
	}
	if s.prepared == nil {
		s.prepared = map[uint32]screen.Prepared{}
	}
	s.prepared[idIn(p[wire.HeaderBytes:])] = statement
}
