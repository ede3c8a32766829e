package server

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestFilesOfADirectoryThatIsMadeAnewAreNotRemovedThoughTheKernelDropsEvents(t *testing.T) {
	t.Parallel()
	home, err := OpenHome(t.TempDir(), "/bin")
	if err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	limit, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	var events int
	if _, unread := fmt.Sscan(string(limit), &events); err != nil || unread != nil || events > 1<<16 {
		t.Skip("the kernel's queue is of unknown length, or too long to fill")
	}
	must(errors.Join(home.MkdirAll("data/base/5", 0o700), home.MkdirAll("data/base/6", 0o700), home.WriteFile("data/base/5/1", nil, 0o600)))
	for n := range events + 100 {
		must(home.WriteFile(fmt.Sprint("data/base/6/", n+1), nil, 0o600))
	}
	removals, err := home.WatchChanges("data")
	if err != nil {
		t.Skip(err)
	}
	defer removals.Close()
	removals.mu.Lock() // so that nothing reads the queue
	err = errors.Join(home.Remove("data/base/5/1"), home.RemoveAll("data/base/6"), home.Mkdir("data/base/6", 0o700))
	removals.mu.Unlock()
	must(err)
	removed := map[wal.File]string{}
	if complete := !removals.Take(removed).Dropped; complete || len(removed) != 1 || removed[wal.File{Space: defaultSpace, Database: 5, Number: 1}] == "" {
		t.Errorf("%d files count as removed, and none were missed: %t", len(removed), complete)
	}
}
