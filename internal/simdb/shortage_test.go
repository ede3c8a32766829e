package simdb

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/disk"
)

// shortFS fails one in every few of the calls that need a new descriptor.
type shortFS struct {
	disk.FS
	fails func() error
}

func short[T any](f shortFS, call func(string) (T, error), path string) (none T, _ error) {
	if err := f.fails(); err != nil {
		return none, err
	}
	return call(path)
}

func (f shortFS) Open(path string) (disk.File, error)   { return short(f, f.FS.Open, path) }
func (f shortFS) Create(path string) (disk.File, error) { return short(f, f.FS.Create, path) }
func (f shortFS) OpenLog(path string) (disk.Log, error) { return short(f, f.FS.OpenLog, path) }

func (f shortFS) SyncDir(dir string) error {
	if err := f.fails(); err != nil {
		return err
	}
	return f.FS.SyncDir(dir)
}

func TestAShortageOfFilesIsNeverDamage(t *testing.T) {
	for seed := range uint64(10) {
		n, isShort := newNode(t, newWorld(t, seed), Tiny()), false
		n.wrap = func(fsys disk.FS) disk.FS {
			return shortFS{fsys, func() error {
				if isShort && n.world.Rand().IntN(3) == 0 {
					return syscall.EMFILE
				}
				return nil
			}}
		}
		n.start()
		n.promote(1)
		isShort = true
		var acknowledged []string
		for i := range 200 {
			if key := fmt.Sprint("k", i); n.do(set(key, strings.Repeat("v", 100))).Outcome == command.Done {
				acknowledged = append(acknowledged, key)
			}
			n.world.Run(100 * time.Millisecond)
		}
		isShort = false
		if n.world.Run(3 * checkEvery); n.State().Disk != api.Disk_DISK_OK || len(acknowledged) < 50 {
			t.Fatalf("seed %d: %d writes were acknowledged, and the state is %+v", seed, len(acknowledged), n.State())
		}
		n.crash(time.Millisecond)
		n.promote(2)
		for _, key := range acknowledged {
			if !n.expect(get(key), command.Done).Found {
				t.Fatalf("seed %d: %s was lost", seed, key)
			}
		}
	}
}

func TestAWriteThatFoundNoMemoryIsMadeAfresh(t *testing.T) {
	n, failure := newNode(t, newWorld(t, 1), Options{}), error(nil)
	n.wrap = func(fsys disk.FS) disk.FS { return failingFS{fsys, n.process, &failure} }
	n.start()
	n.promote(1)
	failure = syscall.ENOMEM
	n.expect(set("k", "v"), command.Done)
	n.crash(time.Millisecond)
	if n.promote(2); !n.expect(get("k"), command.Done).Found {
		t.Error("the write was lost")
	}
}
