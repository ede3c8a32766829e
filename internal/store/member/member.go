// Package member runs one member of a store, on etcd's server library.
//
// Both of its ports take only the fleet's certificates, and each role gets only
// what it needs. A member with no data never takes up an identity that may have
// voted: it founds a store only when every other member agrees that it is new,
// and otherwise has its old self removed and joins as a new member. One that has rebooted
// votes only once the store can lose nothing by that, or else has the store reopened.
package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	etcdtls "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"cellmend/internal/config"
	"cellmend/internal/logqueue"
	"cellmend/internal/pki"
	"cellmend/internal/timing"
	"cellmend/internal/transport/lobby"
	"cellmend/internal/transport/mtls"
)

// retention is the least history that a store keeps. A watcher that has been away longer lists again.
const retention = 5 * time.Minute

// catchUpEntries of the log stay in memory for a member that lags. One further behind is sent
// the whole store, which is small. Since an entry packs many requests, etcd's 5,000 can be far larger.
const catchUpEntries = 1000

// keptFiles is how many log files and snapshots stay on disk, unless a restart needs more.
const keptFiles = 2

// batchInterval is how often etcd syncs its database file. A write is answered from its log, which is synced at once.
const batchInterval = time.Second

// UseSmallSegments makes etcd set aside 16 MiB of disk for its log, not 128. It
// holds for the whole process, so it must be called before any member runs.
func UseSmallSegments() { wal.SegmentSizeBytes = 8 << 20 }

// Options name a member.
type Options struct {
	// EarlierAuthority lets Restore take a backup that was made under other certificate authorities.
	EarlierAuthority bool
	Config           *config.Config
	Name             string
	// DataDir gets a directory with the member's name, so that no member can start on another's data.
	DataDir string
	Log     *slog.Logger
	// Timing is the default if it is zero.
	Timing timing.Policy
	// slowRequest, if set, replaces the policy's, for tests.
	slowRequest time.Duration
	// abrupt, for tests, stops a leader without handing over.
	abrupt bool
	// started, for tests, is given the server once it runs.
	started func(*etcdserver.EtcdServer)
}

// member is a member's place in the configuration.
type member struct {
	Options
	self config.StoreMember
	all  []config.StoreMember
	// cell is "" in the global store.
	cell  string
	creds *pki.Credentials
	cuts  cuts
}

func find(o Options) (*member, error) {
	self, where, cell, err := o.Config.StoreMember(o.Name)
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	o.Timing = cmp.Or(o.Timing, timing.Default())
	return &member{Options: o, self: self, all: where.Members, cell: cell}, err
}

func (m *member) dir() string { return filepath.Join(m.DataDir, m.self.Name) }

func (m *member) hasData() bool { return wal.Exist(datadir.ToWALDir(m.dir())) }

// token and the peer addresses decide the ids of a store and its first members.
func (m *member) token() string { return m.Config.Fleet + "/" + m.cell }

func urls(addr string) types.URLs { return types.URLs{url.URL{Scheme: "https", Host: addr}} }

func (m *member) configured() types.URLsMap {
	peers := types.URLsMap{}
	for _, each := range m.all {
		peers[each.Name] = urls(each.Peer)
	}
	return peers
}

// maxHandshakes bounds the connections at each port that have not yet shown a certificate.
const maxHandshakes = 1024

// Run serves until ctx ends.
func Run(ctx context.Context, o Options) error {
	m, err := find(o)
	if err != nil {
		return err
	}
	if m.creds, err = pki.Load(o.Config.Certs, o.Config.Fleet, m.self.Name); err != nil {
		return err
	}
	founded, err := m.readFounding()
	if err == nil {
		err = m.dropBlankLog(founded)
	}
	if err != nil {
		return err
	}
	peerPort, err := mtls.ListenTCP(ctx, m.self.Peer)
	if err != nil {
		return err
	}
	asking := m.peerClient(m.Timing.FirstAnswer())
	defer asking.CloseIdleConnections()
	door := &peerDoor{unelected: m.unelected(founded)}
	door.ping = m.pingHandler(door)
	door.admits = (&porter{member: m, client: asking, door: door}).admits
	defer door.end()
	door.empty.Store(!m.hasData())
	door.founded.Store(&founded)
	peers := &http.Server{
		Handler: door, ConnState: m.cutRevoked(), ConnContext: withAdmission, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(m.Log.Handler(), slog.LevelDebug),
	}
	failed := make(chan error, 2)
	go func() { failed <- peers.Serve(tls.NewListener(lobby.Listener(peerPort, maxHandshakes), m.peerTLS())) }()
	defer peers.Close()

	var start beginning
	if door.empty.Load() {
		if start, err = m.begin(ctx, founded.Disk); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	if door.empty.Load() {
		roster := founding{Disk: founded.Disk, Founders: start.founders}
		if err := roster.write(m.dir()); err != nil {
			return err
		}
		door.founded.Store(&roster)
	}
	if err := m.awaitOwnLife(ctx, asking, founded.Life); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return m.setAside(err)
	}
	sure := door.empty.Load()
	if !sure {
		if sure, err = m.awaitSafeStart(ctx, asking, door); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	clientPort, err := mtls.ListenTCP(ctx, m.self.Addr)
	if err != nil {
		return err
	}
	defer clientPort.Close()
	short, broken := make(shortLog, 1), false
	outlived, differs := make(alarm, 1), make(alarm, 1)
	conflicts := new(conflict)
	server, err := m.newServer(start, short, conflicts)
	if err != nil {
		return fmt.Errorf("starting from %s: %w", m.dir(), err)
	}
	doubts := &doubts{member: m, server: server, door: door, raised: make(alarm, 1)}
	if !sure || m.stoppedInDoubt() {
		if err := doubts.add(rand.Text()); err != nil {
			server.Cleanup()
			return err
		}
	}
	witness := m.beginWitness()
	server.Start()
	defer func() {
		if !broken { // stopping would wait for raft, which has ended
			m.stop(server)
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	go m.limitPeerSilence(ctx)
	e := &elector{server: server, client: m.peerClient(m.Timing.FirstAnswer()), timing: m.Timing, log: m.Log}
	defer e.client.CloseIdleConnections()
	door.open(e, doubts)
	waiting, slow := make(alarm, 1), make(alarm, 1)
	history := &historian{member: m, client: asking, server: server, door: door, conflict: conflicts}
	var doubting sync.WaitGroup
	doubting.Go(func() { e.doubtLeader(ctx, slow) })
	doubting.Go(func() { e.watchLeader(ctx, waiting, m.cell == "") })
	doubting.Go(func() { m.vetPeers(ctx, server) })
	doubting.Go(func() { m.keepLife(ctx, server, door) })
	doubting.Go(func() { m.watchLife(ctx, asking, door, outlived) })
	doubting.Go(func() { history.watch(ctx, differs) })
	doubting.Go(func() { doubts.settle(ctx, asking) })
	doubting.Go(func() { witness.keep(ctx, server) })
	defer doubting.Wait()
	defer cancel()
	clients := m.clientServer(server, &door.links, doubts, waiting, slow)
	go func() { failed <- clients.Serve(lobby.Listener(clientPort, maxHandshakes)) }()
	defer clients.Stop()
	if m.abrupt {
		defer peers.Close() // a dead member does not answer while its files are being closed
	}
	if m.started != nil {
		m.started(server)
	}
	m.Log.Info("the store member is running", "addr", m.self.Addr, "id", server.MemberID().String())

	select {
	case <-ctx.Done():
		return nil
	case err := <-failed:
		return err
	case <-short:
		broken = true
		return m.setAside(ErrOldDisk)
	case <-outlived:
		m.cuts.halt(server)
		return m.setAside(ErrOtherLife)
	case <-differs:
		m.cuts.halt(server)
		return m.setAside(ErrOtherHistory)
	case <-server.StopNotify():
		return errors.New("etcd stopped by itself. If its log says that this member was removed, empty the data directory and start it again")
	}
}

// stop hands the lead to another member if that is quick, as it is unless the others are stopping too.
func (m *member) stop(server *etcdserver.EtcdServer) {
	defer m.cuts.halt(server)
	if m.abrupt {
		return
	}
	handed := make(chan error, 1)
	go func() { handed <- server.TryTransferLeadershipOnShutdown() }()
	select {
	case err := <-handed:
		if err != nil {
			server.Logger().Info("stopping with no new leader", zap.Error(err))
		}
	case <-time.After(m.Timing.RoundTrip):
	}
}

// newServer makes etcd's server without its embed package, which would neither dial
// peers from a loopback address nor let the ports check roles.
func (m *member) newServer(b beginning, short shortLog, conflicts *conflict) (*etcdserver.EtcdServer, error) {
	logs := zap.NewProductionConfig()
	// etcd logs with its locks held, so it must not wait for a reader of standard error.
	core := zapcore.NewCore(zapcore.NewJSONEncoder(logs.EncoderConfig), logqueue.New(os.Stderr), zap.ErrorLevel)
	core = quietCore{zapcore.NewSamplerWithOptions(core, time.Second, logs.Sampling.Initial, logs.Sampling.Thereafter)}
	logger := zap.New(zapcore.NewTee(core, conflicts), zap.AddCaller(), zap.WithPanicHook(short))
	files := pki.Paths(m.Config.Certs, m.self.Name)
	dialing := etcdtls.TLSInfo{
		CertFile: files.Cert, KeyFile: files.Key, TrustedCAFile: files.CA, MinVersion: tls.VersionTLS13, Logger: logger,
	}
	if fleetRoots.Load() {
		dialing.TrustedCAFile = ""
	}
	if source, ok := mtls.TCPDialer(m.self.Peer).LocalAddr.(*net.TCPAddr); ok {
		dialing.LocalAddr = source.IP.String()
	}
	usual := embed.NewConfig()
	server, err := etcdserver.NewServer(etcdconfig.ServerConfig{
		Name: m.self.Name, DataDir: m.dir(), Logger: logger,
		ClientURLs: urls(m.self.Addr), PeerURLs: urls(m.self.Peer), PeerTLSInfo: dialing,
		InitialPeerURLsMap: b.peers, InitialClusterToken: m.token(), NewCluster: b.founding,
		AutoCompactionMode: embed.CompactorModePeriodic, AutoCompactionRetention: retention,

		TickMs: usual.TickMs, ElectionTicks: usual.ElectionTicks(), PreVote: usual.PreVote,
		InitialElectionTickAdvance: usual.InitialElectionTickAdvance,
		SnapshotCount:              usual.SnapshotCount, SnapshotCatchUpEntries: catchUpEntries,
		MaxSnapFiles: keptFiles, MaxWALFiles: keptFiles,
		MaxTxnOps: usual.MaxTxnOps, MaxRequestBytes: usual.MaxRequestBytes, MaxConcurrentStreams: usual.MaxConcurrentStreams,
		StrictReconfigCheck: usual.StrictReconfigCheck, MaxLearners: usual.MaxLearners,
		AuthToken: usual.AuthToken, BcryptCost: usual.BcryptCost, TokenTTL: usual.AuthTokenTTL,
		WarningApplyDuration: usual.WarningApplyDuration, WarningUnaryRequestDuration: usual.WarningUnaryRequestDuration,
		DowngradeCheckTime: usual.DowngradeCheckTime, CompactHashCheckTime: usual.CompactHashCheckTime,
		V2Deprecation: usual.V2DeprecationEffective(), ServerFeatureGate: usual.ServerFeatureGate, Metrics: usual.Metrics,
		BackendFreelistType: "hashmap", BackendBatchInterval: batchInterval,
	})
	if err != nil {
		return nil, err
	}
	// A leader sends a snapshot to a member that is ahead of it too, and panics if it has none yet. A lone member has nobody
	// to send one to. It stands for election at its first tick, and raft panics if a snapshot has just cut the entry that it looks for.
	if len(b.peers) > 1 {
		server.ForceSnapshot()
	}
	return server, nil
}

// quietCore drops the error that etcd logs when it looks for a new member's
// storage version before the first sync of its database file. It looks again.
type quietCore struct{ zapcore.Core }

// Check implements zapcore.Core.
func (c quietCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == "failed to update storage version" {
		return checked
	}
	return c.Core.Check(entry, checked)
}
