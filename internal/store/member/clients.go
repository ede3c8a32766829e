package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
)

const kvMethods = "/etcdserverpb.KV/"

// alarm tells its reader, if it has room, of a request that is taking long.
type alarm chan struct{}

func (a alarm) raise() {
	select {
	case a <- struct{}{}:
	default:
	}
}

func (a alarm) after(d time.Duration) *time.Timer { return time.AfterFunc(d, a.raise) }

// underOneLeader runs a request, and fails it when the leader changes if the client has asked for that.
func underOneLeader(ctx context.Context, server *etcdserver.EtcdServer, run func(context.Context) error) error {
	if len(metadata.ValueFromIncomingContext(ctx, etcd.ImpatientKey)) == 0 {
		return run(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	changed := server.LeaderChangedNotify()
	go func() {
		select {
		case <-changed:
			cancel(rpctypes.ErrGRPCLeaderChanged)
		case <-ctx.Done():
		}
	}()
	err := run(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, rpctypes.ErrGRPCLeaderChanged) {
		return cause
	}
	return err
}

// clientServer serves etcd's gRPC API and the member's usage.
func (m *member) clientServer(server *etcdserver.EtcdServer, peers *links, doubts *doubts, waiting, slow alarm) *grpc.Server {
	meter := &meter{run: m.self.Name + "#" + rand.Text()}
	unary := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := m.admit(ctx, info.FullMethod, request); err != nil {
			return nil, err
		}
		if len(metadata.ValueFromIncomingContext(ctx, etcd.CutKey)) > 0 {
			_ = grpc.SetHeader(ctx, metadata.MD{etcd.CutKey: peers.missing(m.self.Name, m.all)}) // it fails only once the caller has gone
		}
		began := time.Now()
		defer waiting.after(m.Timing.Store().LeaderBeat()).Stop()
		defer slow.after(cmp.Or(m.slowRequest, m.Timing.Store().Late())).Stop()
		var response any
		err := underOneLeader(ctx, server, func(ctx context.Context) error {
			run := func() (err error) {
				response, err = handle(ctx, request)
				return err
			}
			if info.FullMethod == pb.KV_Txn_FullMethodName {
				return doubts.unlessOpen(run)
			}
			return run()
		})
		if strings.HasPrefix(info.FullMethod, kvMethods) {
			meter.count(request, response, time.Since(began))
		}
		return response, err
	}
	stream := func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if err := m.admit(stream.Context(), info.FullMethod, nil); err != nil {
			return err
		}
		return underOneLeader(stream.Context(), server, func(ctx context.Context) error {
			return handle(service, meteredStream{stream, meter, ctx})
		})
	}
	clients := v3rpc.Server(server, nil, unary,
		grpc.Creds(etcd.Revocable(credentials.NewTLS(m.creds.ServerTLS()), m.creds)),
		grpc.ChainStreamInterceptor(stream),
		grpc.ConnectionTimeout(10*time.Second),
		// A client that gave this member up during a partition never said so.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second}),
	)
	usage := func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		request := &emptypb.Empty{}
		if err := decode(request); err != nil {
			return nil, err
		}
		return intercept(ctx, request, &grpc.UnaryServerInfo{FullMethod: "/" + etcd.UsageService + "/" + etcd.UsageMethod}, meter.report)
	}
	clients.RegisterService(&grpc.ServiceDesc{
		ServiceName: etcd.UsageService, Methods: []grpc.MethodDesc{{MethodName: etcd.UsageMethod, Handler: usage}},
	}, nil)
	return clients
}

// meter counts the load on this run of a member.
type meter struct {
	run   string
	mu    sync.Mutex
	usage etcd.Usage
}

func (m *meter) count(request, response any, took time.Duration) {
	txn, _ := request.(*pb.TxnRequest)
	attempts, read := lockAttempts(txn), 0
	switch r := response.(type) {
	case *pb.TxnResponse:
		read = etcd.RecordsIn(r)
	case *pb.RangeResponse:
		read = len(r.GetKvs())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.usage.Count(took)
	m.usage.LockAttempts += attempts
	m.usage.RecordsRead += uint64(read)
}

func lockAttempts(txn *pb.TxnRequest) (n uint64) {
	for _, ops := range [][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			if n += lockAttempts(op.GetRequestTxn()); strings.HasPrefix(string(op.GetRequestPut().GetKey()), store.LockPrefix) {
				n++
			}
		}
	}
	return n
}

func (m *meter) report(context.Context, any) (any, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	encoded, err := json.Marshal(etcd.Usage{Runs: map[string]etcd.Usage{m.run: m.usage}})
	return wrapperspb.Bytes(encoded), err
}

type meteredStream struct {
	grpc.ServerStream
	meter *meter
	ctx   context.Context
}

// Context implements grpc.ServerStream.
func (s meteredStream) Context() context.Context { return s.ctx }

// SendMsg implements grpc.ServerStream.
func (s meteredStream) SendMsg(message any) error {
	if r, ok := message.(*pb.WatchResponse); ok {
		s.meter.mu.Lock()
		s.meter.usage.RecordsWatched += uint64(len(r.GetEvents()))
		s.meter.mu.Unlock()
	}
	return s.ServerStream.SendMsg(message)
}
