package stream

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/transport/lobby"
)

const (
	maxStrangers = 8
	maxLogin     = 64 << 10
	// maxRequest has room for a server's GTIDs after a million terms.
	maxRequest = 64 << 20
)

// Source is where one run of a server fetches from. A server replicates only over TCP, so this is a loopback port with a password.
type Source struct {
	Password string
	listener net.Listener
	// Format is the event with which each of its files begins.
	Format binlog.Event
}

// NewSource listens.
func NewSource(format binlog.Event) (*Source, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	return &Source{Password: rand.Text(), listener: lobby.Listener(listener, maxStrangers), Format: format}, nil
}

// Addr is where it listens.
func (s *Source) Addr() string { return s.listener.Addr().String() }

// Close closes the port.
func (s *Source) Close() { s.listener.Close() }

// Serve calls feed for each dump that the server asks for, with a context that ends when the server hangs up.
// When ctx ends it closes the port, and waits for those calls.
func (s *Source) Serve(ctx context.Context, feed func(context.Context, *Feed)) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	context.AfterFunc(ctx, s.Close)
	for {
		conn, err := s.listener.Accept()
		if err != nil {
			return
		}
		sessions.Go(func() {
			ctx, hangUp := context.WithCancel(ctx)
			defer hangUp()
			context.AfterFunc(ctx, func() { conn.Close() })
			session := &wire.Conn{R: conn, W: conn, Limit: maxLogin}
			if s.admit(session) != nil {
				return
			}
			lobby.Trust(conn)
			if session.Limit = maxRequest; awaitDump(session) != nil {
				return
			}
			sessions.Go(func() {
				defer hangUp()
				_, _ = io.Copy(io.Discard, conn) // It says nothing more, however it ends.
			})
			feed(ctx, NewFeed(session, s.Format))
		})
	}
}

// admit checks the password by the quick way of caching_sha2_password.
func (s *Source) admit(conn *wire.Conn) error {
	const userAt = 32
	nonce := []byte(rand.Text())[:wire.NonceBytes]
	if err := conn.Begin(wire.NewGreeting("8.4.0-cellmend", nonce)); err != nil {
		return err
	}
	reply, err := conn.Read()
	if err != nil {
		return err
	}
	once := sha256.Sum256([]byte(s.Password))
	twice := sha256.Sum256(once[:])
	right := sha256.Sum256(append(twice[:], nonce...))
	subtle.XORBytes(right[:], right[:], once[:])
	_, proof, _ := bytes.Cut(reply[min(userAt, len(reply)):], []byte{0, sha256.Size})
	if subtle.ConstantTimeCompare(proof[:min(len(proof), sha256.Size)], right[:]) != 1 {
		return errors.Join(errors.New("the password is wrong"), conn.Write(wire.Failure(1045, "28000", "Access denied")))
	}
	return conn.Write(wire.Success())
}

// awaitDump answers what a replica asks of its source before it asks for the binlog.
func awaitDump(conn *wire.Conn) error {
	for {
		command, err := conn.Read()
		if err != nil || bytes.HasPrefix(command, []byte{wire.ComBinlogDumpGTID}) {
			return err
		}
		switch asked, selects := strings.CutPrefix(string(bytes.ToUpper(command)), string(rune(wire.ComQuery))+"SELECT"); {
		case !selects:
			err = conn.Write(wire.Success())
		case strings.Contains(asked, "UNIX_TIMESTAMP"):
			err = conn.WriteValue(strconv.FormatInt(time.Now().Unix(), 10))
		case strings.Contains(asked, "BINLOG_CHECKSUM"):
			err = conn.WriteValue("CRC32")
		case strings.Contains(asked, "GTID_MODE"):
			err = conn.WriteValue("ON")
		case strings.Contains(asked, "SERVER_UUID"):
			err = conn.WriteValue(binlog.UUID{15: GuardID}.String())
		case strings.Contains(asked, "SERVER_ID"):
			err = conn.WriteValue(strconv.Itoa(GuardID))
		default:
			err = conn.Write(wire.Failure(1193, "HY000", "Unknown system variable"))
		}
		if err != nil {
			return err
		}
	}
}

// Feed is one dump, to the server or to a client.
type Feed struct {
	conn   *wire.Conn
	direct io.Writer
	buffer *bufio.Writer
	format binlog.Event
	// mark comes before each event.
	mark []byte
	// unsummed says that the reader does not expect checksums yet.
	unsummed bool
	// files counts those that it has pretended to begin, and sequence is that of the last transaction.
	files    int
	sequence uint64
	source   binlog.UUID
	// alone is the sequence number of the last in this file that is to be applied with none beside it.
	alone uint64
	// offset is where the last event ended in its file.
	offset uint32
}

// Send queues a transaction. It calls moved after each event, since a long transaction takes long.
// It fails if a pass over the transaction has, and the feed is then of no more use.
func (f *Feed) Send(t *binlog.Transaction, moved func(bytes int)) error {
	head := t.Head
	// An applier runs transactions side by side by their sequence numbers, which compare only within one file of one server.
	if head.Sequence <= f.sequence || head.Source != f.source {
		if err := f.beginFile(); err != nil {
			return err
		}
	}
	f.sequence, f.source = head.Sequence, head.Source
	// Appliers keep the log's order only for plain changes of rows. DDL and XA can pass each other, or deadlock with a clone.
	if _, hasText := t.Statement(); hasText {
		f.alone = head.Sequence
	}
	if err := t.Err(); err != nil {
		return err
	}
	for event := range t.Events() {
		if event.Type() == binlog.Begin {
			event = event.After(min(f.alone, head.Sequence-1))
		}
		if err := f.put(event); err != nil {
			return err
		}
		// A reader adds up the lengths, and the guard may have lengthened an event.
		f.offset = max(uint32(event.End(0)), f.offset+uint32(len(event)))
		moved(len(event))
	}
	return t.Err()
}

func (f *Feed) file() string { return fmt.Sprintf("guard.%06d", f.files) }

func (f *Feed) beginFile() error {
	f.files, f.alone, f.offset = f.files+1, 0, uint32(f.format.End(0))
	rotate := binlog.NewRotate(f.format.Server(), f.file())
	if f.unsummed {
		rotate, f.unsummed = rotate.Unsummed(), false
	}
	return errors.Join(f.put(rotate), f.put(f.format))
}

func (f *Feed) put(event binlog.Event) error { return f.conn.Write([]byte{wire.OK}, f.mark, event) }

// Flush sends what is queued.
func (f *Feed) Flush() error { return f.buffer.Flush() }
