package replica

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// syncsFS counts its files' syncs, and fails them with an error.
type syncsFS struct {
	disk.FS
	count   int
	failure error
}

type syncsFile struct {
	disk.File
	fs *syncsFS
}

func (f *syncsFS) Open(path string) (disk.File, error) {
	file, err := f.FS.Open(path)
	return syncsFile{file, f}, err
}

func (f syncsFile) Sync() error {
	f.fs.count++
	return f.fs.failure
}

func TestOnlyARecentSuccessStandsForANeighboursPulse(t *testing.T) {
	path := filepath.Join(t.TempDir(), disk.PulseFile)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	turns, pulses := sched.NewReal(), new(Pulses)
	below := &syncsFS{FS: disk.NewOS(turns)}
	// The latest pulse is given its age first, so that the test does not depend on its own speed.
	take := func(age time.Duration, failure error, wantSyncs int) {
		t.Helper()
		for _, latest := range pulses.latest {
			latest.began = time.Now().Add(-age)
		}
		var err error
		below.failure = failure
		_ = turns.Enter(func() { err = disk.SyncByte(pulsingFS{below, pulses, turns.Outside}, path) })
		if !errors.Is(err, failure) || below.count != wantSyncs {
			t.Fatalf("got %v after %d syncs, want %v after %d", err, below.count, failure, wantSyncs)
		}
	}
	const recent, old = -time.Hour, pulseVouches
	take(old, nil, 1)
	take(recent, nil, 1)
	take(old, syscall.EIO, 2)
	take(recent, syscall.EIO, 3)
}
