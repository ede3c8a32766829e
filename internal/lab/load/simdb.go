package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/command"
	"cellmend/internal/transport/mtls"
)

// Simdb is a fleet of simdb, as a Database.
type Simdb struct {
	ConfigPath, Password string
	// TLS is for a direct connection to a replica on another machine.
	TLS *tls.Config
	// Source is the address that a cell's clients call from, or the zero Addr.
	Source func(cell string) netip.Addr
}

// Connect implements Database with the Go client.
func (s Simdb) Connect(ctx context.Context, cell string) (Client, error) {
	options, err := client.LoadOptions(s.ConfigPath, cell)
	if err != nil {
		return nil, err
	}
	options.SourceIP = s.Source(cell)
	c, err := client.New(ctx, options)
	return simdbClient{c}, err
}

// simdbClient ignores the shard, which the load's keys name.
type simdbClient struct{ client *client.Client }

func outcome(err error) error {
	if errors.Is(err, client.ErrRefused) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

func (c simdbClient) Set(ctx context.Context, _, key string, value []byte) error {
	return outcome(c.client.Set(ctx, key, string(value)))
}

func (c simdbClient) Increment(ctx context.Context, _, key string) (int64, error) {
	sum, err := c.client.IncrBy(ctx, key, 1)
	return sum, outcome(err)
}

func (c simdbClient) Get(ctx context.Context, _, key string) ([]byte, error) {
	value, found, err := c.client.Get(ctx, key)
	return held(value, found), err
}

// Start implements Starter.
func (c simdbClient) Start(r Request, deadline time.Time, ended func(held []byte, sum int64, err error)) {
	call := &client.Call{Op: client.Get, Key: []byte(r.Key), Value: r.Value, Deadline: deadline, Done: func(call *client.Call) {
		ended(held(call.Result, call.Found), call.Int, outcome(call.Err))
	}}
	if r.Increments {
		call.Op, call.Delta = client.IncrBy, 1
	} else if r.Value != nil {
		call.Op = client.Set
	}
	c.client.Start(call)
}

func (c simdbClient) Close() error {
	c.client.Close()
	return nil
}

func held(value string, found bool) []byte {
	if !found {
		return nil
	}
	return []byte(value)
}

// Dial implements Database with the Redis protocol.
func (s Simdb) Dial(replica *api.Member, cell string) Direct {
	d := &simdbDirect{addr: replica.GetDbAddr(), password: s.Password, tls: s.TLS}
	if source := s.Source(cell); source.IsValid() {
		d.dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	return d
}

// simdbDirect uses a connection for each call in flight.
type simdbDirect struct {
	addr, password string
	dialer         net.Dialer
	tls            *tls.Config

	mu     sync.Mutex
	idle   []*session
	closed bool
}

const maxIdleSessions = 4

type session struct {
	net.Conn
	replies *command.Reader
}

// exchange sends a pipeline of n commands.
func (s *session) exchange(ctx context.Context, request []byte, n int) ([]command.Reply, error) {
	stop := context.AfterFunc(ctx, func() { s.Close() })
	replies := make([]command.Reply, n)
	_, err := s.Write(request)
	for i := 0; i < n && err == nil; i++ {
		replies[i], err = s.replies.AwaitReply()
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		s.Close()
	}
	return replies, err
}

func (d *simdbDirect) take(ctx context.Context) (*session, error) {
	d.mu.Lock()
	if last := len(d.idle) - 1; last >= 0 {
		defer d.mu.Unlock()
		s := d.idle[last]
		d.idle = d.idle[:last]
		return s, nil
	}
	d.mu.Unlock()
	conn, err := d.dialer.DialContext(ctx, "tcp", d.addr)
	if err != nil {
		return nil, err
	}
	conn = mtls.SecureOffLoopback(conn, d.tls)
	s := &session{conn, command.NewReader(conn)}
	replies, err := s.exchange(ctx, command.AppendWords(nil, "AUTH", d.password), 1)
	if err == nil && replies[0].Outcome != command.Done {
		err = errors.Join(errors.New(replies[0].Reason), s.Close())
	}
	return s, err
}

func (d *simdbDirect) call(ctx context.Context, request []byte, n int) ([]command.Reply, error) {
	s, err := d.take(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	replies, err := s.exchange(ctx, request, n)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	if d.closed || len(d.idle) >= maxIdleSessions {
		s.Close()
	} else {
		d.idle = append(d.idle, s)
	}
	d.mu.Unlock()
	for _, reply := range replies {
		switch reply.Outcome {
		case command.Done:
		case command.Refused, command.Retry:
			return nil, fmt.Errorf("%w: %s", ErrRefused, reply.Reason)
		default:
			return nil, errors.New(reply.Reason)
		}
	}
	return replies, nil
}

func (d *simdbDirect) do(ctx context.Context, words ...string) (command.Reply, error) {
	replies, err := d.call(ctx, command.AppendWords(nil, words...), 1)
	if err != nil {
		return command.Reply{}, err
	}
	return replies[0], nil
}

func (d *simdbDirect) Set(ctx context.Context, _, key string, value []byte) error {
	_, err := d.do(ctx, "SET", key, string(value))
	return err
}

func (d *simdbDirect) Increment(ctx context.Context, _, key string) (int64, error) {
	reply, err := d.do(ctx, "INCRBY", key, "1")
	return reply.Int, err
}

func (d *simdbDirect) Get(ctx context.Context, _, key string) ([]byte, error) {
	reply, err := d.do(ctx, "GET", key)
	return held(reply.Value, reply.Found), err
}

func (d *simdbDirect) Peek(ctx context.Context, keys []string) ([][]byte, error) {
	var request []byte
	for _, key := range keys {
		request = command.AppendWords(request, "LOCALGET", key)
	}
	replies, err := d.call(ctx, request, len(keys))
	values := make([][]byte, len(replies))
	for i, reply := range replies {
		values[i] = held(reply.Value, reply.Found)
	}
	return values, err
}

func (d *simdbDirect) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.idle {
		s.Close()
	}
	d.idle, d.closed = nil, true
	return nil
}
