package guard_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/guard"
)

func TestAShortageOfFilesDoesNotSpoilAFreshCopy(t *testing.T) {
	c, primary, f, _ := serving(t)
	f.shortage = syscall.EMFILE
	// The engine's new log is opened in another way, so only the guard's own file is out of reach.
	f.reseed(primary)
	c.never(5*time.Second, "it was called damaged", func() bool { return f.status().Disk == api.Disk_DISK_DAMAGED })
	f.shortage = nil
	c.within(10*time.Second, "its disk is sound", func() bool { return f.status().Disk == api.Disk_DISK_OK })
	f.mend()
	c.within(10*time.Second, "it follows", f.healthy)
}

func TestAShortageOfFilesIsNoLostToken(t *testing.T) {
	c, _, f, _ := serving(t)
	c.world.Do(f.process, func() {
		host := f.host.Mount(f.process)
		c.must(host.Remove("/promise/replica.promise"))
		copies := guard.Copies{
			Data: shortFS{f.data.Mount(f.process), f}, Host: host, Witness: f.witness.Mount(f.process),
			DataDir: "/data", PromiseDir: "/promise", WitnessPath: "/witness",
		}
		f.shortage = syscall.EMFILE
		if _, _, err := copies.Read(); !errors.Is(err, syscall.EMFILE) || errors.Is(err, guard.ErrTokenLost) {
			t.Errorf("short of files: %v", err)
		}
		f.shortage = nil
		if promise, _, err := copies.Read(); err != nil || promise.GetToken().GetTerm() != 1 {
			t.Errorf("afterwards: %v, %v", promise, err)
		}
	})
}
