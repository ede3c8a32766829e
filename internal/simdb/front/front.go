// Package front serves the Redis protocol for a replica or a gateway.
//
// It owns the password, TLS and the limits, all of which hold before AUTH. The
// commands of a pipeline that have arrived together go to the backend as one
// batch, and replies come back in the order of their commands.
package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"cellmend/internal/arrival"
	"cellmend/internal/command"
	"cellmend/internal/password"
	"cellmend/internal/transport/lobby"
)

// Backend is a database, as one connection uses it.
type Backend interface {
	// Do runs requests in order, and fills in a reply for each. It offers room each value that it reads.
	// It may stop at a read that will find no room, and reply NoRoom to all from there on, writes too.
	Do(requests []command.Request, replies []command.Reply, room *Room)
	// Command appends the reply to any other command, whose name is in upper
	// case. It returns ErrUnknownCommand, or an error to refuse the command with.
	Command(out []byte, name string, args []string) ([]byte, error)
}

// Relay is a Backend that passes requests on, and keeps the order only of a read and other commands on
// its key. It never replies NoRoom to a read once a later write to that key has run.
type Relay interface {
	// Arrived is told, before each Do, from when those commands' time runs.
	Arrived(at time.Time)
}

// Rester is a Backend that may have its connection's next commands gather unread.
type Rester interface {
	// Rest is called once everything that has arrived is answered, and returns when more is to be read.
	Rest(conn Muter)
}

// Ager is a Backend that refuses commands by their age.
type Ager interface {
	// NoteAge is called after each read.
	NoteAge(conn Aged)
}

// Aged is a connection that can ask the kernel for the least time that the commands just read have lain there.
type Aged interface{ Age() time.Duration }

// Muter is a connection whose arrivals can be kept from waking the process, until a read has to wait.
type Muter interface {
	Mute()
	Readable() bool
}

// ErrUnknownCommand is returned by a Backend for a command that it does not have.
var ErrUnknownCommand = errors.New("unknown command")

// DefaultConnections is the limit on connections unless Options set one. Either is lowered to half of the process's limit on open files.
const DefaultConnections = 10000

// acceptPause lets descriptors be freed after Accept fails.
const acceptPause = 50 * time.Millisecond

// Options describe a port.
type Options struct {
	// Backend is called once for each connection, when it has authenticated.
	Backend  func() Backend
	Password *password.Checker
	// TLS, if set, is offered on the same port as plain text, which only a client on loopback may use.
	TLS *tls.Config
	// TLSOnly turns plain text away on loopback too.
	TLSOnly     bool
	Connections int
	// Memory is about how many bytes the port holds for all its clients.
	Memory int
}

type server struct {
	Options

	// strangers are the connections that have not authenticated.
	strangers *lobby.Lobby
	files     *lobby.Claim
	arrivals  *arrival.Meter
	memory    *memory
	batches   sync.Pool
	declines  declines
	stopping  <-chan struct{}

	mu    sync.Mutex
	conns map[net.Conn]struct{}
}

// Serve answers on the listener until ctx ends, and then closes it and every connection.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	defer listener.Close()
	if options.Password == nil {
		return errors.New("the database port needs a password")
	}
	options.Connections = lobby.Sessions(cmp.Or(options.Connections, DefaultConnections), 1)
	s := &server{Options: options, conns: map[net.Conn]struct{}{}, files: lobby.SessionsClaim(1), arrivals: arrival.MeterOf(listener)}
	s.strangers, s.memory, s.stopping = lobby.New(options.Connections), newMemory(cmp.Or(options.Memory, DefaultMemory)), ctx.Done()
	s.batches.New = func() any { return new(batch) }
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var running sync.WaitGroup
	defer running.Wait()
	defer s.closeAll()
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil:
			time.Sleep(acceptPause)
		case s.admit(conn):
			running.Go(func() {
				defer s.drop(conn)
				s.serve(conn)
			})
		default:
			s.arrivals.Note(arrival.Full)
			// A new socket's buffer is empty, so this can't block.
			_, _ = conn.Write(command.AppendError(nil, command.Retry, "too many connections"))
			conn.Close()
		}
	}
}

// admit makes room by closing a connection that has not authenticated,
// so that strangers can't lock clients out.
func (s *server) admit(conn net.Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) >= s.Connections || s.files.Full() {
		evicted := s.strangers.Evict()
		if evicted == nil {
			return false
		}
		delete(s.conns, evicted)
	}
	s.conns[conn] = struct{}{}
	s.strangers.Enter(conn)
	s.files.Take()
	return true
}

func (s *server) trust(conn net.Conn) { s.strangers.Leave(conn) }

func (s *server) drop(conn net.Conn) {
	conn.Close()
	s.strangers.Leave(conn)
	s.files.Release()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, conn)
}

func (s *server) closeAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn := range s.conns {
		conn.Close()
	}
}
