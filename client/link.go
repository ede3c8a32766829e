package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/overload"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
)

const (
	// A short dial is tried again sooner than the kernel would send again.
	dialTimeout   = time.Second
	attachTimeout = 5 * time.Second
	// sendBytes is about how much is encoded for one write.
	sendBytes = 64 << 10
	// A link's window halves when the primary declines a call, down to leastWindow, and grows by one
	// for each windowGrowth answers. So the excess waits in the client, which can refuse it at once.
	leastWindow, windowGrowth = 16, 4
	// Unanswered calls may be as long as two of the primary's batches, and what a quick
	// network carries in a round trip. More would only wait in the sockets.
	batchesBytes, bytesPerMicrosecond = 512 << 10, 128
)

// link is one connection to a primary. The route's lock guards what changes.
type link struct {
	*port
	replica string
	term    uint64
	// since is when it was made or last seen to move, and movedBytes what it had moved by then.
	since      time.Time
	movedBytes uint64
	// committed is an index that was committed when the link was made.
	committed uint64
	// seq is that of the latest write sent.
	seq  uint64
	wake chan struct{}
	end  context.CancelCauseFunc
	// draining is the first answer that calls for another attempt. Nothing more is
	// sent, and the answers still due are read, to learn which writes were refused.
	draining error
	// shedding is set once the primary has declined a call. The writes sent behind that
	// one can't apply, so nothing more is sent until all have been answered.
	shedding bool
	// narrowed says that the window has been halved since then.
	narrowed bool
	// window is how many calls may be unanswered, times windowGrowth.
	window int
	// offset is the length of the calls sent, of which windowBytes may be unanswered.
	offset, windowBytes int
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// use runs calls on a connection to the primary, and returns why that ended.
func (r *route) use(ctx context.Context, primary *api.Member, term uint64) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	l := &link{replica: primary.GetId(), term: term, wake: make(chan struct{}, 1), end: end, window: command.MaxPending * windowGrowth}
	if err := r.attach(ctx, l, primary); err != nil {
		return fmt.Errorf("%s: %w", l.replica, err)
	}
	r.mu.Lock()
	r.link, r.resumed = l, time.Now()
	r.mu.Unlock()

	readerDone := make(chan struct{})
	go func() {
		defer close(readerDone)
		end(r.receive(l))
	}()
	end(r.send(ctx, l))
	<-readerDone

	r.mu.Lock()
	defer r.mu.Unlock()
	unanswered := slices.DeleteFunc(r.sent, func(call *Call) bool { return call == nil })
	for _, call := range unanswered {
		call.mayApply = call.Op != Get
	}
	r.backlog = overload.Backlog{}
	r.link, r.again, r.sent, r.queued = nil, nil, nil, slices.Concat(r.again, unanswered, r.queued)
	return fmt.Errorf("%s: %w", l.replica, context.Cause(ctx))
}

// attach connects, and returns once the replica serves this shard. So requests
// that wait for a primary are never sent, and can be called refused.
func (r *route) attach(ctx context.Context, l *link, primary *api.Member) error {
	c := r.client
	attach := []string{command.Attach, c.options.Fleet, r.shard}
	attachAndWait := append(slices.Clip(attach), command.AttachWait)
	first := attach
	var err error
	if l.port = r.takeSuccessor(ctx, primary.GetDbAddr()); l.port != nil {
		first = attachAndWait // it has just been promoted
	} else if l.port, err = c.connect(ctx, primary); err != nil {
		return err
	}
	raw := l.raw
	l.windowBytes = batchesBytes + int(l.roundTrip.Microseconds())*bytesPerMicrosecond
	if err := raw.SetDeadline(time.Now().Add(attachTimeout)); err != nil {
		return err
	}
	if err := l.prepareLogin(c); err != nil {
		return err
	}
	reply, err := l.exchange(l.login, first)
	// It is about to serve, or another replica is: wait for either. That can take
	// minutes on thousands of shards, so it must not cost a handshake each time.
	for err == nil && reply.Outcome == command.Retry && r.keepWaiting(l, reply.Reason) {
		asked := time.Now()
		if err = raw.SetDeadline(asked.Add(attachTimeout)); err == nil {
			reply, err = l.exchange(attachAndWait)
		}
		if err == nil && reply.Outcome == command.Retry {
			sched.Rest(ctx, longestPause-time.Since(asked))
		}
	}
	if err != nil {
		return err
	}
	if reply.Outcome != command.Done {
		return errors.New(reply.Reason)
	}
	if secured, ok := l.conn.(*tls.Conn); ok {
		context.AfterFunc(ctx, c.creds.OnRevoked(secured.ConnectionState(), func() { l.end(pki.ErrRevoked) }))
	}
	l.committed, l.since, l.movedBytes = uint64(reply.Int), time.Now(), l.moved()
	return raw.SetDeadline(time.Time{})
}

// keepWaiting notes why a replica does not serve yet, and reports whether any call is left.
func (r *route) keepWaiting(l *link, reason string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trouble = fmt.Errorf("%s: %s", l.replica, reason)
	r.beginSearch()
	return !r.idle()
}

// exchange sends commands together, and returns the first reply that is an
// error, or else the last.
func (l *link) exchange(commands ...[]string) (reply command.Reply, err error) {
	var buf []byte
	for _, words := range commands {
		buf = command.AppendWords(buf, words...)
	}
	if _, err := l.conn.Write(buf); err != nil {
		return reply, err
	}
	for range commands {
		if reply, err = l.in.AwaitReply(); err != nil || reply.Outcome != command.Done {
			break
		}
	}
	return reply, err
}

func (r *route) send(ctx context.Context, l *link) error {
	var buf []byte
	for {
		if buf = r.encode(l, buf[:0]); len(buf) > 0 {
			if _, err := l.conn.Write(buf); err != nil {
				return err
			}
			continue
		}
		if cap(buf) > 2*sendBytes {
			buf = nil
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// encode moves calls from queued to sent, as far as the session's window allows.
func (r *route) encode(l *link, buf []byte) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	// oldest is the first write that may still be sent again, or 0.
	var oldest uint64
	if i := slices.IndexFunc(r.sent, func(call *Call) bool { return call != nil && call.seq != 0 }); i >= 0 {
		oldest = r.sent[i].seq
	}
	taken := 0
	for _, call := range r.queued {
		if l.draining != nil || l.shedding || len(buf) >= sendBytes || r.windowIsFull(l) {
			break
		}
		request := command.Request{Op: command.Op(call.Op), Key: call.Key, Value: call.Value, Delta: call.Delta}
		if call.Op != Get {
			if call.seq == 0 {
				r.seq++
				call.seq = r.seq
			}
			if oldest == 0 {
				oldest = call.seq
			}
			// After a write that was given up on, the next can apply only as the oldest.
			if call.seq-oldest >= command.MaxPending || call.seq != oldest && call.seq != l.seq+1 {
				break
			}
			l.seq = call.seq
			if !call.mayApply {
				call.since = l.committed
			}
			request.ID = command.ID{Session: r.session, Seq: call.seq, Pending: call.seq - oldest, Since: call.since}
		}
		call.offset, l.offset = l.offset, l.offset+len(call.Key)+len(call.Value)
		buf, r.sent = command.AppendRequest(buf, &request), append(r.sent, call)
		call.Sends++
		taken++
	}
	// A queue that refusals have kept empty still stands, or each time it would be let grow as a new burst.
	if r.queued = dropFirst(r.queued, taken); len(r.queued) == 0 && !r.refusedLately(time.Now()) {
		r.backlog = overload.Backlog{}
	}
	return buf
}

func (r *route) windowIsFull(l *link) bool {
	if len(r.sent) >= l.window/windowGrowth {
		return true
	}
	i := slices.IndexFunc(r.sent, func(call *Call) bool { return call != nil })
	return len(r.sent) > 1 && i >= 0 && l.offset-r.sent[i].offset >= l.windowBytes
}

// dropFirst keeps the list's array in use when it empties, so that a steady
// stream of calls allocates nothing.
func dropFirst(calls []*Call, n int) []*Call {
	if clear(calls[:n]); n == len(calls) {
		return calls[:0]
	}
	return calls[n:]
}

func (r *route) receive(l *link) error {
	var ended []*Call
	for {
		if err := l.in.Fill(); err != nil {
			return err
		}
		var err error
		ended, err = r.decode(l, ended[:0])
		finish(ended)
		if clear(ended); err != nil {
			return err
		}
	}
}

// decode matches the replies that have arrived with their calls, and appends
// those that have ended.
func (r *route) decode(l *link, ended []*Call) ([]*Call, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	answered, served, recovering := 0, 0, false
	reply, whole, err := l.in.Reply()
	for ; whole && answered < len(r.sent); reply, whole, err = l.in.Reply() {
		call := r.sent[answered]
		answered++
		recovering = recovering || call != nil && call.mayApply
		switch reply.Outcome {
		case command.Done, command.Refused:
			served, l.window = served+1, min(l.window+1, command.MaxPending*windowGrowth)
		case command.Declined:
			if l.shedding = true; reply.Overloaded() && !l.narrowed {
				r.refused, r.refusedTime = time.Now(), math.MaxInt64
				l.narrowed, l.window = true, max(min(l.window, len(r.sent)*windowGrowth)/2, leastWindow*windowGrowth)
			}
		default:
			if behindDeclined := l.shedding && reply.Outcome == command.Retry; !behindDeclined && l.draining == nil {
				l.draining = errors.New(reply.Reason)
			}
		}
		switch {
		case call == nil:
		case call.Op == Get && (l.draining != nil || len(r.again) > 0):
			r.again = append(r.again, call) // it must see the writes before it, which are not done
		case l.settle(call, reply):
			ended = append(ended, call)
		default:
			r.again = append(r.again, call)
		}
	}
	r.sent = dropFirst(r.sent, answered)
	switch {
	case whole:
		return ended, errors.New("it sent a reply that was not asked for")
	case l.draining != nil && len(r.sent) == 0:
		return ended, l.draining
	case l.draining != nil:
		r.beginSearch()
	case answered > 0:
		r.heard, r.trouble, r.pause, r.silence = time.Now(), nil, 0, 0
		if l.shedding && len(r.sent) == 0 {
			l.shedding, l.narrowed, r.again, r.queued = false, false, nil, slices.Concat(r.again, r.queued)
			renumber(r.queued)
		}
		if recovering {
			// Writes that are repeated after an outage go one by one past those that were given up on. That is not the shard's pace.
			r.resumed, r.backlog = r.heard, overload.Backlog{}
		} else if len(r.queued) > 0 || r.refusedLately(r.heard) {
			r.backlog.Answered(served, r.heard)
		}
		if len(r.queued) > 0 {
			l.wakeWriter()
		}
	}
	return ended, err
}

// renumber has the writes that are known not to have applied numbered afresh, while nothing is in flight.
// Each declined write leaves a gap in the old numbers, and each gap would cost a commit of its own.
func renumber(queued []*Call) {
	for _, call := range slices.Backward(queued) {
		if call.mayApply {
			return // those before it must keep their place in the order
		}
		call.seq = 0
	}
}

// settle gives a call its result, or reports false if it is to be sent again.
func (l *link) settle(call *Call, reply command.Reply) bool {
	switch {
	case reply.Outcome == command.Done:
		call.Found, call.Result, call.Int = reply.Found, reply.Value, reply.Int
	case reply.Outcome == command.Refused:
		call.Err = refusal(reply.Reason)
	case reply.Outcome == command.Declined:
		call.fail(reply.Reason, ErrOverloaded)
	case reply.Outcome == command.Forgotten && call.mayApply:
		call.fail(reply.Reason, nil)
	default:
		call.mayApply = call.mayApply || reply.Outcome == command.Unknown
		return false
	}
	call.Replica, call.Term = l.replica, l.term
	return true
}
