package client

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/command"
)

// Every error from a request is one of these, by errors.Is.
var (
	// ErrRefused means that the request changed nothing, and never will.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that a write has applied once, may yet, or never will. It
	// can't apply after a later write that this client made to the same shard.
	ErrUnknown = errors.New("outcome unknown")
)

// ErrOverloaded is the Cause of a failure on a shard that has more requests or data than it can take.
var ErrOverloaded = errors.New("the shard is overloaded")

// Error is a request's failure.
type Error struct {
	// Kind is ErrRefused or ErrUnknown.
	Kind   error
	Reason string
	// Cause is the context's error or ErrOverloaded, if the request ended for that.
	Cause error
}

func (e *Error) Error() string { return e.Kind.Error() + ": " + e.Reason }

// Is matches the Kind.
func (e *Error) Is(target error) bool { return target == e.Kind }

func (e *Error) Unwrap() error { return e.Cause }

func refusal(reason string) error { return &Error{Kind: ErrRefused, Reason: reason} }

func overloaded(reason string) error {
	return &Error{Kind: ErrRefused, Reason: reason, Cause: ErrOverloaded}
}

// Op is a kind of request.
type Op uint8

func (op Op) String() string { return command.Op(op).String() }

// The requests.
const (
	Get    = Op(command.Get)
	Set    = Op(command.Set)
	Del    = Op(command.Del)
	IncrBy = Op(command.IncrBy)
)

// Limits on a request.
const (
	MaxKey   = command.MaxKey
	MaxValue = command.MaxValue
)

// Call is one request and its result. From Start until Done it belongs to the
// client, Key and Value too. After that it may be changed and started again.
type Call struct {
	Op         Op
	Key, Value []byte
	Delta      int64
	// Deadline is when to give up, within 50 ms. Zero means after Options.Timeout.
	// An overloaded shard's calls are refused sooner, most of them at once.
	Deadline time.Time
	// Done is called once, on one of the client's goroutines or inside Start. It
	// may start calls, and must not block.
	Done func(*Call)

	Err error
	// Found and Result answer a Get.
	Found  bool
	Result string
	// Int is the sum after an IncrBy, or 1 if a Del found its key.
	Int int64
	// Replica answered, as the primary of Term or a later one.
	Replica string
	Term    uint64
	// Sends is how often it was sent.
	Sends int

	attempts
}

// attempts is what the client remembers of a call while it runs.
type attempts struct {
	started, deadline time.Time
	// offset is the length of the calls sent before it on its link.
	offset int
	// seq is given when a write is first sent, and since is fixed once one may have applied.
	seq, since uint64
	mayApply   bool
}

// time is how long a call was given.
func (a *attempts) time() time.Duration { return a.deadline.Sub(a.started) }

// fail sets the error of a call that the client has given up on.
func (c *Call) fail(reason string, cause error) {
	failure := &Error{Kind: ErrRefused, Reason: reason, Cause: cause}
	if c.mayApply {
		failure.Kind = ErrUnknown
	}
	c.Err = failure
}

func finish(calls []*Call) {
	for _, call := range calls {
		call.Done(call)
	}
}

// Start begins a call, and never blocks. A shard runs calls in the order that
// they were started, except that a read sent more than once may see a write
// started after it.
func (c *Client) Start(call *Call) { c.start(call) }

// start returns the route that took the call, if one did.
func (c *Client) start(call *Call) *route {
	*call = Call{Op: call.Op, Key: call.Key, Value: call.Value, Delta: call.Delta, Deadline: call.Deadline, Done: call.Done}
	var r *route
	err := (&command.Request{Op: command.Op(call.Op), Key: call.Key, Value: call.Value}).Check()
	if err == nil {
		r, err = c.routeOf(call.Key)
	}
	if err == nil {
		err = r.add(call)
	}
	if err != nil {
		if call.Err = err; !errors.Is(err, ErrRefused) {
			call.Err = refusal(err.Error())
		}
		call.Done(call)
		return nil
	}
	return r
}

func (c *Client) do(ctx context.Context, call *Call) error {
	if err := ctx.Err(); err != nil {
		call.fail(err.Error(), err)
		return call.Err
	}
	done := make(chan struct{})
	call.Done = func(*Call) { close(done) }
	call.Deadline, _ = ctx.Deadline()
	if r := c.start(call); r != nil {
		select {
		case <-done:
		case <-ctx.Done():
			r.abandon(ctx.Err(), func(other *Call) bool { return other == call })
			<-done
		}
	}
	return call.Err
}

// Get returns a key's latest value.
func (c *Client) Get(ctx context.Context, key string) (value string, found bool, err error) {
	call := &Call{Op: Get, Key: []byte(key)}
	err = c.do(ctx, call)
	return call.Result, call.Found, err
}

// Set stores a value.
func (c *Client) Set(ctx context.Context, key, value string) error {
	return c.do(ctx, &Call{Op: Set, Key: []byte(key), Value: []byte(value)})
}

// Del removes a key, and reports whether it was there.
func (c *Client) Del(ctx context.Context, key string) (bool, error) {
	call := &Call{Op: Del, Key: []byte(key)}
	err := c.do(ctx, call)
	return call.Int > 0, err
}

// IncrBy adds to the integer at a key, which is 0 if missing, and returns the sum.
func (c *Client) IncrBy(ctx context.Context, key string, delta int64) (int64, error) {
	call := &Call{Op: IncrBy, Key: []byte(key), Delta: delta}
	err := c.do(ctx, call)
	return call.Int, err
}
