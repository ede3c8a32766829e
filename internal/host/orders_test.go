package host_test

import (
	"testing"

	"cellmend/api"
)

func (m *machine) orders(known uint64, next string) *api.KeptOrders {
	m.Helper()
	request, kept := &api.OrdersRequest{Fleet: "f", Known: known}, new(api.KeptOrders)
	if next != "" {
		request.Next = &api.Signed{Body: []byte(next)}
	}
	m.check(m.call(request, kept))
	return kept
}

func TestOrdersOutlastALossOfPowerAndALateWrite(t *testing.T) {
	m := newMachine(t)
	first := m.orders(0, "first")
	if !m.orders(first.GetDigest(), "second").GetTaken() {
		t.Fatal("a write that followed a read was not taken")
	}
	m.check(m.reboot("h"))
	if late := m.orders(first.GetDigest(), "late"); late.GetTaken() || string(late.GetOrders().GetBody()) != "second" {
		t.Errorf("a late write was answered with %v", late)
	}
}

func TestAnotherCellsAgentOnlyReadsOrders(t *testing.T) {
	m := newMachine(t)
	kept := m.orders(0, "orders")
	m.from.Cell = "b"
	if read := m.orders(0, ""); string(read.GetOrders().GetBody()) != "orders" {
		t.Errorf("it read %v", read)
	}
	m.refused(api.Code_CODE_DENIED, &api.OrdersRequest{Fleet: "f", Known: kept.GetDigest(), Next: new(api.Signed)})
}

func TestDamagedOrdersAreIgnoredAndReplaced(t *testing.T) {
	m := newMachine(t)
	m.orders(0, "orders")
	m.world.Do(m.process, func() {
		file, err := m.disk.Mount(m.process).Open("/data/orders")
		if err == nil {
			_, err = file.WriteAt([]byte("!"), 15)
		}
		m.check(err)
	})
	m.check(m.run("h"))
	if kept := m.orders(0, ""); kept.GetDigest() != 0 || !m.orders(0, "new").GetTaken() {
		t.Errorf("the host has %v", kept)
	}
}
