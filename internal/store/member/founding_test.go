package member

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
)

// Whoever ran the member may empty or restore its directory as soon as it has ended.
func TestAMemberThatHasEndedWritesNoMoreOfItsFounding(t *testing.T) {
	m, door := &member{Options: Options{DataDir: t.TempDir()}}, new(peerDoor)
	door.founded.Store(new(founding))
	note := func(f *founding) { f.Life = "noted" }
	if err := errors.Join(m.amend(door, note), os.Remove(m.foundingFile())); err != nil {
		t.Fatal(err)
	}
	door.end()
	if m.amend(door, note) == nil {
		t.Error("a change was taken")
	}
	if _, err := os.Stat(m.foundingFile()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("its file is back (%v)", err)
	}
}

func TestAPingLeavesNoFileOnceItsMemberHasEnded(t *testing.T) {
	m, door := &member{Options: Options{DataDir: t.TempDir()}}, new(peerDoor)
	door.end()
	m.pingHandler(door)(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, pingPath, nil))
	if left, err := os.ReadDir(m.dir()); err != nil || len(left) > 0 {
		t.Errorf("its directory has %v (%v)", left, err)
	}
}
