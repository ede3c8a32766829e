package mysql

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"

	"golang.org/x/sys/unix"
)

// loopDisk is ext4 on a loop device. Its image has only what has reached the device, so mounting a copy of that plays a power cut.
type loopDisk struct {
	t          *testing.T
	image, dir string
	// booted is when its machine last came back from a power cut, in Unix nanoseconds.
	booted atomic.Int64
}

const mountOptions = "loop,commit=600"

func newLoopDisk(t *testing.T) *loopDisk {
	d := &loopDisk{t: t, image: filepath.Join(t.TempDir(), "image"), dir: t.TempDir()}
	for _, command := range [][]string{
		{"mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", d.image, "500M"}, {"mount", "-o", mountOptions, d.image, d.dir},
	} {
		if said, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("it needs root, and loop devices: %v: %s", err, said)
		}
	}
	t.Cleanup(d.unmount)
	return d
}

func (d *loopDisk) unmount() { must(d.t, syscall.Unmount(d.dir, syscall.MNT_DETACH)) }

func (d *loopDisk) cutPower() {
	// The file system first stops writing, with no flush, so that the image stands still while it is copied.
	const shutDown, withNoFlush = 0x8004587d, 2
	dir, err := os.Open(d.dir)
	must(d.t, err)
	must(d.t, errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, withNoFlush), dir.Close()))
	must(d.t, exec.Command("cp", "--sparse=always", d.image, d.image+".cut").Run())
	d.unmount()
	must(d.t, os.Remove(d.image))
	d.image += ".cut"
	must(d.t, exec.Command("mount", "-o", mountOptions, d.image, d.dir).Run())
	d.booted.Store(time.Now().UnixNano())
}

// machine has a replica's machine boot at each cut.
func (d *loopDisk) machine(o *Options) {
	o.Booted = func() time.Time { return time.Unix(0, d.booted.Load()) }
}

func TestPowerCutsOfEveryReplicaLoseNothing(t *testing.T) {
	parallel(t)
	// The log is trimmed as closely as can be, so it matters what InnoDB has really flushed.
	trimmed := func(o *Options) { o.SegmentBytes, o.KeepLog = 8<<10, 0 }
	disks := []*loopDisk{newLoopDisk(t), newLoopDisk(t)}
	nodes := []*node{seededNode(t, disks[0].dir, trimmed, disks[0].machine), seededNode(t, disks[1].dir, trimmed, disks[1].machine)}
	p := pairOf(nodes[0], nodes[1])
	var book ledger
	for round := range 4 {
		stop := book.write(p.primary, "analyze table d.t")
		p.unlink()
		for i, n := range nodes {
			if n.halt(); round%2 == 0 {
				// The kernel may have written the binlog back, and not the redo log. It then has GTIDs that InnoDB lacks.
				binlogs, _ := filepath.Glob(n.home.Path(home.Run, "binlog.*"))
				for _, path := range binlogs {
					must(t, disk.SyncPath(path))
				}
			}
			disks[i].cutPower()
			n.start()
		}
		stop()
		// The primary may have given out entries that it had not synced.
		if p.primary.State().End.Index > p.follower.State().End.Index {
			p.primary, p.follower = p.follower, p.primary
		}
		p.failOver()
		book.check(p.primary)
		p.expectAlike()
	}
}
