package upstream

import (
	"context"
	"net"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport/quick"
)

const (
	// mostSpares for one replica cover the first sessions of a failover. By the time that those are in, the rest have had their handshakes.
	mostSpares = 4
	// sparesLinger is how long a shard keeps its spares once its last session has gone.
	sparesLinger = time.Minute
	// Each round of restocking begins at most sparesPerRound handshakes, which take a fifth of a processor.
	restockEvery, sparesPerRound = time.Second, 256
	// A shard gets no new spares for so long after a term has begun. Its clients' logins need the processors, and many shards may have failed together.
	loginsFirst = 5 * time.Second
	// A replica that keeps no spare is asked again after a pause that doubles up to longestRestockPause.
	longestRestockPause = time.Minute
	// A spare is lost if the kernel is still sending its first bytes again after lostAfter.
	lostAfter = time.Second
)

// Handshaker is for a gateway whose connections to replicas begin with a handshake of its own, before any client is named.
type Handshaker interface {
	// Secure makes the handshake on a new connection, and returns what sessions then use.
	Secure(member *api.Member, conn net.Conn) (net.Conn, error)
	// Keep has the replica wait for a session on a connection from Secure. Until release is called, cut may be, to close it.
	Keep(secured net.Conn, cut func()) (release func(), _ error)
}

// spare is a connection that has had its handshake, and carries no session yet.
type spare struct {
	raw, secured net.Conn
	release      func()
}

func (s spare) close() {
	s.release()
	_ = s.raw.Close() // it may have been cut
}

// closed asks the kernel, since nothing reads a spare. One that was cut at this end takes no deadline.
func (s spare) closed() bool {
	return s.raw.SetDeadline(time.Time{}) != nil || quick.New(s.raw).Stats().HungUp
}

// stock has the spares of one replica, the newest last.
type stock struct {
	spares []spare
	// filling says that a goroutine is adding some. After a failure none does until the pause has passed.
	filling bool
	pause   time.Duration
	retryAt time.Time
}

// stockKey has the host too, since a spare has shown only that host's certificate.
type stockKey struct{ addr, host string }

func stockOf(member *api.Member) stockKey { return stockKey{member.GetDbAddr(), member.GetHost()} }

// demand counts one shard's sessions. peak is the most that it has had since it last had none for sparesLinger.
type demand struct {
	sessions, peak int
	lastLeft       time.Time
}

// Expect notes a session that would need a new connection if its replica were lost, until done is called. Watch does that itself.
func (f *Finder) Expect(shard string) (done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := f.demands[shard]
	if d == nil {
		d = new(demand)
		f.demands[shard] = d
	}
	d.sessions++
	d.peak = max(d.peak, d.sessions)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		d.sessions, d.lastLeft = d.sessions-1, time.Now()
	}
}

// takeSpare returns false if the replica has none that is open.
func (f *Finder) takeSpare(member *api.Member) (spare, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for st := f.stocks[stockOf(member)]; st != nil && len(st.spares) > 0; {
		s := st.spares[len(st.spares)-1]
		st.spares = st.spares[:len(st.spares)-1]
		if !s.closed() {
			s.release()
			return s, true
		}
		s.close()
	}
	return spare{}, false
}

// dropSpares follows an attempt that got no answer. The replica's machine may have restarted, or a firewall may have forgotten them.
func (f *Finder) dropSpares(member *api.Member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if st := f.stocks[stockOf(member)]; st != nil {
		st.trim(0)
	}
}

// abortIfLost ends an attempt early on a spare that leads nowhere, since a new connection may get through.
func (f *Finder) abortIfLost(member *api.Member, s spare, abort func()) (stop func() bool) {
	return time.AfterFunc(lostAfter, func() {
		if quick.New(s.raw).Stats().Repeats > 0 {
			f.dropSpares(member)
			abort()
		}
	}).Stop
}

// trim closes all but so many spares, and those that the replica has closed.
func (st *stock) trim(most int) {
	var open []spare
	for _, s := range st.spares {
		if len(open) < most && !s.closed() {
			open = append(open, s)
		} else {
			s.close()
		}
	}
	st.spares = open
}

// Spares counts the connections that are kept for later sessions.
func (f *Finder) Spares() (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, st := range f.stocks {
		n += len(st.spares)
	}
	return n
}

// KeepSpares keeps connections open to all the members of the shards in use, until ctx ends. So the first sessions of a
// failover wait for no handshake. It needs a Handshaker. See journal/gateway-links.md.
func (f *Finder) KeepSpares(ctx context.Context) {
	defer f.restock(ctx, nil, nil)
	var filling sync.WaitGroup
	defer filling.Wait()
	for sched.Rest(ctx, restockEvery) {
		f.restock(ctx, &filling, f.wantedSpares(ctx))
	}
}

// wish is how many spares a member should have. While its shard has sessions that wait, or a new term, none is added.
type wish struct {
	member *api.Member
	spares int
	busy   bool
}

// wantedSpares shares out Options.Spares evenly. If there are more members than that, those that have a stock keep theirs.
func (f *Finder) wantedSpares(ctx context.Context) map[stockKey]wish {
	peaks, busy := f.shardsInUse()
	wishes := map[stockKey]wish{}
	for name, peak := range peaks {
		// The router has known the shard since its first session, so this asks nobody.
		if at, err := f.options.Router.Locate(ctx, name); err == nil && !shard.Removed(at.Record) {
			newTerm := time.Since(time.UnixMilli(at.Record.GetCommittedUnixMs())).Abs() < loginsFirst
			for _, member := range at.Record.GetCohort() {
				wishes[stockOf(member)] = wish{member, min(peak, mostSpares), busy[name] || newTerm}
			}
		}
	}
	share := max(f.options.Spares/max(len(wishes), 1), 1)
	for key, w := range wishes {
		w.spares = min(w.spares, share)
		wishes[key] = w
	}
	return wishes
}

func (f *Finder) shardsInUse() (peaks map[string]int, busy map[string]bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	peaks, busy = map[string]int{}, map[string]bool{}
	for name, d := range f.demands {
		if d.sessions == 0 && time.Since(d.lastLeft) > sparesLinger {
			delete(f.demands, name)
		} else {
			peaks[name] = d.peak
		}
	}
	for key, q := range f.queues {
		busy[key.at.Record.GetShard()] = busy[key.at.Record.GetShard()] || q.sessions > mostSpares
	}
	return peaks, busy
}

// restock closes the spares that are not wished for, and begins to open those that are missing.
func (f *Finder) restock(ctx context.Context, filling *sync.WaitGroup, wishes map[stockKey]wish) {
	f.mu.Lock()
	defer f.mu.Unlock()
	room := f.options.Spares
	for key, st := range f.stocks {
		w, wished := wishes[key]
		if st.trim(w.spares); !wished && !st.filling {
			delete(f.stocks, key)
		}
		if room -= len(st.spares); st.filling {
			room -= mostSpares
		}
	}
	room = min(room, sparesPerRound)
	for key, w := range wishes {
		if f.stocks[key] == nil {
			f.stocks[key] = new(stock)
		}
		st := f.stocks[key]
		if n := min(w.spares-len(st.spares), room); n > 0 && !w.busy && !st.filling && !time.Now().Before(st.retryAt) {
			room, st.filling = room-n, true
			filling.Go(func() { f.fill(ctx, w.member, st, n) })
		}
	}
}

func (f *Finder) fill(ctx context.Context, member *api.Member, st *stock, n int) {
	var made []spare
	for len(made) < n {
		s, err := f.openSpare(ctx, member)
		if err != nil {
			break
		}
		made = append(made, s)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if st.spares, st.filling = append(st.spares, made...), false; len(made) == n {
		st.pause = 0
		return
	}
	st.pause = min(max(2*st.pause, restockEvery), longestRestockPause)
	st.retryAt = time.Now().Add(st.pause)
}

func (f *Finder) openSpare(ctx context.Context, member *api.Member) (s spare, err error) {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	raw, err := f.options.Dialer.DialContext(ctx, "tcp", member.GetDbAddr())
	if err != nil {
		return s, err
	}
	cut := func() { _ = raw.Close() }
	defer context.AfterFunc(ctx, cut)()
	s.raw = raw
	if s.secured, err = f.options.Handshaker.Secure(member, raw); err == nil {
		s.release, err = f.options.Handshaker.Keep(s.secured, cut)
	}
	if err != nil {
		cut()
	}
	return s, err
}
