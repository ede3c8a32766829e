package simdb

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
)

func TestALongLogStillToApplyIsABacklog(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	requests := slices.Repeat([]command.Request{set("k", "v")}, 50_001)
	for range maxBacklog / 50_000 {
		n.run(func() { n.DoAll(requests, make([]command.Reply, len(requests))) })
	}
	if n.start(); !n.State().Backlogged {
		t.Errorf("just started: %+v", n.State())
	}
	if n.commitAll(); n.State().Backlogged {
		t.Errorf("with all applied: %+v", n.State())
	}
}

// starved is a file system whose process has run out of descriptors while it is on.
type starved struct {
	disk.FS
	on *bool
}

func (s starved) Open(path string) (disk.File, error) {
	if *s.on {
		return nil, syscall.EMFILE
	}
	return s.FS.Open(path)
}

func TestTheStateSaysWhyTheDataCannotBeUsed(t *testing.T) {
	n, on := newPrimary(t, newWorld(t, 1), Options{}), false
	n.count(3)
	n.wrap = func(fsys disk.FS) disk.FS { return starved{fsys, &on} }
	n.start()
	on = true
	if n.commitAll(); !strings.Contains(n.State().Why(engine.Unusable), syscall.EMFILE.Error()) {
		t.Errorf("with a log that can't be read: %+v", n.State())
	}
	on = false
	if n.world.Run(2 * time.Second); n.State().Why(engine.Unusable) != "" {
		t.Errorf("once it can: %+v", n.State())
	}
	n.disk.Replace(disk.NewMemory())
	if n.world.Run(2 * time.Second); !strings.Contains(n.State().Why(engine.Stopped), "damaged") {
		t.Errorf("with its files gone: %+v", n.State())
	}
}
