package etcd_test

import (
	"errors"
	"testing"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/etcd"
)

func TestLateRequestIsOvertakenByAnotherMember(t *testing.T) {
	fleet := newFleet(t)
	fleet.Start("global-1")
	must(t, fleet.Ready(""))
	creds, err := pki.Load(fleet.Config.Certs, "test", pki.Operator)
	must(t, err)
	addr := fleet.Config.Global.Members[0].Addr
	first, second := newRelay(t, addr), newRelay(t, addr)
	cfg := &config.Config{Global: config.Store{Members: []config.StoreMember{{Addr: first.Addr().String()}, {Addr: second.Addr().String()}}}}
	turns := sched.NewReal()
	defer turns.Stop()
	client, err := etcd.Open(turns, cfg, "", creds, "")
	must(t, err)
	defer client.Close()

	must(t, turns.Enter(func() {
		c := subject{T: t, s: turns, kv: client}
		run := func(txn store.Txn) error {
			_, err := client.Txn(&txn)
			return err
		}
		// stall freezes the member in use, and thaws the other.
		stall := func() {
			first.frozen.Store(!first.frozen.Load())
			second.frozen.Store(!first.frozen.Load())
		}
		write := store.Txn{Then: []store.Op{put("/k", "v")}, Impatient: true}
		second.frozen.Store(true)
		c.check(persist(turns, func() error { return run(write) }))
		lease, err := client.Grant(90 * time.Second)
		c.check(err)

		stall()
		c.want("a write is given up", errors.Is(run(write), store.ErrMoved), true)
		c.check(run(write))
		stall()
		c.check(run(store.Txn{Then: []store.Op{store.Get("/k")}}))
		stall()
		c.check(run(store.Txn{AsWrite: true}))
		stall()
		c.check(client.Renew(lease))
	}))
}
