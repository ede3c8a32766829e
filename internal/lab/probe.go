package lab

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/redcon"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/fault"
	"cellmend/internal/pki"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
)

// probeTimeout bounds a probe whose context does not.
const probeTimeout = 5 * time.Second

// Probe asks replicas directly, with no agent or store between. It calls from
// an address that belongs to no cell, so on one machine no partition cuts it.
// It keeps its connections to the replica API, and is safe for concurrent use.
type Probe struct {
	lab      *Lab
	fleet    string
	password string
	dialer   *mtls.Dialer
	tls      *tls.Config
}

// Probe returns a new Probe, which the caller must close.
func (l *Lab) Probe() (*Probe, error) {
	p, err := newProbe(l.config)
	if err == nil {
		p.lab = l
	}
	return p, err
}

func newProbe(cfg *config.Config) (*Probe, error) {
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, pki.Operator)
	if err != nil {
		return nil, err
	}
	password, err := cfg.Password()
	if err != nil {
		return nil, err
	}
	return &Probe{fleet: cfg.Fleet, password: password, dialer: mtls.NewDialer(creds, mtls.Options{}), tls: creds.ClientTLS(transport.RoleHost)}, nil
}

// Close closes its connections.
func (p *Probe) Close() { p.dialer.Close() }

// Status returns a replica's status now.
func (p *Probe) Status(ctx context.Context, replica Process) (*api.Status, error) {
	return p.Await(ctx, replica, nil, 0)
}

// Await returns a replica's status once it differs from last, which may be nil, or after wait.
func (p *Probe) Await(ctx context.Context, replica Process, last *api.Status, wait time.Duration) (*api.Status, error) {
	request := &api.StatusRequest{
		Target: &api.Identity{Fleet: p.fleet, Shard: replica.Shard, Replica: replica.Name, Host: replica.Host},
		BootId: last.GetBootId(), Version: last.GetVersion(), WaitMs: uint32(wait.Milliseconds()),
	}
	status := new(api.Status)
	to := transport.Endpoint{Name: replica.Name, Addr: replica.APIAddr, Host: replica.Host}
	if err := p.dialer.CallContext(ctx, to, request, status, wait+probeTimeout); err != nil {
		return nil, err
	}
	return status, nil
}

// takesClients reports whether a replica is Healthy, and a new client could use it now.
func takesClients(status *api.Status) bool {
	if !Healthy(status) || status.GetStarting() || status.GetUnusable() != "" {
		return false
	}
	return !status.GetServing() || fault.Outage(status) == "" && status.GetShutOut() == "" && status.GetOutOfRoom() == ""
}

// Healthy reports whether a replica serves as primary, or follows the primary
// of its record with every setting right.
func Healthy(status *api.Status) bool {
	s := status.GetSettings()
	if status.GetServing() {
		return !s.GetReadOnly()
	}
	for _, member := range status.GetRecord().GetCohort() {
		if member.GetId() == status.GetRecord().GetPrimary() && member.GetDbAddr() == s.GetSource() {
			right := s.GetFetch() && s.GetApply() && s.GetAck() && s.GetReadOnly() && len(s.GetDrifted()) == 0
			return right && status.GetStreaming() && status.GetProven() && status.GetAppliedIndex() > 0
		}
	}
	return false
}

// Record returns the newest record that any running replica of a shard has.
func (p *Probe) Record(ctx context.Context, shard string) (*api.Record, error) {
	replicas, err := p.lab.Processes(ctx, shard)
	if err != nil {
		return nil, err
	}
	return p.newestRecord(ctx, shard, replicas)
}

func (p *Probe) newestRecord(ctx context.Context, shard string, replicas []Process) (*api.Record, error) {
	var mu sync.Mutex
	var newest *api.Record
	err := each(replicas, func(replica Process) error {
		if replica.Frozen {
			return nil
		}
		status, err := p.Status(ctx, replica)
		mu.Lock()
		defer mu.Unlock()
		if status.GetRecord().GetTerm() > newest.GetTerm() {
			newest = status.GetRecord()
		}
		return err
	})
	if newest == nil {
		return nil, errors.Join(fmt.Errorf("no replica of %s answers with a record", shard), err)
	}
	return newest, nil
}

// Do sends one Redis command to a simdb replica or a gateway, on a new
// connection, and returns a reply that is a string, a number or nil ("").
func (p *Probe) Do(ctx context.Context, to Process, args ...string) (string, error) {
	session, err := p.connect(ctx, to)
	if err != nil {
		return "", err
	}
	defer session.Close()
	return session.do(args...)
}

// session is a connection to a database port that has given the password.
type session struct {
	net.Conn
	replies *bufio.Reader
}

func (p *Probe) connect(ctx context.Context, to Process) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", to.Addr)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", to.Name, err)
	}
	conn = mtls.SecureOffLoopback(conn, p.tls)
	s := &session{conn, bufio.NewReaderSize(conn, 512)}
	deadline, _ := ctx.Deadline()
	if err = conn.SetDeadline(deadline); err == nil {
		_, err = s.do("AUTH", p.password)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("%s: %w", to.Name, err)
	}
	return s, nil
}

func (s *session) do(args ...string) (string, error) {
	request := redcon.AppendArray(nil, len(args))
	for _, arg := range args {
		request = redcon.AppendBulkString(request, arg)
	}
	if _, err := s.Write(request); err != nil {
		return "", err
	}
	var received []byte
	for {
		line, err := s.replies.ReadBytes('\n')
		if err != nil {
			return "", err
		}
		received = append(received, line...)
		switch n, reply := redcon.ReadNextRESP(received); {
		case n == 0:
		case reply.Type == redcon.Error:
			return "", errors.New(reply.String())
		default:
			return reply.String(), nil
		}
	}
}

func agentReady(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/readyz", nil)
	if err != nil {
		return err
	}
	// The default transport would use any proxy that the environment names.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // the status says enough
		return fmt.Errorf("the agent at %s is not ready: %s", addr, strings.TrimSpace(string(reason)))
	}
	return nil
}

func portOf(addr string) uint16 {
	port, _ := strconv.ParseUint(addr[strings.LastIndexByte(addr, ':')+1:], 10, 16) // addresses come from a checked configuration
	return uint16(port)
}

// listenAddr is where to listen to be reached at addr: every interface, if it has a name.
func listenAddr(addr string) string {
	if _, err := netip.ParseAddrPort(addr); err == nil {
		return addr
	}
	return fmt.Sprintf("0.0.0.0:%d", portOf(addr))
}
