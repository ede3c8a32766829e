package cpu

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAChildIsPutBehindItsParent(t *testing.T) {
	child := exec.Command("sleep", "30")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = child.Process.Kill(); _ = child.Wait() }()
	PutBehind(child.Process.Pid)
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, child.Process.Pid)
	if want := min(niceness()+lead, 19); err != nil || 20-priority != want {
		t.Errorf("the child's niceness is %d (%v), want %d", 20-priority, err, want)
	}
	if own, _ := os.ReadFile("/proc/self/autogroup"); !strings.HasSuffix(string(own), " nice 0\n") {
		return // the kernel has no sessions to weigh, or this one has been weighed already
	}
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		group, _ := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", child.Process.Pid))
		if strings.HasSuffix(string(group), fmt.Sprintf(" nice %d\n", lead)) {
			return
		}
		if time.Since(began) > 20*time.Second {
			t.Fatalf("the child's session is %q", group)
		}
	}
}

func TestAHeadStartEndsByItself(t *testing.T) {
	// Niceness is a thread's, and this one ends with the test.
	runtime.LockOSThread()
	if unix.Setpriority(unix.PRIO_PROCESS, 0, -2*lead) != nil {
		t.Skip("this process may not go foremost")
	}
	child := exec.Command("sleep", "60")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = child.Process.Kill(); _ = child.Wait() }()
	nice := func() int {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, child.Process.Pid)
		return 20 - priority
	}
	if !HeadStart(child.Process) || nice() != -lead {
		t.Fatalf("the child starts with the niceness %d", nice())
	}
	for began := time.Now(); nice() < 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > longestHeadStart+10*time.Second {
			t.Fatal("it stays ahead")
		}
	}
}
