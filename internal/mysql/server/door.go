package server

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/mysql/syntax"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/sched"
)

// ServeDoor serves the socket that the clientFile names, until ctx ends. That passes on to the server all but a command which turns
// the binlog off, as every dump with GTIDs does. What followed would be acknowledged, and be on no other replica.
func (s *Session) ServeDoor(ctx context.Context) error {
	var door *net.UnixListener
	err := s.atSocket(doorFile, func(path string) (err error) {
		door, err = net.ListenUnix("unix", &net.UnixAddr{Name: path})
		return err
	})
	if err != nil {
		return err
	}
	// Its path may come to mean another directory.
	door.SetUnlinkOnClose(false)
	context.AfterFunc(ctx, func() { _ = door.Close() })
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		if client, err := door.Accept(); err == nil {
			sessions.Go(func() { s.serveAtDoor(ctx, client) })
		} else if !sched.Rest(ctx, time.Second) {
			return nil
		}
	}
}

func (s *Session) serveAtDoor(ctx context.Context, client net.Conn) {
	defer client.Close()
	server, err := s.Dial(ctx)
	if err != nil {
		return
	}
	hangUp := func() { _, _ = client.Close(), server.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	var both sync.WaitGroup
	both.Go(func() { _ = passAnswers(client, server); hangUp() })
	both.Go(func() { _ = passRequests(client, server); hangUp() })
	both.Wait()
}

// passAnswers offers no compression, under which no request could be read.
func passAnswers(client, server net.Conn) error {
	const longestGreeting = 4 << 10
	first, err := (&wire.Conn{R: server, Limit: longestGreeting}).Read()
	if err != nil {
		return err
	}
	if greeting, refused := wire.ParseGreeting(first); refused == nil {
		greeting.Offer(0, wire.Compress|wire.CompressZstd)
		first = greeting
	}
	if err = (&wire.Conn{W: client}).Begin(first); err == nil {
		_, err = io.Copy(client, server)
	}
	return err
}

// passRequests returns why the session has ended.
func passRequests(client, server net.Conn) error {
	const unsafeStatement = 1592
	for {
		packet := make([]byte, wire.HeaderBytes)
		if _, err := io.ReadFull(client, packet); err != nil {
			return err
		}
		packet = append(packet, make([]byte, wire.PayloadBytes(packet))...)
		to, message := server, packet[wire.HeaderBytes:]
		if _, err := io.ReadFull(client, message); err != nil {
			return err
		}
		if begins := packet[wire.HeaderBytes-1] == 0; begins && stopsLogging(message) {
			to, packet = client, wire.Reply(wire.Failure(unsafeStatement, "HY000", "cellmend: what is written with sql_log_bin off "+
				"would be lost in a failover: leave it on, and make dumps with --set-gtid-purged=OFF"))
		}
		// The rest of a long command must not reach the server by itself.
		if _, err := to.Write(packet); err != nil || to == client && len(message) == wire.MaxPacket {
			return err
		}
	}
}

func stopsLogging(command []byte) bool {
	const variable = "sql_log_bin"
	if len(command) == 0 || command[0] != wire.ComQuery && command[0] != wire.ComPrepare || !strings.Contains(strings.ToLower(string(command)), variable) {
		return false
	}
	pieces := slices.Collect(syntax.Dialect{}.Statements(string(command[1:])))
	sets := 0
	for _, target := range (syntax.Dialect{}).Targets(pieces) {
		if target.SessionVariable() == variable {
			sets++
		}
	}
	for _, piece := range pieces {
		for target, value := range piece.Assignments() {
			if target.SessionVariable() == variable && len(value) == 1 && value[0].Is("1", "on", "true", "default") {
				sets--
			}
		}
	}
	return sets > 0
}
