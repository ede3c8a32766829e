package guard_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/transport"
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
		copies := promise.Copies{
			Data: shortFS{f.data.Mount(f.process), f}, Host: host, Witness: f.witness.Mount(f.process),
			DataDir: "/data", PromiseDir: "/promise", WitnessPath: "/witness",
		}
		f.shortage = syscall.EMFILE
		if _, _, err := copies.Read(); !errors.Is(err, syscall.EMFILE) || errors.Is(err, promise.ErrTokenLost) {
			t.Errorf("short of files: %v", err)
		}
		f.shortage = nil
		if promise, _, err := copies.Read(); err != nil || promise.GetToken().GetTerm() != 1 {
			t.Errorf("afterwards: %v, %v", promise, err)
		}
	})
}

func TestAPortThatCouldNotBeTriedIsNotCalledClosed(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	c.portErrors = map[string]error{primary.member.DbAddr: transport.ErrNotTried}
	before := c.portTries
	c.never(20*time.Second, "the port was called closed", func() bool {
		return f1.status().GetPrimaryPort() != "" || f2.status().GetPrimaryPort() != ""
	})
	if c.portTries == before {
		t.Error("nobody tried")
	}
}

func TestObserversInEveryCellLeaveRoomForMore(t *testing.T) {
	c, primary, _, _ := serving(t)
	for i := range 3*64 + 7 {
		from := &api.Member{Id: fmt.Sprint("observer", i), Host: "host"}
		request := &api.FetchRequest{Target: primary.identity, From: from, Term: 1}
		c.must(primary.callAs(transport.Peer{Name: "host", Role: transport.RoleHost}, request, new(api.Batch)))
	}
}
