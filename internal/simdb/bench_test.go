package simdb

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/internal/command"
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
				target, stream := newNode(b, n.world, Options{}), n.wholeCopy()
				target.must(func() error { return restore(target.DB, stream) })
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
