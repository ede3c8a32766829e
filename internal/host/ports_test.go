package host_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/disk"
)

func (m *machine) placeOf(shard, id string) (*api.Registration, error) {
	request, placed := placing(id), new(api.Registration)
	request.Replica.Shard = shard
	return placed, m.call(request, placed)
}

func (m *machine) retire(r *api.Registration) {
	c := change(1, 1, record(1, "p"))
	c.Target.Shard, c.Target.Replica, c.Record.Shard = r.GetShard(), r.GetMember().GetId(), r.GetShard()
	m.send(&api.RetireRequest{Change: c})
}

// churn places and retires replicas at random, and fails if a database port passes to another shard.
func (m *machine) churn(shards, perShard int, event func() (emptied bool)) (placements int) {
	random, served := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	held := map[string][]*api.Registration{}
	for i := range 300 {
		shard := config.ShardName(1 + random.IntN(shards))
		if len(held[shard]) == perShard {
			m.retire(held[shard][0])
			held[shard] = held[shard][1:]
		} else if r, err := m.placeOf(shard, fmt.Sprint("x", i)); err == nil {
			addr := r.GetMember().GetDbAddr()
			if last := served[addr]; last != "" && last != shard {
				m.Fatalf("%s served %s, and now %s", addr, last, shard)
			}
			served[addr], held[shard], m.former = shard, append(held[shard], r), append(m.former, r)
			placements++
		} else if !api.Refused(err, api.Code_CODE_UNAVAILABLE) {
			m.Fatal(err)
		}
		if i%20 == 0 && event() {
			clear(held)
		}
	}
	return placements
}

func TestAReinstalledHostGivesNoPortToAnotherShard(t *testing.T) {
	m := newMachine(t)
	m.ports.Last = 200
	m.restartHost()
	placements := m.churn(20, 2, func() bool {
		m.disk.Replace(disk.NewMemory())
		m.former = nil
		m.ports.Last += 7
		m.restartHost()
		return true
	})
	if placements < 250 {
		t.Errorf("only %d were placed", placements)
	}
}

func TestAReinstalledHostWithFewerPortsThanShardsRefusesTheRest(t *testing.T) {
	m := newMachine(t)
	m.ports.Last, m.lends = 40, false
	m.restartHost()
	placements := m.churn(20, 1, func() bool {
		m.disk.Replace(disk.NewMemory())
		m.former = nil
		m.restartHost()
		return true
	})
	if placements < 50 {
		t.Errorf("only %d were placed", placements)
	}
	if _, err := m.placeOf("s0009", "late"); err == nil || !strings.Contains(err.Error(), "raise the last to 43 or more") {
		t.Errorf("got %v", err)
	}
	m.ports.Last = 43
	m.restartHost()
	_, err := m.placeOf("s0009", "late")
	m.check(err)
}

func TestAHostThatLendsPortsRefusesToReuseOne(t *testing.T) {
	m := newMachine(t)
	m.ports.Last = 40
	m.restartHost()
	if placements := m.churn(20, 1, func() bool { m.restartHost(); return false }); placements < 50 {
		t.Errorf("only %d were placed", placements)
	}
}

func TestAFailedPlacementTakesNoPorts(t *testing.T) {
	m := newMachine(t)
	m.disk.Full = true
	for i := range 10 {
		if _, err := m.placeOf("s", fmt.Sprint("x", i)); !api.Refused(err, api.Code_CODE_UNAVAILABLE) || !strings.Contains(err.Error(), "no space") {
			t.Fatalf("got %v", err)
		}
	}
	m.disk.Full = false
	m.place("r2")
	m.place("r3")
	m.expect("register", "register")
}
