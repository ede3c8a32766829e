package cpu

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAThreadsCountsLeaveOutTheOthers(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if one, all := OfThread(unix.Gettid()), Of(os.Getpid()); !one.Runnable || one.Ran >= all.Ran {
		t.Fatalf("the thread has %+v, and its process %+v", one, all)
	}
}
