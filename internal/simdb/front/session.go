package front

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"cellmend/internal/arrival"
	"cellmend/internal/command"
	"cellmend/internal/transport/mtls"
)

// What a connection may do before it has authenticated.
const (
	strangerTime     = 10 * time.Second
	strangerMessage  = 4 << 10
	strangerCommands = 32
)

// sendAt is the length at which replies are sent before their batch has ended.
const sendAt = 64 << 10

// session is one connection.
type session struct {
	*server
	raw, conn net.Conn
	socket    *socket
	account   *account
	in        *command.Reader
	out       []byte
	// arrived is nil once the first read or write has run.
	arrived *arrival.Client
	// backend is nil until the client has authenticated.
	backend Backend
	// batch is nil between batches, so that an idle connection holds little.
	*batch
	room  Room
	clock clock
	// reads is how many may run together.
	reads int
	// declined counts the commands of the latest batch that were.
	declined int
	// bufferBytes is the size of in, and inBytes how much of that is on the account between batches.
	bufferBytes, inBytes int
	strangerCount        int
	inTransaction        bool
	// over ends the connection after the commands that have been taken, and broken at once.
	over, broken bool
}

func (s *server) serve(conn net.Conn) {
	account := s.memory.open(conn)
	defer account.close()
	arrived := s.arrivals.Arrive(conn)
	defer arrived.Leave()
	sock := newSocket(conn, arrived, account)
	defer sock.finish()
	c := &session{server: s, raw: conn, conn: sock, socket: sock, account: account, reads: firstReads, arrived: arrived}
	c.over = conn.SetReadDeadline(time.Now().Add(strangerTime)) != nil
	switch {
	case s.TLS != nil && sock.startsTLS():
		secure := tls.Server(sock, s.TLS)
		defer func() { _ = secure.CloseWrite() }() // the client may be gone
		c.conn = records{secure, sock}
	case s.TLSOnly:
		c.end(errors.New("this port takes TLS only"))
	case !mtls.OnLoopback(conn):
		c.end(errors.New("this port takes plain text only from a loopback address: use TLS, for which a gateway needs --tls-cert"))
	}
	c.in = command.NewReader(c.conn)
	c.in.Limit = strangerMessage
	for !c.over {
		words, err := c.in.Command()
		switch {
		case err != nil:
			c.end(err)
		case words != nil:
			c.take(words)
		default:
			c.runBatch()
			c.send()
			c.over = c.over || !c.fill()
		}
	}
	c.send()
}

func (c *session) end(cause error) {
	c.refuse(cause)
	c.over = true
}

func (c *session) refuse(cause error) {
	c.runBatch()
	c.out = command.AppendError(c.out, command.Refused, cause.Error())
}

func (c *session) send() {
	if len(c.out) == 0 {
		return
	}
	_, err := c.conn.Write(c.out)
	if c.out = c.out[:0]; cap(c.out) > 2*sendAt {
		c.out = nil
	}
	if err != nil || c.socket.awaitReader() != nil {
		c.over, c.broken = true, true
	}
}

// fill waits for more commands, and reports whether any came. A long one waits for memory first.
func (c *session) fill() bool {
	c.in.Frugal = c.memory.short()
	size, long := c.in.Size()
	c.bufferBytes = size
	if long {
		for began := time.Now(); size > c.inBytes && !c.account.take(size-c.inBytes); c.awaitMemory() {
			if c.broken || time.Since(began) > stuckTimeout {
				return false
			}
		}
		c.inBytes = max(c.inBytes, size)
		c.socket.timed = true
	} else {
		c.account.add(-c.inBytes)
		c.inBytes = 0
	}
	if rester, ok := c.backend.(Rester); ok && c.in.Drained() {
		rester.Rest(c.socket)
	}
	err := c.in.Fill()
	c.socket.timed = false
	c.noteArrival()
	return err == nil
}

// awaitMemory gives other connections a moment to let go of some.
func (c *session) awaitMemory() {
	c.memory.relieve()
	c.pause(relieveEvery)
}

func (c *session) pause(length time.Duration) {
	select {
	case <-c.stopping:
		c.over, c.broken = true, true
	case <-time.After(length):
	}
}

func (c *session) take(words [][]byte) {
	if c.batch == nil {
		c.batch, _ = c.batches.Get().(*batch)
	}
	before, err := len(c.requests), command.ErrNotRequest
	if c.backend != nil && !c.inTransaction {
		c.requests, err = command.ParseRequests(c.requests, words)
	}
	switch {
	case errors.Is(err, command.ErrNotRequest):
		c.runBatch()
		c.other(words)
	case err != nil:
		c.refuse(err)
	default:
		if c.widths = append(c.widths, len(c.requests)-before); c.batchIsFull() {
			c.runBatch()
		}
	}
	if len(c.out) >= sendAt {
		c.send()
	}
}

// other answers a command that is not a read or write of a key.
func (c *session) other(words [][]byte) {
	name, args := strings.ToUpper(string(words[0])), make([]string, len(words)-1)
	for i, word := range words[1:] {
		args[i] = string(word)
	}
	switch {
	case name == "AUTH":
		c.authenticate(args)
	case name == command.AuthChallenge:
		c.out = redcon.AppendBulkString(c.out, c.Password.Challenge())
	case name == command.AuthProof:
		binding, err := command.Binding(c.conn)
		c.logIn(err == nil && len(args) == 1 && c.Password.AdmitsProof(args[0], binding))
	case name == "HELLO":
		c.out = redcon.AppendError(c.out, "NOPROTO this server speaks RESP2 only, and takes AUTH in place of HELLO")
	case name == "QUIT":
		c.out, c.over = redcon.AppendOK(c.out), true
	case c.backend == nil:
		c.out = redcon.AppendError(c.out, "NOAUTH refused: authentication required")
	case name == "MULTI" || c.inTransaction:
		c.transact(name)
	default:
		c.answer(name, args)
	}
	if c.backend == nil {
		c.strangerCount++
		c.over = c.over || c.strangerCount >= strangerCommands
	}
}

// transact refuses a transaction in the way that Redis refuses one with a bad command. Its commands
// come without waiting, and some clients would leave their replies unread if MULTI itself failed.
func (c *session) transact(name string) {
	const why = "there are no transactions: all between MULTI and EXEC or DISCARD is refused"
	switch {
	case !c.inTransaction, name == "DISCARD":
		c.out, c.inTransaction = redcon.AppendOK(c.out), !c.inTransaction
	case name == "EXEC":
		c.out, c.inTransaction = redcon.AppendError(c.out, "EXECABORT "+why), false
	default:
		c.refuse(errors.New(why))
	}
}

func (c *session) authenticate(args []string) {
	if len(args) == 2 && args[0] == "default" {
		args = args[1:]
	}
	c.logIn(len(args) == 1 && c.Password.Admits([]byte(args[0])))
}

func (c *session) logIn(admitted bool) {
	if !admitted {
		c.out = redcon.AppendError(c.out, "WRONGPASS invalid username-password pair")
		return
	}
	if c.backend == nil {
		c.backend, c.in.Limit = c.Backend(), command.MaxMessage
		c.over = c.raw.SetReadDeadline(time.Time{}) != nil
		c.trust(c.raw)
		c.arrived.LoggedIn()
		c.socket.from = c.socket.Conn
		c.noteArrival()
	}
	c.out = redcon.AppendOK(c.out)
}

// answer handles what Redis clients send by themselves, and passes on the rest.
func (c *session) answer(name string, args []string) {
	phrase := name
	if len(args) > 0 {
		phrase += " " + strings.ToUpper(args[0])
	}
	switch {
	case phrase == "PING":
		c.out = redcon.AppendString(c.out, "PONG")
	case (name == "PING" || name == "ECHO") && len(args) == 1:
		c.out = redcon.AppendBulkString(c.out, args[0])
	case phrase == "SELECT 0" || phrase == "CLIENT SETNAME" || phrase == "CLIENT SETINFO":
		c.out = redcon.AppendOK(c.out)
	case phrase == "CONFIG GET" && len(args) == 2 && args[1] == "save":
		c.out = command.AppendWords(c.out, "save", "")
	case phrase == "CONFIG GET" && len(args) == 2 && args[1] == "appendonly":
		c.out = command.AppendWords(c.out, "appendonly", "yes")
	default:
		switch out, err := c.backend.Command(c.out, name, args); {
		case errors.Is(err, ErrUnknownCommand):
			c.out = redcon.AppendError(c.out, fmt.Sprintf("ERR unknown command %.40q", name))
		case err != nil:
			c.refuse(err)
		default:
			c.out = out
		}
	}
}
