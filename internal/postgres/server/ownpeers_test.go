package server

import (
	"os"
	"os/exec"
	"testing"
)

func TestOnlyThisProcessAndItsDescendantsAreOwnPeers(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "infinity")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	for pid, want := range map[int]bool{os.Getpid(): true, child.Process.Pid: true, os.Getppid(): false, 0: false, 1 << 30: false} {
		if isDescendant(pid) != want {
			t.Errorf("process %d is admitted: %v", pid, !want)
		}
	}
}
