package lab_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"cellmend/internal/host/daemon"
	"cellmend/internal/lab"
)

func powerCutSparesNobody(f *fleet) {
	// A replica that the lab does not know to be stopped answers no order, like one that waits for a processor.
	f.must(syscall.Kill(f.one("c-host1/replica").PID, syscall.SIGSTOP))

	// This stands for a run that an earlier process of the host began, and that has no lock yet.
	environment, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(f.one("c-host1").PID), "environ"))
	f.must(err)
	starting := exec.CommandContext(f.Context(), "sleep", "600")
	for setting := range strings.SplitSeq(string(environment), "\x00") {
		if strings.HasPrefix(setting, daemon.StolenEnv+"=") {
			starting.Env = []string{setting}
		}
	}
	f.must(starting.Start())

	powerOn := f.inject(lab.Fault{Action: lab.PowerLoss}, "c-host1")
	for _, p := range f.all("c-host1/all") {
		if p.PID != 0 {
			f.Errorf("%s runs on a machine with no power", p.Name)
		}
	}
	powerOn()
	_ = starting.Process.Signal(syscall.SIGTERM) // It should have ended by now.
	if err := starting.Wait(); starting.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		f.Errorf("a run that was starting outlived the power cut, and ended with %v", err)
	}
	for _, shard := range f.lab.Shards() {
		f.awaitWhole(shard.Name)
	}
}
