package mtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// Options adjust a Dialer. The zero value is usable.
type Options struct {
	// Source is the process's own address. See NewTCP.
	Source string
	// Wrap comes between the Dialer and TCP.
	Wrap func(next DialFunc) DialFunc
}

// Dialer makes a process's calls. It is itself a Network for goroutines that
// have no scheduler, and is safe for concurrent use.
type Dialer struct {
	// TCP makes its connections, unless Options.Wrap does.
	TCP *TCP

	creds   *pki.Credentials
	config  *tls.Config
	tcp     DialFunc
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	calls   sync.Pool
	idle    time.Duration

	mu    sync.Mutex
	peers map[route]*peer
}

// NewDialer returns a Dialer that trusts the fleet's hosts and agents as servers.
func NewDialer(creds *pki.Credentials, options Options) *Dialer {
	d := &Dialer{creds: creds, config: tuned(creds.ClientTLS(transport.RoleHost, transport.RoleAgent)), peers: map[route]*peer{}, idle: idleTimeout}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.TCP = NewTCP(options.Source)
	d.tcp = func(ctx context.Context, addr string) (net.Conn, error) { return d.TCP.DialContext(ctx, "tcp", addr) }
	if options.Wrap != nil {
		d.tcp = options.Wrap(d.tcp)
	}
	d.calls.New = func() any {
		c := &call{done: make(chan result, 1)}
		c.deadline = sched.NewDeadline(func() { d.abandon(c) })
		return c
	}
	return d
}

// Close ends every call and connection.
func (d *Dialer) Close() {
	d.mu.Lock()
	d.cancel()
	d.mu.Unlock()
	d.running.Wait()
}

// Network returns the Dialer as one scheduler's coroutines use it.
func (d *Dialer) Network(s *sched.Real) transport.Network { return network{d, s} }

type network struct {
	dialer *Dialer
	sched  *sched.Real
}

func (n network) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	c, err := n.dialer.newCall(to, request)
	if err != nil {
		return err
	}
	var r result
	n.sched.Within(timeout, c.deadline, func() {
		n.dialer.start(c, to)
		r = <-c.done
	})
	return n.dialer.finish(c, r, to, answer)
}

// Call implements transport.Network, for a goroutine that has no turn.
func (d *Dialer) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	return d.CallContext(context.Background(), to, request, answer, timeout)
}

// CallContext is Call, but gives up with ErrSilent when ctx ends.
func (d *Dialer) CallContext(ctx context.Context, to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	c, err := d.newCall(to, request)
	if err != nil {
		return err
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	d.start(c, to)
	select {
	case r := <-c.done:
		return d.finish(c, r, to, answer)
	case <-timer.C:
	case <-ctx.Done():
	}
	d.abandon(c)
	return d.finish(c, <-c.done, to, answer)
}

// call is a request that waits for its result. The Dialer's lock guards it.
type call struct {
	request frame
	peer    *peer
	channel *channel // nil while it waits for a dial
	// cut is why its connection closed. It then waits only to learn how a redial goes.
	cut error
	// ended is set once done has been given its result.
	ended    bool
	done     chan result
	deadline *sched.Deadline
}

func (c *call) end(r result) {
	c.ended = true
	c.done <- r
}

type result struct {
	frame
	err error
}

func (d *Dialer) newCall(to transport.Endpoint, request transport.Message) (*call, error) {
	c, _ := d.calls.Get().(*call)
	body, err := transport.Encode(c.request.body, request)
	if c.request = (frame{kind: kindRequest, endpoint: to.Name, method: transport.Method(request), body: body}); err == nil {
		err = c.request.check()
	}
	if err != nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	return c, nil
}

// finish keeps only an answer's buffer for the next call, since a request with no answer may yet be on its way out.
func (d *Dialer) finish(c *call, r result, to transport.Endpoint, answer transport.Message) error {
	defer d.calls.Put(c)
	if r.err == nil {
		defer c.channel.in.large.give(r.body)
	}
	*c = call{request: frame{body: reusable(r.body)}, done: c.done, deadline: c.deadline}
	return r.decode(to, answer)
}

func (r result) decode(to transport.Endpoint, answer transport.Message) error {
	err := r.err
	switch {
	case err != nil:
	case r.kind == kindAbsent:
		err = transport.ErrDown
	case r.kind == kindRefusal:
		refusal := new(api.Refusal)
		if err = refusal.UnmarshalVT(r.body); err == nil {
			return refusal
		}
	default:
		if err = answer.UnmarshalVT(r.body); err == nil {
			return nil
		}
	}
	if r.err == nil && r.kind != kindAbsent {
		err = fmt.Errorf("%w that can be read: %w", transport.ErrSilent, err)
	}
	return fmt.Errorf("%s at %s: %w", to.Name, to.Addr, err)
}
