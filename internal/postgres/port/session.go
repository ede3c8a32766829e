package port

import (
	"errors"
	"io"
	"net"
	"time"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/transport/proxy"
)

// portSession is one client's at a replica's port. Its own goroutine opens it. It is then its pump's policy, under the pump's lock.
type portSession struct {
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
}

// run returns when the session has ended. It calls greeted once the client has said what it wants, or has failed to.
func (s *portSession) run(greeted func()) {
	defer func() {
		s.pump.Finish()
		s.leave(false)
		if s.reader.endReading(); s.loggedOut != nil {
			s.loggedOut()
		}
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
	if pgwire.IsCancel(packet) {
		s.arrived.Leave()
		if server, err := s.send(packet); err == nil {
			_, _ = io.Copy(io.Discard, server) // it hangs up once it has sent the signal
			_ = server.Close()
		}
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
	defer server.Close()
	socket := proxy.NewSocket(server)
	s.pump.Run(s.client, proxy.End{Socket: socket, Conn: socket}, s.policy, s.firstAnswer)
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
		s.pump.SetParting(s.client, pgwire.Refusal(why))
		return end
	})
}

// open has the replica judge the client, and returns a connection on which the server has its startup packet.
func (s *portSession) open(packet []byte) (net.Conn, error) {
	client, startup, err := s.identify(packet)
	if err == nil {
		client.Parameters, packet, err = pgwire.ReadStartup(startup, pgwire.Durably)
	}
	if err != nil {
		return nil, err
	}
	s.requests.BeginLogin()
	s.answers.backup, s.answers.greeting = client.Parameters["replication"] == "true", true
	s.replicates = client.Parameters["replication"] == "database"
	s.entering.visitor.Exempt = neverWaits(client)
	client.Arrived = s.arrived
	s.arrived.Pause() // a planned move reports its own hold
	if s.policy, err = s.awaitMove(client); err != nil {
		return nil, err
	}
	s.arrived.Resume()
	var defaults Defaults
	if s.gate, err = s.port.replica.Admit(s.pump.Context(), client); err == nil {
		defaults, err = s.port.replica.Defaults(s.pump.Context(), client)
	}
	if err == nil {
		err = s.judgeLogin()
	}
	var logIn func(io.ReadWriter) error
	if err == nil {
		logIn, err = s.prepareLogin()
	}
	if err != nil {
		if watch := s.port.WatchLogins; watch != nil {
			watch(Login{Client: client, Refusal: err})()
		}
		return nil, err
	}
	s.login = &loginReader{client: client}
	if defaults.WaitsForApply {
		_, packet, _ = pgwire.ReadStartup(startup, pgwire.Applied) // it has been read once
	} else if defaults.WaitsAtGate {
		_, packet, _ = pgwire.ReadStartup(startup, pgwire.Gated)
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
