package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cellmend/internal/child"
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

func TestWritesAreNamedUntilTheyAreTooManyAndNeverCrowdOutARemoval(t *testing.T) {
	t.Parallel()
	home, err := OpenHome(t.TempDir(), "/bin")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	defer home.Close()
	write := func(number int) { must(home.WriteFile(fmt.Sprint("data/base/5/", number), []byte("page"), 0o600)) }
	file := func(number uint32) wal.File { return wal.File{Space: defaultSpace, Database: 5, Number: number} }
	must(home.MkdirAll("data/base/5", 0o700))
	write(1)
	changes, err := home.WatchChanges("data")
	if err != nil {
		t.Skip(err)
	}
	defer changes.Close()
	removed := map[wal.File]string{}
	changes.Take(removed)
	for range 2 {
		must(os.Truncate(home.Path("data/base/5/1"), 0))
		if heard := changes.Take(removed); heard.AnyWritten || len(heard.Written) != 1 || !heard.Written[file(1)] {
			t.Errorf("of a file that was cut, it heard %+v", heard)
		}
		for n := range 4 * leastWrites {
			write(1 + n%2)
		}
		must(home.Remove("data/base/5/2"))
		if heard := changes.Take(removed); !heard.AnyWritten || heard.Dropped || removed[file(2)] == "" {
			t.Errorf("of many writes and a removal, it heard %+v and %v", heard, removed)
		}
		clear(removed)
	}
}

func TestEachChangeWakesTheChecksThatItConcerns(t *testing.T) {
	t.Parallel()
	write := func(name string) func(*Home) error {
		return func(home *Home) error { return home.WriteFile(name, []byte("x"), 0o600) }
	}
	for what, test := range map[string]struct {
		change func(*Home) error
		news   child.News
	}{
		"an edit of the rules":       {write("data/" + RulesFile), SettingsChanged},
		"an ALTER SYSTEM":            {write("data/" + OverridesFile), SettingsChanged},
		"a spoiled cluster version":  {write("data/PG_VERSION"), FilesChanged},
		"a spoiled version":          {write("data/base/5/PG_VERSION"), FilesChanged},
		"a write to a table":         {write("data/base/5/1"), FilesWritten},
		"a rewritten shared catalog": {write("data/global/20000"), CatalogChanged},
		"a new slot":                 {func(home *Home) error { return home.Mkdir("data/"+SlotsDir+"/s", 0o700) }, SlotsChanged},
		"a link":                     {func(home *Home) error { return home.Symlink("1", "data/base/5/link") }, StraySeen},
		"lost rights":                {func(home *Home) error { return home.Chmod("data/base/5/1", 0o400) }, LoginsInDoubt},
		"a removed socket":           {func(home *Home) error { return home.Remove("run/socket") }, LoginsInDoubt},
		"data that is moved away":    {func(home *Home) error { return home.Rename("data", "elsewhere") }, FilesChanged},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			home, err := OpenHome(t.TempDir(), "/bin")
			if err != nil {
				t.Fatal(err)
			}
			defer home.Close()
			for _, name := range []string{"data/base/5/1", "data/base/5/PG_VERSION", "data/global/1", "data/" + SlotsDir + "/x", "run/socket"} {
				if err := errors.Join(home.MkdirAll(filepath.Dir(name), 0o700), write(name)(home)); err != nil {
					t.Fatal(err)
				}
			}
			changes, err := home.WatchChanges("data")
			if err != nil {
				t.Skip(err)
			}
			defer changes.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			rounds := home.Lull.Rounds("test", test.news)
			await := func(told bool) {
				for rounds.Told(test.news) != told {
					if !rounds.Beat(ctx, 10*time.Millisecond) {
						t.Fatalf("it never came to be told: %t", told)
					}
				}
			}
			await(false)
			if err := test.change(home); err != nil {
				t.Fatal(err)
			}
			await(true)
		})
	}
}

func TestAReaderOfPagesHearsWhichFilesWereRewrittenOrThatAnyMayHaveBeen(t *testing.T) {
	t.Parallel()
	home, err := OpenHome(t.TempDir(), "/bin")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	defer home.Close()
	write := func(name string) { must(home.WriteFile("data/base/5/"+name, []byte("page"), 0o600)) }
	must(home.MkdirAll("data/base/5", 0o700))
	names := []string{"1", "2.1", "3_vm", "4_vm.1"}
	for _, name := range append(names, "5_fsm") {
		write(name)
	}
	changes, err := home.WatchChanges("data")
	if err != nil {
		t.Skip(err)
	}
	defer changes.Close()
	expectAny := func(after string) {
		t.Helper()
		if !changes.TakeRewritten().Any {
			t.Errorf("it claims to know what was written, after %s", after)
		}
	}
	expectAny("its start")
	for i, name := range names {
		write(name)
		write("5_fsm")
		write(fmt.Sprint("t3_", i))
		changes.Take(map[wal.File]string{})
		file := wal.File{Space: defaultSpace, Database: 5, Number: uint32(i + 1)}
		if heard := changes.TakeRewritten(); heard.Any || len(heard.Files) != 1 || !heard.Files[file] {
			t.Errorf("of a write to %s, it heard %+v", name, heard)
		}
	}
	write("1_init")
	expectAny("a file was made")
	for n := range 4 * leastWrites {
		write(names[n%2])
	}
	expectAny("too many writes")
	expectAny("it had stopped listening")
	changes.Take(map[wal.File]string{})
	expectAny("it began to listen again")
	if heard := changes.TakeRewritten(); heard.Any || len(heard.Files) > 0 {
		t.Errorf("with no change, it heard %+v", heard)
	}
}
