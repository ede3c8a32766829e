package replica

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"cellmend/api"
)

func TestALaunchFileIsChecked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "launch.json")
	if err := (Launch{Member: &api.Member{Id: "r1"}, DataDir: "/a&b"}).Write(path); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadLaunch(path); err != nil || got.Member.GetId() != "r1" || got.DataDir != "/a&b" {
		t.Fatalf("got %+v, %v", got, err)
	}
	good, _ := os.ReadFile(path)
	for _, c := range [][3]string{{"r1", "r2", "checksum"}, {`"version":1`, `"version":2`, "version 2 is unknown"}, {"}\n", "", "not a launch file"}} {
		_ = os.WriteFile(path, []byte(strings.Replace(string(good), c[0], c[1], 1)), 0o600)
		if _, err := ReadLaunch(path); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %s", err, c[2])
		}
	}
}

func TestTheLogIsBounded(t *testing.T) {
	dir := t.TempDir()
	for _, letter := range "abcdefg" {
		if _, err := boundedLog(dir).Write([]byte(strings.Repeat(string(letter), maxLogBytes/2))); err != nil {
			t.Fatal(err)
		}
	}
	log, _ := os.ReadFile(LogFile(dir))
	old, _ := os.ReadFile(LogFile(dir) + ".old")
	if len(log) != maxLogBytes/2 || log[0] != 'g' || len(old) != 3*maxLogBytes/2 || old[0] != 'd' {
		t.Errorf("the log has %d bytes, and the old one %d", len(log), len(old))
	}
}

func TestStartsMayWriteALaunchFileAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "launch.json")
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			if err := new(Launch).Write(path); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestALaunchFileIsWrittenOnlyIfItDiffersAndLeavesNoDraft(t *testing.T) {
	dir := t.TempDir()
	path, blocked := filepath.Join(dir, "launch.json"), filepath.Join(dir, "blocked")
	var files [2]os.FileInfo
	for i := range files {
		if err := new(Launch).Write(path); err != nil {
			t.Fatal(err)
		}
		files[i], _ = os.Stat(path)
	}
	if !os.SameFile(files[0], files[1]) {
		t.Error("a file that was right was written again")
	}
	if err := os.Mkdir(blocked, 0o700); err != nil || new(Launch).Write(blocked) == nil {
		t.Fatal("a directory did not stop the write", err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 2 {
		t.Errorf("a failed write left %v", left)
	}
}
