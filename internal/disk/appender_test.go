package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/disk/disktest"
)

// appenderRig is an Appender on a real file, and what that should hold.
type appenderRig struct {
	*testing.T
	Appender
	file Segment
	want []byte
}

func newAppenderRig(t *testing.T, dir string) *appenderRig {
	file, err := os.Create(filepath.Join(dir, "log"))
	r := &appenderRig{T: t, file: Segment{file, 7}}
	r.check(err)
	t.Cleanup(func() { r.Release(); file.Close() })
	return r
}

func newDirectRig(t *testing.T, dir string) *appenderRig {
	r := newAppenderRig(t, dir)
	if !r.add(100) {
		t.Skip("this kernel has no direct writes")
	}
	return r
}

func (r *appenderRig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// byteAt is what every test log holds at an offset. It is never zero, and no two blocks are alike.
func byteAt(offset int) byte { return byte(1 + offset%251) }

func content(offset, length int) []byte {
	p := make([]byte, length)
	for i := range p {
		p[i] = byteAt(offset + i)
	}
	return p
}

// add appends as a log would, however fast the test goes, and reports whether that was direct.
func (r *appenderRig) add(length int) bool {
	p, offset := content(len(r.want), length), int64(len(r.want))
	r.counted, r.cachedUntil = time.Time{}, time.Time{}
	done, err := r.TryAppend(r.file, p, offset)
	if r.check(err); !done {
		r.check(errors.Join(r.Write(r.file, p, offset), r.file.Sync()))
	}
	r.want = append(r.want, p...)
	return done
}

func (r *appenderRig) compare() {
	r.Helper()
	got, err := os.ReadFile(r.file.Name())
	if r.check(err); !bytes.Equal(bytes.TrimRight(got, "\x00"), r.want) {
		r.Fatalf("the file has %d bytes before its zeros, and differs from the %d appended", len(bytes.TrimRight(got, "\x00")), len(r.want))
	}
}

func TestReadersSeeWhatAnAppenderHasWrittenWhateverTheWayToTheDisk(t *testing.T) {
	mixed := func(t *testing.T, dir string) {
		r := newAppenderRig(t, dir)
		var end atomic.Int64
		var readers sync.WaitGroup
		defer readers.Wait()
		defer end.Store(-1)
		// One reads the file alone, which puts pages that are being written into the cache.
		for _, number := range []uint64{r.file.Number, 0} {
			readers.Go(func() {
				for to := end.Load(); to >= 0; to = end.Load() {
					from := max(0, to-rand.N(int64(1)<<rand.N(20)))
					got := make([]byte, to-from)
					if _, err := r.file.ReadAt(r.Recall(number, got, from), from); err != nil || !bytes.Equal(got, content(int(from), len(got))) {
						t.Errorf("the bytes from %d to %d were read wrongly, with %v", from, to, err)
						return
					}
				}
			})
		}
		for i := range 300 {
			lengths := []int{1, 150, 150, 150, 3000, block - len(r.want)%block, block, 40_000, directBytes - block}
			if r.add(lengths[rand.N(len(lengths))]); i%60 == 30 {
				r.add(2 * directBytes)
			}
			if end.Store(int64(len(r.want))); i%100 == 50 {
				r.Release()
			}
		}
		r.compare()
	}
	disktest.Each(t, func(t *testing.T, d *disktest.Disk) { mixed(t, d.Dir) })
	t.Run("in the temporary directory", func(t *testing.T) { mixed(t, t.TempDir()) })
}

func TestAnAppenderKeepsTheLogsEndInMemory(t *testing.T) {
	r := newDirectRig(t, disktest.New(t, "ext4").Dir)
	for len(r.want) < 5*recalledBytes {
		if !r.add(30_000) {
			t.Fatal("an append was plain")
		}
		got := make([]byte, min(len(r.want), recalledBytes))
		from := len(r.want) - len(got)
		if left := r.Recall(r.file.Number, got, int64(from)); len(left) > 0 || !bytes.Equal(got, r.want[from:]) {
			t.Fatalf("%d of the last %d bytes are not in memory, or the rest is wrong", len(left), len(got))
		}
	}
}

func TestAFastLogGoesThroughThePageCacheUntilItSlows(t *testing.T) {
	var a Appender
	now := time.Now()
	for _, step := range []struct {
		length int
		every  time.Duration
		cached bool
	}{
		{1000, 10 * time.Millisecond, false},
		{50_000, 10 * time.Millisecond, true},
		{1000, 10 * time.Millisecond, false},
		{100, 2 * time.Millisecond, true},
		{100, 10 * time.Millisecond, false},
	} {
		var cached bool
		for range 200 {
			now = now.Add(step.every)
			cached = a.outruns(step.length, now)
		}
		if cached != step.cached {
			t.Errorf("with %d bytes every %v, cached is %v", step.length, step.every, cached)
		}
	}
}

func TestAnAppenderReportsOnlyAFailureThatAPlainWriteCouldNotExplain(t *testing.T) {
	for name, c := range map[string]struct {
		open   func() (int, error)
		damage bool
	}{
		"refused": {open: func() (int, error) { return unix.Eventfd(0, unix.EFD_CLOEXEC) }},
		"full":    {open: func() (int, error) { return unix.Open("/dev/full", unix.O_WRONLY|unix.O_CLOEXEC, 0) }},
		"failed":  {open: func() (int, error) { return unix.Open("/dev/null", unix.O_RDONLY|unix.O_CLOEXEC, 0) }, damage: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDirectRig(t, disktest.New(t, "ext4").Dir)
			fd, err := c.open()
			r.check(errors.Join(err, unix.Dup3(fd, r.direct.fd, unix.O_CLOEXEC), unix.Close(fd)))
			if c.damage {
				if done, err := r.TryAppend(r.file, []byte{1}, int64(len(r.want))); !done || !errors.Is(err, ErrSyncFailed) {
					t.Errorf("it gave %v, %v", done, err)
				}
			} else if r.add(150) || r.add(block) {
				t.Error("an append passed for direct")
			}
			r.compare()
		})
	}
}

func TestALogWaitsForAnotherProcesssAppendAndNotForItsOwn(t *testing.T) {
	r := newDirectRig(t, disktest.New(t, "ext4").Dir)
	r.check(AwaitAppends(r.file.Name()))
	// A write that outlives its process holds the descriptor, as this copy does.
	held, err := unix.FcntlInt(uintptr(r.direct.fd), unix.F_DUPFD_CLOEXEC, 0)
	r.check(err)
	r.Release()
	opened := make(chan error, 1)
	go func() { opened <- AwaitAppends(r.file.Name()) }()
	select {
	case err := <-opened:
		t.Errorf("the log was opened while a write could still land in it, with %v", err)
		r.check(unix.Close(held))
	case <-time.After(100 * time.Millisecond):
		r.check(errors.Join(unix.Close(held), <-opened))
	}
}

func TestAnAppendThatWasOfferedIsFinishedOrReportedAsAFailedSync(t *testing.T) {
	for name, c := range map[string]struct {
		open   func() (int, error)
		damage bool
	}{
		"refused": {open: func() (int, error) { return unix.Eventfd(0, unix.EFD_CLOEXEC) }},
		"full":    {open: func() (int, error) { return unix.Open("/dev/full", unix.O_WRONLY|unix.O_CLOEXEC, 0) }},
		"failed":  {open: func() (int, error) { return unix.Open("/dev/null", unix.O_RDONLY|unix.O_CLOEXEC, 0) }, damage: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDirectRig(t, disktest.New(t, "ext4").Dir)
			fd, err := c.open()
			r.check(errors.Join(err, unix.Dup3(fd, r.direct.fd, unix.O_CLOEXEC), unix.Close(fd)))
			p, offset, recalled := content(len(r.want), block), int64(len(r.want)), make([]byte, block)
			done, err := r.TryOffering(r.file, p, offset, func() { r.Recall(r.file.Number, recalled, offset) })
			if !done || errors.Is(err, ErrSyncFailed) != c.damage || !c.damage && err != nil || !bytes.Equal(recalled, p) {
				t.Fatalf("it gave %v, %v, and offered the right bytes: %t", done, err, bytes.Equal(recalled, p))
			}
			if !c.damage {
				r.want = append(r.want, p...)
				r.add(150)
			}
			r.compare()
		})
	}
}
