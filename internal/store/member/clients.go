package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
)

const kvMethods = "/etcdserverpb.KV/"

// clientServer serves etcd's gRPC API and the member's usage. It tells slow, if
// that has room, of each request that takes long.
func (m *member) clientServer(server *etcdserver.EtcdServer, slow chan<- struct{}) *grpc.Server {
	meter := &meter{run: m.self.Name + "#" + rand.Text()}
	unary := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := m.admit(ctx, info.FullMethod, request); err != nil {
			return nil, err
		}
		began := time.Now()
		defer time.AfterFunc(cmp.Or(m.slowRequest, slowRequest), func() {
			select {
			case slow <- struct{}{}:
			default:
			}
		}).Stop()
		response, err := handle(ctx, request)
		if strings.HasPrefix(info.FullMethod, kvMethods) {
			meter.count(request, response, time.Since(began))
		}
		return response, err
	}
	stream := func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if err := m.admit(stream.Context(), info.FullMethod, nil); err != nil {
			return err
		}
		return handle(service, meteredStream{stream, meter})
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
}

// SendMsg implements grpc.ServerStream.
func (s meteredStream) SendMsg(message any) error {
	if r, ok := message.(*pb.WatchResponse); ok {
		s.meter.mu.Lock()
		s.meter.usage.RecordsWatched += uint64(len(r.GetEvents()))
		s.meter.mu.Unlock()
	}
	return s.ServerStream.SendMsg(message)
}
