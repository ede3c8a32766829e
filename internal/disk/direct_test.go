package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// logRig is a real log, and what it should hold.
type logRig struct {
	*testing.T
	turns *sched.Real
	path  string
	log   Log
	want  []byte
}

// withLog runs a test with the turn. The scheduler that the file system sees may be another than the real one.
func withLog(t *testing.T, dir string, seen func(*sched.Real) sched.Scheduler, test func(*logRig)) {
	r := &logRig{T: t, turns: sched.NewReal(), path: filepath.Join(dir, "log")}
	defer r.turns.Stop()
	r.check(os.WriteFile(r.path, nil, 0o600))
	r.check(r.turns.Enter(func() {
		var err error
		r.log, err = NewOS(seen(r.turns)).OpenLog(r.path)
		r.check(err)
		defer r.log.Close()
		test(r)
	}))
}

func withDirectLog(t *testing.T, test func(*logRig, *directLog)) {
	withLog(t, t.TempDir(), itself, func(r *logRig) {
		r.check(r.append(100, block))
		direct, ok := r.log.(*directLog)
		if !ok || direct.direct == nil {
			t.Skip("this kernel or file system has no direct writes")
		}
		test(r, direct)
	})
}

func itself(s *sched.Real) sched.Scheduler { return s }

func (r *logRig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// start begins an append of bytes that are not zeros, and returns a wait for its outcome.
func (r *logRig) start(length, reserve int) (wait func() error) {
	p := bytes.Repeat([]byte{byte(1 + rand.N(255))}, length)
	var ended sched.Signal
	outcome := errors.New("the append never ended")
	r.log.Append(p, int64(len(r.want)), reserve, func(err error) {
		if outcome = err; err == nil {
			r.want = append(r.want, p...)
		}
		ended.Broadcast()
	})
	before := len(r.want)
	return func() error {
		if len(r.want) == before {
			r.turns.Wait(&ended, time.Minute)
		}
		return outcome
	}
}

func (r *logRig) append(length, reserve int) error { return r.start(length, reserve)() }

func (r *logRig) compare() {
	r.Helper()
	got, err := os.ReadFile(r.path)
	if r.check(err); !bytes.Equal(bytes.TrimRight(got, "\x00"), r.want) {
		r.Fatalf("the file has %d bytes before its zeros, and differs from the %d appended", len(bytes.TrimRight(got, "\x00")), len(r.want))
	}
}

// unwatched stands for a kernel with no io_uring.
type unwatched struct{ *sched.Real }

func (unwatched) Watch(int, func()) (func(), error) { return nil, unix.ENOSYS }

func TestALogHoldsWhatWasAppendedWhateverTheWayToTheDisk(t *testing.T) {
	mixed := func(r *logRig) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 200 {
			lengths := []int{1, 150, 150, 150, 3000, block - len(r.want)%block, block, 40_000, directBytes}
			wait := r.start(lengths[random.IntN(len(lengths))], random.IntN(2)*random.IntN(3*block))
			if random.IntN(3) == 0 {
				// A follower reads meanwhile, which puts pages that are being written into the cache.
				_, _ = r.log.ReadAt(make([]byte, 2*block), int64(max(len(r.want)-block, 0)))
			}
			if r.check(wait()); random.IntN(20) == 0 {
				r.want = r.want[:len(r.want)-random.IntN(min(len(r.want), block))]
				r.check(r.log.Truncate(int64(len(r.want))))
			}
			if random.IntN(10) == 0 {
				r.compare()
			}
		}
		r.compare()
	}
	t.Run("direct", func(t *testing.T) { withLog(t, t.TempDir(), itself, mixed) })
	t.Run("plain", func(t *testing.T) {
		withLog(t, t.TempDir(), func(s *sched.Real) sched.Scheduler { return unwatched{s} }, mixed)
	})
	t.Run("in memory", func(t *testing.T) {
		dir, err := os.MkdirTemp("/dev/shm", "log")
		if err != nil {
			t.Skip(err)
		}
		defer os.RemoveAll(dir)
		withLog(t, dir, itself, mixed)
	})
}

func TestShortAppendsAreDirectAndSynchronous(t *testing.T) {
	withDirectLog(t, func(r *logRig, l *directLog) {
		flags, err := unix.FcntlInt(uintptr(l.direct.fd), unix.F_GETFL, 0)
		if want := unix.O_DIRECT | unix.O_DSYNC; err != nil || flags&want != want {
			t.Errorf("the flags are %#o, with %v", flags, err)
		}
		for range 50 {
			if r.check(r.append(150, 0)); !l.direct.uncached {
				t.Fatal("an append was plain")
			}
		}
		r.compare()
	})
}

func TestAnAppendThatTheKernelRefusesIsMadePlainly(t *testing.T) {
	withDirectLog(t, func(r *logRig, l *directLog) {
		// A write to an eventfd of other than 8 bytes is invalid, as is one that a device can't align.
		refusing, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		r.check(errors.Join(err, unix.Dup3(refusing, l.direct.fd, unix.O_CLOEXEC), unix.Close(refusing)))
		r.check(errors.Join(r.append(150, 0), r.append(150, 0)))
		if r.compare(); l.direct != nil {
			t.Error("it goes on trying direct writes")
		}
	})
}

func TestAFailedAppendIsReported(t *testing.T) {
	withDirectLog(t, func(r *logRig, l *directLog) {
		full, err := unix.Open("/dev/full", unix.O_WRONLY|unix.O_CLOEXEC, 0)
		r.check(errors.Join(err, unix.Dup3(full, l.direct.fd, unix.O_CLOEXEC), unix.Close(full)))
		if err := r.append(150, 0); !errors.Is(err, unix.ENOSPC) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestALimitOnAFilesSizeIsNoDamage(t *testing.T) {
	withDirectLog(t, func(r *logRig, _ *directLog) {
		// The limit binds the whole process, so it is far above any other file that this one writes.
		const limit = 4 << 20
		r.check(errors.Join(r.append(2*limit, 0), r.append(150, 0)))
		var was unix.Rlimit
		r.check(errors.Join(unix.Getrlimit(unix.RLIMIT_FSIZE, &was), unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: was.Max})))
		err := r.append(150, 0)
		if r.check(unix.Setrlimit(unix.RLIMIT_FSIZE, &was)); !errors.Is(err, unix.EFBIG) || IsDamage(err) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestTheNextProcessWaitsForADirectWriteToEnd(t *testing.T) {
	withDirectLog(t, func(r *logRig, l *directLog) {
		// A write that outlives its process holds the descriptor, as this copy does.
		held, err := unix.Dup(l.direct.fd)
		r.check(err)
		wait := r.start(150, 0)
		r.turns.Go(func() { _ = l.Close() })
		if err := wait(); err != nil && !errors.Is(err, os.ErrClosed) {
			t.Errorf("an append that was closed gave %v", err)
		}
		var opened sched.Signal
		r.turns.Go(func() {
			if next, err := NewOS(r.turns).OpenLog(r.path); err == nil && next.Close() == nil {
				opened.Broadcast()
			}
		})
		if r.turns.Wait(&opened, 100*time.Millisecond) {
			t.Fatal("the log was opened while a write could still land in it")
		}
		if r.check(unix.Close(held)); !r.turns.Wait(&opened, time.Minute) {
			t.Error("the log was never opened")
		}
	})
}

func TestAWitnessIsMappedAndSeenByTheNextProcess(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "witness")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	withLog(t, dir, itself, func(r *logRig) {
		path := filepath.Join(dir, "witness")
		slot, _, err := OpenSlot(NewOS(r.turns), path)
		r.check(err)
		defer slot.Close()
		for _, want := range []string{"one", "two", "three"} {
			r.check(slot.Write([]byte(want)))
			if got, err := ReadSlot(NewOS(r.turns), path); string(got) != want {
				t.Errorf("it holds %q, not %q, with %v", got, want, err)
			}
		}
		if file, _ := slot.file.(*osFile); len(file.tmpfs.mapping) == 0 {
			t.Error("it is not mapped")
		}
	})
}
