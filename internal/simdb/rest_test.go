package simdb

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/disk"
)

// countedSyncs counts the syncs of the files that are opened through it.
type countedSyncs struct {
	disk.FS
	n *int
}

type countedFile struct {
	disk.File
	n *int
}

func (c countedSyncs) Open(path string) (disk.File, error) {
	file, err := c.FS.Open(path)
	return countedFile{file, c.n}, err
}

func (c countedFile) Sync() error {
	*c.n++
	return c.File.Sync()
}

func TestPrimaryRestsOnlyBetweenSmallSyncsThatAreAllSlow(t *testing.T) {
	for _, c := range []struct {
		name        string
		syncTime    time.Duration
		valueBytes  int
		least, most int
	}{
		{"quick disk", time.Millisecond, 10, 100, 102},
		{"slow disk", 10 * time.Millisecond, 10, 8, 40},
		{"very slow disk", longestRest, 10, 10, 12},
		{"slow disk, large writes", 10 * time.Millisecond, restBytes, 75, 110},
	} {
		syncs := 0
		n := &node{t: t, world: newWorld(t, 1), disk: disk.NewMemory(), wrap: func(fs disk.FS) disk.FS { return countedSyncs{fs, &syncs} }}
		n.start()
		n.promote(1)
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
	n.disk.SyncTime = 5 * time.Millisecond
	began := n.world.Elapsed()
	if n.count(8); !n.store.longSnapshot || n.world.Elapsed()-began > 9*n.disk.SyncTime {
		t.Errorf("8 writes took %v", n.world.Elapsed()-began)
	}
}
