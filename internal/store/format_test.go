package store_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"cellmend/api"
	"cellmend/internal/store"
)

func (r *rig) txn(m *store.Memory, op store.Op) (result store.Result) {
	r.t.Helper()
	r.operate(func() (err error) {
		result, err = m.Client(r.operator, "").Txn(&store.Txn{Then: []store.Op{op}})
		return err
	})
	return result.Results[0]
}

// secondVersion is a value as a later release would store it.
func secondVersion(rank uint64) []byte { return fmt.Appendf(nil, "1 %016x \x002 a new body", rank) }

const recordKey = store.Root + "view/record/s"

func TestNewerValueOutranksAnOlderOneOfALaterVersion(t *testing.T) {
	r := newRig(t)
	r.join("a1")
	b := r.join("b1")
	first := b.change("s")
	r.world.Run(time.Second)
	r.txn(r.cells["a"], store.Put(recordKey, secondVersion(first.GetTerm())))
	b.change("s")
	r.world.Run(time.Second)
	if mirrored, want := r.txn(r.cells["a"], store.Get(recordKey)).Value(), r.txn(r.global, store.Get(recordKey)).Value(); !bytes.Equal(mirrored, want) {
		t.Errorf("the mirror has %q, not %q", mirrored, want)
	}
}

func TestNewestValueIsRefusedAndKeptIfOfALaterVersion(t *testing.T) {
	r := newRig(t)
	a := r.join("a1")
	first := a.change("s")
	later := secondVersion(first.GetTerm() + 1)
	r.txn(r.global, store.Put(recordKey, later))
	r.txn(r.cells["a"], store.Put(recordKey, later))
	r.world.Run(10 * time.Second)
	if _, err := a.claim(store.Claim{Shard: "s", Record: first}); err == nil || !strings.Contains(err.Error(), `format "2"`) {
		t.Errorf("the claim gave %v", err)
	}
	for _, m := range []*store.Memory{r.global, r.cells["a"]} {
		if got := r.txn(m, store.Get(recordKey)).Value(); !bytes.Equal(got, later) {
			t.Errorf("it became %q", got)
		}
	}
	// Version 0.1 takes whatever follows the rank for a message.
	if err := new(api.Record).UnmarshalVT(later[len("1 0000000000000000 "):]); err == nil {
		t.Error("version 0.1 would read the body as a record")
	}
}

// unknownField is one that a later release might add to any message.
func unknownField() []byte {
	return protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "from a later release")
}

func withUnknownField[M interface{ UnmarshalVT([]byte) error }](t *testing.T, m M) M {
	t.Helper()
	if err := m.UnmarshalVT(unknownField()); err != nil {
		t.Fatal(err)
	}
	return m
}

func TestUnknownFieldsSurviveMirroringAndRefilling(t *testing.T) {
	r := newBareRig(t, 1)
	empty := r.global.Snapshot()
	r.operate(r.admin.Initialise)
	a := r.join("a1")
	reservation := a.reserve("s")
	r.operate(func() error {
		return r.admin.PutSpecs([]*api.Spec{withUnknownField(t, &api.Spec{Shard: "s", Revision: 1})})
	})
	r.operate(func() error {
		_, err := r.admin.PutHold(withUnknownField(t, &api.Hold{Scope: "s"}))
		return err
	})
	a.do(func() {
		r.wantError("the commit", reservation.Commit(withUnknownField(t, &api.Record{Shard: "s", Term: reservation.Term()})), nil)
	})
	r.startHost("a-host", withUnknownField(t, replicaOn("a-host", "s", "s-a1"))).process.Stop()
	r.world.Run(20 * time.Second) // the agent has packed the shard away by now

	r.global.Restore(empty)
	r.cells["a"].Restore(empty)
	r.world.Run(10 * time.Second)
	for m, kinds := range map[*store.Memory][]string{r.global: {"record", "spec", "hold"}, r.cells["a"]: {"record", "spec", "hold", "replica"}} {
		for _, kind := range kinds {
			if got := r.txn(m, store.Get(store.Root+"view/"+kind+"/").Prefix()).Value(); !bytes.Contains(got, unknownField()) {
				t.Errorf("a %s came back as %q", kind, got)
			}
		}
	}
}

func TestUpgradedAgentCorrectsItsBuildInEveryStore(t *testing.T) {
	r := newRig(t)
	r.join("a1").process.Stop()
	other, process := r.join("b1"), r.world.NewProcess()
	r.world.Run(5 * time.Second)
	process.Go(func() {
		store.Join(store.Options{
			Sched: process, Fleet: fleet, Agent: &api.Agent{Name: "a1", Cell: "a", Addr: "a1:1", Build: "next"},
			Global: r.global.Client(process, "a1"), Cells: r.clients(process, "a1"),
		})
	})
	r.within(5*time.Second, "another cell sees the new build", func() bool { return other.Directory().Agents()[0].GetBuild() == "next" })
}
