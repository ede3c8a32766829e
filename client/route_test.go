package client

import (
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
)

func TestCloseWaitsForACallThatIsBeingToldOfItsDeadline(t *testing.T) {
	c, _ := scripted(t)
	c.tell(recordOf(1, silentPrimary(t)))
	telling, closed := make(chan struct{}), make(chan struct{})
	var told atomic.Bool
	c.Start(&Call{Op: Get, Key: []byte("{@s}k"), Deadline: time.Now().Add(10 * time.Millisecond), Done: func(*Call) {
		close(telling)
		select {
		case <-closed:
		case <-time.After(500 * time.Millisecond):
			told.Store(true)
		}
	}})
	<-telling
	c.Close()
	if close(closed); !told.Load() {
		t.Error("Close returned first")
	}
}

func TestOnlyOverloadThatACallHasItselfWaitedForShedsIt(t *testing.T) {
	now := time.Now()
	call := func(age, left time.Duration) *Call {
		return &Call{attempts: attempts{started: now.Add(-age), deadline: now.Add(left)}}
	}
	for name, c := range map[string]struct {
		refused *Call
		resumed time.Duration
		shed    bool
	}{
		"overload":                   {call(0, 10*time.Second), time.Minute, true},
		"a failover that just ended": {call(0, 10*time.Second), 10 * time.Millisecond, false},
		"a hurried call's refusal":   {call(0, 100*time.Millisecond), time.Minute, false},
	} {
		r := &route{resumed: now.Add(-c.resumed)}
		if r.noteRefusal(c.refused, now); r.overdue(call(2*time.Second, 8*time.Second), now) != c.shed {
			t.Errorf("after %s, a patient call is shed: %v", name, !c.shed)
		}
	}
}

func TestACallWithADistantDeadlineIsNotShed(t *testing.T) {
	now := time.Now()
	r, call := &route{resumed: now.Add(-time.Minute)}, &Call{attempts: attempts{started: now.Add(-time.Second), deadline: now.AddDate(1000, 0, 0)}}
	if r.noteRefusal(call, now); r.overdue(call, now) {
		t.Error("it was shed after a second")
	}
}

func TestWritesBehindThoseThatFoundNoMemoryGoTogether(t *testing.T) {
	c, _ := scripted(t)
	var last, alone atomic.Uint64
	var started sync.WaitGroup
	started.Add(1)
	addr, _ := primary(t, func(r command.Request) command.Reply {
		switch started.Wait(); {
		case r.Op == command.Set:
			return command.Reply{Outcome: command.Declined, Reason: command.AtMemoryLimit}
		case r.ID.Pending == 0:
			alone.Add(1)
		case r.ID.Seq != last.Load()+1:
			return command.Reply{Outcome: command.Retry, Reason: "an earlier write has not been applied"}
		}
		last.Store(r.ID.Seq)
		return command.Reply{Outcome: command.Done, Int: 1}
	})
	c.tell(recordOf(1, &api.Member{Id: "a", DbAddr: addr}))
	var running sync.WaitGroup
	calls, r := make([]Call, 200), c.named("s")
	for i := range calls {
		running.Add(1)
		calls[i] = Call{Op: []Op{Set, Del}[i%2], Key: []byte("{@s}k"), Deadline: time.Now().Add(time.Minute), Done: func(*Call) { running.Done() }}
	}
	// The primary answers none until all have been sent.
	var l *link
	for i := range calls {
		c.Start(&calls[i])
	}
	for sent := 0; sent < len(calls); time.Sleep(time.Millisecond) {
		r.mu.Lock()
		sent, l = len(r.sent), r.link
		r.mu.Unlock()
	}
	started.Done()
	running.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	failed := slices.IndexFunc(calls, func(c Call) bool { return (c.Op == Set) != errors.Is(c.Err, ErrOverloaded) })
	if failed >= 0 || alone.Load() > 2 || l.window < command.MaxPending*windowGrowth {
		t.Errorf("call %d went wrong, %d writes took a commit of their own, and the window is %d", failed, alone.Load(), l.window/windowGrowth)
	}
}

// trickle is a link that takes about so long over the longest value, on its way back.
func trickle(t *testing.T, addr string, takes time.Duration) string {
	const piece = 32 << 10
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := must(net.Dial("tcp", addr))
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() {
				defer near.Close()
				for buf := make([]byte, piece); ; {
					n, err := far.Read(buf)
					if _, failure := near.Write(buf[:n]); err != nil || failure != nil {
						return
					}
					time.Sleep(takes * time.Duration(n) / MaxValue)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestAValueThatIsStillArrivingKeepsItsConnection(t *testing.T) {
	t.Parallel()
	c, _ := scripted(t)
	value := strings.Repeat("v", MaxValue)
	addr, conns := primary(t, func(command.Request) command.Reply {
		return command.Reply{Outcome: command.Done, Found: true, Value: value}
	})
	c.tell(recordOf(1, &api.Member{Id: "a", DbAddr: trickle(t, addr, reconnectAfter*4/3)}))
	call := &Call{Op: Get, Deadline: time.Now().Add(30 * time.Second)}
	if c.runAll(call); call.Result != value || call.Sends != 1 {
		t.Errorf("read %d bytes in %d tries, on %d connections: %v", len(call.Result), call.Sends, conns.Load(), call.Err)
	}
}

func TestCallsBehindALateOneGoTogetherButDoNotWaitLong(t *testing.T) {
	now := time.Now()
	aged := func(age time.Duration) *Call { return &Call{attempts: attempts{started: now.Add(-age)}} }
	for name, c := range map[string]struct {
		unanswered, roundTrip, queuedFor time.Duration
		queued                           int
		sent                             bool
	}{
		"a prompt primary":  {unanswered: lateAfter / 2, queued: 1, sent: true},
		"a far one":         {unanswered: 2 * lateAfter, roundTrip: lateAfter, queued: 1, sent: true},
		"a late one":        {unanswered: time.Second, queued: 1},
		"a whole batch":     {unanswered: time.Second, queued: mostGathered, sent: true},
		"the longest delay": {unanswered: time.Second, queuedFor: longestGathering, queued: 1, sent: true},
	} {
		l := &link{port: &port{roundTrip: c.roundTrip}, wake: make(chan struct{}, 1)}
		r := &route{link: l, sent: []*Call{aged(c.unanswered)}}
		for range c.queued {
			r.queued = append(r.queued, aged(c.queuedFor))
		}
		if r.sendUnlessGathering(now); (len(l.wake) > 0) != c.sent {
			t.Errorf("%s: sent is %v", name, !c.sent)
		}
	}
}
