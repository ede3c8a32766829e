package simdb

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/disk"
)

// countedSyncs counts the appends to the logs that are opened through it.
type countedSyncs struct {
	disk.FS
	n *int
}

type countedLog struct {
	disk.Log
	n *int
}

func (c countedSyncs) OpenLog(path string) (disk.Log, error) {
	log, err := c.FS.OpenLog(path)
	return countedLog{log, c.n}, err
}

func (c countedLog) Append(p []byte, offset int64, reserve int, done func(error)) {
	*c.n++
	c.Log.Append(p, offset, reserve, done)
}

// queue puts other programs' requests in the node's disk, for long enough that it can notice.
func (n *node) queue(requests int) {
	n.disk.Queue = requests
	n.run(func() { n.shorten(0) })
	n.world.Run(queueEvery)
}

func TestPrimaryRestsOnlyBetweenSmallSyncsThatAreAllSlowedByAQueue(t *testing.T) {
	const quick = 200 * time.Microsecond
	for _, c := range []struct {
		name     string
		syncTime time.Duration
		// idleTime is that of a sync before the load begins.
		idleTime    time.Duration
		queue       int
		valueBytes  int
		least, most int
	}{
		{"quick disk", time.Millisecond, quick, 60, 10, 100, 102},
		{"full disk", 10 * time.Millisecond, quick, 60, 10, 8, 40},
		{"very full disk", longestRest, quick, 60, 10, 10, 12},
		{"full disk, large writes", 10 * time.Millisecond, quick, 60, restBytes, 75, 110},
		{"disk that has turned slow, with no queue", 10 * time.Millisecond, quick, 4, 10, 75, 110},
		{"disk that was always slow, and takes many requests at once", 10 * time.Millisecond, 10 * time.Millisecond, 60, 10, 75, 110},
	} {
		syncs := 0
		n := &node{t: t, world: newWorld(t, 1), disk: disk.NewMemory(), wrap: func(fs disk.FS) disk.FS { return countedSyncs{fs, &syncs} }}
		n.disk.SyncTime = c.idleTime
		n.start()
		n.promote(1)
		n.queue(c.queue)
		n.disk.SyncTime, syncs = c.syncTime, 0
		done := 0
		for range 100 {
			n.process.Go(func() {
				if n.Do(set("k", strings.Repeat("v", c.valueBytes))).Outcome == command.Done {
					done++
				}
			})
			n.world.Run(10 * time.Millisecond)
		}
		n.world.Run(longestRest + 3*c.syncTime)
		if done != 100 || syncs < c.least || syncs > c.most {
			t.Errorf("%s: %d writes were done, in %d syncs", c.name, done, syncs)
		}
	}
}

func TestYieldCutsARestShortAndKeepsItsEntries(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	n.queue(60)
	n.disk.SyncTime = 30 * time.Millisecond
	n.count(len(recentSyncs{}))
	n.disk.SyncTime = time.Millisecond
	n.process.Go(func() { n.Do(set("k", "v")) })
	n.world.Run(5 * time.Millisecond)
	resting, began := n.State(), n.world.Elapsed()
	n.must(n.Yield)
	if took := n.world.Elapsed() - began; resting.Durable == resting.End || n.State().Durable != resting.End || took > 2*time.Millisecond {
		t.Fatalf("from %+v it yielded in %v, at %v", resting, took, n.State().Durable)
	}
}

func TestAPrimaryDoesNotRestForItsOwnSnapshot(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{SnapshotBytes: 20 << 20})
	for key := 0; !n.store.longSnapshot; key++ {
		n.expect(set(strconv.Itoa(key), strings.Repeat("v", 100<<10)), command.Done)
	}
	n.disk.Queue, n.device.queue = 60, 60
	n.device.looked = n.world.Now()
	n.disk.SyncTime = 5 * time.Millisecond
	began := n.world.Elapsed()
	if n.count(8); !n.store.longSnapshot || n.world.Elapsed()-began > 9*n.disk.SyncTime {
		t.Errorf("8 writes took %v", n.world.Elapsed()-began)
	}
}
