package port

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/pool"
	"cellmend/internal/transport/proxy"
)

// portSession is one client's at a replica's port. Its own goroutine opens it. It is then its pump's policy, under the pump's lock.
type portSession struct {
	// ctx ends with the session, which its pump may outlast.
	ctx    context.Context
	stop   context.CancelFunc
	port   *Port
	pump   *proxy.Pump
	client proxy.End
	gate   Gate
	state  Session
	// arrived is nil once the first request after the login has been let in or refused.
	arrived *arrival.Client

	requests pgwire.Pipeline
	hints    queryHints
	forecast forecast
	answers  framer
	editor   errorEditor
	held     heldAnswers
	entering entering
	// replicates says that the session speaks the protocol of logical replication.
	replicates bool
	// dropHeard is set from a DROP_REPLICATION_SLOT until the client's next message.
	dropHeard func()
	// login is set during a login, and loggedOut after one that is watched.
	login     *loginReader
	loggedOut func()
	reader    reader
	// screen is set if the session may be that of a stray restore.
	screen func(request []byte) error
	// kept says that the connection is a gateway's spare, which is still open once run has returned.
	kept bool
	// firstAnswer is what has been read from the server before the pump runs.
	firstAnswer []byte
	// policy is the session itself, or a heldSession around it.
	policy proxy.Policy
	// vacate is set while a client that is not pooled counts towards the server's connections.
	vacate func()
	// pooled stands between the session and the server, if it has no backend of its own.
	pooled *pool.Session
}

// run returns when the session has ended. It calls greeted once the client has said what it wants, or has failed to.
func (s *portSession) run(greeted func()) {
	s.ctx, s.stop = context.WithCancel(s.pump.Context())
	defer func() {
		s.pump.Finish()
		s.pump.Locked(s.end)
	}()
	_ = s.client.Socket.SetDeadline(time.Now().Add(pgwire.GreetTimeout)) // if it is closed, the read says so
	packet, err := pgwire.Greet(&s.client, s.port.tls)
	if greeted(); err != nil {
		return
	}
	if s.kept = pgwire.IsKeep(packet); s.kept {
		s.pump.Release()
		return
	}
	if pgwire.IsLink(packet) {
		s.arrived.Leave()
		s.carry(nil)
		return
	}
	if pgwire.IsCancel(packet) {
		s.arrived.Leave()
		s.cancel(packet)
		s.client.CloseTLS() // or libpq reports that the request failed
		return
	}
	// After a refusal libpq tries its next host, and after a bare hang-up it does not.
	s.partWith(errLoginCutShort, nil)
	stop := s.watchDeparture()
	server, err := s.open(packet)
	if errors.Is(err, pgwire.ErrFull) {
		s.port.arrivals.Note(arrival.Full)
	}
	if stop(); err != nil {
		s.partWith(err, err)
		return
	}
	if server == nil {
		s.carry(s)
		return
	}
	defer server.Close()
	socket := proxy.NewSocket(server)
	s.pump.Run(s.client, proxy.End{Socket: socket, Conn: socket}, s.policy, s.firstAnswer)
}

// end frees all that the session has, apart from its connection. It may be called again.
func (s *portSession) end() {
	s.stop()
	s.arrived.Leave()
	if s.leave(false); s.pooled != nil {
		s.pooled.Close()
	}
	if s.vacate != nil {
		s.vacate()
		s.vacate = nil
	}
	if s.reader.endReading(); s.loggedOut != nil {
		s.loggedOut()
		s.loggedOut = nil
	}
}

func (s *portSession) cancel(packet []byte) {
	if s.port.Pools.Cancel(s.ctx, packet[pgwire.PacketHeadBytes:]) {
		return
	}
	if server, err := s.send(packet); err == nil {
		_, _ = io.Copy(io.Discard, server) // it hangs up once it has sent the signal
		_ = server.Close()
	}
}

// refuse tells the client why its session ends. It is for use within a step.
func (s *portSession) refuse(why error) {
	s.pump.SetParting(s.client, nil)
	_, _ = s.client.Conn.Write(pgwire.Refusal(why)) // the session ends either way
}

var errLoginCutShort = errors.New("this replica has stopped its server, or has another role: connect again")

// partWith sets what the client is told if its session ends during its login. An end that is not nil ends it now.
func (s *portSession) partWith(why, end error) {
	s.pump.Step(func() error {
		s.pump.SetParting(s.client, pool.Farewell(why))
		return end
	})
}

// judge has the replica judge a client, and returns the startup packet that the server is to get.
func (s *portSession) judge(client *Client, startup []byte) (packet []byte, err error) {
	if client.Parameters, packet, err = pgwire.ReadStartup(startup, pgwire.Durably); err != nil {
		return nil, err
	}
	s.requests.BeginLogin()
	s.answers.backup, s.answers.greeting = client.Parameters["replication"] == "true", true
	s.replicates = client.Parameters["replication"] == "database"
	s.entering.exempt, s.entering.surveyed = neverWaits(*client), client.Gateway != nil
	client.Arrived = s.arrived
	s.arrived.Pause() // a planned move reports its own hold
	if !client.Warms {
		if s.policy, err = s.awaitMove(*client); err != nil {
			return nil, err
		}
	}
	s.arrived.Resume()
	var defaults Defaults
	if s.gate, err = s.port.replica.Admit(s.ctx, *client); err == nil {
		defaults, err = s.port.replica.Defaults(s.ctx, *client)
	}
	if err == nil && !client.Warms {
		err = s.judgeLogin()
	}
	if defaults.WaitsForApply {
		_, packet, _ = pgwire.ReadStartup(startup, pgwire.Applied) // it has been read once
	} else if defaults.WaitsAtGate {
		_, packet, _ = pgwire.ReadStartup(startup, pgwire.Gated)
	}
	return packet, err
}

// open judges a new client, and returns a connection on which the server has its startup packet. For a pooled client that is nil.
func (s *portSession) open(packet []byte) (net.Conn, error) {
	client, startup, err := s.identify(packet, nil)
	if err != nil {
		return nil, err
	}
	var account *Account
	if packet, err = s.judge(&client, startup); err == nil {
		account, err = s.account(client)
	}
	var logIn func(io.ReadWriter) error
	if err == nil && account == nil {
		logIn, err = s.prepareLogin()
	}
	if err != nil {
		if watch := s.port.WatchLogins; watch != nil && s.policy != nil {
			watch(Login{Client: client, Refusal: err})()
		}
		return nil, err
	}
	if s.login = (&loginReader{client: client}); account != nil {
		return nil, s.openPooled(client, account, packet)
	}
	if !s.replicates && !s.answers.backup { // those have places of their own
		s.vacate = s.port.Pools.Admit(s.ctx)
	}
	server, err := s.send(packet)
	if err != nil {
		return nil, errors.New("the database server is not running")
	}
	_ = server.SetDeadline(time.Now().Add(pgwire.GreetTimeout)) // it ends once the pump runs
	if logIn != nil {
		err = logIn(server)
	} else if may := s.port.MayAskNoPassword; may != nil && may() {
		s.firstAnswer, err = checkMethod(s.pump.Context(), server, client.Shown)
	}
	if err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return server, nil
}

func (s *portSession) send(packet []byte) (net.Conn, error) {
	server, err := s.port.replica.Dial(s.pump.Context())
	if err != nil {
		return nil, err
	}
	if _, err := server.Write(packet); err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return server, nil
}
