package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"cellmend/internal/pki"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// admit refuses a request that the caller's certificate does not allow. A stream has no request.
func (m *member) admit(ctx context.Context, method string, request any) error {
	var state credentials.TLSInfo
	if p, ok := peer.FromContext(ctx); ok {
		state, _ = p.AuthInfo.(credentials.TLSInfo)
	}
	from, err := pki.PeerOf(state.State)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if err := m.allow(from, method, request); err != nil {
		return status.Errorf(codes.PermissionDenied, "%s has the role %q, which %v on %s", from.Name, from.Role, err, m.self.Name)
	}
	if from.Role == transport.RoleOperator {
		m.logChange(from, method, request)
	}
	return nil
}

// logChange records who has asked for more than a read, since no agent sees what an operator sends here.
func (m *member) logChange(from transport.Peer, method string, request any) {
	const message = "an operator asks for a change or a backup"
	switch method {
	case pb.KV_Txn_FullMethodName:
		txn, _ := request.(*pb.TxnRequest)
		if writes := writesIn(slices.Concat(txn.GetSuccess(), txn.GetFailure())); len(writes) > 0 {
			m.Log.Info(message, "by", from.Name, "keys", len(writes), "first", writes[0].Key, "last", writes[len(writes)-1].Key)
		}
	case pb.KV_Range_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Maintenance_Status_FullMethodName, pb.Cluster_MemberList_FullMethodName:
	default:
		m.Log.Info(message, "by", from.Name, "method", method)
	}
}

func (m *member) allow(from transport.Peer, method string, request any) error {
	var also []string
	var writes func(*store.Txn) error
	switch {
	case from.Role == transport.RoleOperator || m.fellow(from):
		return nil
	case from.Role == transport.RoleAgent && (m.cell == "" || from.Cell == m.cell):
		also = []string{pb.Watch_Watch_FullMethodName, pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName}
	case from.Role == transport.RoleAgent:
		also, writes = []string{pb.Watch_Watch_FullMethodName}, store.VisitorMay
	case from.Role == transport.RoleHost && m.cell != "" && from.Cell == m.cell:
		also = []string{pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName}
		writes = func(txn *store.Txn) error { return store.HostMay(m.Config.Fleet, m.cell, from.Name, txn) }
		mayRead := func(key, end []byte) error { return store.HostMayRead(from.Name, string(key), string(end)) }
		if err := eachRead(request, mayRead); err != nil {
			return err
		}
	default:
		return fmt.Errorf("may not call %s", method)
	}
	txn, isTxn := request.(*pb.TxnRequest)
	switch {
	case isTxn && writes != nil:
		return writes(writesOf(txn))
	case isTxn || method == pb.KV_Range_FullMethodName || slices.Contains(also, method):
		return nil
	}
	return fmt.Errorf("may not call %s", method)
}

// eachRead checks every key or range that a request could read or compare.
func eachRead(request any, check func(key, end []byte) error) (err error) {
	switch r := request.(type) {
	case *pb.RangeRequest:
		if r != nil {
			return check(r.GetKey(), r.GetRangeEnd())
		}
	case *pb.TxnRequest:
		for _, c := range r.GetCompare() {
			err = cmp.Or(err, check(c.GetKey(), c.GetRangeEnd()))
		}
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			err = cmp.Or(err, eachRead(op.GetRequestRange(), check), eachRead(op.GetRequestTxn(), check))
		}
	}
	return err
}

// writesOf keeps every write that a request could make, and only those of its
// conditions that pin one key's value.
func writesOf(request *pb.TxnRequest) *store.Txn {
	txn := &store.Txn{Then: writesIn(request.GetSuccess())}
	if len(request.GetCompare()) > 0 {
		txn.Else = writesIn(request.GetFailure())
	}
	for _, c := range request.GetCompare() {
		switch key := string(c.GetKey()); {
		case len(c.GetRangeEnd()) > 0 || c.GetResult() != pb.Compare_EQUAL:
		case c.GetTarget() == pb.Compare_VERSION && c.GetVersion() == 0:
			txn.If = append(txn.If, store.Is(key, nil))
		case c.GetTarget() == pb.Compare_VALUE:
			txn.If = append(txn.If, store.Cond{Key: key, Test: store.Equal, Value: c.GetValue()})
		}
	}
	return txn
}

func writesIn(requests []*pb.RequestOp) (ops []store.Op) {
	for _, request := range requests {
		switch r := request.GetRequest().(type) {
		case *pb.RequestOp_RequestPut:
			ops = append(ops, store.Put(string(r.RequestPut.GetKey()), r.RequestPut.GetValue()).Under(store.LeaseID(r.RequestPut.GetLease())))
		case *pb.RequestOp_RequestDeleteRange:
			ops = append(ops, store.Op{Kind: store.OpDelete, Key: string(r.RequestDeleteRange.GetKey()), End: string(r.RequestDeleteRange.GetRangeEnd())})
		case *pb.RequestOp_RequestTxn:
			ops = append(ops, store.Nest(writesOf(r.RequestTxn)))
		}
	}
	return ops
}
