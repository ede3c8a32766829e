package server

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// gateAfterAPollsError returns one that Go refuses to read. A full pipe that loses its reader reports just an error, as a listener may.
func gateAfterAPollsError(t *testing.T) *syscallGate {
	var ends [2]int
	err := unix.Pipe2(ends[:], unix.O_NONBLOCK|unix.O_CLOEXEC)
	for page := make([]byte, 4096); err == nil; {
		_, err = unix.Write(ends[1], page)
	}
	if !errors.Is(err, unix.EAGAIN) {
		t.Fatal(err)
	}
	g, err := newSyscallGate(uintptr(ends[1]))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { g.listener.Close() })
	if err := errors.Join(unix.Close(ends[0]), g.listener.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	if err := g.raw.Read(func(uintptr) bool { return false }); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("Go took no notice of the error")
	}
	return g
}

func TestSyscallGateAnswersCallsAfterAPollsError(t *testing.T) {
	g, dir := gateAfterAPollsError(t), t.TempDir()
	outcome := make(chan error, 2)
	go func() {
		runtime.LockOSThread()
		filtered, err := openSyscallGate(false)
		if err == nil {
			// The listener takes the pipe's place, and Go still remembers the error.
			moved := g.raw.Control(func(to uintptr) { err = unix.Dup3(int(filtered.listener.Fd()), int(to), unix.O_CLOEXEC) })
			err = errors.Join(err, moved, filtered.listener.Close())
		}
		if outcome <- err; err == nil {
			_, err = os.ReadDir(dir)
			outcome <- err
		}
	}()
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
	// A signal makes the caller ask again, so this answers until its thread has gone.
	served := make(chan error, 1)
	go func() { served <- g.serve(t.Context(), nil, nil) }()
	select {
	case err := <-outcome:
		if err != nil {
			t.Fatal(err)
		}
	case err := <-served:
		if !errors.Is(err, errUnused) {
			t.Fatalf("the system call gate ended with a call waiting: %v", err)
		}
	}
}
