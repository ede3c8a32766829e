package host_test

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/transport"
)

func recordOfFleet(id, term uint64, members ...string) *api.Record {
	r := record(term, members...)
	r.Origin = &api.Origin{Id: id}
	return r
}

func TestAReplicaOfAnotherFleetIsRetiredAndNeverStarted(t *testing.T) {
	m := newMachine(t)
	m.send(&api.StartRequest{Change: change(3, 1, recordOfFleet(7, 3, "r1", "f"))})
	m.expect("start")
	m.running["r1"] = false
	if err := m.call(&api.StartRequest{Change: change(4, 1, recordOfFleet(8, 4, "p", "r1"))}, new(api.Process)); err == nil {
		t.Error("it was started")
	}
	m.send(&api.RetireRequest{Change: change(1, 1, recordOfFleet(8, 1, "p", "f"))})
	m.expect("kill", "unregister")
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, placing("r1"))
}

func TestAReplicaThatHasHadATermIsNeitherNewNorWithdrawn(t *testing.T) {
	m := newMachine(t)
	m.send(&api.StartRequest{Change: change(3, 1, recordOfFleet(7, 3, "r1", "f"))})
	m.expect("start")
	m.from = transport.Peer{Role: transport.RoleOperator}
	again := placing("r1")
	again.NewShard = true
	m.refused(api.Code_CODE_WRONG_IDENTITY, again)
	m.refused(api.Code_CODE_FORBIDDEN_CHANGE, &api.WithdrawRequest{Target: identity("r1"), OriginId: 7})
	m.send(&api.WithdrawRequest{Target: identity("r1"), OriginId: 8})
	m.expect("kill", "unregister")
}
