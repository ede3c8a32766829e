package child

import (
	"os/exec"
	"syscall"
	"testing"
)

func TestASignalReachesOnlyTheProcessThatIsMeant(t *testing.T) {
	t.Parallel()
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	pid := sleeper.Process.Pid
	if Signal(pid, syscall.SIGKILL, func() bool { return false }) {
		t.Error("a stranger was signalled")
	}
	if !Signal(pid, syscall.SIGTERM, func() bool { return true }) {
		t.Fatal("the process was not signalled")
	}
	if Signal(pid, syscall.SIGKILL, func() bool { return sleeper.Wait() != nil }) {
		t.Error("an id was signalled after its process had gone")
	}
	if by := sleeper.ProcessState.Sys().(syscall.WaitStatus).Signal(); by != syscall.SIGTERM {
		t.Errorf("it was ended by %v", by)
	}
}
