package server

import (
	"os/exec"
	"strings"
	"testing"
	"time"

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
	l := &Launcher{Dir: new(Dir), connector: new(Connector), walls: new(walls)}
	l.connector.running.Store(&Process{cmd: cmd})
	if err := l.CheckSeen(same); err != nil {
		t.Error(err)
	}
	if err := l.CheckSeen(other); err == nil || !strings.Contains(err.Error(), "does not see") {
		t.Errorf("a folder with another mount gives %v", err)
	}
}

func TestASharedFolderThatHangsKeepsNoServerDown(t *testing.T) {
	own, shared, answers := enclosure.Resolved(t.TempDir()), enclosure.Resolved(t.TempDir()), make(chan struct{})
	w := &walls{Planner: enclosure.Planner{
		Local:  func() enclosure.Walls { return enclosure.Walls{Hidden: []string{own}} },
		Shared: func() enclosure.Walls { <-answers; return enclosure.Walls{Hidden: []string{shared}} },
	}}
	if built, whole := w.survey(func() {}); whole || !built.Covers(own) || built.Covers(shared) {
		t.Errorf("while the folder hangs, the walls are %v", built.Walls)
	}
	close(answers)
	for built, _ := w.survey(func() {}); !built.Covers(shared); built, _ = w.survey(func() {}) {
		time.Sleep(time.Millisecond)
	}
}
