package postgres

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/postgres/logins"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// loginsStuckAfter is how long logins may wait, with none getting on, before their primary is reported as taking no new client.
	loginsStuckAfter = 2 * time.Second
	// firstLoginPatience bounds a new primary's wait for its first login to end, since a client can draw its own out.
	firstLoginPatience = 5 * time.Second
	// A standby holds logins for termChangeTakes after it has lost its primary, which is ample for replacing a silent one.
	// Each is held for termChangePatience at most, which is well within libpq's shortest connect_timeout.
	termChangeTakes, termChangePatience = 3 * time.Second, 1200 * time.Millisecond
	loginPoll                           = 20 * time.Millisecond
)

// loginSteps are the points at which the engine can make a client's login wait.
type loginSteps struct {
	rules, defaults, process, entrance *logins.Step
	// asking is held by the one login that asks the guard whether a term change is over.
	asking chan struct{}
	// clients counts the sessions that have asked to log in and have yet to end, and gotIn the logins that have succeeded.
	clients, gotIn atomic.Int64
	// attached counts the pooled sessions that gateways have brought back.
	attached atomic.Int64
	searches logins.Searches
	storm    *logins.Storm[*port.Session]
}

func newLoginSteps(e *Engine) *loginSteps {
	step := func() *logins.Step { return logins.NewStep(loginsStuckAfter, func() { e.announce(func() {}) }) }
	return &loginSteps{
		rules: step(), defaults: step(), process: step(), entrance: step(),
		asking: make(chan struct{}, 1), storm: logins.NewStorm[*port.Session](cpu.Swamped()),
	}
}

// counting is a watcher that also counts the clients that get in.
func (s *loginSteps) counting(watch port.LoginWatcher) port.LoginWatcher {
	return func(login port.Login) func() {
		if s.storm.Ended(login.Client.Session); login.Refusal == nil && !isPeer(login.Client) {
			s.gotIn.Add(1)
		}
		return watch(login)
	}
}

// awaitFirst returns once a client has got in since gotIn had a value, or none is trying to.
func (s *loginSteps) awaitFirst(ctx context.Context, since int64) {
	ctx, cancel := context.WithTimeout(ctx, firstLoginPatience)
	defer cancel()
	for s.gotIn.Load() == since && s.clients.Load() > 0 && ctx.Err() == nil {
		sched.Rest(ctx, loginPoll)
	}
}

// heldUp says why a primary's logins get nowhere, or returns "".
func (s *loginSteps) heldUp() string {
	switch {
	case s.entrance.Stuck():
		return "logins wait while the sequences of their database are passed over"
	case s.rules.Stuck() || s.defaults.Stuck():
		return "logins wait for the server's answer about their roles and access rules"
	case s.process.Stuck():
		return "logins wait for the server to start their processes"
	}
	return ""
}

// timedPort is the port, with its clients' waits counted.
type timedPort struct{ portReplica }

func (p timedPort) Admit(ctx context.Context, client port.Client) (gate port.Gate, err error) {
	if isPeer(client) {
		client.Arrived.Leave()
		return p.portReplica.Admit(ctx, client) // a rebuild waits for a check of the files, which no client does
	}
	if client.Attached { // it starts no process, and is no search
		err = p.e.logins.rules.Pass(func() error { gate, err = p.portReplica.Admit(p.e.judging(ctx, client), client); return err })
		if err == nil && !client.Warms {
			p.e.logins.gotIn.Add(1)
			p.e.logins.attached.Add(1)
			context.AfterFunc(ctx, func() { p.e.logins.attached.Add(-1) })
			feedPacer{p.e}.Hurry()
		}
		return gate, err
	}
	p.e.logins.clients.Add(1)
	context.AfterFunc(ctx, func() { p.e.logins.clients.Add(-1) }) // ctx ends with the session
	watched := new(searchGate)
	var leading bool
	p.e.get(func() { leading = p.e.leading })
	caller := callerOf(client, leading)
	awaitTurn := p.e.logins.storm.Arrive(ctx, caller, client.Session, watched.turnedAway.Load)
	if client.Gateway == nil { // a gateway follows the agents, and does not search
		p.slowSearch(ctx, caller, client, watched)
	}
	if awaitTurn(func(until time.Time) { p.restInRole(ctx, leading, until) }); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	feedPacer{p.e}.Hurry()
	err = p.e.logins.rules.Pass(func() error { watched.Gate, err = p.portReplica.Admit(p.e.judging(ctx, client), client); return err })
	return watched, err
}

// searchGate is a session's gate, which also notes whether the server has refused a statement that needs a primary.
type searchGate struct {
	port.Gate
	turnedAway atomic.Bool
}

func (g *searchGate) Explain(said *pgproto3.ErrorResponse) bool {
	// A standby gives the first for a write, and the second for a function that can't run in recovery.
	const readOnly, wrongState = "25006", "55000"
	if said.Code == readOnly || said.Code == wrongState {
		g.turnedAway.Store(true)
	}
	return g.Gate.Explain(said)
}

// use says what a session that has ended was used for.
func (g *searchGate) use(session *port.Session, leading bool) logins.Use {
	const oneStatement = 3 // a driver prepares it, runs it, and says that it leaves
	switch {
	case session.Backend() == 0:
		return logins.Unused
	case leading && session.Requests() <= oneStatement, !leading && g.turnedAway.Load():
		return logins.Search
	}
	return logins.Work
}

func (p timedPort) Defaults(ctx context.Context, client port.Client) (defaults port.Defaults, err error) {
	err = p.e.logins.defaults.Pass(func() error { defaults, err = p.portReplica.Defaults(p.e.judging(ctx, client), client); return err })
	return defaults, err
}

func (p timedPort) Dial(ctx context.Context) (conn net.Conn, err error) {
	began := time.Now()
	err = p.e.logins.process.Pass(func() error { conn, err = p.portReplica.Dial(ctx); return err })
	p.e.logins.searches.NoteStart(time.Since(began))
	return conn, err
}

func callerOf(client port.Client, leading bool) logins.Caller {
	host, _, _ := net.SplitHostPort(client.Addr.String()) // all that have no host count as one
	return logins.Caller{
		Host: host, User: client.Parameters["user"], Application: client.Parameters["application_name"],
		OfStandby: !leading, Relayed: client.Gateway != nil,
	}
}

// slowSearch holds a login that is likely to be part of a search for the primary. Its two waits overlap.
func (p timedPort) slowSearch(ctx context.Context, caller logins.Caller, client port.Client, gate *searchGate) {
	leading := !caller.OfStandby
	rest, end := p.e.logins.searches.Begin(caller)
	context.AfterFunc(ctx, func() { end(gate.use(client.Session, leading)) })
	rested := time.Now().Add(rest)
	// A term change is reported as such. The rest is long enough for a client to time out, so it counts against the port.
	client.Arrived.Pause()
	p.awaitTermChange(ctx)
	client.Arrived.Resume()
	if rest > 0 {
		p.restInRole(ctx, leading, rested)
	}
}

// restInRole waits until a time, or until the replica has another role, which would be news to a caller.
func (p timedPort) restInRole(ctx context.Context, leading bool, until time.Time) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	_ = p.e.await(ctx, func() bool { return p.e.leading != leading }) // either way the rest is over
}

// awaitTermChange holds a login to a standby while its shard seems about to get a new primary. Clients that have lost
// the old one log in to every replica again and again. Each such login costs a process, only to hear that this is a
// standby, and together they would take the processors that the promotion needs.
func (p timedPort) awaitTermChange(ctx context.Context) {
	e := p.e
	leading := func() bool { return e.leading }
	status := func() (status *api.Status) {
		var leads bool
		if e.get(func() { leads = leading() }); !leads {
			_ = e.opts.Sched.Enter(func() { status = e.gate.Status() }) // a guard that has stopped holds nobody
		}
		return status
	}
	if !betweenPrimaries(status()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, termChangePatience)
	defer cancel()
	select {
	case e.logins.asking <- struct{}{}:
		defer func() { <-e.logins.asking }()
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil && betweenPrimaries(status()) {
		rest, cancel := context.WithTimeout(ctx, loginPoll)
		_ = e.await(rest, leading) // either way it is time to ask again
		cancel()
	}
}

// betweenPrimaries reports whether a follower's primary has gone, or seems to have, so lately that a failover may be under way.
// That lasts until the next primary's first entry has arrived.
func betweenPrimaries(s *api.Status) bool {
	if halted := time.Duration(s.GetHaltedMicros()) * time.Microsecond; halted > 0 {
		return halted < termChangeTakes
	}
	record := s.GetRecord()
	justCommitted := time.Since(time.UnixMilli(record.GetCommittedUnixMs())).Abs() < termChangeTakes
	return s.GetPrimaryDoubted() || justCommitted && s.GetPosition().GetTerm() < record.GetTerm()
}

// timedEntrance is an entrance, with its clients' waits counted.
type timedEntrance struct {
	server.Entrance
	step *logins.Step
}

func (t timedEntrance) Admit(ctx context.Context, entrant server.Entrant) error {
	admit := func() error { return t.Entrance.Admit(ctx, entrant) }
	if !entrant.Client {
		return admit()
	}
	return t.step.Pass(admit)
}
