package pages

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel gives a lease for reading only while no process has the file open for writing.
func TestNoChildKeepsAFileOpenOnceItIsSealed(t *testing.T) {
	must(t, exec.Command("true").Run()) // Before its first child, Go tries out pidfds with a fork that takes no lock.
	path := filepath.Join(t.TempDir(), "t.ibd")
	syscall.ForkLock.RLock() // A child of another test must not have it open from here either.
	err := os.WriteFile(path, nil, 0o600)
	syscall.ForkLock.RUnlock()
	must(t, err)
	var forkers sync.WaitGroup
	var forks atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer forkers.Wait()
	defer cancel()
	for range 2 {
		forkers.Go(func() {
			for ; ctx.Err() == nil; forks.Add(1) {
				_ = exec.Command("true").Run()
			}
		})
	}
	reader, err := os.Open(path)
	must(t, err)
	defer reader.Close()
	for forks.Load() < 200 {
		seal(path)
		if _, err = unix.FcntlInt(reader.Fd(), unix.F_SETLEASE, unix.F_RDLCK); errors.Is(err, unix.EAGAIN) {
			t.Fatal("a child still has the file open for writing")
		} else if err != nil {
			t.Skip("this file system gives no leases: ", err)
		}
		_, err = unix.FcntlInt(reader.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		must(t, err)
	}
}
