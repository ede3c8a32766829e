package inotify_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"cellmend/internal/inotify"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func watching(t *testing.T) (in *inotify.Instance, dir string, watch int) {
	dir = t.TempDir()
	in, err := inotify.Open()
	must(t, err)
	t.Cleanup(in.Close)
	watch, err = in.Add(dir, unix.IN_CREATE|unix.IN_DELETE)
	must(t, err)
	return in, dir, watch
}

func TestDrainGivesEveryEventSoFarInOrder(t *testing.T) {
	in, dir, watch := watching(t)
	var want, got []inotify.Event
	for length := 1; length <= unix.NAME_MAX; length++ {
		name := strings.Repeat("n", length)
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		want = append(want, inotify.Event{Watch: watch, Mask: unix.IN_CREATE, Name: name})
	}
	if must(t, in.Drain(func(e inotify.Event) { got = append(got, e) })); !slices.Equal(got, want) {
		t.Errorf("it gave %d events for %d: %v", len(got), len(want), got)
	}
}

func TestAnOverflowIsAnEvent(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	must(t, err)
	room, err := strconv.Atoi(strings.TrimSpace(string(text)))
	must(t, err)
	in, dir, _ := watching(t)
	for range room/2 + 1 {
		must(t, os.Symlink("x", filepath.Join(dir, "link")))
		must(t, os.Remove(filepath.Join(dir, "link")))
	}
	var last inotify.Event
	if must(t, in.Drain(func(e inotify.Event) { last = e })); last != (inotify.Event{Watch: -1, Mask: unix.IN_Q_OVERFLOW}) {
		t.Errorf("the last event is %+v", last)
	}
}

func TestListenHearsEventsUntilItIsInterrupted(t *testing.T) {
	in, dir, _ := watching(t)
	names := make(chan string, 1)
	var listening sync.WaitGroup
	listening.Go(func() { in.Listen(func() { _ = in.Drain(func(e inotify.Event) { names <- e.Name }) }) })
	for _, name := range []string{"first", "second"} {
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		if got := <-names; got != name {
			t.Errorf("it heard of %q for %q", got, name)
		}
	}
	in.Interrupt()
	listening.Wait()
}
