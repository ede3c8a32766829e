package postgres

import (
	"errors"
	"os"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/wal"
)

func TestALogThatLosesItsFilesIsDamage(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(v view) error{
		"deleted":      func(v view) error { return os.Remove(v.log.Path(v.end - 1)) },
		"zeroed":       func(v view) error { return overwrite(v.log.Path(v.end-1), 0, make([]byte, v.SegmentSize)) },
		"shortened":    func(v view) error { return os.Truncate(v.log.Path(v.end-1), wal.PageSize) },
		"an older one": func(v view) error { return os.Remove(v.log.Path(v.end - wal.LSN(v.SegmentSize))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			eventually(t, "the guard's checkpoint has begun", func() bool { return a.checkpoints.Load() > 0 })
			a.run("checkpoint", "select pg_switch_wal()", "select pg_logical_emit_message(true, 'test', repeat('x', 20000))")
			b.hasReplayed(a)
			stop()
			for _, n := range []*node{a, b} {
				if disk := n.state().Disk; disk != api.Disk_DISK_OK {
					t.Fatalf("before any harm the disk is %v", disk)
				}
				must(t, harm(n.engine.look()))
				eventually(t, "it is damaged", func() bool { return n.state().Disk == api.Disk_DISK_DAMAGED })
			}
		})
	}
}

// Each stream opens, and fails at its first record.
func TestAPrimaryWhoseLogTakesNothingIsUnusable(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	a.failAppends()
	begin(t, conn, insert("waiting"))
	eventually(t, "it is unusable", func() bool { return strings.Contains(a.state().Why(engine.Unusable), "the log can't take") })
}

// failAppends has a primary's log refuse all that its server writes from now on.
func (n *node) failAppends() {
	var in *intake
	n.engine.get(func() { in = n.engine.relaying.intake })
	in.mu.Lock()
	defer in.mu.Unlock()
	in.harm = errors.New("the test has stopped the log")
}
