package server

import (
	"os/exec"
	"strings"
	"testing"

	"cellmend/internal/postgres/enclosure"
)

func TestAFolderThatTheServerSeesOtherwiseIsRefused(t *testing.T) {
	same, other := t.TempDir(), t.TempDir()
	cmd := exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-c", `mount -t tmpfs none "$0" && echo && exec sleep infinity`, other)
	mounted, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		t.Cleanup(func() { _ = cmd.Wait() })
		_, err = mounted.Read(make([]byte, 1))
	}
	if err != nil {
		t.Skip("this machine allows no namespaces: ", err)
	}
	l := &Launcher{Dir: new(Dir), connector: new(Connector), walls: func() enclosure.Walls { return enclosure.Walls{} }}
	l.connector.running.Store(&Process{cmd: cmd})
	if err := l.CheckSeen(same); err != nil {
		t.Error(err)
	}
	if err := l.CheckSeen(other); err == nil || !strings.Contains(err.Error(), "does not see") {
		t.Errorf("a folder with another mount gives %v", err)
	}
}
