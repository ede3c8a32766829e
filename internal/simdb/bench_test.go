package simdb

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// filled returns a primary with 64 MiB of data, on a simulated disk.
func filled(b *testing.B, valueBytes int) *node {
	n, value := newPrimary(b, newWorld(b, 1), Options{}), strings.Repeat("v", valueBytes)
	for key := 0; n.State().DataBytes < 64<<20; {
		requests := make([]command.Request, max(1, 1<<20/(valueBytes+64)))
		for i := range requests {
			requests[i] = set(strconv.Itoa(key), value)
			key++
		}
		n.run(func() { n.DoAll(requests, make([]command.Reply, len(requests))) })
	}
	return n
}

func BenchmarkWith64MiB(b *testing.B) {
	for _, size := range []int{100, 64 << 10} {
		n := filled(b, size)
		b.Run("copy/"+strconv.Itoa(size), func(b *testing.B) {
			for b.Loop() {
				target, whole := newNode(b, n.world, Options{}), n.wholeCopy()
				target.must(func() error { return restore(target.DB, whole) })
				target.process.Stop()
			}
		})
		b.Run("restart/"+strconv.Itoa(size), func(b *testing.B) {
			for b.Loop() {
				n.start()
				n.commitAll()
			}
		})
	}
}

// increments returns a follower's log of that many increments of scattered keys, as a client sends them.
func increments(entries, keys int) (run []byte) {
	for i := range uint64(entries) {
		request := incr(strconv.Itoa(int(i)*2_654_435_761%keys), command.ID{Session: 1 << 63, Seq: i + 1, Pending: min(i, 100), Since: 1})
		run = append(run, newEntry(shard.Position{Term: 1, Index: i + 1}, &request).encoded...)
	}
	return run
}

// BenchmarkReplay times a start from a log alone, for each of its entries.
func BenchmarkReplay(b *testing.B) {
	const entries = 4_000_000
	for _, keys := range []int{100, entries} {
		b.Run(strconv.Itoa(keys), func(b *testing.B) {
			n := newNode(b, newWorld(b, 1), Options{SnapshotBytes: 1 << 40})
			n.must(func() error { return n.store.extend(increments(entries, keys)) })
			n.process.Stop()
			log := n.disk.Clone()
			for b.Loop() {
				n.disk.Replace(log)
				n.start()
				for n.commitAll(); n.State().Applied < entries; {
					n.world.Run(10 * time.Millisecond)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*entries), "ns/entry")
		})
	}
}

// alone is a guard that needs to be told nothing.
type alone struct{ engine.Gate }

func (alone) Changed() {}

// BenchmarkStartOfALargeShard opens 1 GiB in 20 million keys from real files, with the log at its longest.
func BenchmarkStartOfALargeShard(b *testing.B) {
	const keys = 20_000_000
	dir, turns := b.TempDir(), sched.NewReal()
	defer turns.Stop()
	open := func() *DB {
		db, err := Open(turns, disk.NewOS(turns), dir, alone{}, Options{})
		if err != nil {
			b.Fatal(err)
		}
		return db
	}
	_ = turns.Enter(func() {
		db, value := open(), make([]byte, 45)
		st, key := db.store, func(n int) []byte { return fmt.Appendf(nil, "%09d", n) }
		for n := range keys {
			st.machine.data.Set(key(n), value)
		}
		err := db.Seed(1)
		db.Commit(1)
		err = errors.Join(err, st.saveSnapshot())
		for n := range uint64(keys/keysPerEntry - 2) {
			st.write(1, &command.Request{Op: command.Set, Key: key(turns.Rand().IntN(keys)), Value: value, ID: command.ID{Session: 1 << 60, Seq: n + 1}})
			if n%1000 == 0 {
				err = errors.Join(err, st.flush())
				st.evict(st.end.Index)
			}
		}
		if err != nil {
			b.Fatal(err)
		}
		for b.Loop() {
			db.abandon(errReplaced).discard()
			began := time.Now()
			db = open()
			b.ReportMetric(time.Since(began).Seconds(), "s-to-open")
			for db.Commit(db.State().End.Index); db.State().Applied < db.State().End.Index; {
				turns.Sleep(time.Millisecond)
			}
		}
		if db.Keys() != keys {
			b.Errorf("it has %d keys", db.Keys())
		}
	})
}
