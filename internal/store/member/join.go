package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/store/etcd"
	"cellmend/internal/transport"
	"cellmend/internal/transport/lobby"
	"cellmend/internal/transport/mtls"
)

const (
	standingPath = "/cellmend/standing"
	maxStanding  = 64 << 10
	askEvery     = 50 * time.Millisecond
	// complainEvery is how often a member that can't start says why.
	complainEvery = 5 * time.Second
)

// errReadingLog is the answer of a member whose list of members may be out of date.
var errReadingLog = errors.New("this member is reading its log")

// standing is what one member tells another that has no data.
type standing struct {
	// Store is the id of the store that it is in, or 0 if it has no data either.
	Store types.ID
	// Unused lists the members' ids under which nobody has ever started.
	Unused []types.ID
	founding
}

// peerDoor serves the peer port, from before etcd starts.
type peerDoor struct {
	// empty is set if this member started with no data.
	empty atomic.Bool
	// unelected is set if it started as a founder whose log has seen no election.
	unelected bool
	// waitingAt is where its log ends, if it has had to wait after a reboot.
	waitingAt atomic.Pointer[logEnd]
	running   atomic.Pointer[runningServer]
	founded   atomic.Pointer[founding]
	// amending is held while founded or the directory is changed, which they no longer are once the member has ended.
	amending sync.Mutex
	ended    bool
	ping     http.Handler
	links    links
	// admits reports whether a caller may exchange raft's messages with this member.
	admits func(r *http.Request) bool
}

type runningServer struct {
	*etcdserver.EtcdServer
	elector *elector
	doubts  *doubts
	peers   http.Handler
}

func (d *peerDoor) open(e *elector, doubts *doubts) {
	server := e.server
	d.running.Store(&runningServer{server, e, doubts, etcdhttp.NewPeerHandler(server.Logger(), server)})
}

// ServeHTTP implements http.Handler.
func (d *peerDoor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// The founders are stored before the server runs, so they are read after it.
	server := d.running.Load()
	s := standing{founding: *d.founded.Load()}
	s.greeting(callerOf(r), server != nil).put(w.Header())
	w.Header().Set(stageHeader, d.stage(server))
	switch {
	case server == nil && (r.URL.Path != standingPath || !d.empty.Load()):
		http.Error(w, "this member is starting", http.StatusServiceUnavailable)
		return
	case r.URL.Path == alivePath:
		return
	case r.URL.Path == pingPath:
		d.ping.ServeHTTP(w, r)
		return
	case r.URL.Path == markPath:
		serveMark(w, r, server.EtcdServer)
		return
	case r.URL.Path == doubtPath:
		server.doubts.serve(w, r)
		return
	case r.URL.Path == secondPath:
		server.elector.serveSecond(w, r)
		return
	case r.URL.Path == campaignPath:
		server.elector.serveCampaign(w, r)
		return
	case strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) && !d.admits(r):
		http.Error(w, "one of the two members is from before the store was last emptied or restored", http.StatusServiceUnavailable)
		return
	case r.URL.Path != standingPath:
		if strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
			d.links.hold(r.Context(), callerOf(r))
		}
		server.peers.ServeHTTP(w, r)
		return
	case server != nil:
		// After a restart etcd counts nothing as applied until there is a new entry, which such a founder gets only once the asker has started.
		whole := d.unelected && len(server.Cluster().Members()) == len(s.Founders)+1
		if server.AppliedIndex() == 0 && !whole || server.AppliedIndex() < server.CommittedIndex() {
			http.Error(w, errReadingLog.Error(), http.StatusServiceUnavailable)
			return
		}
		s.Store = server.Cluster().ID()
		for _, each := range server.Cluster().Members() {
			if len(each.ClientURLs) == 0 {
				s.Unused = append(s.Unused, each.ID)
			}
		}
	}
	_ = json.NewEncoder(w).Encode(s) // the asker tries again
}

// peerTLS admits only the members of this store.
func (m *member) peerTLS() *tls.Config {
	c := m.creds.ServerTLS()
	inFleet := c.VerifyConnection
	c.VerifyConnection = func(state tls.ConnectionState) error {
		if err := inFleet(state); err != nil {
			return err
		}
		peer, err := pki.PeerOf(state)
		if err == nil && !m.fellow(peer) {
			err = fmt.Errorf("%s is not a member of this store", peer.Name)
		}
		return err
	}
	return c
}

// peerClient calls the other members' peer ports.
func (m *member) peerClient(timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: &http.Transport{
		TLSClientConfig: m.creds.ClientTLS(transport.RoleStore), DialContext: mtls.TCPDialer(m.self.Peer).DialContext,
	}}
}

// fellow reports whether a peer may be a member of this store. One that the
// configuration does not list is being added, by a newer configuration.
func (m *member) fellow(peer transport.Peer) bool {
	return peer.Role == transport.RoleStore && peer.Cell == m.cell
}

// cutRevoked returns the peer port's ConnState, which trusts a connection once its member
// has shown a certificate, and closes it once that is revoked.
func (m *member) cutRevoked() func(net.Conn, http.ConnState) {
	var mu sync.Mutex
	stops := map[net.Conn]func(){}
	return func(conn net.Conn, state http.ConnState) {
		mu.Lock()
		defer mu.Unlock()
		secured, _ := conn.(*tls.Conn) // the listener makes no other
		switch stop, followed := stops[conn]; {
		case state == http.StateActive && !followed:
			lobby.Trust(secured.NetConn())
			stops[conn] = m.creds.OnRevoked(secured.ConnectionState(), func() { secured.NetConn().Close() })
		case state == http.StateClosed && followed:
			stop()
			delete(stops, conn)
		}
	}
}

// beginning is how a member with no data starts.
type beginning struct {
	founding      bool
	store, member types.ID
	peers         types.URLsMap
	// disk names this member's, and founders the others', if it founds the store.
	disk     string
	founders map[string]string
}

// begin waits until it is safe for a member with no data to start.
func (m *member) begin(ctx context.Context, disk string) (beginning, error) {
	founders, err := membership.NewClusterFromURLsMap(zap.NewNop(), m.token(), m.configured())
	if err != nil {
		return beginning{}, err
	}
	client := m.peerClient(m.Timing.FirstAnswer())
	defer client.CloseIdleConnections()
	rest, err := etcd.Open(nil, m.Config, m.cell, m.creds, m.self.Addr)
	if err != nil {
		return beginning{}, err
	}
	defer rest.Close()

	b := beginning{founding: true, store: founders.ID(), member: founders.MemberByName(m.self.Name).ID, peers: m.configured(), disk: disk}
	for complained := time.Now(); ; {
		disks, denied, err := m.survey(ctx, client, b)
		switch {
		// A joiner need not wait for one that is down. But etcd would take a stale list from one that is reading its log, and fail.
		case !denied && (err == nil || !b.founding && !errors.Is(err, errReadingLog)):
			b.founders = disks
			return b, nil
		case !b.founding:
			err = errors.New("not every member has heard of this one yet, and etcd may ask any of them")
		case denied:
			var added beginning
			if added, err = m.replace(ctx, rest); err == nil {
				b = added
				continue
			}
			err = fmt.Errorf("joining needs a majority of the members; if that is lost for good, restore the store from a snapshot: %w", err)
		}
		if time.Since(complained) > complainEvery {
			complained = time.Now()
			m.Log.Warn("this member has no data, and is waiting for the others", "error", err)
		}
		select {
		case <-ctx.Done():
			return beginning{}, ctx.Err()
		case <-time.After(askEvery):
		}
	}
}

// survey reports whether any other member denies that this one may begin so: it
// is in another store, does not list that id as unused, or knows it as another
// disk's. It also returns their disks. The error is set unless all have answered.
func (m *member) survey(ctx context.Context, client *http.Client, b beginning) (disks map[string]string, denied bool, err error) {
	var asking sync.WaitGroup
	answers, failed := make([]standing, len(m.all)), make([]error, len(m.all))
	for i, other := range m.all {
		if other.Name == m.self.Name {
			continue
		}
		asking.Go(func() { answers[i], failed[i] = ask(ctx, client, other) })
	}
	asking.Wait()
	disks = map[string]string{}
	for i, s := range answers {
		otherDisk := b.founding && cmp.Or(s.Founders[m.self.Name], b.disk) != b.disk
		denied = denied || s.Store != 0 && (s.Store != b.store || !slices.Contains(s.Unused, b.member) || otherDisk)
		if s.Disk != "" {
			disks[m.all[i].Name] = s.Disk
		}
	}
	return disks, denied, errors.Join(failed...)
}

func ask(ctx context.Context, client *http.Client, other config.StoreMember) (s standing, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+other.Peer+standingPath, nil)
	if err != nil {
		return s, err
	}
	response, err := client.Do(request)
	if err != nil {
		return s, fmt.Errorf("%s: %w", other.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		if why, _ := io.ReadAll(io.LimitReader(response.Body, maxStanding)); strings.TrimSpace(string(why)) == errReadingLog.Error() {
			return s, fmt.Errorf("%s: %w", other.Name, errReadingLog)
		}
		return s, fmt.Errorf("%s is starting", other.Name)
	}
	return s, json.NewDecoder(io.LimitReader(response.Body, maxStanding)).Decode(&s)
}

// was reports whether a listed member is an earlier self of this one. A member gets its name only once it has run,
// so a try that was cut short is known by having no other member's address.
func (m *member) was(listed *pb.Member) bool {
	at := func(each config.StoreMember) bool {
		return slices.Equal(listed.GetPeerURLs(), urls(each.Peer).StringSlice())
	}
	return listed.GetName() == m.self.Name || at(m.self) || listed.GetName() == "" && !slices.ContainsFunc(m.all, at)
}

// replace removes this member's old self, if it is listed, and adds a new one.
func (m *member) replace(ctx context.Context, rest *etcd.Client) (beginning, error) {
	own := urls(m.self.Peer).StringSlice()
	b := beginning{peers: types.URLsMap{m.self.Name: urls(m.self.Peer)}}
	err := rest.Do(ctx, func(ctx context.Context, cc *grpc.ClientConn) error {
		cluster := pb.NewClusterClient(cc)
		listed, err := cluster.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
		if err != nil {
			return err
		}
		for _, old := range listed.GetMembers() {
			if m.was(old) {
				if _, err := cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: old.GetID()}); err != nil {
					return err
				}
				m.Log.Warn("removed this member's old self from the store", "id", types.ID(old.GetID()).String())
			}
		}
		added, err := cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: own})
		b.store, b.member = types.ID(added.GetHeader().GetClusterId()), types.ID(added.GetMember().GetID())
		for _, other := range added.GetMembers() {
			if err == nil && other.GetID() != added.GetMember().GetID() {
				b.peers[types.ID(other.GetID()).String()], err = types.NewURLs(other.GetPeerURLs())
			}
		}
		return err
	})
	return b, err
}
