package etcd_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
	"cellmend/internal/timing"
)

// slowMember answers reads at once, and writes late.
type slowMember struct {
	pb.UnimplementedKVServer
	health.UnimplementedHealthServer

	writeTakes time.Duration
	check      func(context.Context) error
	writes     atomic.Int32
}

func (m *slowMember) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return new(pb.RangeResponse), nil
}

func (m *slowMember) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	m.writes.Add(1)
	sched.Rest(ctx, m.writeTakes)
	nested := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{Succeeded: true}}}
	return &pb.TxnResponse{Responses: []*pb.ResponseOp{nested}}, ctx.Err()
}

func (m *slowMember) Check(ctx context.Context, _ *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	return new(health.HealthCheckResponse), m.check(ctx)
}

func TestOverdueWriteGoesOnOnlyWhileItsMemberRunsAndHasALeader(t *testing.T) {
	t.Parallel()
	policy := timing.Default()
	policy.RoundTrip *= 2 // for a crowded machine
	for name, c := range map[string]struct {
		check    func(context.Context) error
		succeeds bool
	}{
		"its disk is slow": {func(context.Context) error { return nil }, true},
		"it has no leader": {func(context.Context) error { return rpctypes.ErrGRPCNoLeader }, false},
		"it is frozen":     {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			must(t, err)
			server, member := grpc.NewServer(), &slowMember{writeTakes: 2 * policy.Store().Request(), check: c.check}
			pb.RegisterKVServer(server, member)
			health.RegisterHealthServer(server, member)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			turns := sched.NewReal()
			defer turns.Stop()
			client := etcd.Dial(turns, etcd.Options{Addrs: []string{listener.Addr().String()}, Timing: policy})
			defer client.Close()

			must(t, turns.Enter(func() { _, err = client.Txn(&store.Txn{Then: []store.Op{put("/k", "v")}, Impatient: true}) }))
			if (err == nil) != c.succeeds || member.writes.Load() != 1 {
				t.Errorf("the write was sent %d times, and ended with %v", member.writes.Load(), err)
			}
		})
	}
}
