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
	// Source is the process's own address. See TCPDialer.
	Source string
	// Wrap comes between the Dialer and TCP.
	Wrap func(next DialFunc) DialFunc
}

// Dialer makes a process's calls. It is itself a Network for goroutines that
// have no scheduler, and is safe for concurrent use.
type Dialer struct {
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
	tcp := TCPDialer(options.Source)
	d.tcp = func(ctx context.Context, addr string) (net.Conn, error) { return tcp.DialContext(ctx, "tcp", addr) }
	if options.Wrap != nil {
		d.tcp = options.Wrap(d.tcp)
	}
	d.calls.New = func() any { return &call{done: make(chan result, 1), timer: time.NewTimer(sched.Forever)} }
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

func (n network) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) (err error) {
	n.sched.Outside(func() { err = n.dialer.call(n.sched.Done(), to, request, answer, timeout) })
	return err
}

// Call implements transport.Network, for a goroutine that has no turn.
func (d *Dialer) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	return d.call(nil, to, request, answer, timeout)
}

// CallContext is Call, but gives up with ErrSilent when ctx ends.
func (d *Dialer) CallContext(ctx context.Context, to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	return d.call(ctx.Done(), to, request, answer, timeout)
}

// call is a request that waits for its result. The Dialer's lock guards it.
type call struct {
	request frame
	peer    *peer
	channel *channel // nil while it waits for a dial
	// cut is why its connection closed. It then waits only to learn how a redial goes.
	cut   error
	done  chan result
	timer *time.Timer
}

type result struct {
	frame
	err error
}

func (d *Dialer) call(cancel <-chan struct{}, to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	body, err := request.MarshalVT()
	f := frame{kind: kindRequest, endpoint: to.Name, method: transport.Method(request), body: body}
	if err == nil {
		err = f.check()
	}
	if err != nil {
		return api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	c, _ := d.calls.Get().(*call)
	c.request = f
	c.timer.Reset(timeout)
	d.start(c, to)
	var r result
	select {
	case r = <-c.done:
	case <-c.timer.C:
		r = d.abandon(c)
	case <-cancel:
		r = d.abandon(c)
	}
	c.timer.Stop()
	sched.SweepTimers()
	*c = call{done: c.done, timer: c.timer}
	d.calls.Put(c)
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
