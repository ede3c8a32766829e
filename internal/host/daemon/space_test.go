package daemon

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"cellmend/internal/host"
	"cellmend/internal/sched"
)

func TestSpaceThatIsPromisedToOneCopyIsNotGivenToAnother(t *testing.T) {
	turns := sched.NewReal()
	defer turns.Stop()
	m := &machine{sched: turns, layout: host.Layout{Data: t.TempDir()}}
	var stat syscall.Statfs_t
	if err := syscall.Statfs(m.layout.Data, &stat); err != nil {
		t.Fatal(err)
	}
	free := stat.Bavail * uint64(stat.Bsize)
	fits := func(id string, bytes uint64) (ok bool) {
		if err := turns.Enter(func() { ok = m.BookSpace(id, bytes) == nil }); err != nil {
			t.Fatal(err)
		}
		return ok
	}
	if fits("whole", free) || !fits("first", free/2) || !fits("first", free/2) || fits("second", free/2) || !fits("new-shard", 0) {
		t.Error("the disk must take one copy of half its free space, and no more")
	}
	// A sparse file stands for a copy that is whole, whose space the disk's own count has taken in.
	copied := filepath.Join(m.layout.DataDir("first"), "data")
	if os.MkdirAll(filepath.Dir(copied), 0o700) != nil || os.WriteFile(copied, nil, 0o600) != nil || os.Truncate(copied, int64(free/2)) != nil {
		t.Fatal("the copy could not be made")
	}
	if !fits("second", free/2) {
		t.Error("a copy that is whole still has its booking")
	}
}
