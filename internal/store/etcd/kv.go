package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"cellmend/internal/store"
)

// Txn implements store.KV.
func (c *Client) Txn(txn *store.Txn) (store.Result, error) {
	r := request{path: &c.reads, moving: repeats}
	encoded, writes := encodeTxn(txn), txn.Writes()
	if writes {
		encoded, r.path = asWrite(encoded), &c.writes
	}
	switch {
	case txn.Listing:
		r.path, r.moving = nil, stays
	case txn.Changes() && txn.Impatient:
		r.moving = fails
	case txn.Changes():
		r.moving = stays
	}
	var result store.Result
	r.send = func(ctx context.Context, cc *grpc.ClientConn) (int, error) {
		response, err := pb.NewKVClient(cc).Txn(ctx, encoded)
		if err != nil {
			return 0, err
		}
		if result = decodeTxn(response); writes {
			result = result.Results[0]
		}
		result.Revision = response.GetHeader().GetRevision()
		return RecordsIn(response), nil
	}
	err := c.call(r)
	return result, err
}

// callLease makes a request about a lease. A second grant only leaves a lease with no keys to run out.
func (c *Client) callLease(p *path, send func(context.Context, *grpc.ClientConn) (int, error)) error {
	return c.call(request{send: send, path: p, moving: repeats})
}

// asWrite adds a put that never runs. etcd then takes the request through its
// log, and refuses it when out of space, whatever its version makes of nested puts.
func asWrite(request *pb.TxnRequest) *pb.TxnRequest {
	return &pb.TxnRequest{
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}},
		Failure: encodeOps([]store.Op{store.Put(store.Root+"never", nil)}),
	}
}

// Grant implements store.KV. etcd counts in whole seconds, and grants two at least.
func (c *Client) Grant(ttl time.Duration) (store.LeaseID, error) {
	var id store.LeaseID
	err := c.callLease(&c.writes, func(ctx context.Context, cc *grpc.ClientConn) (int, error) {
		response, err := pb.NewLeaseClient(cc).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64((ttl + time.Second - 1) / time.Second)})
		id = store.LeaseID(response.GetID())
		return 0, err
	})
	return id, err
}

// Renew implements store.KV.
func (c *Client) Renew(lease store.LeaseID) error {
	return c.callLease(&c.reads, func(ctx context.Context, cc *grpc.ClientConn) (int, error) {
		stream, err := pb.NewLeaseClient(cc).LeaseKeepAlive(ctx)
		if err != nil {
			return 0, err
		}
		// If these fail, Recv gives the reason.
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)})
		_ = stream.CloseSend()
		response, err := stream.Recv()
		if err == nil && response.GetTTL() <= 0 {
			err = store.ErrNoLease
		}
		return 0, err
	})
}

// Revoke implements store.KV.
func (c *Client) Revoke(lease store.LeaseID) error {
	return c.callLease(&c.writes, func(ctx context.Context, cc *grpc.ClientConn) (int, error) {
		_, err := pb.NewLeaseClient(cc).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(lease)})
		return 0, err
	})
}

func encodeTxn(txn *store.Txn) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: encodeOps(txn.Then), Failure: encodeOps(txn.Else)}
	for _, cond := range txn.If {
		compare := &pb.Compare{Key: []byte(cond.Key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: cond.Value}}
		switch cond.Test {
		case store.Absent:
			compare.Target, compare.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{}
		case store.Above:
			compare.Result = pb.Compare_GREATER
		case store.Below:
			compare.Result = pb.Compare_LESS
		}
		request.Compare = append(request.Compare, compare)
	}
	return request
}

func encodeOps(ops []store.Op) []*pb.RequestOp {
	encoded := make([]*pb.RequestOp, len(ops))
	for i, op := range ops {
		key, end, out := []byte(op.Key), []byte(op.End), &pb.RequestOp{}
		switch op.Kind {
		case store.OpPut:
			out.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: op.Value, Lease: int64(op.Lease)}}
		case store.OpDelete:
			out.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}
		case store.OpTxn:
			out.Request = &pb.RequestOp_RequestTxn{RequestTxn: encodeTxn(op.Txn)}
		default:
			get := &pb.RangeRequest{Key: key, RangeEnd: end, Limit: int64(op.Limit), KeysOnly: op.KeysOnly, CountOnly: op.Kind == store.OpCount}
			if op.After > 0 {
				get.MinModRevision = op.After + 1
			}
			out.Request = &pb.RequestOp_RequestRange{RequestRange: get}
		}
		encoded[i] = out
	}
	return encoded
}

func decodeTxn(response *pb.TxnResponse) store.Result {
	result := store.Result{Succeeded: response.GetSucceeded(), Results: make([]store.Result, len(response.GetResponses()))}
	for i, op := range response.GetResponses() {
		if nested := op.GetResponseTxn(); nested != nil {
			result.Results[i] = decodeTxn(nested)
		} else if get := op.GetResponseRange(); get != nil {
			out := &result.Results[i]
			out.More, out.Count = get.GetMore(), get.GetCount()
			for _, kv := range get.GetKvs() {
				out.Pairs = append(out.Pairs, decodePair(kv))
			}
		}
	}
	return result
}

func decodePair(kv *mvccpb.KeyValue) store.Pair {
	return store.Pair{Key: string(kv.GetKey()), Value: kv.GetValue(), Revision: kv.GetModRevision()}
}

// RecordsIn counts the keys that a transaction returned.
func RecordsIn(response *pb.TxnResponse) (n int) {
	for _, op := range response.GetResponses() {
		n += len(op.GetResponseRange().GetKvs()) + RecordsIn(op.GetResponseTxn())
	}
	return n
}
