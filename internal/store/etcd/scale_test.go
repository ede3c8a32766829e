package etcd_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/store/storetest"
)

// BenchmarkAgentStart times an agent's start in a fleet of many shards, until it
// has its whole view, and reports what it read and what the view weighs.
// The agent watches as many shards in either fleet.
func BenchmarkAgentStart(b *testing.B) {
	for _, shards := range []int{3600, 36_000} {
		b.Run(fmt.Sprint(shards, " shards"), func(b *testing.B) { benchmarkAgentStart(b, shards) })
	}
}

const watchedShards = 3000

func benchmarkAgentStart(b *testing.B, shards int) {
	fleet, err := storetest.New(b.TempDir(), 1, "a")
	must(b, err)
	b.Cleanup(func() { must(b, fleet.Close()) })
	fleet.Start("global-1", "a-store1")
	must(b, fleet.Ready("", "a"))
	turns, stores, err := fleet.Connect(pki.Operator)
	must(b, err)
	join := func(s sched.Scheduler, name string, global store.KV, cells map[string]store.KV) *store.Session {
		session := store.Join(store.Options{Sched: s, Fleet: "test", Agent: &api.Agent{Name: name, Cell: "a"}, Global: global, Cells: cells})
		for !session.Directory().Loaded() || !session.Global().Health().GetUp() {
			s.Sleep(time.Millisecond)
		}
		return session
	}
	must(b, turns.Enter(func() {
		admin := store.NewAdmin(turns, "test", stores.Global, stores.Cells)
		if err = admin.Initialise(); err == nil {
			host := store.NewRegistrar(store.RegistrarOptions{Sched: turns, Fleet: "test", KV: stores.Cells["a"], Host: &api.Host{Name: "a-host1", Cell: "a"}})
			err = populate(turns, admin, host, join(turns, "first", stores.Global, stores.Cells), shards)
		}
	}))
	must(b, err)

	read := func() (n uint64) {
		for _, client := range stores.Clients {
			usage, err := client.Usage(b.Context())
			must(b, err)
			n += usage.RecordsRead + usage.RecordsWatched
		}
		return n
	}
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the first only moves pooled buffers aside
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	for b.Loop() {
		b.StopTimer()
		keys, bytes := read(), heap()
		process, own, err := fleet.Connect("a-agent1")
		must(b, err)
		b.StartTimer()
		var directory store.Directory
		must(b, process.Enter(func() { directory = join(process, "second", own.Global, own.Cells).Directory() }))
		b.StopTimer()
		must(b, process.Enter(func() {
			for i := range watchedShards {
				name := shardName(i * shards / watchedShards)
				directory.Keep(name, true)
				if directory.Record(name) == nil || directory.Spec(name) == nil || len(directory.Replicas(name)) != 1 {
					b.Errorf("the view lacks part of %s", name)
				}
			}
		}))
		time.Sleep(2 * time.Second) // in case it goes on to list the global store
		b.ReportMetric(float64(read()-keys)/float64(shards), "keys/shard")
		b.ReportMetric(float64(heap()-bytes)/1e6, "heap-MB")
		process.Stop()
		b.StartTimer()
	}
}

func shardName(i int) string { return fmt.Sprintf("s%05d", i) }

// populate gives each shard a spec, a record and a replica in the cell, and waits for the mirror.
func populate(s sched.Scheduler, admin *store.Admin, host *store.Registrar, session *store.Session, shards int) error {
	specs := make([]*api.Spec, shards)
	for i := range specs {
		specs[i] = &api.Spec{Shard: shardName(i), Slot: uint32(i), Slots: uint32(shards), Revision: 1, Group: "main", Engine: "simdb"}
		for _, cell := range []string{"a", "b", "c"} {
			machine, port := s.Rand().IntN(250), 7000+2*s.Rand().IntN(100)
			specs[i].Cohort = append(specs[i].Cohort, &api.Member{
				Id: specs[i].GetShard() + "-" + cell + "1", Cell: cell, Host: fmt.Sprint(cell, "-host", machine),
				Addr: fmt.Sprintf("10.20.%d.%d:%d", cell[0], machine, port), DbAddr: fmt.Sprintf("10.20.%d.%d:%d", cell[0], machine, port+1),
			})
		}
		host.Put(&api.Registration{Shard: shardName(i), Member: specs[i].GetCohort()[0], Engine: "simdb"})
	}
	err := persist(s, func() error { return admin.PutSpecs(specs) })
	sched.Each(s, specs, func(spec *api.Spec) {
		for session.Directory().Record(spec.GetShard()) == nil {
			if r, err := session.Global().Reserve(store.Claim{Shard: spec.GetShard()}); err == nil {
				record := &api.Record{Shard: spec.GetShard(), Term: r.Term(), Cohort: spec.GetCohort(), Cause: "no-primary", CommittedUnixMs: s.Wall().UnixMilli()}
				for _, m := range spec.GetCohort() {
					record.Primary, record.Synced = m.GetId(), append(record.Synced, &api.Boot{Replica: m.GetId(), BootId: s.Rand().Uint64()})
				}
				_ = r.Commit(record) // the loop tries again
				r.Release()
			} else {
				s.Sleep(time.Second)
			}
		}
	})
	s.Sleep(6 * time.Second)
	return errors.Join(err, host.Flush(time.Minute))
}
