package lab

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"
)

func TestASweepSparesAProcessThatTookAListedNumber(t *testing.T) {
	start := func() *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "sleep", "600")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		return cmd
	}
	listed := start()
	began := ticksSinceBoot()
	for ticksSinceBoot() == began {
		time.Sleep(time.Millisecond)
	}
	stranger := start()
	if err := killListed(began, []int{listed.Process.Pid, stranger.Process.Pid}); err != nil {
		t.Fatal(err)
	}
	for cmd, want := range map[*exec.Cmd]syscall.Signal{listed: syscall.SIGKILL, stranger: syscall.SIGTERM} {
		_, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() // the status tells
		if got := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(); got != want {
			t.Errorf("a process ended as %v, want %v", got, want)
		}
	}
}

func TestANumberThatHasPassedToAThreadIsPassedOver(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		if id, _ := strconv.Atoi(thread.Name()); id != os.Getpid() {
			if err := awaitExit(id, time.Second); err != nil {
				t.Errorf("thread %d: %v", id, err)
			}
		}
	}
}
