package drill

import (
	"bufio"
	"os/exec"
	"testing"

	"cellmend/internal/lab"
)

func TestAReplicasCostHasItsServers(t *testing.T) {
	// The shell stands for a guard, and does no work itself. One child works and ends, and another stays.
	shell := exec.CommandContext(t.Context(), "sh", "-c", `sh -c 'ulimit -t 1; while :; do :; done'; cat; :`)
	input, _ := shell.StdinPipe()
	output, _ := shell.StdoutPipe()
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = input.Close(), shell.Wait() }()
	// A process shows no memory while it changes its program, so the test waits for an answer from cat itself.
	if _, err := input.Write([]byte("ready\n")); err != nil {
		t.Fatal(err)
	}
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	replica, host := lab.Process{Kind: lab.Replica, PID: shell.Process.Pid}, lab.Process{Kind: lab.Host, PID: shell.Process.Pid}
	whole, running := cpuSeconds(replica)
	if alone, _ := cpuSeconds(host); !running || whole < alone+0.5 {
		t.Errorf("it used %.2f s with its children, and %.2f s alone", whole, alone)
	}
	if len(serversOf(replica)) != 1 || privateBytes(replica) <= privateBytes(host) {
		t.Errorf("it has the servers %v, and %d bytes against %d alone", serversOf(replica), privateBytes(replica), privateBytes(host))
	}
}
