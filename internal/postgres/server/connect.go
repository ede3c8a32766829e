package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"

	"cellmend/internal/child"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Local is the connection string by which PostgreSQL's programs reach their home's server.
const Local = "host=" + inherited + "/run port=5432 " + asGuard

// UsualDatabase is that of a guard's sessions. While they can't have it, they use spareDatabase.
const UsualDatabase, spareDatabase = "postgres", "template1"

// loginTriggersSince is the first version in which an event trigger can refuse a login.
const loginTriggersSince = 17

// AsSender makes a session one of the server's WAL senders, which max_connections does not count. It takes any SQL as a simple query.
const AsSender = " replication=database"

// InDatabase is what a connection string must end with to lead to that database.
func InDatabase(name string) string { return parameter("dbname", name) }

// parameter is one more part of a connection string, which outranks those before it.
func parameter(name, value string) string {
	return " " + name + "='" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(value) + "'"
}

// Remote returns the connection string of a replica's database port, as any client reaches it.
func Remote(addr, application string) (string, error) {
	host, port, err := net.SplitHostPort(addr)
	if _, notNumber := strconv.ParseUint(port, 10, 16); err != nil || notNumber != nil || strings.ContainsAny(host, `'\,/`) {
		return "", fmt.Errorf("%q is not a host and a port", addr)
	}
	return fmt.Sprintf("host='%s' port=%s dbname=postgres user=%s application_name=%s sslmode=prefer connect_timeout=2 "+
		"options='-c statement_timeout=0 -c idle_session_timeout=0'", host, port, Superuser, application), nil
}

// The ports that name a home's sockets.
const (
	serverPort = 5432
	// FeedPort is where Conninfo leads.
	FeedPort = 5433
	// TunnelPort is where Tunnelled leads.
	TunnelPort = 5434
	// AdoptionPort is where a replica asks for the data that it is to adopt.
	AdoptionPort = 5435
)

// Tunnelled returns the connection string of the server, of a major version, at the far end of a home's tunnel.
func Tunnelled(application string, version int) string {
	login := asGuard
	if version >= loginTriggersSince {
		// PostgreSQL's own programs take a setting only among the options, which come last.
		login = strings.TrimSuffix(login, "'") + " -c event_triggers=off'"
	}
	// The far end looks at its files before each login, so that has as long as a transfer may stand still.
	return fmt.Sprintf("host=%s/run port=%d application_name=%s connect_timeout=15 %s", inherited, TunnelPort, application, login)
}

func socket(home uintptr, port int) string {
	return fmt.Sprintf("/proc/self/fd/%d/run/.s.PGSQL.%d", home, port)
}

// Connector opens connections through a home's sockets, for clients and for the guard.
type Connector struct {
	home *Dir
	door child.Door
	// version is what the server said at the latest login.
	version atomic.Value
	secret  atomic.Pointer[Secret]
	// port is where the replica's database port listens, once it does.
	port atomic.Pointer[net.TCPAddr]
	// running is the latest server to be started. loginAbandoned says that a Login to it was given up.
	running        atomic.Pointer[Process]
	loginAbandoned atomic.Bool
	// dismissed counts the logins that DismissWaitingLogins has ended.
	dismissed atomic.Int64
	// These are the counts that Unadmitted and Admitted return.
	unadmitted, admitted atomic.Int64
}

// Dial opens a connection for a client, in its turn. The server has started a process for it, which waits for a startup packet.
func (c *Connector) Dial(ctx context.Context) (net.Conn, error) {
	if p := c.running.Load(); p != nil {
		p.roster.arrived.Store(true)
		p.Crowd.Arrive()
	}
	c.unadmitted.Add(1)
	return c.door.Pass(ctx, func(ctx context.Context) (net.Conn, error) {
		conn, _, err := c.knock(ctx)
		return conn, err
	})
}

// NoteLogin is told how each client's login has ended.
func (c *Connector) NoteLogin(admitted bool) {
	if admitted {
		c.unadmitted.Add(-1)
		c.admitted.Add(1)
	} else {
		c.unadmitted.Add(1)
	}
}

// Unadmitted returns a count that is higher than before if a client's login has failed since, or is still waiting.
func (c *Connector) Unadmitted() int64 { return c.unadmitted.Load() }

// Admitted counts the clients that have got in.
func (c *Connector) Admitted() int64 { return c.admitted.Load() }

// DialPort connects to one of the home's sockets. It may overlap with Close,
// since a driver sends its cancel requests in the background.
func (c *Connector) DialPort(ctx context.Context, port int) (conn net.Conn, err error) {
	dir, closed := c.home.dir.SyscallConn()
	if closed == nil {
		closed = dir.Control(func(home uintptr) { conn, err = new(net.Dialer).DialContext(ctx, "unix", socket(home, port)) })
	}
	return conn, errors.Join(closed, err)
}

// Listen opens a socket for the server's user.
func (c *Connector) Listen(port int) (net.Listener, error) {
	name := fmt.Sprint("run/.s.PGSQL.", port)
	if err := c.home.RemoveAll(name); err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", socket(c.home.dir.Fd(), port))
	if err == nil && c.home.switched {
		if err := c.home.Lchown(name, c.home.uid, c.home.gid); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	if sockets, made := listener.(*net.UnixListener); made && c.home.exposed {
		return ownPeers{sockets}, nil
	}
	return listener, err
}

// Ping checks that the postmaster still starts sessions, without using one up.
func (c *Connector) Ping(ctx context.Context) error {
	conn, end, err := c.knockAsGuard(ctx)
	if end(); err != nil {
		return err
	}
	return conn.Close()
}

// knockAsGuard is knock, for a connection that is to stay out of the server's log. The caller calls end once its login is over.
func (c *Connector) knockAsGuard(ctx context.Context) (conn net.Conn, end func(), err error) {
	answered := func(int) func() { return func() {} }
	if p := c.running.Load(); p != nil {
		answered = p.logins.begin()
	}
	conn, pid, err := c.knock(ctx)
	return conn, answered(pid), err
}

// knock returns a connection on which the server has declined TLS, which is the least that it can be asked, and the process that did.
func (c *Connector) knock(ctx context.Context) (net.Conn, int, error) {
	conn, err := c.DialPort(ctx, serverPort)
	if err != nil {
		return nil, 0, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	pid, err := askForTLS(conn.(*net.UnixConn))
	if err != nil {
		_ = conn.Close() // the end of ctx may have closed it
		return nil, 0, err
	}
	return conn, pid, nil
}

func askForTLS(conn *net.UnixConn) (decliner int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	naming := func(on bool) { _ = raw.Control(func(fd uintptr) { _ = nameSenders(int(fd), on) }) } // without it, a login is only logged
	naming(true)
	defer naming(false)
	request, _ := new(pgproto3.SSLRequest).Encode(nil) // of a fixed size
	if _, err := conn.Write(request); err != nil {
		return 0, err
	}
	control := senderSpace()
	_, controlBytes, _, _, err := conn.ReadMsgUnix(request[:1], control)
	if err == nil && request[0] != 'N' {
		err = errors.New("the server can't start a process for a new session")
	}
	return senderIn(control[:controlBytes]), err
}

// Connect logs in through the socket in the home that conninfo names, as a WAL sender if the server is full.
func (c *Connector) Connect(ctx context.Context, conninfo string) (*pgconn.PgConn, error) {
	return c.ConnectBy(ctx, conninfo, c.DialPort)
}

// ConnectBy is Connect, with another way to reach a port that is not the home's own server's.
func (c *Connector) ConnectBy(ctx context.Context, conninfo string, dial func(context.Context, int) (net.Conn, error)) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(conninfo)
	if err != nil {
		return nil, err
	}
	if config.Password = c.password(); config.RuntimeParams["replication"] != "true" {
		config.AfterConnect = liftTimeout
	}
	if p := c.running.Load(); p != nil && p.version >= loginTriggersSince {
		config.RuntimeParams["event_triggers"] = "off"
	}
	loggingIn, loggedIn := context.WithCancel(ctx)
	defer loggedIn()
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		if config.Port != serverPort {
			return dial(ctx, int(config.Port))
		}
		conn, end, err := c.knockAsGuard(ctx)
		if context.AfterFunc(loggingIn, end); err != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		return conn, nil
	}
	dismissed := c.dismissed.Load()
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil && c.dismissed.Load() != dismissed {
		return nil, ErrBlocked
	}
	if Full(err) && config.RuntimeParams["replication"] == "" {
		return c.ConnectBy(ctx, conninfo+AsSender, dial)
	}
	if hasCode(err, databaseMissing, databaseClosed) && config.Database == UsualDatabase {
		config.Database = spareDatabase
		conn, err = pgconn.ConnectConfig(ctx, config)
	}
	if err == nil && config.Port == serverPort {
		number, _, _ := strings.Cut(conn.ParameterStatus("server_version"), " ")
		c.version.Store(number)
	}
	return conn, err
}

// DismissWaitingLogins has the guard's own logins that wait for a lock fail with ErrBlocked. On a standby that lock is replay's, and
// replay may in turn be waiting for such a login's snapshot. The server finds no deadlock in that.
func (c *Connector) DismissWaitingLogins() {
	if p := c.running.Load(); p != nil {
		p.dismissWaitingLogins(func() { c.dismissed.Add(1) })
	}
}

// ServerVersion returns that of the server which last took a login, such as 15.18, or "".
func (c *Connector) ServerVersion() string {
	number, _ := c.version.Load().(string)
	return number
}

// liftTimeout turns off transaction_timeout, which a server before version 17 would refuse at the login.
func liftTimeout(ctx context.Context, conn *pgconn.PgConn) error {
	var version int
	if _, err := fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &version); err != nil || version < 17 {
		return err
	}
	_, err := Row(ctx, conn, "set transaction_timeout = 0")
	return err
}
