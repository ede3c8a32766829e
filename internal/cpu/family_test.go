package cpu_test

import (
	"bufio"
	"os/exec"
	"testing"

	"cellmend/internal/cpu"
)

func TestAFamilysTimeTakesInDescendantsThatLiveAndThatHaveEnded(t *testing.T) {
	// The busy shell ends after a second of processor time. Its parent, a child of the first shell, waits for it and stays.
	shell := exec.CommandContext(t.Context(), "sh", "-c", `sh -c 'sh -c "ulimit -t 1; while :; do :; done"; echo done; read line'; true`)
	input, _ := shell.StdinPipe()
	output, _ := shell.StdoutPipe()
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = input.Close(), shell.Wait() }()
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	own, ended := cpu.Used(shell.Process.Pid)
	if all := cpu.UsedByFamily(shell.Process.Pid); all < 50*cpu.Tick || own+ended >= 50*cpu.Tick {
		t.Errorf("the family used %v, of which the first shell has %v and %v", all, own, ended)
	}
}
